#include "storage/repair/catch_up_throttle.h"

#include <algorithm>
#include <mutex>

#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

// Long enough for the smoothed latencies to show the effect of the last adjustment.
constexpr Duration kAdjustmentPeriod = 20ms;
constexpr double kIncreaseFactor = 1.3;
constexpr double kDecreaseFactor = 0.8;
// After this long without a request, the latencies are those of the load alone.
constexpr Duration kIdleDuration = 2s;
// The rate then stays at its floor for this many adjustments. A node that had no copy has measured no latency yet.
constexpr uint64_t kBaselineAdjustmentCount = 3;
// A latency may rise to twice its baseline and by this much more, which no client notices.
constexpr Duration kLatencyMargin = 1ms;
// A baseline follows a changed load over this many adjustments.
constexpr int kBaselineSampleCount = 32;
// Budget that late timers have left unused stays available for this long.
constexpr Duration kMaxCredit = 2ms;

}  // namespace

CatchUpThrottle::CatchUpThrottle(CopyStore& store, const StorageOptions& options, uint64_t max_bytes_per_second)
    : store_(store),
      options_(options),
      max_bytes_per_second_(static_cast<double>(max_bytes_per_second)),
      min_bytes_per_second_(static_cast<double>(std::min(options.min_transfer_bytes_per_second, max_bytes_per_second))),
      bytes_per_second_(min_bytes_per_second_) {}

void CatchUpThrottle::WaitForBudget(uint64_t bytes) {
  if (!store_.GetEpochs().IsVolumeCommitting()) return;
  const std::scoped_lock lock(mutex_);
  while (GetTime() < free_time_) {
    RecordProbe("storage.catch_up_throttled");
    is_limiting_ = true;
    SleepUntil(std::min(free_time_, GetTime() + options_.maintenance_period));
    if (!store_.GetEpochs().IsVolumeCommitting()) free_time_ = GetTime();
  }
  if (GetTime() - kAdjustmentPeriod >= adjustment_time_) AdjustRate();
  free_time_ = std::max(free_time_, GetTime() - kMaxCredit) +
               std::chrono::duration_cast<Duration>(1s * static_cast<double>(bytes) / bytes_per_second_);
}

void CatchUpThrottle::AdjustRate() {
  const std::array latencies = {store_.GetWal().GetWriteLatency(), store_.GetChunkLog().GetCommitLatency()};
  if (std::exchange(adjustment_time_, GetTime()) < GetTime() - kIdleDuration) {
    bytes_per_second_ = min_bytes_per_second_;
    adjustment_count_ = 0;
  }
  if (++adjustment_count_ <= kBaselineAdjustmentCount) {
    baseline_latencies_ = latencies;
    return;
  }
  bool is_congested = false;
  for (size_t index = 0; index < latencies.size(); ++index) {
    Duration& baseline = baseline_latencies_[index];
    if (baseline == 0ns) baseline = latencies[index];
    is_congested |= latencies[index] > 2 * baseline + kLatencyMargin;
    // At the lowest rate, a higher latency is the load's own.
    if (latencies[index] < baseline || bytes_per_second_ <= min_bytes_per_second_) {
      baseline += (latencies[index] - baseline) / kBaselineSampleCount;
    }
  }
  if (is_congested) RecordProbe("storage.catch_up_slowed");
  const double factor = is_congested ? kDecreaseFactor : is_limiting_ ? kIncreaseFactor : 1;
  bytes_per_second_ = std::clamp(factor * bytes_per_second_, min_bytes_per_second_, max_bytes_per_second_);
  is_limiting_ = false;
}

}  // namespace hexad::storage
