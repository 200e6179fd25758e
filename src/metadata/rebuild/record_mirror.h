#pragma once

#include "metadata/key_value_store.h"
#include "runtime/environment.h"

namespace hexad::metadata {

// Every `period`, sends pb::MirroredRecords to those of the first eight storage nodes of each site that lack the
// current ones. The process must be permitted to read the users. Call it from a fiber.
[[noreturn]] void MirrorRecordsForever(Network& network, KeyValueStore& store, Duration period);

// Sends the same until the current records, or later ones, would survive the loss of etcd, a site and one more node:
// they are on four nodes, counting at most two in a site, or on all that are not declared lost. Suspends. NotFound if
// etcd has no volume. It asks each node at least once. After `retry_duration`, the error names what is missing.
absl::Status MirrorRecords(Network& network, KeyValueStore& store, Duration retry_duration);

}  // namespace hexad::metadata
