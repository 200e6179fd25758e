// What storage nodes and controllers do for the cluster's backup, and for its restore from another's.
#pragma once

#include <optional>

#include "backup/archiver/archiver.h"
#include "backup/restore/restore_coordinator.h"
#include "backup/store/timed_store.h"
#include "config/process_directory.h"
#include "controller/controller.pb.h"
#include "storage/storage_node.h"

namespace hexad {

// Call before the node starts. Throws CommandError.
void AddNodeBackupRole(Environment& environment, const ClusterConfig& config, const ProcessDirectory& directory,
                       storage::StorageNode& node);

// A controller's archiver and restore coordinator, either of which may be absent. It lives until the process ends.
class ControllerBackupRole {
 public:
  // Adapts `options` to a restore. Does no I/O besides reading `directory`. Throws CommandError.
  ControllerBackupRole(Environment& environment, metadata::ClusterStore& store, const ClusterConfig& config,
                       const ProcessDirectory& directory, controller::ControllerOptions& options);

  // These two are called from a fiber. Shutdown archives the last commits.
  void Start();
  void Shutdown();
  // Called from any loop, once the rest of `status` is filled.
  void FillStatus(pb::ClusterStatus& status) const;

 private:
  Environment& environment_;
  const WallTime start_time_ = environment_.GetClock().GetWallTime();
  std::optional<backup::TimedStore> timed_store_;
  std::optional<backup::Archiver> archiver_;
  std::optional<backup::RestoreCoordinator> coordinator_;
  bool is_started_ = false;
};

}  // namespace hexad
