// Decides which log nodes hold the log segment: three voters in each site. Safety depends on it only while the log
// segment is not needed, when it changes the voters in one step. Otherwise see membership_change.h. No I/O.
#pragma once

#include <optional>

#include "controller/planning_context.h"

namespace hexad::controller {

// Returns the next membership of `log_segment`, which is that of `context.state`, if there is a step to take now. That
// includes its creation and its removal. The result may be stored only while the volume record is unchanged.
std::optional<pb::Membership> PlanLogSegment(const PlanningContext& context, Segment& log_segment);

}  // namespace hexad::controller
