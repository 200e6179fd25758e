#pragma once

#include <cstdint>

#include "runtime/clock.h"
#include "runtime/fiber.h"

namespace hexad::engine {

// Makes a long statement or transaction yield to the other fibers of its loop, and enforces the statement's deadline.
// It reads the clock less often while steps come quickly. For one session.
class YieldPacer {
 public:
  void BeginTransaction(TimePoint now) {
    last_yield_time_ = now;
    statement_count_ = 0;
  }
  // Call whenever a statement starts or continues.
  void ResumeStatement() { steps_per_clock_check_ = steps_until_clock_check_ = kInitialStepsPerClockCheck; }

  // May yield. A long pipelined transaction needs this, since each of its statements is too short to yield by itself.
  void CountStatement() {
    if (++statement_count_ % kStatementsPerYield == 0) Yield();
  }
  // Call for each unit of a statement's work, such as a row. May yield, and throws 57014 after `deadline`.
  void CountStep(TimePoint deadline) {
    if (steps_until_clock_check_-- <= 1) CheckClock(deadline);
  }

 private:
  static constexpr uint32_t kInitialStepsPerClockCheck = 4;
  static constexpr uint32_t kStatementsPerYield = 128;

  void CheckClock(TimePoint deadline);

  uint32_t steps_per_clock_check_ = 0;
  uint32_t steps_until_clock_check_ = 0;
  TimePoint last_clock_check_time_;
  TimePoint last_yield_time_;
  uint32_t statement_count_ = 0;
};

}  // namespace hexad::engine
