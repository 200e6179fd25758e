#include "runtime/http.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/serializer.hpp>
#include <boost/beast/http/string_body.hpp>
#include <mutex>
#include <utility>
#include <vector>

#include "runtime/authenticator.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad {
namespace {

namespace http = boost::beast::http;

constexpr size_t kReadBytes = size_t{32} << 10;
constexpr unsigned kHttpVersion = 11;

template <bool IsRequest>
using Parser = http::parser<IsRequest, http::string_body>;

// `input` keeps any bytes that follow the message. A malformed message is InvalidArgument, and one beyond the
// parser's limits is OutOfRange.
template <bool IsRequest>
absl::Status ReadMessage(Stream& stream, boost::beast::flat_buffer& input, Parser<IsRequest>& parser,
                         TimePoint deadline) {
  bool needs_input = input.size() == 0;
  while (!parser.is_done()) {
    boost::beast::error_code error;
    if (needs_input) {
      const absl::StatusOr<size_t> size =
          stream.Read({static_cast<char*>(input.prepare(kReadBytes).data()), kReadBytes}, deadline);
      if (absl::IsUnavailable(size.status()) && parser.is_header_done() && parser.need_eof()) {
        parser.put_eof(error);
        break;
      }
      HEXAD_RETURN_IF_ERROR(size.status());
      input.commit(*size);
    }
    input.consume(parser.put(input.data(), error));
    if (error && error != http::error::need_more) {
      const bool is_too_large = error == http::error::header_limit || error == http::error::body_limit;
      return MakeError(is_too_large ? absl::StatusCode::kOutOfRange : absl::StatusCode::kInvalidArgument,
                       "invalid HTTP message from {}: {}", stream.GetPeerAddress(), error.message());
    }
    needs_input = error == http::error::need_more || input.size() == 0;
  }
  return absl::OkStatus();
}

template <bool IsRequest>
absl::Status WriteMessage(Stream& stream, const http::message<IsRequest, http::string_body>& message,
                          TimePoint deadline) {
  http::serializer<IsRequest, http::string_body> serializer(message);
  std::string output;
  while (!serializer.is_done()) {
    const size_t previous_size = output.size();
    boost::beast::error_code error;
    serializer.next(error, [&output](boost::beast::error_code& /*error*/, const auto& buffers) {
      for (const auto buffer : boost::beast::buffers_range_ref(buffers)) {
        output.append(static_cast<const char*>(buffer.data()), buffer.size());
      }
    });
    HEXAD_CHECK(!error, "{}", error.message());
    serializer.consume(output.size() - previous_size);
  }
  return stream.Write(output, deadline);
}

absl::Status WriteResponse(Stream& stream, HttpResponse response, bool keep_alive, bool omit_body, TimePoint deadline) {
  http::response<http::string_body> message(http::status::ok, kHttpVersion, std::move(response.body));
  message.result(response.status_code);
  message.set(http::field::content_type, response.content_type);
  message.set("X-Content-Type-Options", "nosniff");
  for (const auto& [name, value] : response.headers) {
    message.set(name, value);
  }
  message.keep_alive(keep_alive);
  message.content_length(message.body().size());
  if (omit_body) {
    message.body().clear();
  }
  return WriteMessage(stream, message, deadline);
}

void ServeConnection(Stream& stream, const HttpHandler& handler, const HttpServerOptions& options) {
  if (options.use_tls && !stream.AcceptTls(GetTime() + options.request_timeout).ok()) {
    return;
  }
  boost::beast::flat_buffer input;
  for (bool keep_alive = true; keep_alive;) {
    Parser<true> parser;
    parser.header_limit(options.max_header_bytes);
    parser.body_limit(options.max_body_bytes);
    const absl::Status status = ReadMessage(stream, input, parser, GetTime() + options.request_timeout);
    auto& request = parser.get();
    const bool is_head = status.ok() && request.method() == http::verb::head;
    HttpResponse response;
    if (status.ok()) {
      response = handler({.method = is_head ? "GET" : std::string(request.method_string()),
                          .target = std::string(request.target()),
                          .content_type = std::string(request[http::field::content_type]),
                          .body = std::move(request.body()),
                          .authorization = std::string(request[http::field::authorization]),
                          .client = stream.GetPeerHolder()});
    } else if (absl::IsInvalidArgument(status) || absl::IsOutOfRange(status)) {
      response = {.status_code = absl::IsOutOfRange(status) ? 413U : 400U, .body = std::string(GetMessage(status))};
    } else {
      return;
    }
    keep_alive =
        status.ok() && request.version() == kHttpVersion && request.keep_alive() && !response.closes_connection;
    if (!WriteResponse(stream, std::move(response), keep_alive, is_head, GetTime() + options.request_timeout).ok()) {
      return;
    }
  }
}

absl::Status CheckServerKind(Network& network, const Stream& stream, std::optional<HolderKind> expected_kind) {
  const Authenticator* authenticator = network.GetAuthenticator();
  if (!expected_kind || authenticator == nullptr) {
    return absl::OkStatus();
  }
  const CertificateHolder holder = stream.GetPeerHolder().value_or(CertificateHolder());
  if (!authenticator->HasKind(holder, *expected_kind)) {
    return MakeError(absl::StatusCode::kUnavailable, "{} answers as {}, which has no valid {} certificate",
                     stream.GetPeerAddress(), holder.name, FormatHolderKind(*expected_kind));
  }
  return absl::OkStatus();
}

[[noreturn]] void AcceptConnections(Listener& listener, const HttpHandler& handler, const HttpServerOptions& options) {
  size_t connection_count = 0;
  while (true) {
    absl::StatusOr<std::unique_ptr<Stream>> stream = listener.Accept();
    if (!stream.ok()) {
      spdlog::warn("cannot accept an HTTP connection: {}", GetMessage(stream.status()));
      Sleep(options.accept_retry_delay);
    } else if (connection_count < options.max_connections) {
      ++connection_count;
      Spawn([&, stream = *std::move(stream)] {
        ServeConnection(*stream, handler, options);
        --connection_count;
      });
    }
  }
}

}  // namespace

