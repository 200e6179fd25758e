// Whether the cluster has a log segment to commit through. No I/O.
#pragma once

#include <algorithm>
#include <string>

#include "absl/functional/function_ref.h"
#include "protocol/cluster.pb.h"

namespace hexad::metadata {

// True if a recovery should open its epoch with the log segment, whose membership is `log_membership`. Draining the
// nodes of all its voters ends its use, after which the controller removes them.
inline bool ShouldUseLogSegment(const pb::Membership& log_membership,
                                absl::FunctionRef<bool(const std::string& node)> is_draining) {
  return !std::ranges::all_of(log_membership.voters(), is_draining, &pb::Copy::node);
}

}  // namespace hexad::metadata
