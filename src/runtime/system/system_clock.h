#pragma once

#include <ctime>

#include "runtime/clock.h"

namespace hexad {

// Thread-safe.
class SystemClock final : public Clock {
 public:
  [[nodiscard]] TimePoint GetTime() const override {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }

  [[nodiscard]] WallTime GetWallTime() const override {
    return std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now());
  }
};

inline timespec ConvertToTimespec(Duration duration) { return {duration / 1s, (duration % 1s).count()}; }

}  // namespace hexad
