#pragma once

#include <array>
#include <cstdint>

#include "runtime/synchronization.h"
#include "storage/copy/copy_store.h"

namespace hexad::storage {

// Makes catching up yield to commits. While VDL advances, it admits requests evenly spaced, at a rate that follows two
// latencies: that of the node's WAL writes, and that of commits. The rate rises while both stay within about twice
// their values at the first requests, and otherwise falls, but never below `min_transfer_bytes_per_second`.
// When VDL stands still, commits may be waiting for this very node, and there is no limit.
// Use it on the main loop. See journal/decisions/fast_repair.md.
class CatchUpThrottle {
 public:
  CatchUpThrottle(CopyStore& store, const StorageOptions& options, uint64_t max_bytes_per_second = UINT64_MAX);

  // Call before the I/O. Suspends until the earlier callers' bytes have had their time.
  void WaitForBudget(uint64_t bytes);

 private:
  void AdjustRate();

  CopyStore& store_;
  const StorageOptions& options_;
  const double max_bytes_per_second_;
  const double min_bytes_per_second_;
  double bytes_per_second_;
  // Of WAL writes and of commits.
  std::array<Duration, 2> baseline_latencies_{};
  // Since the last idle time.
  uint64_t adjustment_count_ = 0;
  TimePoint adjustment_time_ = TimePoint::min();
  // A request has waited since `adjustment_time_`.
  bool is_limiting_ = false;
  FiberMutex mutex_;
  // When the budget that was handed out is used up.
  TimePoint free_time_;
};

}  // namespace hexad::storage
