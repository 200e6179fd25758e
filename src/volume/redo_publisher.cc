#include "volume/redo_publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/append_frame.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::volume {
namespace {

constexpr size_t kTargetFrameBytes = size_t{1} << 20;
// Trades this much replica lag for fewer messages and fewer wakeups on both sides.
constexpr Duration kMinFrameInterval = 2ms;

}  // namespace

void RedoPublisher::AddBatch(const BatchPointer& batch) {
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  backlog_.push_back({batch, now});
  backlog_bytes_ += batch->record_bytes;
  // A replica that has been silent for longer than the timeout is dropped anyway.
  const TimePoint oldest_time = now - 2 * state_.options.silence_timeout;
  const size_t max_bytes = replicas_.empty() ? 0 : state_.options.replica_backlog_bytes;
  while (backlog_.size() > 1 && (backlog_bytes_ > max_bytes || backlog_.front().complete_time < oldest_time)) {
    backlog_start_ = backlog_.front().batch->end;
    backlog_bytes_ -= backlog_.front().batch->record_bytes;
    backlog_.pop_front();
  }
}

void RedoPublisher::NotifyDurability() {
  const std::scoped_lock lock(mutex_);
  durability_raised_.NotifyAll();
}

absl::Status RedoPublisher::ServeReplica(const pb::OpenRedoStream& request, Channel& channel) {
  const pb::ReplicaAttachment attachment = AttachReplica(request);
  HEXAD_RETURN_IF_ERROR(channel.SendMessage(attachment, GetTime() + state_.options.silence_timeout));
  spdlog::info("replica {:?} attached at LSN {}", request.replica(), Lsn::FromValue(attachment.position()));
  SentFrames sent_frames;
  absl::Status status;
  RunConcurrently(2, 2, [&](size_t index) {
    status.Update(index == 0 ? SendRedo(channel, Lsn::FromValue(attachment.position()), sent_frames)
                             : ReceiveReports(channel, request.replica(), sent_frames));
    channel.Close();
  });
  spdlog::warn("replica {:?} detached: {}", request.replica(), GetMessage(status));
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
  attachment.set_position((position >= backlog_start_ && position <= durable_lsn ? position : durable_lsn).GetValue());
  for (const Lsn lsn : state_.segment_positions.ListPositions()) attachment.add_segment_lsns(lsn.GetValue());
  return attachment;
}

absl::Status RedoPublisher::SendRedo(Channel& channel, Lsn position, SentFrames& sent_frames) {
  // Ahead of `position` while a transaction that spans frames is being sent.
  Lsn sent_lsn = position;
  std::vector<BacklogEntry> entries;
  while (true) {
    std::unique_lock lock(mutex_);
    if (state_.durable_lsn.GetLsn() <= sent_lsn)
      durability_raised_.Wait(lock, GetTime() + state_.options.heartbeat_period);
    const Lsn durable_lsn = state_.durable_lsn.GetLsn();
    if (sent_lsn < backlog_start_ && sent_lsn < durable_lsn) {
      RecordProbe("volume.replica_dropped");
      return absl::OutOfRangeError("it fell behind the retained redo");
    }
    size_t frame_bytes = 0;
    for (auto entry =
             std::ranges::upper_bound(backlog_, sent_lsn, {}, [](const BacklogEntry& item) { return item.batch->end; });
         entry != backlog_.end() && entry->batch->end <= durable_lsn && frame_bytes < kTargetFrameBytes; ++entry) {
      frame_bytes += entries.emplace_back(*entry).batch->encoded_chunks.size();
      sent_lsn = entry->batch->end;
      if (entry->batch->ends_transaction) position = sent_lsn;
    }
    lock.unlock();

    const TimePoint send_time = GetTime();
    std::string& output = channel.BeginFrame();
    AppendFrameHeader(position, position, output);
    for (const BacklogEntry& entry : entries) output.append(entry.batch->encoded_chunks);
    channel.EndFrame();
    if (!entries.empty()) sent_frames.emplace_back(position, entries.front().complete_time);
    entries.clear();
    HEXAD_RETURN_IF_ERROR(channel.Flush(kNoDeadline));
    SleepUntil(send_time + (frame_bytes < kTargetFrameBytes ? kMinFrameInterval : Duration::zero()));
  }
}

absl::Status RedoPublisher::ReceiveReports(Channel& channel, const std::string& name, SentFrames& sent_frames) {
  pb::ReplicaReport report;
  while (true) {
    HEXAD_RETURN_IF_ERROR(channel.ReceiveMessage(report, GetTime() + 2 * state_.options.silence_timeout));
    const TimePoint now = GetTime();
    const std::scoped_lock lock(mutex_);
    Replica& replica = replicas_[name];
    replica.position = Lsn::FromValue(report.position());
    replica.oldest_snapshot = Lsn::FromValue(report.oldest_snapshot());
    replica.report_time = now;
    for (; !sent_frames.empty() && sent_frames.front().first <= replica.position; sent_frames.pop_front()) {
      // A report follows its own frame at once, but says nothing about when the earlier ones were applied.
      if (sent_frames.front().first == replica.position)
        replica.lags.RecordLatency(now, now - sent_frames.front().second);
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
