// S3's documented behaviours that MinIO does not show, against a scripted server on loopback.
#include "backup/store/s3_store.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <atomic>
#include <thread>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "runtime/host/files.h"
#include "unit/runtime/test_support.h"

namespace hexad::backup {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using testing::HasSubstr;

struct MockRequest {
  // For example "GET /bucket/a".
  std::string line;
  std::map<std::string, std::string> headers;
  std::string body;
};

struct MockResponse {
  int status = 200;
  std::string body;
  // Each line ends with CRLF.
  std::string headers;
  // After each KiB of the body.
  Duration send_delay{};
};

MockResponse MakeErrorResponse(int status, std::string_view code, std::string headers = "") {
  return {status, fmt::format("<Error><Code>{}</Code></Error>", code), std::move(headers)};
}

MockResponse MakeListing(std::string_view elements, std::string_view root = "ListBucketResult") {
  return {200, fmt::format("<{0}><IsTruncated>false</IsTruncated>{1}</{0}>", root, elements)};
}

// Serves one request for each connection, one at a time.
class MockServer {
 public:
  using Handler = std::function<MockResponse(MockRequest&)>;

  explicit MockServer(Handler handler) : handler_(std::move(handler)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    HEXAD_CHECK(bind(listener_.GetNumber(), reinterpret_cast<sockaddr*>(&address), size) == 0);
    HEXAD_CHECK(listen(listener_.GetNumber(), SOMAXCONN) == 0);
    getsockname(listener_.GetNumber(), reinterpret_cast<sockaddr*>(&address), &size);
    port_ = ntohs(address.sin_port);
    thread_ = std::thread([this] {
      while (true) {
        const FileDescriptor connection(accept4(listener_.GetNumber(), nullptr, nullptr, SOCK_CLOEXEC));
        if (!connection.IsOpen()) return;
        ServeRequest(connection.GetNumber());
      }
    });
  }
  MockServer(const MockServer&) = delete;
  MockServer& operator=(const MockServer&) = delete;
  ~MockServer() {
    shutdown(listener_.GetNumber(), SHUT_RDWR);
    thread_.join();
  }

  [[nodiscard]] std::string GetEndpoint(std::string_view host = "127.0.0.1") const {
    return fmt::format("http://{}:{}", host, port_);
  }
  [[nodiscard]] std::vector<std::string> GetRequestLines() const {
    const std::scoped_lock lock(mutex_);
    return request_lines_;
  }

 private:
  void ServeRequest(int connection) {
    std::string head;
    for (char character = 0; !head.ends_with("\r\n\r\n"); head += character) {
      if (recv(connection, &character, 1, 0) != 1) return;
    }
    const std::vector<std::string> lines = absl::StrSplit(head, "\r\n", absl::SkipEmpty());
    MockRequest request{lines.front().substr(0, lines.front().rfind(' '))};
    for (size_t index = 1; index < lines.size(); ++index) {
      const std::pair<std::string, std::string> header = absl::StrSplit(lines[index], absl::MaxSplits(": ", 1));
      EXPECT_TRUE(request.headers.emplace(absl::AsciiStrToLower(header.first), header.second).second) << header.first;
    }
    request.body.resize(std::stoul("0" + request.headers["content-length"]));
    if (!request.body.empty()) recv(connection, request.body.data(), request.body.size(), MSG_WAITALL);
    std::unique_lock lock(mutex_);
    request_lines_.push_back(request.line);
    const MockResponse response = handler_(request);
    lock.unlock();
    const std::string output = fmt::format("HTTP/1.1 {} Mock\r\nConnection: close\r\nContent-Length: {}\r\n{}\r\n{}",
                                           response.status, response.body.size(), response.headers, response.body);
    for (size_t offset = 0; offset < output.size(); offset += 1024) {
      if (send(connection, &output[offset], std::min<size_t>(1024, output.size() - offset), MSG_NOSIGNAL) < 0) return;
      std::this_thread::sleep_for(response.send_delay);
    }
  }

  const Handler handler_;
  const FileDescriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  uint16_t port_ = 0;
  mutable std::mutex mutex_;
  std::vector<std::string> request_lines_;
  std::thread thread_;
};

class S3StoreTest : public RuntimeTest {
 protected:
  S3StoreTest() {
    unsetenv("AWS_PROFILE");
    setenv("no_proxy", "*", 1);
    WriteCredentials("first");
  }

  void WriteCredentials(std::string_view token) const {
    WriteFile(directory_ / "credentials",
              fmt::format("[default]\naws_access_key_id=id\naws_secret_access_key=key\naws_session_token={}\n", token));
  }

