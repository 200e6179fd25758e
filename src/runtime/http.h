// HTTP/1.1 over Stream, for etcd's JSON gateway and for the metrics and status pages.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "runtime/network.h"

namespace hexad {

struct HttpRequest {
  std::string method = "GET";
  std::string target = "/";  // The path and the query, not percent-decoded.
  std::string content_type;
  std::string body;
  std::string authorization;                // The header's value, or empty.
  std::optional<CertificateHolder> client;  // Set by a server that listens with mutual TLS.
};

struct HttpResponse {
  unsigned status_code = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  std::vector<std::pair<std::string, std::string>> headers;  // Further headers to send. A client leaves it empty.
  bool closes_connection = false;
};

struct HttpClientOptions {
  size_t max_body_bytes = size_t{256} << 20;
  size_t max_idle_connections = 4;
  // An older connection is not reused, because the server may have closed it.
  Duration max_idle_duration = 30s;
  // A server with another kind of certificate is sent nothing.
  std::optional<HolderKind> server_kind;
};

// A client of one server, over mutual TLS, with keep-alive. Thread-safe: concurrent requests use separate
// connections, and a connection is reused only by the loop that opened it.
class HttpClient {
 public:
  HttpClient(Network& network, std::string address, HttpClientOptions options = {});
  ~HttpClient();

  // Suspends. Never retries: after an error, the server may or may not have executed the request. A response with
  // any status code is a success. A new connection must also be established by `connect_deadline`.
  absl::StatusOr<HttpResponse> SendRequest(const HttpRequest& request, TimePoint deadline,
                                           TimePoint connect_deadline = kNoDeadline);

 private:
  class ConnectionPool;

  Network& network_;
  const std::string address_;
  const HttpClientOptions options_;
  std::unique_ptr<ConnectionPool> pool_;
};

struct HttpServerOptions {
  // Serves HTTPS, without client certificates, on a Security::kNone listener.
  bool use_tls = false;
  size_t max_header_bytes = size_t{8} << 10;
  size_t max_body_bytes = size_t{64} << 10;
  // Further connections are closed at once.
  size_t max_connections = 64;
  // For receiving a request, counted from the previous response, and again for sending its response.
  Duration request_timeout = 10s;
  Duration accept_retry_delay = 100ms;
};

// Runs in the connection's fiber, and may suspend.
using HttpHandler = std::function<HttpResponse(const HttpRequest&)>;

// Serves `listener` on the current loop until the process ends. Returns at once.
void StartHttpServer(std::unique_ptr<Listener> listener, HttpHandler handler, HttpServerOptions options = {});

}  // namespace hexad
