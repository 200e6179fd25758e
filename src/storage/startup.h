#pragma once

#include <memory>

#include "metadata/cluster_store.h"
#include "storage/copy/copy_store.h"

namespace hexad::storage {

struct RegisteredStore {
  // Recovered, and not yet started.
  std::unique_ptr<CopyStore> store;
  // Read after the registration.
  metadata::NodeView view;
  // The node had shut down cleanly at exactly this WAL position, or an operator vouches for the disk.
  bool is_disk_trusted = false;
};

// Recovers the data directory, checks it against etcd (I6) and registers the node. A directory that is empty, corrupt
// or rolled back starts again with a new incarnation. One that etcd cannot account for, or whose copies cannot be
// rebuilt, is not discarded, and the result is FailedPrecondition. Suspends for as long as etcd is unavailable.
absl::StatusOr<RegisteredStore> RecoverAndRegister(Environment& environment, metadata::ClusterStore& cluster_store,
                                                   const StorageOptions& options);

}  // namespace hexad::storage
