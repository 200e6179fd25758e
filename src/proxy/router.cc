#include "proxy/router.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <tuple>

#include "absl/strings/ascii.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::proxy {
namespace {

constexpr Duration kMaxRouteWait = 250ms;

}  // namespace

Router::Router(Environment& environment, const ProxyOptions& options)
    : context_{environment, options}, directory_(environment, context_.proxy_id, [this] { HandleDirectoryChange(); }) {}

void Router::Start() {
  for (size_t index = 0; index < context_.options.thread_count; ++index) {
    context_.loops.emplace_back(context_.environment.CreateEventLoop(fmt::format("proxy-{}", index)), context_.options,
                                context_.reply_latencies);
  }
  directory_.Start(context_.options.server_addresses);
}

void Router::HandleDirectoryChange() {
  const uint32_t epoch = directory_.GetHighestEpoch();
  const ServerDirectory::ServerMap& servers = directory_.GetServers();
  const auto writer = std::ranges::find_if(servers, [epoch](const auto& entry) {
    return entry.second->report.role() == pb::ServerRole::WRITER && entry.second->report.epoch() == epoch;
  });
  // A lower epoch counts only if the present writer no longer confirms its own, as after the cluster was recreated.
  const bool is_replaced =
      writer != servers.end() && writer_pool_ != nullptr &&
      (epoch != writer_epoch_ || writer_pool_->GetServer().report.role() != pb::ServerRole::WRITER);
  if (writer_pool_ != nullptr && (epoch > writer_epoch_ || is_replaced)) {
    RecordProbe("proxy.left_writer");
    spdlog::info("leaving the writer of epoch {}, with {} sessions", writer_epoch_, writer_pool_->CountSessions());
    std::exchange(writer_pool_, nullptr)->Close();
  }
  if (writer_pool_ == nullptr && writer != servers.end()) {
    spdlog::info("following writer {} in epoch {}", writer->second->report.name(), epoch);
    writer_pool_ = std::make_shared<LinkPool>(context_, writer->second, pb::ServerRole::WRITER);
    writer_epoch_ = epoch;
  }
  if (LinkPool* pool = ChooseWriterPool()) pool->OpenLinks(1);
  std::erase_if(replica_pools_, [&](const auto& entry) {
    const bool is_forgotten = !servers.contains(entry.first);
    if (is_forgotten) entry.second->Close();
    return is_forgotten;
  });
  context_.route_changed.NotifyAll();
}

std::shared_ptr<Link> Router::AcquireLink(pb::ServerRole::Role role) {
  LinkPool* pool = role == pb::ServerRole::WRITER ? ChooseWriterPool() : ChooseReplicaPool();
  std::shared_ptr<Link> link = pool == nullptr ? nullptr : pool->AcquireLink();
  if (link == nullptr) context_.route_changed.Wait(GetTime() + kMaxRouteWait);
  return link;
}

void Router::CancelStatement(pb::CancelStatementRequest request) {
  for (const SessionLoop& loop : context_.loops) {
    RunOnLoop(loop.GetEventLoop(), [&] { request.set_input_offset(loop.FindInputOffset(request)); });
    if (request.input_offset() > 0) break;
  }
  directory_.CancelStatement(request);
}

LinkPool* Router::ChooseWriterPool() {
  const bool is_writer = writer_pool_ != nullptr && writer_pool_->GetServer().report.role() == pb::ServerRole::WRITER;
  return is_writer ? writer_pool_.get() : nullptr;
}

// While there is no writer no replica is attached, and all of them still serve reads.
LinkPool* Router::ChooseReplicaPool() {
  const uint32_t epoch = directory_.GetHighestEpoch();
  LinkPool* best_pool = nullptr;
  std::tuple<bool, bool, bool, size_t> best_rank;
  for (const auto& [address, server] : directory_.GetServers()) {
    const pb::ServerRole& report = server->report;
    if (report.role() != pb::ServerRole::REPLICA) continue;
    std::shared_ptr<LinkPool>& pool = replica_pools_[address];
    if (pool == nullptr) pool = std::make_shared<LinkPool>(context_, server, pb::ServerRole::REPLICA);
    const std::tuple rank(!report.is_attached() || report.epoch() < epoch, report.is_full(),
                          report.site() != context_.options.site, pool->CountSessions());
    if (best_pool == nullptr || rank < best_rank) {
      best_pool = pool.get();
      best_rank = rank;
    }
  }
  return best_pool;
}

void Router::CollectMetrics(MetricSink& sink) {
  size_t link_count = writer_pool_ == nullptr ? 0 : writer_pool_->CountLinks();
  size_t read_session_count = 0;
  for (const auto& [address, pool] : replica_pools_) {
    link_count += pool->CountLinks();
    read_session_count += pool->CountSessions();
  }
  constexpr std::string_view kSessionsHelp = "Sessions that are being carried to a server.";
  sink.AddGauge("hexad_proxy_sessions", kSessionsHelp, writer_pool_ == nullptr ? 0 : writer_pool_->CountSessions(),
                {{"port", "client"}});
  sink.AddGauge("hexad_proxy_sessions", kSessionsHelp, read_session_count, {{"port", "read"}});
  sink.AddCounter("hexad_proxy_lost_sessions_total", "Sessions closed because the proxy lost or left their server.",
                  context_.lost_session_count);
  sink.AddGauge("hexad_proxy_links", "Open links to servers.", link_count);
  sink.AddGauge("hexad_proxy_writer_epoch", "The epoch of the writer that takes new sessions, or 0 if none does.",
                ChooseWriterPool() == nullptr ? 0 : writer_epoch_);
  for (const auto& [address, server] : directory_.GetServers()) {
    const pb::ServerRole& report = server->report;
    sink.AddGauge("hexad_proxy_server_up", "1 if the server answers the proxy.",
                  report.role() == pb::ServerRole::UNKNOWN ? 0 : 1,
                  {{"server", report.name()},
                   {"address", address},
                   {"role", absl::AsciiStrToLower(pb::ServerRole::Role_Name(report.role()))}});
  }
  sink.AddHistogram("hexad_proxy_reply_seconds", "From a client's request to the first bytes of its reply.",
                    context_.reply_latencies);
  SessionLink::Counters total;
  for (SessionLoop& loop : context_.loops) total.AddCounts(loop.GetLinkCounters());
  sink.AddCounter("hexad_proxy_frames_sent_total", "Frames sent to servers.", total.frame_count);
  sink.AddCounter("hexad_proxy_link_writes_total", "Writes that carried those frames.", total.write_count);
}

}  // namespace hexad::proxy
