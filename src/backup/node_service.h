#pragma once

#include <optional>
#include <vector>

#include "backup/format/sealed_object.h"
#include "rpc/rpc_server.h"
#include "runtime/synchronization.h"
#include "storage/service/copy_exchange.h"

namespace hexad::backup {

// A store, with the key of the backups in it.
struct StoreAccess {
  ObjectStore* store;
  BackupKey key;
};

// A storage node's part of backup and restore: it moves its pages to and from the store. It belongs to the node's main
// loop, and does its work on loops of its own. It must live until the process ends.
class NodeService {
 public:
  // It writes only to `destination`, and restores only from `source`.
  NodeService(Environment& environment, std::optional<StoreAccess> destination, std::optional<StoreAccess> source)
      : environment_(environment), destination_(destination), source_(source) {}

  // For StorageNode::SetExtension.
  void AddHandlers(RpcServer& server, storage::CopyExchange& copies);

 private:
  absl::Status RunOnWorkerLoop(absl::FunctionRef<absl::Status()> work);
  absl::Status UploadSnapshot(const pb::OpenSnapshotJob& job, const std::atomic<bool>& is_abandoned,
                              pb::JobReport& report);
  absl::Status RestoreCopy(const pb::OpenRestoreJob& job, const std::atomic<bool>& is_abandoned);

  Environment& environment_;
  const std::optional<StoreAccess> destination_;
  const std::optional<StoreAccess> source_;
  storage::CopyExchange* copies_ = nullptr;
  // None without a store, when every job fails at once.
  std::vector<EventLoop*> worker_loops_;
  size_t job_count_ = 0;
  Semaphore job_slots_{4};
};

}  // namespace hexad::backup
