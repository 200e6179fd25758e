#pragma once

#include <mutex>

#include "absl/container/flat_hash_map.h"
#include "protocol/redo_record.h"
#include "runtime/fiber.h"

namespace hexad::engine {

// How much of the page read timeout the recently cancelled reads had used, so that whoever takes such a read over does
// not start the timeout again. Thread-safe.
class CancelledReads {
 public:
  void AddRead(PageId page_id, Duration used_duration) {
    const TimePoint now = GetTime();
    const std::scoped_lock lock(mutex_);
    absl::erase_if(reads_, [now](const auto& entry) { return now >= entry.second.expiry_time; });
    reads_[page_id] = {used_duration, now + kLifetime};
  }

  // Zero if the page has no such read.
  Duration TakeUsedDuration(PageId page_id) {
    const std::scoped_lock lock(mutex_);
    const auto entry = reads_.extract(page_id);
    return entry && GetTime() < entry.mapped().expiry_time ? entry.mapped().used_duration : Duration::zero();
  }

 private:
  // Covers a batched read, which the next reader may try first.
  static constexpr Duration kLifetime = 10s;

  struct Read {
    Duration used_duration;
    TimePoint expiry_time;
  };

  std::mutex mutex_;
  absl::flat_hash_map<PageId, Read> reads_;
};

}  // namespace hexad::engine
