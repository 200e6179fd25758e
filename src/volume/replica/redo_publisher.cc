#include "volume/replica/redo_publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::volume {
namespace {

// In silence timeouts. The first is longer than an attachment to an unreachable forwarder lasts.
constexpr int kMinForwarderRetryDelay = 4;
constexpr int kMaxForwarderRetryDelay = 512;

}  // namespace

void RedoPublisher::AddBatch(const BatchPointer& batch) {
  const std::scoped_lock lock(mutex_);
  backlog_.AddBatch(batch, replicas_.empty() ? 0 : state_.options.replica_backlog_bytes);
}

absl::Status RedoPublisher::ServeReplica(const pb::OpenRedoStream& request, Channel& channel) {
  const pb::ReplicaAttachment attachment = AttachReplica(request);
  const Lsn position = Lsn::FromValue(attachment.position());
  absl::Status status = channel.SendMessage(attachment, GetTime() + state_.options.silence_timeout);
  if (status.ok()) {
    spdlog::info("replica {:?} attached at LSN {}", request.replica(), position);
    const size_t fiber_count = attachment.forwarder_address().empty() ? 2 : 1;
    RunConcurrently(fiber_count, fiber_count, [&](size_t index) {
      status.Update(index == 0 ? ReceiveReports(channel, request) : backlog_.SendRedo(channel, position));
      channel.Close();
    });
  }
  spdlog::warn("replica {:?} detached: {}", request.replica(), GetMessage(status));
  const std::scoped_lock lock(mutex_);
  std::erase(forwarders_, &request);
  return absl::OkStatus();
}

pb::ReplicaAttachment RedoPublisher::AttachReplica(const pb::OpenRedoStream& request) {
  const std::scoped_lock lock(mutex_);
  // Holds the minimum read point where it is until the replica reports. This precedes reading the durable LSN, so the
  // minimum read point cannot have passed that.
  Replica& replica = replicas_[request.replica()];
  replica.oldest_snapshot = Lsn();
  replica.report_time = GetTime();
  const Lsn durable_lsn = state_.durable_lsn.GetLsn();
  const Lsn position = Lsn::FromValue(request.position());
  pb::ReplicaAttachment attachment;
  attachment.set_position(
      (backlog_.HasRedoAfter(position) && position <= durable_lsn ? position : durable_lsn).GetValue());
  for (const Lsn lsn : state_.segment_positions.ListPositions()) attachment.add_segment_lsns(lsn.GetValue());

  if (const pb::OpenRedoStream* forwarder = FindForwarder(request);
      request.accepts_forwarder() && forwarder != nullptr) {
    attachment.set_forwarder_address(forwarder->forwarder_address());
  } else if (!request.forwarder_address().empty()) {
    forwarders_.push_back(&request);
  }
  return attachment;
}

const pb::OpenRedoStream* RedoPublisher::FindForwarder(const pb::OpenRedoStream& request) const {
  for (const pb::OpenRedoStream* other : forwarders_) {
    if (other == &request) break;
    if (other->site() == request.site() && other->replica() != request.replica()) return other;
  }
  return nullptr;
}

bool RedoPublisher::ShouldRetryForwarder(const pb::OpenRedoStream& request, Duration stream_age,
                                         Replica& replica) const {
  if (request.forwarder_address().empty() ||
      stream_age < state_.options.silence_timeout * (kMinForwarderRetryDelay << replica.forwarder_retry_count)) {
    return false;
  }
  if (request.accepts_forwarder()) {
    replica.forwarder_retry_count = 0;
    return false;
  }
  if (FindForwarder(request) == nullptr) return false;
  if (kMinForwarderRetryDelay << replica.forwarder_retry_count < kMaxForwarderRetryDelay)
    ++replica.forwarder_retry_count;
  return true;
}

absl::Status RedoPublisher::ReceiveReports(Channel& channel, const pb::OpenRedoStream& request) {
  const TimePoint start_time = GetTime();
  pb::ReplicaReport report;
  while (true) {
    HEXAD_RETURN_IF_ERROR(channel.ReceiveMessage(report, GetTime() + 2 * state_.options.silence_timeout));
    const TimePoint now = GetTime();
    const std::scoped_lock lock(mutex_);
    Replica& replica = replicas_[request.replica()];
    replica.position = Lsn::FromValue(report.position());
    replica.oldest_snapshot = Lsn::FromValue(report.oldest_snapshot());
    replica.report_time = now;
    if (ShouldRetryForwarder(request, now - start_time, replica)) {
      RecordProbe("replica.retried_forwarder");
      return absl::AbortedError("it returns to the forwarder of its site");
    }
    if (report.previous_position() == report.position()) continue;
    if (const auto complete_time = backlog_.FindArrivalTime(Lsn::FromValue(report.previous_position()))) {
      replica.lags.RecordLatency(now, now - *complete_time);
    }
  }
}

bool RedoPublisher::IsRecent(const Replica& replica, TimePoint now) const {
  return now - replica.report_time < state_.options.replica_grace_period;
}

Lsn RedoPublisher::GetOldestSnapshot() const {
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  Lsn oldest_snapshot = Lsn::GetMax();
  for (const auto& [name, replica] : replicas_) {
    if (IsRecent(replica, now)) oldest_snapshot = std::min(oldest_snapshot, replica.oldest_snapshot);
  }
  return oldest_snapshot;
}

void RedoPublisher::FillStatus(pb::ServerStatus& status) {
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  for (auto& [name, replica] : replicas_) {
    if (!IsRecent(replica, now)) continue;
    pb::ServerStatus::Replica& entry = *status.add_replicas();
    entry.set_name(name);
    entry.set_position(replica.position.GetValue());
    entry.set_lag_p99_ms(replica.lags.GetQuantileMilliseconds(now, 0.99));
  }
}

}  // namespace hexad::volume
