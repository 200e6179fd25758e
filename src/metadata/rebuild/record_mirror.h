#pragma once

#include "metadata/key_value_store.h"
#include "runtime/environment.h"

namespace hexad::metadata {

// Every `period`, sends pb::MirroredRecords to those of the first eight storage nodes of each site that lack the
// current ones. The process must be permitted to read the users. Call it from a fiber.
[[noreturn]] void MirrorRecordsForever(Network& network, KeyValueStore& store, Duration period);

}  // namespace hexad::metadata
