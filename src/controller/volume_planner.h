// Plans the creation and growth of the volume. No I/O.
#pragma once

#include <optional>
#include <vector>

#include "controller/planning_context.h"
#include "runtime/environment.h"

namespace hexad::controller {

// Returns the segments that the volume lacks, with consecutive ids: the initial ones once enough nodes are up, and
// later those that the writer has requested.
std::vector<pb::Membership> PlanNewSegments(const PlanningContext& context);

// Returns the memberships of an interrupted creation, with new voters in place of the lost ones. Nothing is written
// before the volume record exists, so this needs neither a quorum nor a learner. Returns none once it exists.
std::vector<pb::Membership> PlanInitialVoterReplacements(const PlanningContext& context);

// Returns the volume record, if it is missing and the initial segments exist.
std::optional<pb::VolumeRecord> PlanNewVolume(const ClusterState& state, const ControllerOptions& options,
                                              Environment& environment);

}  // namespace hexad::controller
