#include "daemon/etcd/client_port.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "daemon/etcd/member_survey.h"
#include "metadata/etcd_authorization.h"
#include "runtime/authenticator.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad {
namespace {

constexpr const char* kStatusPath = "/v3/maintenance/status";
constexpr const char* kTransactionPath = "/v3/kv/txn";
constexpr const char* kMemberListPath = "/v3/cluster/member/list";
// Paces the retries of hundreds of clients while etcd is down, and is too short to make one hedge.
constexpr Duration kRefusalDelay = 100ms;
constexpr Duration kRevocationPollPeriod = 10ms;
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
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
          // The client's next connection may have a new certificate.
          .closes_connection = absl::IsPermissionDenied(error)};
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

absl::Status EtcdClientPort::ListenForMetrics(const std::string& address, MetricRegistry& metrics) {
  HEXAD_ASSIGN_OR_RETURN(auto listener, network_.Listen(address, Security::kNone));
  StartHttpServer(std::move(listener), [this, &metrics](const HttpRequest& request) -> HttpResponse {
    // The client is not authenticated, so nothing of its request but one of these paths reaches etcd.
    const std::string path = request.target.substr(0, request.target.find('?'));
    if (path != "/metrics" && path != "/health") {
      return {.status_code = 404, .body = "This port serves only /metrics and /health.\n"};
    }
    if (!is_serving_) return {.status_code = 503, .body = "The member has not joined the cluster yet.\n"};
    auto response = etcd_client_.SendRequest({.method = "GET", .target = path}, GetTime() + kForwardTimeout);
    if (!response.ok()) return {.status_code = 503, .body = fmt::format("{}\n", GetMessage(response.status()))};
    if (path == "/metrics") response->body += metrics.RenderMetrics();
    return *std::move(response);
  });
  return absl::OkStatus();
}

absl::StatusOr<bool> EtcdClientPort::FetchHasLeader(TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const HttpResponse response,
                         etcd_client_.SendRequest({"POST", kStatusPath, "application/json", "{}"}, deadline));
  const nlohmann::json reply = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (response.status_code != 200 || !reply.is_object()) return absl::UnavailableError("etcd reports no status");
  is_serving_ = true;
  serving_started_.NotifyAll();
  if (std::string commit_index = reply.value("raftIndex", nlohmann::json()).dump(); commit_index != commit_index_) {
    commit_index_ = std::move(commit_index);
    last_commit_time_ = GetTime();
  }
  // The gateway omits fields whose value is zero.
  return reply.contains("leader");
}

absl::Status EtcdClientPort::ConfirmLeader(TimePoint deadline) {
  // A linearizable read of the key "/".
  const absl::StatusOr<HttpResponse> response =
      etcd_client_.SendRequest({"POST", "/v3/kv/range", "application/json", R"({"key":"Lw=="})"}, deadline);
  if (response.ok() && response->status_code == 200) return absl::OkStatus();
  return absl::UnavailableError(
      "the member completes no linearizable read: it has no majority, or its disk has stalled");
}

HttpResponse EtcdClientPort::HandleRequest(const HttpRequest& request) {
  absl::StatusOr<HttpResponse> response = ServeRequest(request);
  if (absl::IsPermissionDenied(response.status()) &&
      std::exchange(last_refusal_, response.status()) != response.status()) {
    spdlog::warn("refused a request: {}", GetMessage(last_refusal_));
  }
  return response.ok() ? *std::move(response) : FormatError(response.status());
}

// The supervisor itself loads the revocations through this port.
bool EtcdClientPort::IsReadyFor(HolderKind kind) const {
  return is_serving_ && (kind == HolderKind::kEtcd || kind == HolderKind::kOperator ||
                         network_.GetAuthenticator()->GetRevocationVersion() > 0);
}

absl::StatusOr<HttpResponse> EtcdClientPort::ServeRequest(const HttpRequest& request) {
  if (!request.client) return absl::PermissionDeniedError("the client has no certificate");
  HEXAD_ASSIGN_OR_RETURN(const HolderKind kind, network_.GetAuthenticator()->IdentifyKind(*request.client));
  HEXAD_ASSIGN_OR_RETURN(std::string body,
                         metadata::AuthorizeEtcdRequest(kind, request.client->name, request.target, request.body));
  if (request.target == kMemberStatePath) {
    pb::EtcdMemberState state_request;
    if (!state_request.ParseFromString(body)) return absl::InvalidArgumentError("malformed EtcdMemberState");
    return HttpResponse{.content_type = "application/x-protobuf",
                        .body = handle_state_request_(state_request).SerializeAsString()};
  }
  if (!IsReadyFor(kind)) {
    // Nothing notifies this of the first revocations, which arrive within a round trip of the start.
    for (const TimePoint deadline = GetTime() + kRefusalDelay; !IsReadyFor(kind) && GetTime() < deadline;) {
      serving_started_.Wait(is_serving_ ? GetTime() + kRevocationPollPeriod : deadline);
    }
    // The certificate may have been found to be revoked meanwhile.
    return IsReadyFor(kind) ? ServeRequest(request)
                            : absl::UnavailableError("the member has not joined the cluster yet");
  }
  const TimePoint deadline = GetTime() + kForwardTimeout;
  // etcd answers these from its own state, however old. Such a reply would also make a client prefer this member.
  if (request.target == kStatusPath || request.target == kMemberListPath) {
    if (!FetchHasLeader(deadline).value_or(false)) return absl::UnavailableError("the member has no leader");
    HEXAD_RETURN_IF_ERROR(ConfirmLeader(deadline));
  }
  const auto forward_request = [&] {
    return etcd_client_.SendRequest({request.method, request.target, "application/json", std::move(body)}, deadline);
  };
  // The gateway takes any body at another path for a request with default fields.
  absl::StatusOr<HttpResponse> response =
      request.target == kTransactionPath
          ? shared_reads_.ServeRequest(request.body, kind == HolderKind::kStorage, forward_request)
          : forward_request();
  if (!response.ok()) return absl::UnavailableError(response.status().message());
  return response;
}

}  // namespace hexad
