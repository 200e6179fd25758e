#include "backup/store/s3_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "backup/store/s3_signature.h"
#include "runtime/check.h"

namespace hexad::backup {

absl::Status S3Store::CreateObject(const std::string& name, std::string_view contents) {
  const S3Request request{
      .method = "PUT", .key = options_.prefix + name, .headers = {{"if-none-match", "*"}}, .body = contents};
  HEXAD_ASSIGN_OR_RETURN(const S3Response response, client_.SendRequest(request));
  if (response.status == 412) return MakeError(absl::StatusCode::kAlreadyExists, "{} exists", request.key);
  return response.status == 200 ? absl::OkStatus() : client_.MakeResponseError(request, response);
}

absl::StatusOr<std::string> S3Store::ReadObject(const std::string& name, uint64_t offset, uint64_t max_bytes) {
  const S3Request request{.method = "GET",
                          .key = options_.prefix + name,
                          .headers = {{"range", fmt::format("bytes={}-{}", offset, offset + max_bytes - 1)}},
                          .max_response_bytes = max_bytes};
  HEXAD_ASSIGN_OR_RETURN(S3Response response, client_.SendRequest(request));
  bool is_absent = response.status == 404 && response.GetErrorCode() == "NoSuchKey";
  // If a policy permits s3:ListBucket only for a prefix, an absent key gives 403 although it can be listed.
  if (response.status == 403 && response.GetErrorCode() == "AccessDenied") {
    if (const absl::StatusOr<std::vector<ObjectInfo>> listed = ListKeys(request.key); listed.ok()) {
      is_absent = listed->empty() || !listed->front().name.empty();
      // The object may have been created after the first read.
      if (!is_absent) {
        HEXAD_ASSIGN_OR_RETURN(response, client_.SendRequest(request));
      }
    }
  }
  if (is_absent) {
    return MakeError(absl::StatusCode::kNotFound, "s3://{}/{} does not exist", options_.bucket, request.key);
  }
  if ((response.status == 206 || (response.status == 200 && offset == 0)) && response.body.size() <= max_bytes) {
    return std::move(response.body);
  }
  // The range begins at or after the end.
  if (response.status == 416) return "";
  return client_.MakeResponseError(request, response);
}

absl::StatusOr<std::vector<ObjectInfo>> S3Store::ListKeys(const std::string& prefix) {
  std::vector<ObjectInfo> objects;
  const auto add_object = [&](const std::string& key, uint64_t size_bytes) {
    if (key.starts_with(prefix)) objects.push_back({key.substr(prefix.size()), size_bytes});
  };
  for (std::string token;;) {
    const S3Request request{
        .method = "GET",
        .query = fmt::format("{}delimiter=%2F&list-type=2&max-keys={}&prefix={}",
                             token.empty() ? "" : "continuation-token=" + EncodeUri(token, "") + "&",
                             options_.list_page_size, EncodeUri(prefix, "")),
        .listing_element = "ListBucketResult"};
    HEXAD_ASSIGN_OR_RETURN(const S3Response response, client_.SendRequest(request));
    if (response.status != 200 || response.is_listing_invalid) return client_.MakeResponseError(request, response);
    for (const auto& [tag, element] : response.listing) {
      if (tag == "Contents") add_object(element.get("Key", ""), element.get<uint64_t>("Size", 0));
      if (tag == "CommonPrefixes") add_object(element.get("Prefix", ""), 0);
    }
    const std::string previous_token = std::exchange(token, response.listing.get("NextContinuationToken", ""));
    if (response.listing.get("IsTruncated", "") != "true") break;
    if (token.empty() || token == previous_token) return client_.MakeResponseError(request, response);
  }
  std::ranges::sort(objects, {}, &ObjectInfo::name);
  return objects;
}

absl::StatusOr<std::vector<ObjectInfo>> S3Store::ListObjects(const std::string& directory) {
  HEXAD_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, ListKeys(options_.prefix + directory));
  std::erase_if(objects, [](const ObjectInfo& object) { return object.name.empty(); });
  return objects;
}

absl::Status S3Store::DeleteVersions(const std::string& key) {
  S3Request request{.method = "GET",
                    .query = fmt::format("prefix={}&versions=", EncodeUri(key, "")),
                    .listing_element = "ListVersionsResult"};
  HEXAD_ASSIGN_OR_RETURN(const S3Response response, client_.SendRequest(request));
  if (response.status != 200 || response.is_listing_invalid) return client_.MakeResponseError(request, response);
  // Without its delete marker, a remaining version would be the object again.
  for (const std::string_view kind : {"Version", "DeleteMarker"}) {
    for (const auto& [tag, element] : response.listing) {
      if (tag != kind || element.get("Key", "") != key) continue;
      // The object has been created again.
      if (kind == "Version" && element.get("IsLatest", "") == "true") continue;
      request = {.method = "DELETE", .key = key, .query = "versionId=" + EncodeUri(element.get("VersionId", ""), "")};
      HEXAD_ASSIGN_OR_RETURN(const S3Response deletion, client_.SendRequest(request));
      if (deletion.status / 100 != 2 && deletion.status != 404) return client_.MakeResponseError(request, deletion);
    }
    if (response.listing.get("IsTruncated", "") == "true") break;
  }
  return absl::OkStatus();
}

absl::Status S3Store::DeleteObject(const std::string& name) {
  const S3Request request{.method = "DELETE", .key = options_.prefix + name};
  HEXAD_ASSIGN_OR_RETURN(const S3Response response, client_.SendRequest(request));
  const bool is_absent = response.status == 404 && response.GetErrorCode() == "NoSuchKey";
  if (response.status / 100 != 2 && !is_absent) return client_.MakeResponseError(request, response);
  if (!response.is_delete_marker) return absl::OkStatus();
  absl::Status status = DeleteVersions(request.key);
  if (!absl::IsPermissionDenied(status) && !absl::IsFailedPrecondition(status)) return status;
  std::call_once(version_warning_flag_, [&] {
    spdlog::warn("the bucket keeps the versions of expired objects, so only a lifecycle rule frees their space: {}",
                 GetMessage(status));
  });
  return absl::OkStatus();
}

}  // namespace hexad::backup
