#include "volume/reader/copy_selector.h"

#include <algorithm>
#include <bit>
#include <tuple>

namespace hexad::volume {
namespace {

constexpr Duration kMinHedgeDelay = 500us;
constexpr Duration kMaxHedgeDelay = 200ms;
constexpr double kHedgeBudgetPerRead = 0.03;
// Bounds both the budget and the debt.
constexpr double kMaxHedgeBudget = 512;
// A read keeps to the page's usual copy unless another is expected to be this many times as quick.
constexpr int kAffinityCostFactor = 2;
// Of a node's latency to the mean.
constexpr int kSlowNodeFactor = 2;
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

}  // namespace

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

MemberSet CopySelector::SelectOwnSite(const Route& route, MemberSet members) const {
  MemberSet local_members = 0;
  for (size_t member = 0; member < route.nodes.size(); ++member) {
    if (route.nodes[member]->site == own_site_) local_members |= GetMemberBit(member);
  }
  return members & local_members;
}

void CopySelector::ListAvoidedNodes(TimePoint now, std::vector<bool>& is_avoided) const {
  const Duration max_latency = kSlowNodeFactor * std::max(mean_latency_, kLocalLatency);
  is_avoided.clear();
  for (const NodeLoad& load : loads_) {
    // Only a request updates the estimate, so a slow node still gets one at a time.
    const bool is_slow =
        load.outstanding_count > 0 && std::max(load.smoothed_latency, now - load.progress_time) > max_latency;
    is_avoided.push_back(load.overdue_count > 0 || now < load.avoid_until || is_slow);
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
}

void CopySelector::MarkOverdue(const Node& node, size_t read_count) {
  ++GetLoad(node).overdue_count;
  hedge_budget_ = std::max(hedge_budget_ - static_cast<double>(read_count), -kMaxHedgeBudget);
}

Duration CopySelector::GetHedgeDelay(int earlier_request_count) const {
  return hedge_delay_ * (1 << 2 * (hedge_budget_ < 0 ? 2 : std::min(earlier_request_count, 2)));
}

Duration CopySelector::GetHedgeDelay(const Node& node, int earlier_request_count) {
  const bool is_probe = earlier_request_count == 0 && GetLoad(node).consecutive_failure_count > 0;
  return is_probe ? hedge_delay_ : GetHedgeDelay(earlier_request_count);
}

void CopySelector::FinishRequest(const Node& node, bool is_overdue, const absl::Status& status, Duration latency,
                                 TimePoint now) {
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
  mean_latency_ += (std::min(latency, kMaxHedgeDelay) - mean_latency_) / 64;
  // A step up that is 49 times the step down settles where 2% of the latencies are above the estimate.
  const Duration step = hedge_delay_ / 1024;
  hedge_delay_ =
      std::clamp(hedge_delay_ + (latency > hedge_delay_ ? 49 * step : -step), kMinHedgeDelay, kMaxHedgeDelay);
}

}  // namespace hexad::volume
