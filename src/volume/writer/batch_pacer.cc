#include "volume/writer/batch_pacer.h"

#include <algorithm>
#include <utility>

#include "runtime/fiber.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {
namespace {

// With this many batches in flight, the interval grows with the latency. Further batches would shorten a commit by
// little, and where the latency comes from a queue of packets they would lengthen it.
constexpr int kMinBatchCountForPacing = 3;
constexpr Duration kMaxSustainedLatency = 30ms;
// A log batch of this size fills its packets. Each hop stores it whole, so a larger one has a longer latency, which
// would lengthen the interval again. See journal/decisions/log_forwarding.md.
constexpr int64_t kFullLogBatchBytes = 192 << 10;

// The limits of a latency-bound load, over each period. Above this latency, wake-ups are a small part of a commit.
constexpr Duration kLoadPeriod = 50ms;
constexpr Duration kMaxBoundLatency = 4ms;
constexpr double kMinBoundBatchesPerSecond = 400;
// About two cores of the writer.
constexpr double kMaxBoundRecordsPerSecond = 250'000;
constexpr double kMaxBoundBytesPerSecond = 64 << 20;
constexpr int kBoundBatchCountFactor = 2;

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
            : std::max(options_.max_batch_interval,
                       std::min(sustained_latency_ / kMinBatchCountForPacing, fill_duration_));
    const int batch_count = options_.batches_per_round_trip * (IsLatencyBound() ? kBoundBatchCountFactor : 1);
    return std::max(min_interval, std::min(smoothed_latency_ / batch_count, max_interval));
  }
  // The latency includes the wait for the seal, so half of it keeps about one batch in flight
  // (journal/decisions/scale.md).
  return std::max(min_interval,
                  std::min<Duration>(smoothed_latency_ / 2, options_.max_message_interval * message_count));
}

void BatchPacer::AddBatch(const Batch& batch, uint64_t round) {
  const std::unique_lock lock = LockWithSpinning(mutex_);
  rounds_.push_back(round);
  sealed_bytes_ += batch.record_bytes;
  if (!uses_log_segment_) return;
  const Duration interval =
      std::min(batch.seal_time - std::exchange(seal_time_, batch.seal_time), kMaxSustainedLatency);
  fill_duration_ = interval * kFullLogBatchBytes / std::max<int64_t>(static_cast<int64_t>(batch.record_bytes), 1);
}

uint64_t BatchPacer::CompleteBatch(const Batch& batch) {
  const TimePoint now = GetTime();
  const Duration latency = now - batch.append_time;
  const std::unique_lock lock = LockWithSpinning(mutex_);
  complete_bytes_ += batch.record_bytes;
  commit_latencies_.RecordLatency(now, latency);
  smoothed_latency_ += (latency - smoothed_latency_) / 8;
  const Duration sample = std::min(latency, kMaxSustainedLatency);
  sustained_latency_ = std::min(sample, sustained_latency_ + (sample - sustained_latency_) / 32);
  ClassifyLoad(batch, now);
  window_opened_.NotifyAll();
  const uint64_t round = rounds_.front();
  rounds_.pop_front();
  return round;
}

void BatchPacer::ClassifyLoad(const Batch& batch, TimePoint now) {
  ++load_period_.batch_count;
  if (now < load_period_.start_time + kLoadPeriod) return;
  const LoadPeriod period = std::exchange(load_period_, {now, batch.end, complete_bytes_});
  const auto get_rate = [&](uint64_t count) { return static_cast<double>(count) / ((now - period.start_time) / 1.0s); };
  const bool is_latency_bound =
      sustained_latency_ < kMaxBoundLatency && get_rate(period.batch_count) >= kMinBoundBatchesPerSecond &&
      get_rate(batch.end.GetCounter() - period.start_lsn.GetCounter()) < kMaxBoundRecordsPerSecond &&
      get_rate(complete_bytes_ - period.start_bytes) < kMaxBoundBytesPerSecond;
  is_latency_bound_.store(is_latency_bound, std::memory_order_relaxed);
}

void BatchPacer::FillStatus(pb::ServerStatus& status) {
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  status.set_commit_p50_ms(commit_latencies_.GetQuantileMilliseconds(now, 0.5));
  status.set_commit_p99_ms(commit_latencies_.GetQuantileMilliseconds(now, 0.99));
}

}  // namespace hexad::volume
