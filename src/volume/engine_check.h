// Keeps an engine off a volume that holds another engine's pages. A refusal ends the process.
#pragma once

#include "volume/volume_state.h"

namespace hexad::volume {

// Refuses if `volume` records another engine. Call for every view, before any role sees it.
void CheckRecordedEngine(VolumeState& state, const pb::VolumeRecord& volume);

// Call before the first claim. If format version 1 has written the volume, which then records no engine, suspends until
// a read quorum of every segment answers, and decides by its pages.
void CheckUnrecordedEngine(VolumeState& state);

}  // namespace hexad::volume
