#include "engine/transaction/yield_pacer.h"

#include <algorithm>

#include "engine/error.h"

namespace hexad::engine {
namespace {

constexpr uint32_t kMaxStepsPerClockCheck = 64;
constexpr Duration kMaxRunDuration = 250us;

}  // namespace

void YieldPacer::CheckClock(TimePoint deadline) {
  const TimePoint now = GetTime();
  if (now >= deadline) ThrowStatementTimeout();
  const bool is_first_check = steps_per_clock_check_ == kInitialStepsPerClockCheck;
  const bool is_slow = !is_first_check && now - last_clock_check_time_ > kMaxRunDuration;
  steps_per_clock_check_ = is_slow ? 1 : std::min(2 * steps_per_clock_check_, kMaxStepsPerClockCheck);
  steps_until_clock_check_ = steps_per_clock_check_;
  last_clock_check_time_ = now;
  // A short statement never yields, as it may hold the lock of a hot row.
  if (!is_first_check && now - last_yield_time_ > kMaxRunDuration) {
    Yield();
    last_yield_time_ = GetTime();
    last_clock_check_time_ = last_yield_time_;
  }
}

}  // namespace hexad::engine
