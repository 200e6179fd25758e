#pragma once

#include <functional>

#include "protocol/server.pb.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Compares every page of every full voter, and waits a while for copies that are behind. Fills the LSNs and counts in
// `reply`, or returns DataLoss naming the first difference. Suspends.
//
// `acquire_snapshot` returns the durable LSN, and holds it in place of its previous result. It is called once, and
// again whenever the snapshot expires. All copies of one page are always compared at the same snapshot.
absl::Status CompareCopies(VolumeState& state, const std::function<Lsn()>& acquire_snapshot, pb::VerifyReply& reply);

}  // namespace hexad::volume
