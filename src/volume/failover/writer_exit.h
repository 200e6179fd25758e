#pragma once

#include "volume/volume_state.h"

namespace hexad::volume {

// True if the process that opened the epoch of `volume` has evidently ended: its address refuses connections or another
// process answers there, and a read quorum has no append stream. Either sign alone may be a fault of this server's own
// links, or a reconnection. A reset or silence is no sign. This only hastens a failover, and safety never depends on
// it. Suspends.
bool HasWriterExited(VolumeState& state, const pb::VolumeRecord& volume);

}  // namespace hexad::volume
