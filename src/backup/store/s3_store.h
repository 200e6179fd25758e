#pragma once

#include <string>

#include "backup/store/object_store.h"
#include "runtime/clock.h"
#include "runtime/system/blocking_pool.h"

namespace hexad::backup {

struct S3Options {
  // With its scheme, and without a final '/'. Requests are path-style.
  std::string endpoint;
  std::string region;
  std::string bucket;
  // Empty, or ends with '/'.
  std::string prefix;
  // See LoadS3Credentials. They are loaded for each request, so they can be rotated.
  std::string credentials_file;

  // An attempt fails if it cannot connect, or transfers under 1 KiB/s, for this long.
  std::chrono::seconds stall_timeout = 15s;
  // For connection failures and for the replies that S3 tells clients to retry. The delay doubles.
  int max_attempt_count = 4;
  Duration first_retry_delay = 100ms;
  size_t list_page_size = 1000;
};

// A bucket of a service that supports S3's conditional writes (If-None-Match). Never destroyed.
class S3Store final : public ObjectStore {
 public:
  explicit S3Store(S3Options options);

  absl::Status CreateObject(const std::string& name, std::string_view contents) override;
  absl::StatusOr<std::string> ReadObject(const std::string& name, uint64_t offset, uint64_t max_bytes) override;
  absl::StatusOr<std::vector<ObjectInfo>> ListObjects(const std::string& directory) override;
  absl::Status DeleteObject(const std::string& name) override;

 private:
  struct Request;
  struct Response;

  // Returns any response that is not to be retried.
  absl::StatusOr<Response> SendRequest(const Request& request);
  // Blocks the thread.
  [[nodiscard]] absl::StatusOr<Response> SendOnce(const Request& request) const;
  [[nodiscard]] absl::Status MakeResponseError(const Request& request, const Response& response) const;

  const S3Options options_;
  // Each thread keeps its connection.
  BlockingPool pool_{"backup-s3", 16};
};

}  // namespace hexad::backup
