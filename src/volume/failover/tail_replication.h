// Step 4 of a recovery: a write quorum for the tail that it keeps.
#pragma once

#include <vector>

#include "volume/failover/node_survey.h"
#include "volume/failover/recovery_monitor.h"
#include "volume/volume_state.h"

namespace hexad::volume {

struct KeptChainEnd {
  RoutePointer route;
  Lsn lsn;
};

// Has the copies gossip until each of `ends` has a write quorum in `epoch`, counted as for any write (I10). Gives up
// once no copy advances, because the only copy of a kept record may have died, and then the cut must move. Suspends.
absl::Status ReplicateTail(VolumeState& state, Epoch epoch, const NodeSurvey<pb::FenceReply>& fences,
                           std::vector<KeptChainEnd> ends, RecoveryMonitor& monitor);

}  // namespace hexad::volume
