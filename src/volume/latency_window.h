#pragma once

#include <algorithm>
#include <vector>

#include "runtime/clock.h"

namespace hexad::volume {

// Quantiles of the latencies recorded in the last whole second. Not thread-safe.
class LatencyWindow {
 public:
  void RecordLatency(TimePoint now, Duration latency) {
    Rotate(now);
    current_.push_back(latency);
  }

  // 0 if nothing was recorded.
  double GetQuantileMilliseconds(TimePoint now, double quantile) {
    Rotate(now);
    if (previous_.empty()) return 0;
    const auto sample = previous_.begin() + static_cast<ptrdiff_t>(quantile * static_cast<double>(previous_.size()));
    std::nth_element(previous_.begin(), sample, previous_.end());
    return std::chrono::duration<double, std::milli>(*sample).count();
  }

 private:
  void Rotate(TimePoint now) {
    if (now < end_time_) return;
    previous_.swap(current_);
    current_.clear();
    if (now >= end_time_ + 1s) previous_.clear();
    end_time_ = now + 1s;
  }

  TimePoint end_time_;
  std::vector<Duration> current_;
  std::vector<Duration> previous_;
};

}  // namespace hexad::volume
