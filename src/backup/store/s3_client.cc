#include "backup/store/s3_client.h"

#include <curl/curl.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <memory>
#include <random>
#include <sstream>

#include "absl/strings/escaping.h"
#include "backup/store/s3_signature.h"
#include "backup/store/transfer_timeout.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::backup {
namespace {

using Xml = boost::property_tree::ptree;

constexpr long kMinBytesPerSecond = 1024;
constexpr int kMaxRedirectCount = 4;
constexpr Duration kMaxRetryDelay = 5s;

// The value of Content-MD5. Empty if OpenSSL's configuration forbids MD5.
std::string ComputeMd5Base64(std::string_view data) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned int digest_size = 0;
  if (EVP_Digest(data.data(), data.size(), digest.data(), &digest_size, EVP_md5(), nullptr) != 1) return "";
  return absl::Base64Escape(std::string(digest.begin(), digest.begin() + digest_size));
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

std::string GetResponseHeader(CURL* handle, const char* name) {
  curl_header* header = nullptr;
  return curl_easy_header(handle, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value : "";
}

struct UrlParts {
  [[nodiscard]] std::string_view GetHostName() const {
    return authority.ends_with(']') ? authority : authority.substr(0, authority.rfind(':'));
  }

  std::string_view scheme;
  std::string_view authority;
  std::string_view path;
  std::string_view query;
};

// Empty if `url` has no scheme or no path.
UrlParts SplitUrl(std::string_view url) {
  constexpr std::string_view kSeparator = "://";
  const size_t scheme_end = url.find(kSeparator);
  if (scheme_end == std::string_view::npos) return {};
  const size_t authority_begin = scheme_end + kSeparator.size();
  const size_t path_begin = url.find('/', authority_begin);
  if (path_begin == std::string_view::npos) return {};
  const size_t path_end = std::min(url.find('?', path_begin), url.size());
  return {url.substr(0, scheme_end), url.substr(authority_begin, path_begin - authority_begin),
          url.substr(path_begin, path_end - path_begin), url.substr(std::min(path_end + 1, url.size()))};
}

// A redirected request carries the session token, so it stays in the endpoint's domain, and keeps its scheme.
bool IsSafeRedirect(const UrlParts& source, const UrlParts& target) {
  if (target.scheme != source.scheme || target.authority.find_first_of("@?#\\") != std::string_view::npos) return false;
  const std::string_view source_host = source.GetHostName();
  const std::string_view target_host = target.GetHostName();
  return target_host == source_host || target_host.ends_with(fmt::format(".{}", source_host)) ||
         std::ranges::any_of(std::array{".amazonaws.com", ".amazonaws.com.cn"}, [&](const char* domain) {
           return source_host.ends_with(domain) && target_host.ends_with(domain);
         });
}

// Between half of `delay` and all of it, so that the nodes' retries do not coincide.
Duration AddJitter(Duration delay) {
  std::random_device random;
  return Duration(std::uniform_int_distribution<Duration::rep>(delay.count() / 2, delay.count())(random));
}

}  // namespace

std::string S3Response::GetErrorCode() const { return ParseXml(body).get("Error.Code", ""); }

std::string S3Response::GetBucketRegion() const {
  const std::string name = region_header.empty() ? ParseXml(body).get("Error.Region", "") : region_header;
  return name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string::npos ? name : "";
}

bool S3Response::HasExpiredToken() const {
  return status / 100 == 4 && (GetErrorCode() == "ExpiredToken" || GetErrorCode() == "TokenRefreshRequired");
}

// 409 reports a concurrent conditional write of the same key. Each attempt loads the credentials again.
bool S3Response::IsRetryable() const {
  return status >= 500 || status == 307 || status == 408 || status == 409 || status == 429 || is_listing_invalid ||
         HasExpiredToken() || (status == 400 && GetErrorCode() == "RequestTimeout");
}

S3Client::S3Client(S3Options options)
    : options_(std::move(options)), route_{.region = options_.region.empty() ? "us-east-1" : options_.region} {
  static const CURLcode kInitializationResult = curl_global_init(CURL_GLOBAL_DEFAULT);
  HEXAD_CHECK(kInitializationResult == CURLE_OK);
}

S3Client::Route S3Client::GetRoute() const {
  const std::scoped_lock lock(route_mutex_);
  return route_;
}

std::string S3Client::GetEndpoint(const std::string& region) const {
  return options_.endpoint.empty() ? fmt::format("https://s3.{}.amazonaws.com", region) : options_.endpoint;
}

absl::StatusOr<S3Response> S3Client::SendOnce(const S3Request& request, const std::string& url,
                                              const Route& route) const {
  HEXAD_ASSIGN_OR_RETURN(const S3Credentials credentials, LoadS3Credentials(options_.credentials_file));
  thread_local CURL* const handle = curl_easy_init();
  HEXAD_CHECK(handle != nullptr);
  curl_easy_reset(handle);

  const bool is_upload = request.method == std::string_view("PUT");
  const UrlParts parts = SplitUrl(url);
  UnsignedRequest unsigned_request{request.method, parts.authority, parts.path,
                                   parts.query,    request.headers, request.body};
  // A bucket with Object Lock and a default retention refuses an upload without it.
  if (std::string digest = is_upload ? ComputeMd5Base64(request.body) : ""; !digest.empty()) {
    unsigned_request.headers["content-md5"] = std::move(digest);
  }
  curl_slist* headers = nullptr;
  for (const std::string& line :
       SignRequest(std::move(unsigned_request), credentials, route.region, absl::Now() + route.clock_offset)) {
    headers = curl_slist_append(headers, line.c_str());
  }
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> header_owner(headers, curl_slist_free_all);
  const Duration timeout =
      GetTransferTimeout(2 * options_.stall_timeout, is_upload ? request.body.size() : request.max_response_bytes);
  Transfer transfer{.unsent = request.body,
                    .max_received_bytes = std::max(request.max_response_bytes, S3Request::kMaxDocumentBytes)};
  std::array<char, CURL_ERROR_SIZE> error{};
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(handle, CURLOPT_TIMEOUT, static_cast<long>(timeout / 1s));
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
  if (is_upload) {
    curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
    curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    curl_easy_setopt(handle, CURLOPT_READFUNCTION, ReadRequestBody);
    curl_easy_setopt(handle, CURLOPT_READDATA, &transfer);
  }
  if (const CURLcode result = curl_easy_perform(handle); result != CURLE_OK) {
    return MakeError(absl::StatusCode::kUnavailable, "{} {} failed: {}", request.method, url,
                     error[0] != '\0' ? error.data() : curl_easy_strerror(result));
  }
  S3Response response{.body = std::move(transfer.received),
                      .location = GetResponseHeader(handle, "location"),
                      .region_header = GetResponseHeader(handle, "x-amz-bucket-region"),
                      .date = GetResponseHeader(handle, "date"),
                      .is_delete_marker = GetResponseHeader(handle, "x-amz-delete-marker") == "true"};
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  if (request.listing_element != nullptr && response.status == 200) {
    Xml document = ParseXml(response.body);
    if (const auto listing = document.get_child_optional(request.listing_element)) response.listing.swap(*listing);
    response.is_listing_invalid = response.listing.count("IsTruncated") == 0;
  }
  return response;
}

bool S3Client::CorrectRoute(const S3Response& response, const Route& used_route) {
  if (response.status == 403 && response.GetErrorCode() == "RequestTimeTooSkewed") {
    const time_t service_time = curl_getdate(response.date.c_str(), nullptr);
    if (service_time < 0) return false;
    const std::scoped_lock lock(route_mutex_);
    route_.clock_offset = absl::FromTimeT(service_time) - absl::Now();
    return true;
  }
  if (!options_.region.empty() || (response.status != 301 && response.status != 400)) return false;
  const std::string region = response.GetBucketRegion();
  if (region.empty() || region == used_route.region) return false;
  const std::scoped_lock lock(route_mutex_);
  route_.region = region;
  return true;
}

absl::StatusOr<S3Response> S3Client::SendAndFollowRedirects(const S3Request& request) {
  // The target of a temporary redirect is valid only for this request.
  std::string redirect_url;
  for (int redirect_count = 0;; ++redirect_count) {
    const Route route = GetRoute();
    const std::string url = fmt::format("{}/{}/{}{}{}", GetEndpoint(route.region), options_.bucket,
                                        EncodeUri(request.key, "/"), request.query.empty() ? "" : "?", request.query);
    HEXAD_ASSIGN_OR_RETURN(S3Response response, SendOnce(request, redirect_url.empty() ? url : redirect_url, route));
    if (redirect_count == kMaxRedirectCount) return response;
    if (response.status == 307 && IsSafeRedirect(SplitUrl(url), SplitUrl(response.location))) {
      redirect_url = response.location.substr(0, response.location.find('?'));
      if (!request.query.empty()) redirect_url += '?' + request.query;
    } else if (!CorrectRoute(response, route)) {
      return response;
    }
  }
}

absl::StatusOr<S3Response> S3Client::SendRequest(const S3Request& request) {
  const TimePoint throttling_deadline = GetTime() + options_.throttling_timeout;
  int failure_count = 0;
  for (Duration delay = options_.first_retry_delay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    absl::StatusOr<S3Response> response = pool_.RunFunction([&] { return SendAndFollowRedirects(request); });
    if (response.ok() && response->IsThrottled()) {
      if (GetTime() >= throttling_deadline) return response;
    } else {
      // A credentials file is incomplete while a program rewrites it in place.
      const bool is_retryable =
          response.ok() ? response->IsRetryable()
                        : absl::IsUnavailable(response.status()) || absl::IsUnauthenticated(response.status());
      if (!is_retryable || ++failure_count >= options_.max_attempt_count) return response;
    }
    Sleep(AddJitter(delay));
  }
}

// The rest of an error document may repeat the request's credentials.
absl::Status S3Client::MakeResponseError(const S3Request& request, const S3Response& response) const {
  constexpr size_t kMaxCodeBytes = 64;
  const absl::StatusCode code = response.HasExpiredToken() ? absl::StatusCode::kUnauthenticated
                                : response.IsRetryable()   ? absl::StatusCode::kUnavailable
                                : response.status == 403   ? absl::StatusCode::kPermissionDenied
                                                           : absl::StatusCode::kFailedPrecondition;
  const std::string error_code = response.GetErrorCode().substr(0, kMaxCodeBytes);
  const std::string region = GetRoute().region;
  const std::string bucket_region = response.GetBucketRegion();
  std::string cause;
  if (response.is_listing_invalid) {
    cause = ": the listing is not valid XML";
  } else if (response.HasExpiredToken()) {
    cause =
        ": the temporary credentials have expired. Those in a file can be renewed, and those in the environment need a "
        "restart";
  } else if (response.status == 307) {
    cause = ": the redirects do not end, or leave the endpoint's domain";
  } else if (!bucket_region.empty() && bucket_region != region) {
    cause = fmt::format(": the bucket's region is {}, not {}", bucket_region, region);
  } else if (error_code == "AccessDenied" && request.headers.contains("range")) {
    cause =
        ": the credentials need s3:GetObject and s3:ListBucket. Without the latter, S3 also denies a read of an absent "
        "object";
  }
  return MakeError(code, "{} s3://{}/{} at {} failed with HTTP status {} and code {:?}{}", request.method,
                   options_.bucket, request.key, GetEndpoint(region), response.status, error_code, cause);
}

}  // namespace hexad::backup
