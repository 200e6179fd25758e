#include "server/proxy_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/authenticator.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "server/users.pb.h"

namespace hexad::server {
namespace {

// How long a request for the role waits for a change.
constexpr Duration kRoleWaitTimeout = 500ms;
// A promotion reaches the proxies within this time.
constexpr Duration kRoleCheckPeriod = 10ms;
constexpr Duration kMaxBatchInterval = 10ms;

}  // namespace

void ProxyService::AddHandlers(RpcServer& server, volume::ServerViewSource get_view) {
  get_view_ = std::move(get_view);
  loop_ = EventLoop::GetCurrent();
  counters_ = std::vector<SessionLink::Counters>(frontend_->GetOptions().session_thread_count);
  environment_.GetMetrics().AddCollector([this](MetricSink& sink) { CollectMetrics(sink); });
  server.HandleCalls<pb::ServerRoleRequest, pb::ServerRole>(
      [this](const pb::ServerRoleRequest& request, pb::ServerRole& reply) {
        ReportRole(request, reply);
        return absl::OkStatus();
      });
  server.HandleCalls<pb::CancelStatementRequest, pb::CancelStatementReply>(
      [this](const pb::CancelStatementRequest& request, pb::CancelStatementReply& reply) {
        reply.set_is_session_found(
            frontend_->CancelStatement({request.session_id(), request.secret()}, request.input_offset()));
        return absl::OkStatus();
      });
  server.HandleCalls<pb::EvictUserRequest, pb::EvictUserReply>(
      [this](const pb::EvictUserRequest& request, pb::EvictUserReply&) {
        frontend_->EvictUser(request.name());
        return absl::OkStatus();
      });
  server.HandleStreams<pb::OpenProxyLink>(std::bind_front(&ProxyService::ServeLink, this));
}

pb::ServerRole::Role ProxyService::GetRole() const {
  const engine::Role role = frontend_->GetRole();
  if (role == engine::Role::kWriter) return pb::ServerRole::WRITER;
  return role == engine::Role::kReplica ? pb::ServerRole::REPLICA : pb::ServerRole::UNAVAILABLE;
}

std::pair<pb::ServerRole::Role, uint32_t> ProxyService::GetRoleAndEpoch() const {
  // The role first: a promotion raises the epoch before it changes the role.
  const pb::ServerRole::Role role = GetRole();
  return {role, get_view_().epoch};
}

void ProxyService::ReportRole(const pb::ServerRoleRequest& request, pb::ServerRole& reply) {
  if (!std::exchange(is_monitoring_role_, true)) Spawn([this] { MonitorRoleForever(); });
  const TimePoint now = GetTime();
  request_times_[request.proxy_id()] = now;
  std::erase_if(request_times_, [now](const auto& entry) { return now - entry.second > SessionLink::kSilenceTimeout; });
  if (GetRoleAndEpoch() == std::pair(request.known_role(), request.known_epoch())) {
    role_changed_.Wait(now + kRoleWaitTimeout);
  }

  reply.set_role(GetRole());
  const volume::ServerView view = get_view_();
  reply.set_name(view.name);
  reply.set_site(view.site);
  reply.set_epoch(view.epoch);
  reply.set_is_attached(view.is_attached);
  reply.set_is_full(frontend_->IsFull());
  const FrontendOptions& options = frontend_->GetOptions();
  reply.mutable_server_addresses()->Add(options.server_addresses.begin(), options.server_addresses.end());
  if (!view.writer_address.empty()) reply.add_server_addresses(view.writer_address);
  reply.set_session_loop_count(options.session_thread_count);
  reply.set_proxy_count(request_times_.size());
  if (const Authenticator* authenticator = environment_.GetNetwork().GetAuthenticator()) {
    const Revocations revocations = authenticator->GetRevocations();
    reply.mutable_revocations()->insert(revocations.begin(), revocations.end());
  }
}

void ProxyService::MonitorRoleForever() {
  std::pair<std::pair<pb::ServerRole::Role, uint32_t>, bool> previous_state;
  while (true) {
    const std::pair state(GetRoleAndEpoch(), frontend_->IsFull());
    if (std::exchange(previous_state, state) != state) role_changed_.NotifyAll();
    Sleep(kRoleCheckPeriod);
  }
}

// One proxy's links take different loops, and otherwise the loop with the fewest links.
size_t ProxyService::ChooseLoopIndex(const pb::OpenProxyLink& request) const {
  std::vector<std::pair<size_t, size_t>> link_counts(counters_.size());
  for (const OpenLink& link : links_) {
    auto& [own_count, total_count] = link_counts[link.loop_index];
    own_count += link.request.proxy_id() == request.proxy_id() && link.request.role() == request.role() ? 1 : 0;
    ++total_count;
  }
  return std::ranges::min_element(link_counts) - link_counts.begin();
}

absl::Status ProxyService::ServeLink(const pb::OpenProxyLink& request, Channel& channel) {
  if (request.role() != pb::ServerRole::WRITER && request.role() != pb::ServerRole::REPLICA) {
    return MakeError(absl::StatusCode::kInvalidArgument, "a link cannot ask for role {}",
                     static_cast<int>(request.role()));
  }
  const size_t loop_index = ChooseLoopIndex(request);
  const std::string name = channel.GetPeerHolder().value_or(CertificateHolder{.name = channel.GetPeerAddress()}).name;
  SessionLink sessions(channel, MakeLinkOptions(request, channel, loop_index), counters_[loop_index]);
  const auto link = links_.insert(links_.end(), {request, name, loop_index, sessions});
  absl::Status status;
  RunOnLoop(frontend_->GetSessionLoop(loop_index), [&] { status = sessions.Run(); });
  links_.erase(link);
  spdlog::info("a link from proxy {} has ended: {}", name, GetMessage(status));
  return status;
}

SessionLink::Options ProxyService::MakeLinkOptions(const pb::OpenProxyLink& request, const Channel& channel,
                                                   size_t loop_index) {
  SessionLink::Options options;
  options.max_batch_interval = std::min<Duration>(request.max_batch_interval_us() * 1us, kMaxBatchInterval);
  options.encodes_replies = request.accepts_reply_codes();
  options.accept_session = [this, role = request.role(), loop_index](std::unique_ptr<SessionStream> stream,
                                                                     const pb::ProxiedClient& client) {
    if (GetRole() != role) {
      RecordProbe("server.proxied_session_refused");
      return false;
    }
    return frontend_->StartProxiedSession(loop_index, std::move(stream),
                                          {.is_encrypted = client.is_encrypted(),
                                           .channel_binding = client.channel_binding(),
                                           .stays_read_only = role == pb::ServerRole::REPLICA});
  };
  const Authenticator* authenticator = environment_.GetNetwork().GetAuthenticator();
  if (const std::optional<CertificateHolder> holder = channel.GetPeerHolder(); holder && authenticator != nullptr) {
    options.check_peer = [authenticator, holder = *holder] { return authenticator->IdentifyKind(holder).status(); };
  }
  return options;
}

void ProxyService::FillStatus(pb::ServerStatus& status) const {
  std::map<std::string_view, pb::ServerStatus::Proxy> proxies;
  for (const OpenLink& link : links_) {
    pb::ServerStatus::Proxy& proxy = proxies[link.proxy_name];
    proxy.set_name(link.proxy_name);
    proxy.set_connection_count(proxy.connection_count() + 1);
    proxy.set_session_count(proxy.session_count() + link.sessions.GetSessionCount());
  }
  for (const auto& [name, proxy] : proxies) *status.add_proxies() = proxy;
}

void ProxyService::CollectMetrics(MetricSink& sink) {
  size_t link_count = 0;
  RunOnLoop(*loop_, [&] { link_count = links_.size(); });
  SessionLink::Counters total;
  for (const SessionLink::Counters& counters : counters_) total.AddCounts(counters);
  sink.AddGauge("hexad_server_proxy_links", "Open links from session proxies.", static_cast<double>(link_count));
  sink.AddCounter("hexad_server_proxy_frames_sent_total", "Frames sent to session proxies.", total.frame_count);
  sink.AddCounter("hexad_server_proxy_link_writes_total", "Writes that carried those frames.", total.write_count);
}

}  // namespace hexad::server
