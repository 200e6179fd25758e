#pragma once

#include "protocol/server.pb.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Compares every page of every full voter at `snapshot`, which is durable and which the caller keeps from being
// collected. Waits a while for copies that are behind. Fills the counts in `reply`, or returns DataLoss naming the
// first difference. Suspends.
absl::Status CompareCopies(VolumeState& state, Lsn snapshot, pb::VerifyReply& reply);

}  // namespace hexad::volume
