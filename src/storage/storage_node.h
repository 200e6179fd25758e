#pragma once

#include <functional>
#include <memory>

#include "absl/status/status.h"
#include "metadata/cluster_store.h"
#include "runtime/environment.h"
#include "storage/storage_options.h"

namespace hexad {
class RpcServer;
}  // namespace hexad

namespace hexad::storage {

class CopyExchange;

// One storage node: serves protocol/storage.proto from the environment's data directory. See docs/storage.md.
// Call both methods from a fiber on the node's main loop. It must live until the process ends.
class StorageNode {
 public:
  // Adds handlers for further requests. Called once, on the main loop.
  using Extension = std::function<void(RpcServer&, CopyExchange&)>;

  StorageNode(Environment& environment, metadata::ClusterStore& cluster_store, StorageOptions options);
  ~StorageNode();

  // Call before Start. The page cache shrinks while `is_memory_low` returns true.
  void SetMemoryCheck(std::function<bool()> is_memory_low) { is_memory_low_ = std::move(is_memory_low); }
  // Call before Start.
  void SetExtension(Extension extension) { extension_ = std::move(extension); }

  // Recovers the disk, registers in etcd and listens. Waits for etcd for as long as it takes. Fails if the options
  // are invalid, the address is in use, or the disk belongs to another node or cluster.
  absl::Status Start();

  // Finishes the WAL write in flight, and stops acknowledging. It leaves no record, which a snapshot would restore
  // (I6). The process must end afterwards. May be called while Start is running.
  void Shutdown();

 private:
  class Components;

  Environment& environment_;
  metadata::ClusterStore& cluster_store_;
  // Start adapts them to the disk.
  StorageOptions options_;
  std::function<bool()> is_memory_low_;
  Extension extension_;
  // Null until the disk is recovered.
  std::unique_ptr<Components> components_;
};

}  // namespace hexad::storage
