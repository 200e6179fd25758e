#pragma once

#include <chrono>

namespace hexad {

using namespace std::chrono_literals;

// Tag for CLOCK_BOOTTIME, which is monotonic and also counts suspension, so leases can rely on it.
struct BootClock;

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<BootClock, Duration>;
using WallTime = std::chrono::sys_time<std::chrono::microseconds>;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

// Thread-safe.
class Clock {
 public:
  virtual ~Clock() = default;
  [[nodiscard]] virtual TimePoint GetTime() const = 0;
  // May jump in either direction. For display, SQL now() and rate limits, and never for safety.
  [[nodiscard]] virtual WallTime GetWallTime() const = 0;
};

}  // namespace hexad
