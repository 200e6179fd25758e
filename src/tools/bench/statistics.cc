#include "tools/bench/statistics.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>

namespace hexad::bench {

void LatencyHistogram::AddSample(Duration latency, uint64_t weight) {
  const uint64_t nanoseconds = std::max<int64_t>(latency.count(), 0);
  const int shift = std::max(static_cast<int>(std::bit_width(nanoseconds)) - kPrecisionBits - 1, 0);
  counts_[(shift << kPrecisionBits) + (nanoseconds >> shift)] += weight;
  sample_count_ += weight;
  max_latency_ = std::max(max_latency_, latency);
}

void LatencyHistogram::MergeHistogram(const LatencyHistogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
  sample_count_ += other.sample_count_;
  max_latency_ = std::max(max_latency_, other.max_latency_);
}

Duration LatencyHistogram::GetQuantile(double quantile) const {
  const auto rank = static_cast<uint64_t>(std::ceil(quantile * sample_count_));
  size_t index = 0;
  for (uint64_t covered_count = counts_[0]; covered_count < rank;) {
    covered_count += counts_[++index];
  }
  const int shift = std::max(static_cast<int>(index >> kPrecisionBits) - 1, 0);
  const uint64_t upper_bound = ((index - (shift << kPrecisionBits) + 1) << shift) - 1;
  return std::min(Duration(upper_bound), max_latency_);
}

void Statistics::MergeStatistics(const Statistics& other) {
  row_count += other.row_count;
  acknowledged_count += other.acknowledged_count;
  refused_count += other.refused_count;
  unknown_count += other.unknown_count;
  unsent_count += other.unsent_count;
  lost_connection_count += other.lost_connection_count;
  for (const auto& [sql_state, count] : other.error_counts) {
    error_counts[sql_state] += count;
  }
  longest_pause = std::max(longest_pause, other.longest_pause);
  blocked_time += other.blocked_time;
  latencies.MergeHistogram(other.latencies);
}

void Statistics::RecordPause(Duration pause) {
  constexpr Duration kMaxUnblockedPause = 100ms;
  longest_pause = std::max(longest_pause, pause);
  if (pause > kMaxUnblockedPause) blocked_time += pause;
}

Duration PauseDetector::RecordProgress(TimePoint now) {
  TimePoint previous_time = last_progress_time_.load(std::memory_order_relaxed);
  while (previous_time < now && !last_progress_time_.compare_exchange_weak(previous_time, now)) {
  }
  return std::max(now - previous_time, Duration::zero());
}

}  // namespace hexad::bench
