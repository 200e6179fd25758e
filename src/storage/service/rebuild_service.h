// A node's part in `hexad metadata rebuild` (docs/metadata_rebuild.md). It belongs to the main loop.
#pragma once

#include <optional>

#include "metadata/cluster_store.h"
#include "rpc/rpc_server.h"
#include "storage/copy/copy_store.h"

namespace hexad::storage {

// For a running node. It keeps the mirrored records, and describes the disk. For a fence it restarts the process,
// whose next start calls WaitForRebuild.
class RebuildService {
 public:
  explicit RebuildService(CopyStore& store) : store_(store) {}

  void AddHandlers(RpcServer& server);

 private:
  absl::Status SaveRecords(pb::MirroredRecords records);

  CopyStore& store_;
  FiberMutex records_mutex_;
  // Of the stored records. Empty until they have been read.
  std::optional<metadata::Revision> records_revision_;
  uint32_t segment_count_ = 0;
};

// For a node whose disk, with `manifest`, is in use, while etcd has no volume. It serves only DiskReportRequest,
// and restarts the process once etcd has a volume. Returns only if it cannot read the disk or listen.
absl::Status WaitForRebuild(Environment& environment, metadata::ClusterStore& cluster_store,
                            const StorageOptions& options, pb::Manifest manifest);

}  // namespace hexad::storage
