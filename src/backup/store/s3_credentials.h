#pragma once

#include <initializer_list>
#include <string>

#include "absl/status/statusor.h"

namespace hexad::backup {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  // Only temporary credentials have one.
  std::string session_token;
};

// The value of the first of these environment variables that is not empty, or an empty string.
std::string GetFirstVariable(std::initializer_list<const char*> names);

// Uses the first of these, and never a metadata service: `file` unless that is empty, AWS_ACCESS_KEY_ID with
// AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN, AWS_SHARED_CREDENTIALS_FILE, ~/.aws/credentials. A file has AWS's
// format, and its profile is AWS_PROFILE or "default". An error quotes no secret. Blocks the thread.
absl::StatusOr<S3Credentials> LoadS3Credentials(const std::string& file);

}  // namespace hexad::backup
