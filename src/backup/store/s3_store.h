#pragma once

#include <mutex>
#include <string>

#include "backup/store/object_store.h"
#include "backup/store/s3_client.h"

namespace hexad::backup {

// A bucket of a service that supports S3's conditional writes (If-None-Match). Never destroyed.
class S3Store final : public ObjectStore {
 public:
  explicit S3Store(S3Options options) : options_(std::move(options)) {}

  absl::Status CreateObject(const std::string& name, std::string_view contents) override;
  absl::StatusOr<std::string> ReadObject(const std::string& name, uint64_t offset, uint64_t max_bytes) override;
  absl::StatusOr<std::vector<ObjectInfo>> ListObjects(const std::string& directory) override;
  // In a bucket with versioning, also deletes the object's versions, unless a policy or Object Lock forbids that.
  absl::Status DeleteObject(const std::string& name) override;

 private:
  // The names are relative to `prefix`, so that of the key `prefix` is empty.
  absl::StatusOr<std::vector<ObjectInfo>> ListKeys(const std::string& prefix);
  absl::Status DeleteVersions(const std::string& key);

  const S3Options options_;
  S3Client client_{options_};
  std::once_flag version_warning_flag_;
};

}  // namespace hexad::backup
