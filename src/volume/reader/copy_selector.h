#pragma once

#include <deque>
#include <string>
#include <vector>

#include "volume/topology.h"

namespace hexad::volume {

// How the next batch treats a node.
struct NodeState {
  // It is overdue or silent, has failed recently, or is far slower than most nodes.
  bool is_avoided = false;
  // Its latency should be measured, with a duplicate of a read that another node gets too.
  bool needs_probe = false;
  // Zero until it has been measured.
  Duration expected_delay{};
};

// Chooses the copy for a read: one of the quickest that are likely to have the page, and if possible the same one each
// time, so that the nodes do not all cache the same pages. A request is overdue when it is far slower than most recent
// ones. Latencies come in bursts that this estimate cannot follow, so while hedges exceed their budget, a request has
// much longer. It belongs to no loop: its owner's mutex guards it. See journal/decisions/slow_copies.md.
class CopySelector {
 public:
  explicit CopySelector(std::string own_site) : own_site_(std::move(own_site)) {}

  // Returns at least one of `candidates`, which is not empty. `preferred` are the members known to be complete.
  MemberSet SelectQuickMembers(const Route& route, MemberSet candidates, MemberSet preferred, TimePoint now);
  // Sets `states`, by Node::index. Call it for each batch, since it also measures the nodes that do not answer.
  void ClassifyNodes(size_t node_count, TimePoint now, std::vector<NodeState>& states);
  // Returns the page's usual copy among `members`, which is not empty.
  static size_t ChooseMember(PageIndex page, MemberSet members);

  // Each request is started, may become overdue once, and is finished. A probe has a `read_count` of 0.
  void StartRequest(const Node& node, size_t read_count, TimePoint now);
  void MarkOverdue(const Node& node);
  void FinishRequest(const Node& node, bool is_overdue, const absl::Status& status, Duration latency, TimePoint now,
                     bool is_probe = false);

  // When a request becomes overdue. Each further hedge of a read waits longer, so that a general slowdown does not
  // multiply the requests.
  [[nodiscard]] Duration GetHedgeDelay(int earlier_request_count) const;
  [[nodiscard]] Duration GetRelayedHedgeDelay() const { return relayed_hedge_delay_; }
  // How long a request waits for its hedge while MayHedge is false.
  [[nodiscard]] Duration GetMaxHedgeDelay(bool has_relays = false) const;
  [[nodiscard]] bool HasHedgeBudget() const { return hedge_budget_ >= 0; }
  // True within the budget, and if the last request to `node` has failed, as a delay is then no general slowdown.
  [[nodiscard]] bool MayHedge(const Node& node);
  void RecordHedge(size_t read_count);

  // Zero until a few requests have been answered.
  [[nodiscard]] Duration GetMedianLatency() const { return median_latency_; }
  [[nodiscard]] size_t GetOutstandingCount() const { return outstanding_count_; }

 private:
  static constexpr Duration kInitialHedgeDelay = 5ms;

  struct NodeLoad {
    void AddDelaySample(Duration delay, TimePoint now);

    // Averaged over requests.
    Duration smoothed_latency{};
    // Averaged over time. A node that is often paused gets few requests meanwhile, so they understate its delay. Zero
    // until it has been measured.
    Duration expected_delay{};
    TimePoint sample_time;
    int outstanding_count = 0;
    // Outstanding requests that have become overdue.
    int overdue_count = 0;
    int consecutive_failure_count = 0;
    TimePoint avoid_until;
    // Of the last reply, or of the request that ended an idle period.
    TimePoint progress_time;
  };

  NodeLoad& GetLoad(const Node& node);
  void RecordLatency(Duration latency);

  const std::string own_site_;
  // Indexed by Node::index.
  std::deque<NodeLoad> loads_;
  size_t outstanding_count_ = 0;
  // Of the latest requests, as a ring.
  std::vector<Duration> latencies_;
  size_t latency_count_ = 0;
  // For finding quantiles.
  std::vector<Duration> sorted_values_;
  Duration median_latency_{};
  Duration hedge_delay_ = kInitialHedgeDelay;
  Duration relayed_hedge_delay_ = kInitialHedgeDelay;
  // In reads, however they are batched: each read adds a fraction, and each hedged read and each probe takes one.
  double hedge_budget_ = 16;
  // The same with a larger fraction, for the shorter GetMaxHedgeDelay of a cluster with relays.
  double early_hedge_budget_ = 0;
};

}  // namespace hexad::volume
