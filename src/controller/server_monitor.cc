#include "controller/server_monitor.h"

#include <algorithm>

#include "runtime/fiber.h"

namespace hexad::controller {

ServerMonitor::ServerMonitor(Environment& environment, ClusterState& state, const ControllerOptions& options)
    : environment_(environment), state_(state), options_(options) {
  for (const ServerEndpoint& endpoint : options.servers) {
    servers_.push_back({.endpoint = endpoint});
  }
}

void ServerMonitor::Run() {
  while (true) {
    const TimePoint start_time = GetTime();
    PollServers();
    poll_start_time_ = start_time;
    const Server* const writer = FindWriter();
    if (writer != nullptr) state_.RecordWriterStatus(*writer->status, writer->status_time);
    state_.RecordLogPosition(writer == nullptr ? nullptr : &*writer->status);
    state_.SetRecoveryWaiting(writer == nullptr && std::ranges::any_of(servers_, [](const Server& server) {
                                return server.status && server.status->role() == pb::ServerStatus::RECOVERING &&
                                       !server.status->recovery_wait_reason().empty();
                              }));
    RecordSample();
    SleepUntil(start_time + options_.server_poll_period);
  }
}

void ServerMonitor::PollServers() {
  if (servers_.empty()) {
    return;
  }
  const TimePoint deadline = GetTime() + options_.server_poll_period;
  RunConcurrently(servers_.size(), servers_.size(), [&](size_t index) {
    Server& server = servers_[index];
    absl::StatusOr<pb::ServerStatus> status =
        GetClient(server.endpoint.address).Call<pb::ServerStatus>(pb::ServerStatusRequest(), deadline);
    server.status = status.ok() ? std::optional(*std::move(status)) : std::nullopt;
    server.status_time = GetTime();
  });
}

bool ServerMonitor::RefreshWriter(metadata::Revision revision) {
  const std::optional<pb::VolumeRecord>& volume = state_.GetVolume();
  if (!volume || volume->writer_address().empty()) {
    return true;
  }
  if (std::ranges::any_of(
          servers_, [&](const Server& server) { return server.endpoint.name == volume->writer() && !server.status; })) {
    return false;
  }
  pb::ServerStatusRequest request;
  request.set_min_revision(revision);
  const absl::StatusOr<pb::ServerStatus> status =
      GetClient(volume->writer_address()).Call<pb::ServerStatus>(request, GetTime() + options_.writer_refresh_timeout);
  return status.ok() && status->revision() >= revision;
}

const ServerMonitor::Server* ServerMonitor::FindWriter() const {
  const Server* writer = nullptr;
  Epoch min_epoch = state_.GetVolumeEpoch();
  for (const Server& server : servers_) {
    if (server.status && server.status->role() == pb::ServerStatus::WRITER && server.status->epoch() >= min_epoch) {
      writer = &server;
      min_epoch = server.status->epoch();
    }
  }
  return writer;
}

RpcClient& ServerMonitor::GetClient(const std::string& address) {
  return clients_.try_emplace(address, environment_.GetNetwork(), *EventLoop::GetCurrent(), address).first->second;
}

void ServerMonitor::RecordSample() {
  const Server* writer = FindWriter();
  Sample sample{.time = GetTime(), .are_writes_refused = writer == nullptr || !writer->status->write_refusal().empty()};
  if (writer != nullptr && sampled_writer_ && sampled_writer_->status->epoch() == writer->status->epoch() &&
      sampled_writer_->status_time < writer->status_time) {
    const pb::ServerStatus& previous = *sampled_writer_->status;
    const double seconds = std::chrono::duration<double>(writer->status_time - sampled_writer_->status_time).count();
    sample.transactions_per_s = (writer->status->transaction_count() - previous.transaction_count()) / seconds;
    sample.records_per_s = (writer->status->record_count() - previous.record_count()) / seconds;
    sample.commit_p99_ms = writer->status->commit_p99_ms();
  }
  sampled_writer_ = writer == nullptr ? std::nullopt : std::optional(*writer);
  history_.push_back(sample);
  if (history_.size() > options_.history_length) {
    history_.pop_front();
  }
}

}  // namespace hexad::controller
