#pragma once

#include <memory>
#include <string>

#include "backup/store/object_store.h"

namespace hexad::backup {

struct StoreLocation {
  // file:///PATH or s3://BUCKET/PREFIX.
  std::string url;

  // For S3. An empty one is taken from AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL, and is otherwise Amazon's.
  std::string endpoint;
  // An empty one is taken from AWS_REGION or AWS_DEFAULT_REGION, and is otherwise the one that S3 names.
  std::string region;
  // See LoadS3Credentials.
  std::string credentials_file;
};

struct StoreUrl {
  // Empty for a directory.
  std::string bucket;
  // Absolute for a directory. For S3 it is empty or ends with '/'.
  std::string path;
};

// InvalidArgument, which does not quote `url`, since a mistaken one may hold a password.
absl::StatusOr<StoreUrl> ParseStoreUrl(std::string_view url);

// Fills an empty `endpoint` and `region` from the environment, where that has them.
StoreLocation ApplyAwsVariables(StoreLocation location);

// Does no I/O. The result is never destroyed.
absl::StatusOr<ObjectStore*> OpenObjectStore(const StoreLocation& location);

}  // namespace hexad::backup
