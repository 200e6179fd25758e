#include "volume/replica/redo_backlog.h"

#include <algorithm>

#include "protocol/append_frame.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::volume {
namespace {

constexpr size_t kTargetFrameBytes = size_t{1} << 20;

}  // namespace

void RedoBacklog::Open(Lsn start) {
  const std::scoped_lock lock(mutex_);
  entries_.clear();
  record_bytes_ = 0;
  start_ = start;
  durability_raised_.NotifyAll();
}

void RedoBacklog::AddBatch(const BatchPointer& batch, size_t max_bytes) {
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  entries_.push_back({batch, now});
  record_bytes_ += batch->record_bytes;
  // A replica that has been silent for longer than the timeout is dropped anyway.
  const TimePoint oldest_time = now - 2 * state_.options.silence_timeout;
  while (entries_.size() > 1 && (record_bytes_ > max_bytes || entries_.front().arrival_time < oldest_time)) {
    start_ = entries_.front().batch->end;
    record_bytes_ -= entries_.front().batch->record_bytes;
    entries_.pop_front();
  }
}

void RedoBacklog::NotifyDurability() {
  const std::scoped_lock lock(mutex_);
  durability_raised_.NotifyAll();
}

bool RedoBacklog::HasRedoAfter(Lsn position) const {
  const std::scoped_lock lock(mutex_);
  return position >= start_;
}

std::optional<TimePoint> RedoBacklog::FindArrivalTime(Lsn position) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = FindEntryAfter(position);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->arrival_time);
}

std::deque<RedoBacklog::Entry>::const_iterator RedoBacklog::FindEntryAfter(Lsn position) const {
  return std::ranges::upper_bound(entries_, position, {}, [](const Entry& entry) { return entry.batch->end; });
}

absl::Status RedoBacklog::SendRedo(Channel& channel, Lsn position, Duration frame_interval,
                                   absl::FunctionRef<bool()> should_stop) {
  // Ahead of `position` while a transaction that spans frames is being sent.
  Lsn sent_lsn = position;
  std::vector<BatchPointer> batches;
  while (!should_stop()) {
    std::unique_lock lock(mutex_);
    if (state_.durable_lsn.GetLsn() <= sent_lsn) {
      durability_raised_.Wait(lock, GetTime() + state_.options.heartbeat_period);
    }
    if (start_ == Lsn::GetMax()) return absl::UnavailableError("this server is not following a writer");
    const Lsn durable_lsn = state_.durable_lsn.GetLsn();
    if (sent_lsn < start_ && sent_lsn < durable_lsn) {
      RecordProbe("volume.replica_dropped");
      return absl::OutOfRangeError("it fell behind the retained redo");
    }
    size_t frame_bytes = 0;
    for (auto entry = FindEntryAfter(sent_lsn);
         entry != entries_.end() && entry->batch->end <= durable_lsn && frame_bytes < kTargetFrameBytes; ++entry) {
      frame_bytes += batches.emplace_back(entry->batch)->encoded_chunks.size();
      sent_lsn = entry->batch->end;
      if (entry->batch->ends_transaction) position = sent_lsn;
    }
    lock.unlock();

    const TimePoint send_time = GetTime();
    std::string& output = channel.BeginFrame();
    AppendFrameHeader(position, position, output);
    for (const BatchPointer& batch : batches) output.append(batch->encoded_chunks);
    channel.EndFrame();
    batches.clear();
    sent_bytes_ += channel.GetQueuedBytes();
    HEXAD_RETURN_IF_ERROR(channel.Flush(kNoDeadline));
    if (frame_bytes >= kTargetFrameBytes) {
      Yield();
    } else if (frame_interval > Duration::zero()) {
      SleepUntil(send_time + frame_interval);
    }
  }
  return absl::OkStatus();
}

}  // namespace hexad::volume
