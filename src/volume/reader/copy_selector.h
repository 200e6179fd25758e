#pragma once

#include <deque>
#include <string>
#include <vector>

#include "volume/topology.h"

namespace hexad::volume {

// Chooses the copy for a read: one of the quickest that are likely to have the page, and if possible the same one each
// time, so that the nodes do not all cache the same pages. A request is overdue when it is slower than 98% of recent
// ones. Latencies come in bursts that this estimate cannot follow, so while hedges exceed their budget, a request has
// much longer. It belongs to no loop: its owner's mutex guards it.
class CopySelector {
 public:
  explicit CopySelector(std::string own_site) : own_site_(std::move(own_site)) {}

  // Returns at least one of `candidates`, which is not empty. `preferred` are the members known to be complete.
  MemberSet SelectQuickMembers(const Route& route, MemberSet candidates, MemberSet preferred, TimePoint now);
  // Returns those of `members` that are in this server's site. Needs no mutex.
  [[nodiscard]] MemberSet SelectOwnSite(const Route& route, MemberSet members) const;
  // By Node::index: whether the node is overdue, has failed recently, or is far slower than the others.
  void ListAvoidedNodes(TimePoint now, std::vector<bool>& is_avoided) const;
  // Returns the page's usual copy among `members`, which is not empty.
  static size_t ChooseMember(PageIndex page, MemberSet members);

  // Each request is started, may become overdue once, and is finished.
  void StartRequest(const Node& node, size_t read_count, TimePoint now);
  void MarkOverdue(const Node& node, size_t read_count);
  void FinishRequest(const Node& node, bool is_overdue, const absl::Status& status, Duration latency, TimePoint now);

  // When a request becomes overdue. Each further hedge of a read waits longer, so that a general slowdown does not
  // multiply the requests.
  [[nodiscard]] Duration GetHedgeDelay(int earlier_request_count) const;
  // The same for a request to `node`. If its last one has failed, a delay is no sign of a general slowdown.
  [[nodiscard]] Duration GetHedgeDelay(const Node& node, int earlier_request_count);
  [[nodiscard]] Duration GetMeanLatency() const { return mean_latency_; }
  [[nodiscard]] size_t GetOutstandingCount() const { return outstanding_count_; }

 private:
  struct NodeLoad {
    Duration smoothed_latency{};
    int outstanding_count = 0;
    // Outstanding requests that have been hedged.
    int overdue_count = 0;
    int consecutive_failure_count = 0;
    TimePoint avoid_until;
    // Of the last reply, or of the request that ended an idle period.
    TimePoint progress_time;
  };

  NodeLoad& GetLoad(const Node& node);

  const std::string own_site_;
  // Indexed by Node::index.
  std::deque<NodeLoad> loads_;
  size_t outstanding_count_ = 0;
  Duration mean_latency_{};
  Duration hedge_delay_ = 5ms;
  // In reads, however they are batched: each read adds a fraction, and each hedged read takes one.
  double hedge_budget_ = 64;
};

}  // namespace hexad::volume
