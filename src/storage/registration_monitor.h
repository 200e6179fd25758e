#pragma once

#include "metadata/cluster_store.h"
#include "storage/copy/copy_store.h"

namespace hexad::storage {

// Repeats the start's checks against etcd while the node runs, because nothing else tells a node that it has been
// displaced, declared lost or removed, or that etcd has been restored from a backup. In the first two cases the
// process restarts, to register again or to be refused, and in the third it stops with a success status. In the last it
// records its refusal in etcd, and keeps serving.
//
// It belongs to the main loop, and lives as long as the process.
class RegistrationMonitor {
 public:
  RegistrationMonitor(Environment& environment, metadata::ClusterStore& cluster_store, CopyStore& store,
                      const StorageOptions& options)
      : environment_(environment), cluster_store_(cluster_store), store_(store), options_(options) {}

  void Start();

 private:
  absl::Status CheckRegistration();

  Environment& environment_;
  metadata::ClusterStore& cluster_store_;
  CopyStore& store_;
  const StorageOptions& options_;
};

}  // namespace hexad::storage
