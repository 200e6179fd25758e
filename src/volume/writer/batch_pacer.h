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
  BatchPacer(const VolumeOptions& options, bool uses_log_segment)
      : options_(options), uses_log_segment_(uses_log_segment) {}

  // Suspends while the window is full. Returns the least time between a batch that took `message_count` messages and
  // the next.
  Duration WaitForWindow(size_t message_count);

  // `round` is the batch's leadership round.
  void AddBatch(const Batch& batch, uint64_t round);
  // Batches complete in order. Returns the round.
  uint64_t CompleteBatch(const Batch& batch);

  // Commits are frequent and short, and the load leaves cores and disks idle. Latency is then all that clients gain
  // from, so batches are closer together, and the loops on a commit's path should poll. See
  // journal/decisions/ordinary_applications.md.
  [[nodiscard]] bool IsLatencyBound() const { return is_latency_bound_.load(std::memory_order_relaxed); }
  // The sum of Batch::record_bytes over the complete batches.
  [[nodiscard]] uint64_t GetCompleteBytes() const { return complete_bytes_; }
  void FillStatus(pb::ServerStatus& status);

 private:
  // The batches since `start_time`.
  struct LoadPeriod {
    TimePoint start_time;
    Lsn start_lsn;
    uint64_t start_bytes = 0;
    size_t batch_count = 0;
  };

  // Needs `mutex_`.
  void ClassifyLoad(const Batch& batch, TimePoint now);

  const VolumeOptions& options_;
  const bool uses_log_segment_;
  std::mutex mutex_;
  // Of each incomplete batch.
  std::deque<uint64_t> rounds_;
  uint64_t sealed_bytes_ = 0;
  TimePoint seal_time_;
  // How long a log batch takes to fill, at the rate of the last one.
  Duration fill_duration_ = Duration::max();
  // Also read without the lock.
  std::atomic<uint64_t> complete_bytes_ = 0;
  ConditionVariable window_opened_;
  Duration smoothed_latency_{};
  // Rises slowly and falls at once, so that one stall does not delay the batches after it.
  Duration sustained_latency_{};
  LatencyWindow commit_latencies_;
  LoadPeriod load_period_;
  std::atomic<bool> is_latency_bound_ = false;
};

}  // namespace hexad::volume
