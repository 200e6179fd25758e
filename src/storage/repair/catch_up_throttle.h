#pragma once

#include <cstdint>

#include "runtime/synchronization.h"
#include "storage/copy/copy_store.h"

namespace hexad::storage {

// Makes catching up yield to commits. While VDL advances, it admits requests one at a time and evenly spaced: one
// `background_write_bytes` in the time of two WAL writes. Catching up therefore slows down as it, or anything else,
// congests the disk. When VDL stands still, commits may be waiting for this very node, and there is no limit.
// Use it on the main loop. See journal/decisions/wal_latency.md.
class CatchUpThrottle {
 public:
  CatchUpThrottle(const CopyStore& store, const StorageOptions& options, uint64_t max_bytes_per_second = UINT64_MAX);

  // Call before the I/O. Suspends until the earlier callers' bytes have had their time.
  void WaitForBudget(uint64_t bytes);

 private:
  const CopyStore& store_;
  const StorageOptions& options_;
  const uint64_t max_bytes_per_second_;
  FiberMutex mutex_;
  // When the budget that was handed out is used up.
  TimePoint free_time_;
};

}  // namespace hexad::storage
