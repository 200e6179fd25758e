#include "runtime/http.h"

#include <sys/socket.h>

#include <array>

#include "unit/runtime/test_support.h"

namespace hexad {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpTest : public RuntimeTest {
 protected:
  void StartEchoServer(Security security, const HttpServerOptions& options = {}) {
    const auto echo_request = [](const HttpRequest& request) {
      return HttpResponse{
          .body = fmt::format("{} {} {}", request.method, request.target, request.body + request.authorization),
          .headers = {{"X-Test", "value"}}};
    };
    environment_.RunFiber(
        [&] { StartHttpServer(GetValue(network_.Listen(port_.GetAddress(), security)), echo_request, options); });
  }

  // Returns what the server sends until it closes the connection.
  [[nodiscard]] std::string ExchangeRawBytes(std::string_view request) const {
    const FileDescriptor socket = port_.ConnectSocket();
    send(socket.GetNumber(), request.data(), request.size(), 0);
    std::array<char, 4096> buffer{};
    const ssize_t size = recv(socket.GetNumber(), buffer.data(), buffer.size(), MSG_WAITALL);
    return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
  }

  SystemEnvironment& environment_ = CreateEnvironment(WriteTlsFiles("node", authority_));
  Network& network_ = environment_.GetNetwork();
  const ReservedPort port_;
};

TEST_F(HttpTest, ClientReusesOneConnection) {
  StartEchoServer(Security::kMutualTls, {.max_body_bytes = 1 << 20, .max_connections = 1});
  environment_.RunFiber([&] {
    HttpClient client(network_, port_.GetAddress());
    for (const size_t size : {0, 10, 300'000}) {
      const std::string body = MakeRandomBytes(size);
      const HttpRequest request{.method = "POST", .target = "/a?b", .body = body};
      EXPECT_TRUE(GetValue(client.SendRequest(request, GetTestDeadline())).body == "POST /a?b " + body);
    }
    EXPECT_FALSE(HttpClient(network_, port_.GetAddress()).SendRequest({}, GetTestDeadline()).ok());
  });
}

TEST_F(HttpTest, ClientReadsChunksAndReplacesAConnectionThatTheServerClosed) {
  environment_.RunFiber([&] {
    const auto listener = GetValue(network_.Listen(port_.GetAddress(), Security::kMutualTls));
    HttpClient client(network_, port_.GetAddress());
    for (int round = 0; round < 2; ++round) {
      RunConcurrently(2, 2, [&](size_t index) {
        if (index == 0) {
          EXPECT_EQ(GetValue(client.SendRequest({}, GetTestDeadline())).body, "abcde");
          return;
        }
        const auto stream = GetValue(listener->Accept());
        EXPECT_EQ(ReadBytes(*stream, 3), "GET");
        for (const char* part :
             {"HTTP/1.1 200 OK\r\nTransfer-Enc", "oding: chunked\r\n\r\n2\r\nab\r", "\n3\r\ncde\r\n", "0\r\n\r\n"}) {
          EXPECT_THAT(stream->Write(part, GetTestDeadline()), IsOk());
          Sleep(1ms);
        }
      });
    }
  });
}

TEST_F(HttpTest, PublicTlsServerReceivesTheAuthorization) {
  StartEchoServer(Security::kNone, {.use_tls = true});
  environment_.RunFiber([&] {
    HttpClient client(network_, port_.GetAddress());
    EXPECT_EQ(GetValue(client.SendRequest({.authorization = "Basic x"}, GetTestDeadline())).body, "GET / Basic x");
  });
}

TEST_F(HttpTest, ClientEnforcesItsBodyLimit) {
  StartEchoServer(Security::kMutualTls);
  environment_.RunFiber([&] {
    HttpClient client(network_, port_.GetAddress(), {.max_body_bytes = 3});
    EXPECT_EQ(client.SendRequest({}, GetTestDeadline()).status().code(), absl::StatusCode::kOutOfRange);
  });
}

TEST_F(HttpTest, ServerAnswersPipelinedAndHeadRequests) {
  StartEchoServer(Security::kNone);
  const std::string output = ExchangeRawBytes("GET /1 HTTP/1.1\r\n\r\nHEAD /22 HTTP/1.1\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(output, HasSubstr("\r\n\r\nGET /1 HTTP/1.1 200"));
  EXPECT_THAT(output, HasSubstr("X-Test: value"));
  EXPECT_THAT(output, EndsWith("Content-Length: 8\r\n\r\n"));
}

TEST_F(HttpTest, ServerRefusesMalformedAndOversizedRequests) {
  StartEchoServer(Security::kNone, {.max_header_bytes = 100, .max_body_bytes = 10});
  EXPECT_THAT(ExchangeRawBytes("\x01\x02 invalid\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(ExchangeRawBytes("GET /" + std::string(200, 'a')), StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(ExchangeRawBytes("POST / HTTP/1.1\r\nContent-Length: 11\r\n\r\n"), StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpTest, ServerClosesAnIncompleteRequestAfterItsTimeout) {
  StartEchoServer(Security::kNone, {.request_timeout = 10ms});
  EXPECT_EQ(ExchangeRawBytes("GET / HT"), "");
}

}  // namespace
}  // namespace hexad
