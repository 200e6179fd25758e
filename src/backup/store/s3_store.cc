#include "backup/store/s3_store.h"

#include <curl/curl.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <cctype>
#include <memory>
#include <sstream>

#include "backup/store/s3_credentials.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::backup {
namespace {

using Xml = boost::property_tree::ptree;

// Bounds every response other than an object's bytes.
constexpr uint64_t kMaxDocumentBytes = uint64_t{4} << 20;
constexpr long kMinBytesPerSecond = 1024;

// As SigV4 requires: libcurl 7.88 signs the path and the query exactly as they are given.
std::string EncodeUri(std::string_view text, std::string_view kept_characters) {
  std::string encoded;
  for (const unsigned char character : text) {
    const bool is_kept = std::isalnum(character) != 0 || std::ranges::count(std::string_view("-._~"), character) > 0 ||
                         std::ranges::count(kept_characters, character) > 0;
    encoded += is_kept ? std::string(1, static_cast<char>(character)) : fmt::format("%{:02X}", character);
  }
  return encoded;
}

std::string ComputeSha256Hex(std::string_view data) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(data.data()), data.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

// Empty if `text` is not XML.
Xml ParseXml(const std::string& text) {
  // The parser recurses for each level, and S3's documents have four.
  constexpr int kMaxDepth = 32;
  int depth = 0;
  for (size_t index = 0; index + 1 < text.size() && depth <= kMaxDepth; ++index) {
    if (text[index] == '<') depth += text[index + 1] == '/' ? -1 : 1;
    if (text[index] == '/' && text[index + 1] == '>') --depth;
  }
  Xml document;
  if (depth > kMaxDepth) return document;
  std::istringstream stream(text);
  try {
    boost::property_tree::read_xml(stream, document);
  } catch (const boost::property_tree::ptree_error&) {
    document.clear();
  }
  return document;
}

struct Transfer {
  std::string_view unsent;
  std::string received;
  uint64_t max_received_bytes;
};

size_t ReadRequestBody(char* buffer, size_t size, size_t count, void* context) {
  std::string_view& unsent = static_cast<Transfer*>(context)->unsent;
  const size_t copied_bytes = unsent.copy(buffer, size * count);
  unsent.remove_prefix(copied_bytes);
  return copied_bytes;
}

size_t AppendResponseBody(char* data, size_t size, size_t count, void* context) {
  Transfer& transfer = *static_cast<Transfer*>(context);
  if (transfer.received.size() + size * count > transfer.max_received_bytes) return 0;
  transfer.received.append(data, size * count);
  return size * count;
}

}  // namespace

struct S3Store::Request {
  const char* method;
  // Empty for the bucket.
  std::string key;
  // Encoded, and sorted by name.
  std::string query;
  std::string header;
  std::string_view body;
  uint64_t max_response_bytes = kMaxDocumentBytes;
};

struct S3Store::Response {
  [[nodiscard]] std::string GetErrorCode() const { return ParseXml(body).get("Error.Code", ""); }
  // 409 reports a concurrent conditional write of the same key.
  [[nodiscard]] bool IsRetryable() const {
    return status >= 500 || status == 408 || status == 409 || status == 429 ||
           (status == 400 && GetErrorCode() == "RequestTimeout");
  }

  long status = 0;
  std::string body;
};

S3Store::S3Store(S3Options options) : options_(std::move(options)) {
  static const CURLcode kInitializationResult = curl_global_init(CURL_GLOBAL_DEFAULT);
  HEXAD_CHECK(kInitializationResult == CURLE_OK);
}

absl::StatusOr<S3Store::Response> S3Store::SendOnce(const Request& request) const {
  HEXAD_ASSIGN_OR_RETURN(const S3Credentials credentials, LoadS3Credentials(options_.credentials_file));
  thread_local CURL* const handle = curl_easy_init();
  HEXAD_CHECK(handle != nullptr);
  curl_easy_reset(handle);

  curl_slist* headers = curl_slist_append(nullptr, ("x-amz-content-sha256: " + ComputeSha256Hex(request.body)).c_str());
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> header_owner(headers, curl_slist_free_all);
  if (!request.header.empty()) curl_slist_append(headers, request.header.c_str());
  if (!credentials.session_token.empty()) {
    curl_slist_append(headers, ("x-amz-security-token: " + credentials.session_token).c_str());
  }
  const std::string url = fmt::format("{}/{}/{}{}{}", options_.endpoint, options_.bucket, EncodeUri(request.key, "/"),
                                      request.query.empty() ? "" : "?", request.query);
  Transfer transfer{.unsent = request.body,
                    .max_received_bytes = std::max(request.max_response_bytes, kMaxDocumentBytes)};
  std::array<char, CURL_ERROR_SIZE> error{};
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options_.region).c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, credentials.access_key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, credentials.secret_access_key.c_str());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, static_cast<long>(options_.stall_timeout.count()));
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, static_cast<long>(options_.stall_timeout.count()));
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error.data());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, AppendResponseBody);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer);
  if (const std::string ca_file = GetFirstVariable({"AWS_CA_BUNDLE"}); !ca_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, ca_file.c_str());
  }
  if (request.method == std::string_view("PUT")) {
    curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
    curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    curl_easy_setopt(handle, CURLOPT_READFUNCTION, ReadRequestBody);
    curl_easy_setopt(handle, CURLOPT_READDATA, &transfer);
  }
  if (const CURLcode result = curl_easy_perform(handle); result != CURLE_OK) {
    return MakeError(absl::StatusCode::kUnavailable, "{} {} failed: {}", request.method, url,
                     error[0] != '\0' ? error.data() : curl_easy_strerror(result));
  }
  Response response{.body = std::move(transfer.received)};
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  return response;
}

