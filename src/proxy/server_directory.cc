#include "proxy/server_directory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "runtime/authenticator.h"
#include "runtime/backoff.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"

namespace hexad::proxy {
namespace {

// A server replies within half a second.
constexpr Duration kRoleTimeout = 2s;
constexpr Duration kCancelTimeout = 2s;
// RpcClient adds its own backoff between connection attempts.
constexpr BackoffPolicy kPollBackoff{.initial_delay = 2ms, .max_delay = 50ms};
constexpr Duration kRetentionPeriod = 60s;
constexpr size_t kMaxServerCount = 256;

// A server may be behind the others, and a revoked one stays behind, so a report only adds to the list.
void AddRevocations(const pb::ServerRole& report, Authenticator* authenticator) {
  if (authenticator == nullptr || report.revocations().empty()) return;
  Revocations revocations = authenticator->GetRevocations();
  for (const auto& [name, unix_seconds] : report.revocations()) {
    revocations[name] = std::max(revocations[name], unix_seconds);
  }
  authenticator->SetRevocations(std::move(revocations));
}

}  // namespace

void ServerDirectory::Start(const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) AddServer(address, kNoDeadline);
}

void ServerDirectory::AddServer(const std::string& address, TimePoint named_time) {
  if (!servers_.contains(address)) {
    if (servers_.size() >= kMaxServerCount) return;
    auto server = std::make_shared<KnownServer>(environment_.GetNetwork(), address);
    servers_.emplace(address, server);
    Spawn([this, server, address] {
      PollServer(*server);
      spdlog::info("forgetting server {}, which does not answer and which no other server names", address);
      servers_.erase(address);
      handle_change_();
    });
  }
  TimePoint& last_named_time = servers_.at(address)->last_named_time;
  last_named_time = std::max(last_named_time, named_time);
}

void ServerDirectory::PollServer(KnownServer& server) {
  Backoff backoff(environment_, kPollBackoff);
  bool has_logged_failure = false;
  const auto is_retained = [&] {
    const bool has_replies = std::ranges::any_of(
        servers_, [](const auto& entry) { return entry.second->report.role() != pb::ServerRole::UNKNOWN; });
    return !has_replies ||
           std::max(server.last_named_time, server.last_reply_time.load()) > GetTime() - kRetentionPeriod;
  };
  while (is_retained()) {
    pb::ServerRoleRequest request;
    request.set_proxy_id(proxy_id_);
    request.set_known_role(server.report.role());
    request.set_known_epoch(server.report.epoch());
    absl::StatusOr<pb::ServerRole> report = server.client.Call<pb::ServerRole>(request, GetTime() + kRoleTimeout);
    if (report.ok()) {
      server.last_reply_time = GetTime();
      has_logged_failure = false;
      backoff.Reset();
      AddRevocations(*report, environment_.GetNetwork().GetAuthenticator());
      ApplyReport(server, *std::move(report));
      continue;
    }
    if (!std::exchange(has_logged_failure, true)) {
      spdlog::warn("cannot ask server {} for its role: {}", server.client.GetAddress(), GetMessage(report.status()));
    }
    pb::ServerRole unknown;
    unknown.set_name(server.report.name());
    ApplyReport(server, std::move(unknown));
    backoff.SleepBeforeRetry();
  }
}

void ServerDirectory::ApplyReport(KnownServer& server, pb::ServerRole report) {
  const auto get_state = [](const pb::ServerRole& role) {
    return std::tuple(role.role(), role.epoch(), role.is_attached());
  };
  const bool has_changed = get_state(report) != get_state(server.report);
  server.report = std::move(report);
  for (const std::string& address : server.report.server_addresses()) AddServer(address, GetTime());
  if (has_changed) handle_change_();
}

uint32_t ServerDirectory::GetHighestEpoch() const {
  uint32_t epoch = 0;
  for (const auto& [address, server] : servers_) epoch = std::max(epoch, server->report.epoch());
  return epoch;
}

void ServerDirectory::CancelStatement(const pb::CancelStatementRequest& request) {
  struct Progress {
    size_t pending_count = 0;
    Event finished;
  };
  const auto progress = std::make_shared<Progress>();
  progress->pending_count = servers_.size();
  for (const auto& [address, server] : servers_) {
    server->client.StartCall(request, GetTime() + kCancelTimeout, [progress](absl::StatusOr<std::string_view> body) {
      pb::CancelStatementReply reply;
      const bool is_found = body.ok() && ParseMessage(*body, reply).ok() && reply.is_session_found();
      if (--progress->pending_count == 0 || is_found) progress->finished.Notify();
    });
  }
  progress->finished.Wait();
}

}  // namespace hexad::proxy
