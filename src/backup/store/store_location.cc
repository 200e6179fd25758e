#include "backup/store/store_location.h"

#include <algorithm>
#include <cctype>

#include "backup/store/directory_store.h"
#include "backup/store/s3_credentials.h"
#include "backup/store/s3_store.h"
#include "runtime/check.h"

namespace hexad::backup {
namespace {

constexpr std::string_view kFileScheme = "file://";
constexpr std::string_view kS3Scheme = "s3://";

bool ConsistsOf(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [punctuation](unsigned char character) {
    return std::isalnum(character) != 0 || punctuation.find(static_cast<char>(character)) != std::string_view::npos;
  });
}

absl::Status CheckEndpoint(std::string_view endpoint) {
  const bool has_scheme = endpoint.starts_with("https://") || endpoint.starts_with("http://");
  if (has_scheme && ConsistsOf(endpoint, ":/.-_[]")) return absl::OkStatus();
  return absl::InvalidArgumentError("the S3 endpoint must be https://HOST[:PORT] or http://HOST[:PORT]");
}

}  // namespace

absl::StatusOr<StoreUrl> ParseStoreUrl(std::string_view url) {
  while (url.ends_with('/')) url.remove_suffix(1);
  if (url.starts_with(kFileScheme) && url.substr(kFileScheme.size()).starts_with('/') &&
      std::ranges::none_of(url, [](unsigned char character) { return std::iscntrl(character) != 0; })) {
    return StoreUrl{.path = std::string(url.substr(kFileScheme.size()))};
  }
  if (!url.starts_with(kS3Scheme)) return absl::InvalidArgumentError("expected file:///PATH or s3://BUCKET/PREFIX");
  const std::string rest = std::string(url.substr(kS3Scheme.size())) + '/';
  const size_t slash = rest.find('/');
  StoreUrl parsed{.bucket = rest.substr(0, slash), .path = rest.substr(slash + 1)};
  if (parsed.bucket.empty() || !ConsistsOf(parsed.bucket, ".-_")) {
    return absl::InvalidArgumentError("the name of a bucket consists of letters, digits, '.', '-' and '_'");
  }
  // HTTP clients and servers normalize these away.
  for (const char* component : {"//", "/./", "/../"}) {
    if (rest.find(component) != std::string::npos) {
      return MakeError(absl::StatusCode::kInvalidArgument, "the prefix must not contain {:?}", component);
    }
  }
  return parsed;
}

StoreLocation ApplyAwsVariables(StoreLocation location) {
  if (!location.url.starts_with(kS3Scheme)) return location;
  if (location.endpoint.empty()) location.endpoint = GetFirstVariable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  if (location.region.empty()) location.region = GetFirstVariable({"AWS_REGION", "AWS_DEFAULT_REGION"});
  return location;
}

absl::StatusOr<ObjectStore*> OpenObjectStore(const StoreLocation& location) {
  HEXAD_ASSIGN_OR_RETURN(const StoreUrl url, ParseStoreUrl(location.url));
  if (url.bucket.empty()) return new DirectoryStore(url.path);

  StoreLocation settings = ApplyAwsVariables(location);
  if (!ConsistsOf(settings.region, "-_")) {
    return MakeError(absl::StatusCode::kInvalidArgument, "the S3 region {:?} is invalid", settings.region);
  }
  if (!settings.endpoint.empty()) {
    while (settings.endpoint.ends_with('/')) settings.endpoint.pop_back();
    HEXAD_RETURN_IF_ERROR(CheckEndpoint(settings.endpoint));
  }
  return new S3Store({.endpoint = settings.endpoint,
                      .region = settings.region,
                      .bucket = url.bucket,
                      .prefix = url.path,
                      .credentials_file = settings.credentials_file});
}

}  // namespace hexad::backup
