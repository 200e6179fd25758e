#include "daemon/etcd/client_port.h"

#include <nlohmann/json.hpp>

#include "daemon/etcd/member_survey.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad {
namespace {

// Paces the retries of hundreds of clients while etcd is down, and is too short to make one hedge.
constexpr Duration kRefusalDelay = 100ms;
// Above the clients' own timeout.
constexpr Duration kForwardTimeout = 15s;
constexpr size_t kMaxIdleEtcdConnections = 64;
constexpr HttpServerOptions kServerOptions{
    // etcd's --max-request-bytes, as JSON with base64.
    .max_body_bytes = size_t{16} << 20,
    .max_connections = 16'384,
    // Above HttpClientOptions::max_idle_duration, so that a client never reuses a connection that is being closed.
    .request_timeout = 60s,
};

// In the form of the gateway's own errors.
HttpResponse FormatError(const absl::Status& error) {
  const nlohmann::json body = {{"code", error.raw_code()}, {"message", GetMessage(error)}};
  return {.status_code = absl::IsUnavailable(error) ? 503U : 403U,
          .content_type = "application/json",
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

}  // namespace

EtcdClientPort::EtcdClientPort(Network& network, const Path& socket_file, StateHandler handle_state_request)
    : network_(network),
      handle_state_request_(std::move(handle_state_request)),
      etcd_network_(socket_file),
      etcd_client_(etcd_network_, "localhost", {.max_idle_connections = kMaxIdleEtcdConnections}) {}

absl::Status EtcdClientPort::Listen(const std::string& address) {
  HEXAD_ASSIGN_OR_RETURN(auto listener, network_.Listen(address, Security::kMutualTls));
  StartHttpServer(std::move(listener), std::bind_front(&EtcdClientPort::HandleRequest, this), kServerOptions);
  return absl::OkStatus();
}

absl::StatusOr<bool> EtcdClientPort::FetchHasLeader(TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(
      const HttpResponse response,
      etcd_client_.SendRequest({"POST", "/v3/maintenance/status", "application/json", "{}"}, deadline));
  const nlohmann::json reply = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (response.status_code != 200 || !reply.is_object()) return absl::UnavailableError("etcd reports no status");
  is_serving_ = true;
  serving_started_.NotifyAll();
  // The gateway omits fields whose value is zero.
  return reply.contains("leader");
}

HttpResponse EtcdClientPort::HandleRequest(const HttpRequest& request) {
  if (request.target != kMemberStatePath) return ForwardRequest(request);
  pb::EtcdMemberState body;
  if (!body.ParseFromString(request.body)) return FormatError(absl::InvalidArgumentError("malformed request"));
  return {.content_type = "application/x-protobuf", .body = handle_state_request_(body).SerializeAsString()};
}

HttpResponse EtcdClientPort::ForwardRequest(const HttpRequest& request) {
  if (!is_serving_) serving_started_.Wait(GetTime() + kRefusalDelay);
  if (!is_serving_) return FormatError(absl::UnavailableError("the member has not joined the cluster yet"));
  absl::StatusOr<HttpResponse> response = etcd_client_.SendRequest(request, GetTime() + kForwardTimeout);
  return response.ok() ? *std::move(response)
                       : FormatError({absl::StatusCode::kUnavailable, response.status().message()});
}

}  // namespace hexad
