#include "controller/planning_context.h"

#include <algorithm>

namespace hexad::controller {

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

}  // namespace hexad::controller
