#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>

#include "absl/functional/function_ref.h"
#include "rpc/channel.h"
#include "volume/batch.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// The newest redo that this server has, and the sending of it to replicas. Thread-safe.
//
// It is bounded in size and age. A replica that falls behind it is dropped, so no replica ever slows this server.
class RedoBacklog {
 public:
  explicit RedoBacklog(VolumeState& state) : state_(state) {}

  // Empties the backlog. The next batch will be the one that follows `start`.
  void Open(Lsn start);
  // Empties the backlog, and ends every SendRedo.
  void Close() { Open(Lsn::GetMax()); }

  // Batches come in order. They are sent once the durable LSN covers them. Retains at most `max_bytes`, or one batch.
  void AddBatch(const BatchPointer& batch, size_t max_bytes);
  void NotifyDurability();

  [[nodiscard]] bool HasRedoAfter(Lsn position) const;
  // When the first retained batch that ends after `position` was added.
  [[nodiscard]] std::optional<TimePoint> FindArrivalTime(Lsn position) const;

  // Sends the durable batches that end after `position`, in frames at least `frame_interval` apart unless they are
  // full. Returns an error when the stream fails or falls behind. Returns OK, without suspending again, once
  // `should_stop` has returned true; that is called after each frame.
  absl::Status SendRedo(Channel& channel, Lsn position, Duration frame_interval, absl::FunctionRef<bool()> should_stop);
  [[nodiscard]] uint64_t GetSentBytes() const { return sent_bytes_; }

 private:
  struct Entry {
    BatchPointer batch;
    TimePoint arrival_time;
  };

  [[nodiscard]] std::deque<Entry>::const_iterator FindEntryAfter(Lsn position) const;

  VolumeState& state_;
  mutable std::mutex mutex_;
  ConditionVariable durability_raised_;
  // Every batch after `start_`.
  std::deque<Entry> entries_;
  Lsn start_ = Lsn::GetMax();
  size_t record_bytes_ = 0;
  std::atomic<uint64_t> sent_bytes_ = 0;
};

}  // namespace hexad::volume
