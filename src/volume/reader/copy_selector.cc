#include "volume/reader/copy_selector.h"

#include <algorithm>
#include <bit>
#include <tuple>

namespace hexad::volume {
namespace {

constexpr Duration kMinHedgeDelay = 500us;
constexpr Duration kMaxHedgeDelay = 200ms;
// A request is overdue once it is slower than this share of the recent ones, and than this multiple of their median.
constexpr double kHedgeQuantile = 0.98;
constexpr int kMinHedgeDelayFactor = 2;
// The same through a relay, where each of a transaction's reads can meet two slow machines. The budget then goes to the
// oldest overdue requests.
constexpr double kRelayedHedgeQuantile = 0.9;
constexpr size_t kLatencyWindowSize = 1024;
constexpr size_t kLatenciesPerUpdate = 16;
// With fewer latencies, kHedgeQuantile of them is no estimate, and only lengthens the initial delay.
constexpr size_t kMinLatencyCount = 256;
// For hedges and probes together.
constexpr double kHedgeBudgetPerRead = 0.03;
// What is saved covers the reads behind a stalled relay.
constexpr double kMaxHedgeBudget = 4096;
constexpr double kMinHedgeBudget = -512;
// Probes go on down to this budget, so that hedges do not displace them.
constexpr double kMinProbeBudget = -32;
// A request that is slower than both this delay and this multiple of the median is hedged even beyond the budget.
constexpr Duration kStalledNodeDelay = 300ms;
constexpr int kStalledNodeFactor = 32;
// The same in a cluster with relays, where one stall can exhaust the budget.
constexpr Duration kStalledRelayDelay = 120ms;
constexpr int kStalledRelayFactor = 8;
// That shorter delay applies only while all hedges and probes are under this share of the reads. Otherwise pauses of a
// busy machine would send many reads to two copies.
constexpr double kEarlyHedgeBudgetPerRead = 0.08;
constexpr double kMaxEarlyHedgeBudget = 4 * kMaxHedgeBudget;
// A read keeps to the page's usual copy unless another is expected to be this many times as quick.
constexpr int kAffinityCostFactor = 2;
// A node is slow if its expected delay exceeds this multiple of the median node's by the margin.
constexpr int kSlowNodeFactor = 2;
constexpr Duration kSlowNodeMargin = 1ms;
// A node that has answered nothing for this multiple of the median latency is probably paused now.
constexpr double kSilentNodeFactor = 1.5;
// The time over which that delay is averaged, and the largest weight of one sample.
constexpr Duration kDelayAveragingPeriod = 2s;
constexpr double kMaxDelaySampleWeight = 0.25;
// A node that gets no reads is probed this often, if it is avoided and if it is not.
constexpr Duration kAvoidedNodeProbePeriod = 100ms;
constexpr Duration kProbePeriod = 1s;
// Until a node has been measured.
constexpr Duration kLocalLatency = 200us;
constexpr Duration kRemoteLatency = 1ms;
// A failure keeps requests away for this long, doubled for each consecutive one.
constexpr Duration kMinAvoidance = 2ms;
constexpr int kMaxAvoidanceDoublings = 10;

uint32_t HashPageAndMember(PageIndex page, size_t member) {
  uint64_t hash = (uint64_t{page} << 8 | member) * 0x9e3779b97f4a7c15;
  hash = (hash ^ hash >> 32) * 0x9e3779b97f4a7c15;
  return hash >> 32;
}

// Reorders `values`, which is not empty.
Duration FindQuantile(std::vector<Duration>& values, double quantile) {
  const auto position = values.begin() + static_cast<ptrdiff_t>(quantile * static_cast<double>(values.size()));
  std::ranges::nth_element(values, position);
  return *position;
}

}  // namespace

void CopySelector::NodeLoad::AddDelaySample(Duration delay, TimePoint now) {
  const double weight = expected_delay == Duration::zero()
                            ? 1
                            : std::min((now - sample_time) / (1.0 * kDelayAveragingPeriod), kMaxDelaySampleWeight);
  expected_delay += std::chrono::duration_cast<Duration>(weight * (std::min(delay, kMaxHedgeDelay) - expected_delay));
  sample_time = now;
}

CopySelector::NodeLoad& CopySelector::GetLoad(const Node& node) {
  if (node.index >= loads_.size()) loads_.resize(node.index + 1);
  NodeLoad& load = loads_[node.index];
  if (load.smoothed_latency == Duration::zero()) {
    load.smoothed_latency = node.site == own_site_ ? kLocalLatency : kRemoteLatency;
  }
  return load;
}

MemberSet CopySelector::SelectQuickMembers(const Route& route, MemberSet candidates, MemberSet preferred,
                                           TimePoint now) {
  // Whether the member is suspect, whether it may be behind, and its expected latency.
  const auto get_cost = [&](size_t member) {
    const NodeLoad& load = GetLoad(*route.nodes[member]);
    return std::tuple(load.overdue_count > 0 || now < load.avoid_until, (preferred & GetMemberBit(member)) == 0,
                      load.smoothed_latency * (1 + load.outstanding_count));
  };
  auto max_cost = get_cost(std::countr_zero(candidates));
  for (MemberSet rest = candidates; rest != 0; rest &= rest - 1) {
    max_cost = std::min(max_cost, get_cost(std::countr_zero(rest)));
  }
  std::get<Duration>(max_cost) *= kAffinityCostFactor;
  for (MemberSet rest = candidates; rest != 0; rest &= rest - 1) {
    if (get_cost(std::countr_zero(rest)) > max_cost) candidates &= ~GetMemberBit(std::countr_zero(rest));
  }
  return candidates;
}

void CopySelector::ClassifyNodes(size_t node_count, TimePoint now, std::vector<NodeState>& states) {
  if (loads_.size() < node_count) loads_.resize(node_count);
  sorted_values_.clear();
  for (NodeLoad& load : loads_) {
    if (load.overdue_count > 0) load.AddDelaySample(std::max(load.expected_delay, now - load.progress_time), now);
    if (load.expected_delay > Duration::zero()) sorted_values_.push_back(load.expected_delay);
  }
  const Duration max_delay =
      sorted_values_.empty() ? Duration::max() : kSlowNodeFactor * FindQuantile(sorted_values_, 0.5) + kSlowNodeMargin;
  states.clear();
  for (const NodeLoad& load : loads_) {
    const bool is_slow = load.expected_delay > max_delay;
    const bool is_failing = now < load.avoid_until;
    const bool is_silent = load.outstanding_count > 0 && median_latency_ > Duration::zero() &&
                           now - load.progress_time > kSilentNodeFactor * median_latency_;
    states.push_back({.is_avoided = is_slow || is_failing || is_silent || load.overdue_count > 0,
                      .needs_probe = hedge_budget_ > kMinProbeBudget && load.outstanding_count == 0 && !is_failing &&
                                     now >= load.progress_time + (is_slow ? kAvoidedNodeProbePeriod : kProbePeriod),
                      .expected_delay = load.expected_delay});
  }
}

// Rendezvous hashing, so that a page's second choice is stable too.
size_t CopySelector::ChooseMember(PageIndex page, MemberSet members) {
  std::pair<uint32_t, size_t> best;
  for (; members != 0; members &= members - 1) {
    const auto member = static_cast<size_t>(std::countr_zero(members));
    best = std::max(best, {HashPageAndMember(page, member), member});
  }
  return best.second;
}

void CopySelector::StartRequest(const Node& node, size_t read_count, TimePoint now) {
  if (NodeLoad& load = GetLoad(node); load.outstanding_count++ == 0) load.progress_time = now;
  ++outstanding_count_;
  hedge_budget_ = std::min(hedge_budget_ + kHedgeBudgetPerRead * static_cast<double>(read_count), kMaxHedgeBudget);
  early_hedge_budget_ =
      std::min(early_hedge_budget_ + kEarlyHedgeBudgetPerRead * static_cast<double>(read_count), kMaxEarlyHedgeBudget);
}

void CopySelector::MarkOverdue(const Node& node) { ++GetLoad(node).overdue_count; }

Duration CopySelector::GetHedgeDelay(int earlier_request_count) const {
  return hedge_delay_ * (1 << 2 * std::min(earlier_request_count, 2));
}

// The late replies of one stalled node raise `hedge_delay_`, and only a general slowdown raises the median.
Duration CopySelector::GetMaxHedgeDelay(bool has_relays) const {
  const bool is_early = has_relays && early_hedge_budget_ > 0;
  return std::min(GetHedgeDelay(2), is_early ? std::max(kStalledRelayDelay, kStalledRelayFactor * median_latency_)
                                             : std::max(kStalledNodeDelay, kStalledNodeFactor * median_latency_));
}

bool CopySelector::MayHedge(const Node& node) {
  return HasHedgeBudget() || GetLoad(node).consecutive_failure_count > 0;
}

void CopySelector::RecordHedge(size_t read_count) {
  hedge_budget_ = std::max(hedge_budget_ - static_cast<double>(read_count), kMinHedgeBudget);
  early_hedge_budget_ = std::max(early_hedge_budget_ - static_cast<double>(read_count), kMinHedgeBudget);
}

void CopySelector::FinishRequest(const Node& node, bool is_overdue, const absl::Status& status, Duration latency,
                                 TimePoint now, bool is_probe) {
  NodeLoad& load = GetLoad(node);
  --load.outstanding_count;
  load.progress_time = now;
  --outstanding_count_;
  if (is_overdue) --load.overdue_count;
  // These are about one page, and not about the node.
  if (absl::IsOutOfRange(status) || absl::IsDataLoss(status)) return;
  if (!status.ok()) {
    load.avoid_until = now + kMinAvoidance * (1 << load.consecutive_failure_count);
    load.consecutive_failure_count = std::min(load.consecutive_failure_count + 1, kMaxAvoidanceDoublings);
    return;
  }
  load.consecutive_failure_count = 0;
  // One stall must not exclude a node permanently, since only requests update its estimate.
  load.smoothed_latency += (std::min(latency, 2 * load.smoothed_latency) - load.smoothed_latency) / 8;
  load.AddDelaySample(latency, now);
  if (is_probe) return;
  RecordLatency(latency);
}

void CopySelector::RecordLatency(Duration latency) {
  if (latencies_.size() < kLatencyWindowSize) latencies_.emplace_back();
  latencies_[latency_count_++ % kLatencyWindowSize] = latency;
  // An update takes time in proportion to the window.
  if (latency_count_ % std::max(kLatenciesPerUpdate, std::bit_floor(latencies_.size()) / 8) != 0) return;
  sorted_values_ = latencies_;
  median_latency_ = FindQuantile(sorted_values_, 0.5);
  const auto find_delay = [this](double quantile) {
    return std::clamp(std::max(kMinHedgeDelayFactor * median_latency_, FindQuantile(sorted_values_, quantile)),
                      kMinHedgeDelay, kMaxHedgeDelay);
  };
  relayed_hedge_delay_ = find_delay(kRelayedHedgeQuantile);
  hedge_delay_ =
      std::max(find_delay(kHedgeQuantile), latency_count_ < kMinLatencyCount ? kInitialHedgeDelay : kMinHedgeDelay);
}

}  // namespace hexad::volume
