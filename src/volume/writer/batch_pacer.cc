#include "volume/writer/batch_pacer.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/spin_lock.h"
#include "runtime/experiment.h"
#include "runtime/polling_hints.h"

namespace hexad::volume {
namespace {

// With this many batches in flight, the interval grows with the latency. Further batches would shorten a commit by
// little, and where the latency comes from a queue of packets they would lengthen it.
constexpr int kMinBatchCountForPacing = 3;
constexpr Duration kMaxSustainedLatency = 30ms;

}  // namespace

Duration BatchPacer::WaitForWindow(size_t message_count) {
  std::unique_lock lock = LockWithSpinning(mutex_);
  // Half a queue, so that a node which completes the quorum never overflows its own.
  while (sealed_bytes_ - complete_bytes_ > options_.max_queue_bytes / 2) window_opened_.Wait(lock);
  const Duration min_interval = options_.message_interval * message_count;
  if (rounds_.empty()) return min_interval;
  if (message_count < options_.min_wide_message_count) {
    const Duration max_interval =
        rounds_.size() < kMinBatchCountForPacing
            ? options_.max_batch_interval
            : std::max(options_.max_batch_interval, sustained_latency_ / kMinBatchCountForPacing);
    return std::max(min_interval, std::min(smoothed_latency_ / experiment::Get(experiment::kBatches, 2), max_interval));
  }
  // The latency includes the wait for the seal, so half of it keeps about one batch in flight
  // (journal/decisions/scale.md).
  return std::max(min_interval,
                  std::min<Duration>(smoothed_latency_ / 2, options_.max_message_interval * message_count));
}

void BatchPacer::WaitUntilIdle(TimePoint deadline) {
  std::unique_lock lock = LockWithSpinning(mutex_);
  while (!rounds_.empty() && window_opened_.Wait(lock, deadline)) {
  }
}

void BatchPacer::AddBatch(const Batch& batch, uint64_t round) {
  const std::unique_lock lock = LockWithSpinning(mutex_);
  rounds_.push_back(round);
  sealed_bytes_ += batch.record_bytes;
}

uint64_t BatchPacer::CompleteBatch(const Batch& batch) {
  const TimePoint now = GetTime();
  const Duration latency = now - batch.append_time;
  experiment::Record(experiment::kQuorum, latency);
  const std::unique_lock lock = LockWithSpinning(mutex_);
  complete_bytes_ += batch.record_bytes;
  commit_latencies_.RecordLatency(now, latency);
  smoothed_latency_ += (latency - smoothed_latency_) / 8;
  const Duration sample = std::min(latency, kMaxSustainedLatency);
  sustained_latency_ = std::min(sample, sustained_latency_ + (sample - sustained_latency_) / 32);
  window_opened_.NotifyAll();
  const uint64_t round = rounds_.front();
  rounds_.pop_front();
  return round;
}

void BatchPacer::FillStatus(pb::ServerStatus& status) {
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  status.set_commit_p50_ms(commit_latencies_.GetQuantileMilliseconds(now, 0.5));
  status.set_commit_p99_ms(commit_latencies_.GetQuantileMilliseconds(now, 0.99));
}

}  // namespace hexad::volume
