#pragma once

#include <cstdint>

#include "storage/copy/copy_store.h"

namespace hexad::storage {

// `held_bytes` is the durable redo above the minimum read point. The WAL files that it pins count too, and are far
// larger if the commits are small.
pb::HeldSpaceLevels ComputeHeldSpaceLevels(CopyStore& store, uint64_t held_bytes);

}  // namespace hexad::storage
