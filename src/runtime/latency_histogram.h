#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "runtime/clock.h"

namespace hexad {

// Counts latencies in buckets whose upper bounds are 32, 48, 64, 96, 128... µs, up to 16.8 s. Thread-safe.
class LatencyHistogram {
 public:
  // The last bucket has no upper bound.
  static constexpr size_t kBucketCount = 40;

  // Inclusive. `index` is not that of the last bucket.
  static Duration GetUpperBound(size_t index) { return (index % 2 == 0 ? 32us : 48us) * (int64_t{1} << (index / 2)); }

  void RecordLatency(Duration latency, uint64_t count = 1);
  [[nodiscard]] uint64_t GetCount(size_t index) const { return counts_[index].load(std::memory_order_relaxed); }
  [[nodiscard]] double GetSumSeconds() const {
    return static_cast<double>(sum_us_.load(std::memory_order_relaxed)) / 1e6;
  }

 private:
  alignas(64) std::atomic<uint64_t> sum_us_ = 0;
  std::array<std::atomic<uint64_t>, kBucketCount> counts_{};
};

}  // namespace hexad
