#pragma once

#include <boost/property_tree/ptree.hpp>
#include <map>
#include <mutex>
#include <string>

#include "absl/status/statusor.h"
#include "absl/time/time.h"
#include "runtime/clock.h"
#include "runtime/system/blocking_pool.h"

namespace hexad::backup {

struct S3Options {
  // With its scheme, and without a final '/'. Requests are path-style. If empty, it is Amazon's for the region.
  std::string endpoint;
  // If empty, it is us-east-1 until a response names the bucket's region.
  std::string region;
  std::string bucket;
  // Empty, or ends with '/'.
  std::string prefix;
  // See LoadS3Credentials. They are loaded for each request, so they can be rotated.
  std::string credentials_file;

  // An attempt fails if it cannot connect, or transfers under 1 KiB/s, for this long. Twice this is the base of its
  // total timeout: see GetTransferTimeout.
  std::chrono::seconds stall_timeout = 15s;
  // For connection failures and for the replies that S3 tells clients to retry. The delay doubles, and has jitter.
  int max_attempt_count = 4;
  Duration first_retry_delay = 100ms;
  // S3 answers 503 until it has scaled to a new request rate. That is retried for this long.
  Duration throttling_timeout = 60s;
  size_t list_page_size = 1000;
};

struct S3Request {
  // Bounds every response other than an object's bytes.
  static constexpr uint64_t kMaxDocumentBytes = uint64_t{4} << 20;

  const char* method;
  // Empty for the bucket.
  std::string key;
  // Encoded, and sorted by name.
  std::string query;
  // By their lower-case names.
  std::map<std::string, std::string> headers;
  std::string_view body;
  uint64_t max_response_bytes = kMaxDocumentBytes;
  // The root element of a listing. A response with status 200 may still have invalid XML.
  const char* listing_element = nullptr;
};

struct S3Response {
  [[nodiscard]] std::string GetErrorCode() const;
  // Empty unless the response names a well-formed one.
  [[nodiscard]] std::string GetBucketRegion() const;
  [[nodiscard]] bool IsThrottled() const { return status == 503 || status == 429; }
  [[nodiscard]] bool HasExpiredToken() const;
  [[nodiscard]] bool IsRetryable() const;

  long status = 0;
  std::string body;
  std::string location;
  std::string region_header;
  std::string date;
  bool is_delete_marker = false;
  // The contents of the request's `listing_element`.
  boost::property_tree::ptree listing;
  bool is_listing_invalid = false;
};

// Signs, redirects and retries the requests to one bucket. Thread-safe, and never destroyed.
class S3Client {
 public:
  explicit S3Client(S3Options options);

  // Suspends. Returns any response that is not to be retried, or that of the last attempt.
  absl::StatusOr<S3Response> SendRequest(const S3Request& request);
  [[nodiscard]] absl::Status MakeResponseError(const S3Request& request, const S3Response& response) const;

 private:
  // What responses have corrected.
  struct Route {
    std::string region;
    // The service's clock minus the local one. A signature's time must be within 15 minutes of the former.
    absl::Duration clock_offset;
  };

  // These two block the thread.
  absl::StatusOr<S3Response> SendAndFollowRedirects(const S3Request& request);
  [[nodiscard]] absl::StatusOr<S3Response> SendOnce(const S3Request& request, const std::string& url,
                                                    const Route& route) const;
  [[nodiscard]] Route GetRoute() const;
  [[nodiscard]] std::string GetEndpoint(const std::string& region) const;
  // Returns true if `response` refuses the region or time of `used_route`, and the next attempt has a corrected one.
  bool CorrectRoute(const S3Response& response, const Route& used_route);

  const S3Options options_;
  mutable std::mutex route_mutex_;
  Route route_;
  // Each thread keeps its connection.
  BlockingPool pool_{"backup-s3", 16};
};

}  // namespace hexad::backup
