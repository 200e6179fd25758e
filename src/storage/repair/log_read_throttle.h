#pragma once

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::storage {

// Limits the share of its time that a node spends reading its WAL for peers that are far behind. Each chunk is a read
// of its own, so the cost falls on the source, where the receivers' throttles cannot see it. Reads that congest the
// node take longer, and so become rarer. It belongs to the main loop. See journal/decisions/storms.md.
class LogReadThrottle {
 public:
  // Suspends until the read may start. Returns false at once if that would take over `max_wait`.
  [[nodiscard]] bool WaitForTurn(Duration max_wait) {
    const TimePoint start_time = std::max(free_time_, GetTime());
    if (start_time > GetTime() + max_wait) return false;
    free_time_ = start_time + std::min(kTimeShareDivisor * read_time_, max_wait / 2);
    if (start_time > GetTime()) RecordProbe("storage.catch_up_throttled");
    SleepUntil(start_time);
    return true;
  }

  void RecordRead(Duration duration) { read_time_ += (duration - read_time_) / kSampleCount; }

 private:
  static constexpr int kTimeShareDivisor = 8;
  static constexpr int kSampleCount = 8;

  Duration read_time_ = 1ms;
  TimePoint free_time_;
};

}  // namespace hexad::storage
