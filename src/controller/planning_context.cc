#include "controller/planning_context.h"

#include <algorithm>

namespace hexad::controller {
namespace {

// With a low `stall_timeout`, a learner still needs the time to connect to its peers.
constexpr Duration kMinProgressTimeout = 10s;
// The progress timeout doubles with each earlier miss on the same node, at most this often.
constexpr ptrdiff_t kMaxProgressTimeoutDoublingCount = 4;
constexpr int kMaxStalledNodeCount = 16;

}  // namespace

bool PlanningContext::IsExpired(const SegmentHealth::Member& member, Duration silent_timeout,
                                Duration refusing_timeout) const {
  if (member.health < CopyHealth::kUnreachable) return true;
  const Node& node = *member.node;
  if (member.health > CopyHealth::kUnreachable) {
    const std::optional<TimePoint> fault_start_time = node.deliveries.GetFaultStartTime();
    return fault_start_time && now - *fault_start_time >= silent_timeout;
  }
  // The nodes of a site return one by one, and the first must not be given the copies of all the others.
  if (node.is_awaited_with_site &&
      now - state.GetSites().at(node.record.site()).last_arrival_time < options.repair.site_return_delay) {
    return false;
  }
  // Only after one polling period is it known whether the whole site went down with the node.
  const Duration timeout = node.liveness == Liveness::kSilent ? silent_timeout : refusing_timeout;
  return now - node.liveness_since >= std::max(timeout, options.node_poll_period);
}

bool PlanningContext::HasMissedDeadline(const Segment& segment, const SegmentHealth::Member& learner,
                                        const pb::Replacement& replacement) const {
  const ptrdiff_t miss_count = std::ranges::count(replacement.stalled_nodes(), learner.copy->node());
  const Duration timeout = std::max(options.repair.stall_timeout, kMinProgressTimeout) *
                           (1 << std::min(miss_count, kMaxProgressTimeoutDoublingCount));
  const TimePoint progress_time =
      std::max({segment.learner_start_times.at(learner.copy->id()), learner.node->liveness_since,
                learner.node->fill_progress.GetLastProgressTime()});
  return learner.health == CopyHealth::kFilling && now - progress_time >= timeout;
}

void AddStalledNode(const std::string& node, pb::Replacement& replacement) {
  replacement.add_stalled_nodes(node);
  if (replacement.stalled_nodes_size() > kMaxStalledNodeCount)
    replacement.mutable_stalled_nodes()->DeleteSubrange(0, 1);
}

}  // namespace hexad::controller
