#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "backup/store/object_store.h"
#include "runtime/clock.h"
#include "runtime/system/blocking_pool.h"

namespace hexad::backup {

// Objects as files below `root`, on a file system with hard links. It never creates `root`, so a missing mount is an
// error, and does not fill the local disk. Never destroyed.
class DirectoryStore final : public ObjectStore {
 public:
  // See GetTransferTimeout for `base_timeout`.
  explicit DirectoryStore(std::string root, Duration base_timeout = 30s)
      : root_(std::move(root)), base_timeout_(base_timeout) {}

  absl::Status CreateObject(const std::string& name, std::string_view contents) override;
  absl::StatusOr<std::string> ReadObject(const std::string& name, uint64_t offset, uint64_t max_bytes) override;
  // Also lists the temporary files of unfinished creations, whose names extend their objects'.
  absl::StatusOr<std::vector<ObjectInfo>> ListObjects(const std::string& directory) override;
  absl::Status DeleteObject(const std::string& name) override;

 private:
  // Runs `function` on the pool. A system call on a hard NFS mount can block indefinitely, so this returns Unavailable
  // after a timeout, and `function` must own its arguments.
  template <typename Result>
  Result RunWithTimeout(const std::string& name, uint64_t size_bytes, std::function<Result()> function);
  [[nodiscard]] std::string GetPath(std::string_view name) const;
  [[nodiscard]] absl::Status CheckRoot() const;
  // Discards what the NFS client has cached of the directories from the root to `name`. NotFound if one is absent.
  [[nodiscard]] absl::Status RevalidateParents(const std::string& name) const;
  [[nodiscard]] absl::Status CreateParents(const std::string& name) const;

  const std::string root_;
  const Duration base_timeout_;
  // The root has been seen as a mount point. That remains as an empty directory when it is unmounted.
  mutable std::atomic<bool> is_root_mount_point_ = false;
  std::atomic<uint64_t> finished_operation_count_ = 0;
  // Of its own, so that a file server that hangs holds no thread of the process's other work.
  BlockingPool pool_{"backup-files", 16};
};

}  // namespace hexad::backup
