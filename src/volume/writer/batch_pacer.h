#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "protocol/server.pb.h"
#include "runtime/synchronization.h"
#include "volume/batch.h"
#include "volume/latency_window.h"
#include "volume/volume_options.h"

namespace hexad::volume {

// Decides when the next batch is sealed, from those that wait for their commit quorums. Thread-safe.
class BatchPacer {
 public:
  explicit BatchPacer(const VolumeOptions& options) : options_(options) {}

  // Suspends while the window is full. Returns the least time between a batch that took `message_count` messages and
  // the next.
  Duration WaitForWindow(size_t message_count);

  void WaitUntilIdle(TimePoint deadline);
  // `round` is the batch's leadership round.
  void AddBatch(const Batch& batch, uint64_t round);
  // Batches complete in order. Returns the round.
  uint64_t CompleteBatch(const Batch& batch);

  // The sum of Batch::record_bytes over the complete batches.
  [[nodiscard]] uint64_t GetCompleteBytes() const { return complete_bytes_; }
  void FillStatus(pb::ServerStatus& status);

 private:
  const VolumeOptions& options_;
  std::mutex mutex_;
  // Of each incomplete batch.
  std::deque<uint64_t> rounds_;
  uint64_t sealed_bytes_ = 0;
  // Also read without the lock.
  std::atomic<uint64_t> complete_bytes_ = 0;
  ConditionVariable window_opened_;
  Duration smoothed_latency_{};
  // Rises slowly and falls at once, so that one stall does not delay the batches after it.
  Duration sustained_latency_{};
  LatencyWindow commit_latencies_;
};

}  // namespace hexad::volume