absl::StatusOr<S3Store::Response> S3Store::SendRequest(const Request& request) {
  Duration delay = options_.first_retry_delay;
  for (int attempt_count = 1;; ++attempt_count, delay *= 2) {
    absl::StatusOr<Response> response = pool_.RunFunction([&] { return SendOnce(request); });
    const bool is_retryable = response.ok() ? response->IsRetryable() : absl::IsUnavailable(response.status());
    if (!is_retryable || attempt_count >= options_.max_attempt_count) return response;
    Sleep(delay);
  }
}

// The rest of an error document may repeat the request's credentials.
absl::Status S3Store::MakeResponseError(const Request& request, const Response& response) const {
  constexpr size_t kMaxCodeBytes = 64;
  const absl::StatusCode code = response.IsRetryable()   ? absl::StatusCode::kUnavailable
                                : response.status == 403 ? absl::StatusCode::kPermissionDenied
                                                         : absl::StatusCode::kFailedPrecondition;
  return MakeError(code, "{} s3://{}/{} at {} failed with HTTP status {} and code {:?}", request.method,
                   options_.bucket, request.key, options_.endpoint, response.status,
                   response.GetErrorCode().substr(0, kMaxCodeBytes));
}

absl::Status S3Store::CreateObject(const std::string& name, std::string_view contents) {
  const Request request{.method = "PUT", .key = options_.prefix + name, .header = "If-None-Match: *", .body = contents};
  HEXAD_ASSIGN_OR_RETURN(const Response response, SendRequest(request));
  if (response.status == 412) return MakeError(absl::StatusCode::kAlreadyExists, "{} exists", request.key);
  return response.status == 200 ? absl::OkStatus() : MakeResponseError(request, response);
}

absl::StatusOr<std::string> S3Store::ReadObject(const std::string& name, uint64_t offset, uint64_t max_bytes) {
  const Request request{.method = "GET",
                        .key = options_.prefix + name,
                        .header = fmt::format("Range: bytes={}-{}", offset, offset + max_bytes - 1),
                        .max_response_bytes = max_bytes};
  HEXAD_ASSIGN_OR_RETURN(Response response, SendRequest(request));
  if ((response.status == 206 || (response.status == 200 && offset == 0)) && response.body.size() <= max_bytes) {
    return std::move(response.body);
  }
  // The range begins at or after the end.
  if (response.status == 416) return "";
  if (response.status == 404 && response.GetErrorCode() == "NoSuchKey") {
    return MakeError(absl::StatusCode::kNotFound, "s3://{}/{} does not exist", options_.bucket, request.key);
  }
  return MakeResponseError(request, response);
}

absl::StatusOr<std::vector<ObjectInfo>> S3Store::ListObjects(const std::string& directory) {
  const std::string prefix = options_.prefix + directory;
  std::vector<ObjectInfo> objects;
  const auto add_object = [&](const std::string& key, uint64_t size_bytes) {
    if (key.size() > prefix.size()) objects.push_back({key.substr(prefix.size()), size_bytes});
  };
  for (std::string token;;) {
    const Request request{.method = "GET",
                          .query = fmt::format("{}delimiter=%2F&list-type=2&max-keys={}&prefix={}",
                                               token.empty() ? "" : "continuation-token=" + EncodeUri(token, "") + "&",
                                               options_.list_page_size, EncodeUri(prefix, ""))};
    HEXAD_ASSIGN_OR_RETURN(const Response response, SendRequest(request));
    const Xml document = ParseXml(response.body);
    const auto result = document.get_child_optional("ListBucketResult");
    if (response.status != 200 || !result) return MakeResponseError(request, response);
    for (const auto& [tag, element] : *result) {
      if (tag == "Contents") add_object(element.get("Key", ""), element.get<uint64_t>("Size", 0));
      if (tag == "CommonPrefixes") add_object(element.get("Prefix", ""), 0);
    }
    const std::string previous_token = std::exchange(token, result->get("NextContinuationToken", ""));
    if (result->get("IsTruncated", "") != "true") break;
    if (token.empty() || token == previous_token) return MakeResponseError(request, response);
  }
  std::ranges::sort(objects, {}, &ObjectInfo::name);
  return objects;
}

absl::Status S3Store::DeleteObject(const std::string& name) {
  const Request request{.method = "DELETE", .key = options_.prefix + name};
  HEXAD_ASSIGN_OR_RETURN(const Response response, SendRequest(request));
  const bool is_absent = response.status == 404 && response.GetErrorCode() == "NoSuchKey";
  return response.status / 100 == 2 || is_absent ? absl::OkStatus() : MakeResponseError(request, response);
}

}  // namespace hexad::backup
