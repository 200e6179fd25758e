#pragma once

#include <deque>
#include <mutex>
#include <optional>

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

  // Sends the durable batches that end after `position`, until the stream fails or falls behind.
  absl::Status SendRedo(Channel& channel, Lsn position);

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
};

}  // namespace hexad::volume
