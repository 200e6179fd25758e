// The levels of AppendReply.held_percent, by which nodes limit the redo that snapshots hold.
#pragma once

#include <cstdint>

namespace hexad {

// Above this, the writer gives up long snapshots, and those of silent replicas. Releasing this much redo at once
// causes no backpressure.
inline constexpr uint32_t kLongSnapshotHeldPercent = 70;
// Above this, it gives up short snapshots too.
inline constexpr uint32_t kMaxHeldPercent = 80;

}  // namespace hexad
