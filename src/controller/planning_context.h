// What the planners of one round share. No I/O.
#pragma once

#include "controller/membership_change.h"
#include "controller/placement.h"

namespace hexad::controller {

struct PlanningContext {
  // True if the copy should be replaced: it is lost or has failed, or its node has been silent, refused connections or
  // had a delivery fault for the respective timeout. `silent_timeout` also applies to a delivery fault.
  [[nodiscard]] bool IsExpired(const SegmentHealth::Member& member, Duration silent_timeout,
                               Duration refusing_timeout) const;
  // True if `learner` is filling, and its node has fetched nothing for `stall_timeout`. That doubles with each earlier
  // miss of this node in `replacement`.
  [[nodiscard]] bool HasMissedDeadline(const Segment& segment, const SegmentHealth::Member& learner,
                                       const pb::Replacement& replacement) const;

  const ClusterState& state;
  const ControllerOptions& options;
  Placement& placement;
  AwaitedNodes& awaited;
  TimePoint now;
  // While false, a segment with no change in progress keeps its number of extra voters.
  bool may_start_extra_voter_change = true;
};

// Remembers that a learner on `node` has missed its deadline.
void AddStalledNode(const std::string& node, pb::Replacement& replacement);

}  // namespace hexad::controller