class HttpClient::ConnectionPool {
 public:
  explicit ConnectionPool(const HttpClientOptions& options) : options_(options) {}

  // Returns the current loop's most recently used connection, or null. Suspends.
  std::unique_ptr<Stream> TakeConnection() {
    while (std::unique_ptr<Stream> stream = RemoveNewestConnection()) {
      // An idle connection has no input unless the server has closed it.
      char unexpected_byte = 0;
      if (absl::IsDeadlineExceeded(stream->Read({&unexpected_byte, 1}, GetTime()).status())) {
        return stream;
      }
    }
    return nullptr;
  }

  void AddConnection(std::unique_ptr<Stream> stream) {
    const std::scoped_lock lock(mutex_);
    if (std::ranges::count(connections_, EventLoop::GetCurrent(), &IdleConnection::loop) <
        static_cast<ptrdiff_t>(options_.max_idle_connections)) {
      connections_.push_back({EventLoop::GetCurrent(), GetTime() + options_.max_idle_duration, std::move(stream)});
    }
  }

  // After one connection fails, the others have probably failed too, and each would cost a timeout.
  void DropConnections() { DropConnectionsExpiringBy(kNoDeadline); }

 private:
  struct IdleConnection {
    EventLoop* loop;
    TimePoint expiry_time;
    std::unique_ptr<Stream> stream;
  };

  void DropConnectionsExpiringBy(TimePoint time) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(connections_, [&](const IdleConnection& connection) {
      return connection.loop == EventLoop::GetCurrent() && connection.expiry_time <= time;
    });
  }

  std::unique_ptr<Stream> RemoveNewestConnection() {
    DropConnectionsExpiringBy(GetTime());
    const std::scoped_lock lock(mutex_);
    const auto newest =
        std::ranges::find(connections_.rbegin(), connections_.rend(), EventLoop::GetCurrent(), &IdleConnection::loop);
    if (newest == connections_.rend()) {
      return nullptr;
    }
    std::unique_ptr<Stream> stream = std::move(newest->stream);
    connections_.erase(std::next(newest).base());
    return stream;
  }

  const HttpClientOptions& options_;
  std::mutex mutex_;
  std::vector<IdleConnection> connections_;
};

HttpClient::HttpClient(Network& network, std::string address, HttpClientOptions options)
    : network_(network),
      address_(std::move(address)),
      options_(options),
      pool_(std::make_unique<ConnectionPool>(options_)) {}

HttpClient::~HttpClient() = default;

absl::StatusOr<HttpResponse> HttpClient::SendRequest(const HttpRequest& request, TimePoint deadline,
                                                     TimePoint connect_deadline) {
  http::request<http::string_body> message(http::verb::get, request.target, kHttpVersion, request.body);
  message.method_string(request.method);
  message.set(http::field::host, address_);
  if (!request.content_type.empty()) {
    message.set(http::field::content_type, request.content_type);
  }
  if (!request.authorization.empty()) {
    message.set(http::field::authorization, request.authorization);
  }
  message.prepare_payload();

  std::unique_ptr<Stream> stream = pool_->TakeConnection();
  if (stream == nullptr) {
    HEXAD_ASSIGN_OR_RETURN(stream, network_.Connect(address_, std::min(deadline, connect_deadline)));
    HEXAD_RETURN_IF_ERROR(CheckServerKind(network_, *stream, options_.server_kind));
  }
  boost::beast::flat_buffer input;
  Parser<false> parser;
  parser.body_limit(options_.max_body_bytes);
  parser.skip(message.method() == http::verb::head);
  absl::Status status = WriteMessage(*stream, message, deadline);
  if (status.ok()) {
    status = ReadMessage(*stream, input, parser, deadline);
  }
  if (!status.ok()) {
    pool_->DropConnections();
    return status;
  }
  if (parser.keep_alive() && input.size() == 0) {
    pool_->AddConnection(std::move(stream));
  }
  auto& response = parser.get();
  return HttpResponse{.status_code = response.result_int(),
                      .content_type = std::string(response[http::field::content_type]),
                      .body = std::move(response.body())};
}

void StartHttpServer(std::unique_ptr<Listener> listener, HttpHandler handler, HttpServerOptions options) {
  Spawn([listener = std::move(listener), handler = std::move(handler), options] {
    AcceptConnections(*listener, handler, options);
  });
}

}  // namespace hexad
