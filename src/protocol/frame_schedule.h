// When a data node gets chunks that no commit waits for. See journal/decisions/frame_schedule.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "runtime/clock.h"

namespace hexad {

// A frame costs a node far more than the chunks in it, and frames to all nodes at once delay the log's frames. So a
// stream sends once in each interval, and the streams take turns.
class FrameSchedule {
 public:
  // Chunks of this size fill a frame, and do not wait.
  static constexpr size_t kMaxWaitingBytes = size_t{128} << 10;

  // Nothing waits.
  FrameSchedule() = default;
  // Streams with the same `group_index` send together. Consecutive indexes are spread evenly, whatever their number.
  FrameSchedule(Duration interval, size_t group_index)
      : interval_(interval), phase_(interval * static_cast<uint16_t>(group_index * kGoldenRatioStep) / kPhaseCount) {}

  // The interval at which `node_count` nodes get one frame in `spacing` between them.
  static Duration ComputeInterval(size_t node_count, Duration spacing, Duration max_interval) {
    return std::min<Duration>(spacing * static_cast<int64_t>(node_count), max_interval);
  }

  // The stream's first turn at or after `now`.
  [[nodiscard]] TimePoint GetNextTime(TimePoint now) const {
    if (interval_ == Duration::zero()) return now;
    return now + ((phase_ - now.time_since_epoch()) % interval_ + interval_) % interval_;
  }

 private:
  static constexpr int64_t kPhaseCount = int64_t{1} << 16;
  // kPhaseCount divided by the golden ratio.
  static constexpr size_t kGoldenRatioStep = 40503;

  Duration interval_{};
  Duration phase_{};
};

}  // namespace hexad
