#pragma once

#include <memory>
#include <span>

#include "metadata/cluster_store.h"
#include "storage/copy/copy_store.h"

namespace hexad::storage {

struct RegisteredStore {
  // Recovered, and not yet started.
  std::unique_ptr<CopyStore> store;
  // Read after the registration.
  metadata::NodeView view;
};

// Recovers the data directory, checks it against etcd (I6) and registers the node. It deletes nothing that a copy
// needs.
//
// An intact directory registers its own incarnation, even if another has been registered since. One that is empty,
// damaged or rolled back registers a new one, and keeps its files (retired_files.h). The result is FailedPrecondition
// if the name is in use or removed, the directory is not this node's or has a newer format, etcd is older than the
// directory, or a damaged directory's copies cannot be rebuilt. Suspends for as long as etcd is unavailable or the disk
// is too full to start, and until the process restarts if etcd has lost the directory's volume (WaitForRebuild).
// `load_loops` is for CopyStore::Recover.
absl::StatusOr<RegisteredStore> RecoverAndRegister(Environment& environment, metadata::ClusterStore& cluster_store,
                                                   const StorageOptions& options,
                                                   std::span<EventLoop* const> load_loops);

}  // namespace hexad::storage