  void RunWithStore(const MockServer& server, const std::function<void(ObjectStore&)>& body) {
    options_.endpoint = server.GetEndpoint();
    options_.credentials_file = directory_ / "credentials";
    CreateEnvironment().RunFiber([&] { body(*new S3Store(options_)); });
  }

  S3Options options_{.region = "us-east-1", .bucket = "bucket", .first_retry_delay = 1ms};
};

TEST_F(S3StoreTest, UploadHasTheDigestThatObjectLockRequires) {
  const MockServer server([](MockRequest& request) {
    // The digest of "abc", from RFC 1321.
    return request.headers["content-md5"] == "kAFQmDzST7DWlj99KOF/cg==" ? MockResponse()
                                                                        : MakeErrorResponse(400, "InvalidRequest");
  });
  RunWithStore(server, [](ObjectStore& store) { EXPECT_THAT(store.CreateObject("a", "abc"), IsOk()); });
}

TEST_F(S3StoreTest, SlowDownIsRetriedUntilItsTimeout) {
  const MockServer server([request_count = 0](MockRequest& request) mutable {
    return ++request_count <= 9 || request.line.ends_with("/b") ? MakeErrorResponse(503, "SlowDown") : MockResponse();
  });
  RunWithStore(server, [](ObjectStore& store) { EXPECT_THAT(store.CreateObject("a", ""), IsOk()); });
  options_.throttling_timeout = 50ms;
  RunWithStore(server, [](ObjectStore& store) {
    EXPECT_THAT(store.CreateObject("b", ""), HasError(StatusCode::kUnavailable, "SlowDown"));
  });
}

TEST_F(S3StoreTest, TemporaryRedirectIsFollowedForOneRequest) {
  const MockServer target([](MockRequest& request) {
    EXPECT_THAT(request.headers["authorization"], HasSubstr("if-none-match"));
    EXPECT_EQ(request.body, "abc");
    return MockResponse();
  });
  const MockServer server([&](MockRequest& request) {
    const std::string endpoint = target.GetEndpoint(request.line.ends_with("/foreign") ? "localhost" : "127.0.0.1");
    if (request.line.ends_with("/b")) return MockResponse();
    return MakeErrorResponse(307, "TemporaryRedirect", fmt::format("Location: {}/moved/a\r\n", endpoint));
  });
  RunWithStore(server, [](ObjectStore& store) {
    EXPECT_THAT(store.CreateObject("a", "abc"), IsOk());
    EXPECT_THAT(store.CreateObject("b", "abc"), IsOk());
    EXPECT_THAT(store.CreateObject("foreign", "abc"), HasError(StatusCode::kUnavailable, "endpoint's domain"));
  });
  EXPECT_THAT(target.GetRequestLines(), ElementsAre("PUT /moved/a"));
}

TEST_F(S3StoreTest, RegionIsLearnedIfUnsetAndNamedIfWrong) {
  const MockServer server([](MockRequest& request) {
    if (request.headers["authorization"].find("/eu-west-3/s3/") != std::string::npos) return MockResponse();
    if (request.line.starts_with("PUT")) {
      return MakeErrorResponse(301, "PermanentRedirect", "x-amz-bucket-region: eu-west-3\r\n");
    }
    return MockResponse{400, "<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-west-3</Region></Error>"};
  });
  RunWithStore(server, [](ObjectStore& store) {
    for (const absl::Status& status : {store.CreateObject("a", ""), store.DeleteObject("a")}) {
      EXPECT_THAT(status, HasError(StatusCode::kFailedPrecondition, "region is eu-west-3, not us-east-1"));
    }
  });
  options_.region.clear();
  RunWithStore(server, [](ObjectStore& store) { EXPECT_THAT(store.CreateObject("a", ""), IsOk()); });
  RunWithStore(server, [](ObjectStore& store) { EXPECT_THAT(store.DeleteObject("a"), IsOk()); });
}

TEST_F(S3StoreTest, ListingWithInvalidXmlIsRetried) {
  const MockServer server([request_count = 0](MockRequest& request) mutable {
    MockResponse response = MakeListing("<Contents><Key>a</Key><Size>1</Size></Contents>");
    if (++request_count == 1 || request.line.ends_with("prefix=b%2F")) response.body.resize(response.body.size() - 40);
    if (request_count == 2) response.body = "<ListBucketResult/>";
    return response;
  });
  RunWithStore(server, [](ObjectStore& store) {
    EXPECT_EQ(store.ListObjects("").value_or(std::vector<ObjectInfo>()).size(), 1);
    EXPECT_THAT(store.ListObjects("b/").status(), HasError(StatusCode::kUnavailable, "not valid XML"));
  });
}

TEST_F(S3StoreTest, DeniedReadIsAbsenceOnlyIfAListingProvesIt) {
  const MockServer server([](MockRequest& request) {
    if (request.line.ends_with("prefix=absent")) return MakeListing("<Contents><Key>absent2</Key></Contents>");
    if (request.line.ends_with("prefix=present")) return MakeListing("<Contents><Key>present</Key></Contents>");
    return MakeErrorResponse(403, "AccessDenied");
  });
  RunWithStore(server, [](ObjectStore& store) {
    EXPECT_EQ(store.ReadObject("absent", 0, 1).status().code(), StatusCode::kNotFound);
    for (const char* name : {"present", "unlisted"}) {
      EXPECT_THAT(store.ReadObject(name, 0, 1).status(), HasError(StatusCode::kPermissionDenied, "s3:ListBucket"));
    }
  });
}

TEST_F(S3StoreTest, ExpiredTokenIsRetriedWithReloadedCredentials) {
  const MockServer server([this](MockRequest& request) {
    if (request.headers["x-amz-security-token"] == "second" && request.line.ends_with("/a")) return MockResponse();
    WriteCredentials("second");
    return MakeErrorResponse(400, "ExpiredToken");
  });
  RunWithStore(server, [](ObjectStore& store) {
    EXPECT_THAT(store.CreateObject("a", ""), IsOk());
    EXPECT_THAT(store.CreateObject("b", ""), HasError(StatusCode::kUnauthenticated, "credentials have expired"));
  });
}

TEST_F(S3StoreTest, SignatureUsesTheClockOfTheService) {
  const MockServer server([](MockRequest& request) {
    const absl::Time service_time = absl::Now() + absl::Hours(20);
    absl::Time request_time;
    EXPECT_TRUE(absl::ParseTime("%E4Y%m%dT%H%M%SZ", request.headers["x-amz-date"], &request_time, nullptr));
    if (absl::AbsDuration(service_time - request_time) < absl::Minutes(15)) return MockResponse();
    return MakeErrorResponse(
        403, "RequestTimeTooSkewed",
        absl::FormatTime("Date: %a, %d %b %Y %H:%M:%S GMT\r\n", service_time, absl::UTCTimeZone()));
  });
  RunWithStore(server, [](ObjectStore& store) {
    EXPECT_THAT(store.CreateObject("a", ""), IsOk());
    EXPECT_THAT(store.CreateObject("b", ""), IsOk());
  });
  EXPECT_THAT(server.GetRequestLines(), ElementsAre("PUT /bucket/a", "PUT /bucket/a", "PUT /bucket/b"));
}

TEST_F(S3StoreTest, DeleteMarkerStaysWhileAVersionIsLocked) {
  const MockServer server([](MockRequest& request) {
    if (request.line.ends_with("versionId=1")) return MakeErrorResponse(403, "AccessDenied");
    if (request.line.starts_with("DELETE")) return MockResponse{204, "", "x-amz-delete-marker: true\r\n"};
    return MakeListing(
        "<DeleteMarker><Key>a</Key><VersionId>2</VersionId><IsLatest>true</IsLatest></DeleteMarker>"
        "<Version><Key>ab</Key><VersionId>3</VersionId></Version><Version><Key>a</Key><VersionId>1</VersionId></"
        "Version>",
        "ListVersionsResult");
  });
  RunWithStore(server, [](ObjectStore& store) { EXPECT_THAT(store.DeleteObject("a"), IsOk()); });
  EXPECT_THAT(server.GetRequestLines(),
              ElementsAre("DELETE /bucket/a", "GET /bucket/?prefix=a&versions=", "DELETE /bucket/a?versionId=1"));
}

TEST_F(S3StoreTest, SlowTransferEndsAtTheTotalTimeout) {
  // 4 KiB/s is above the limit of a stall. The transfer would take 15 s, and its timeout is 4 s.
  constexpr size_t kObjectBytes = 60 << 10;
  const MockServer server([](MockRequest&) { return MockResponse{206, std::string(kObjectBytes, 'x'), "", 250ms}; });
  options_.stall_timeout = 2s;
  options_.max_attempt_count = 1;
  RunWithStore(server, [](ObjectStore& store) {
    EXPECT_EQ(store.ReadObject("a", 0, kObjectBytes).status().code(), StatusCode::kUnavailable);
  });
}

}  // namespace
}  // namespace hexad::backup
