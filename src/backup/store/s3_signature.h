#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "absl/time/time.h"
#include "backup/store/s3_credentials.h"

namespace hexad::backup {

// As SigV4 requires: the path and the query are signed exactly as they are sent.
std::string EncodeUri(std::string_view text, std::string_view kept_characters);

struct UnsignedRequest {
  std::string_view method;
  // As in the URL. `host` includes any port, and the parameters of `query` are sorted by name.
  std::string_view host;
  std::string_view path;
  std::string_view query;
  // By their lower-case names.
  std::map<std::string, std::string> headers;
  std::string_view body;
};

// Returns all header lines, with a Signature Version 4 as of `time`. libcurl 7.88 can sign only with the local clock.
std::vector<std::string> SignRequest(UnsignedRequest request, const S3Credentials& credentials,
                                     const std::string& region, absl::Time time);

}  // namespace hexad::backup
