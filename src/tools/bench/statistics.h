#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>

#include "runtime/clock.h"

namespace hexad::bench {

// A log-linear histogram. A quantile is never too low, and at most 1% too high.
class LatencyHistogram {
 public:
  void AddSample(Duration latency, uint64_t weight = 1);
  void MergeHistogram(const LatencyHistogram& other);
  // Zero if there is no sample.
  [[nodiscard]] Duration GetQuantile(double quantile) const;

 private:
  static constexpr int kPrecisionBits = 7;

  std::array<uint64_t, (64 - kPrecisionBits) << kPrecisionBits> counts_{};
  uint64_t sample_count_ = 0;
  Duration max_latency_{};
};

// What one kind of load did during one interval.
struct Statistics {
  void MergeStatistics(const Statistics& other);
  void RecordPause(Duration pause);

  uint64_t row_count = 0;  // Of acknowledged transactions.
  uint64_t acknowledged_count = 0;
  uint64_t refused_count = 0;
  uint64_t unknown_count = 0;
  uint64_t unsent_count = 0;  // Still waiting for a connection when the run ended.
  uint64_t lost_connection_count = 0;
  std::map<std::string, uint64_t> error_counts;  // By SQLSTATE.
  Duration longest_pause{};                      // Between two acknowledgements.
  Duration blocked_time{};                       // The sum of such pauses that exceed 100 ms.
  LatencyHistogram latencies;
};

// Measures the time between acknowledgements across threads. Thread-safe.
class PauseDetector {
 public:
  // Returns the time since the latest earlier call.
  Duration RecordProgress(TimePoint now);

 private:
  std::atomic<TimePoint> last_progress_time_;
};

}  // namespace hexad::bench
