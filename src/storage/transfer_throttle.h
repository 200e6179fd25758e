#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/fiber.h"
#include "storage/storage_options.h"

namespace hexad::storage {

// Makes page transfers yield to commits: caps their rate while chunks arrive from a writer. Use it on the main loop.
class TransferThrottle {
 public:
  explicit TransferThrottle(const StorageOptions& options) : options_(options) {}

  void RecordAppend() { append_time_ = GetTime(); }

  // Suspends until `bytes` more are within the cap.
  void WaitForBudget(uint64_t bytes) {
    const TimePoint now = GetTime();
    if (now - append_time_ > options_.maintenance_period) return;
    const TimePoint start_time = std::max(free_time_, now);
    free_time_ = start_time + Duration(1s) * bytes / options_.loaded_transfer_bytes_per_second;
    SleepUntil(start_time);
  }

 private:
  const StorageOptions& options_;
  TimePoint append_time_;
  // When the budget that was handed out is used up.
  TimePoint free_time_;
};

}  // namespace hexad::storage
