#pragma once

#include "volume/replica/redo_follower.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Suspends until this server has raised the volume epoch in etcd, which it tries only when the previous writer has
// released its lease, exited or fallen silent, and any lease reads have ended (I9). Returns the record that it wrote,
// which the latest view then shows. The likely successor tries first, and a replica that lags far or has just lost its
// cache tries last.
//
// Meanwhile it answers the switchover requests that name this server, and asks for one if the writer reports that it
// cannot reach a write quorum and this server can.
pb::VolumeRecord WinElection(VolumeState& state, const RedoFollower& follower);

}  // namespace hexad::volume
