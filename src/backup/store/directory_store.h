#pragma once

#include <string>

#include "backup/store/object_store.h"
#include "runtime/system/blocking_pool.h"

namespace hexad::backup {

// Objects as files below `root`, on a file system with hard links. It never creates `root`, so a missing mount is an
// error, and does not fill the local disk. Never destroyed.
class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(std::string root) : root_(std::move(root)) {}

  absl::Status CreateObject(const std::string& name, std::string_view contents) override;
  absl::StatusOr<std::string> ReadObject(const std::string& name, uint64_t offset, uint64_t max_bytes) override;
  // Also lists the temporary files of unfinished creations, whose names extend their objects'.
  absl::StatusOr<std::vector<ObjectInfo>> ListObjects(const std::string& directory) override;
  absl::Status DeleteObject(const std::string& name) override;

 private:
  [[nodiscard]] std::string GetPath(std::string_view name) const;
  [[nodiscard]] absl::Status CheckRoot() const;
  [[nodiscard]] absl::Status CreateParents(const std::string& name) const;

  const std::string root_;
  // Of its own, so that a file server that hangs holds no thread of the process's other work.
  BlockingPool pool_{"backup-files", 16};
};

}  // namespace hexad::backup
