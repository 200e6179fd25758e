#pragma once

#include "runtime/clock.h"

namespace hexad::controller {

// Notices that the controller's loop has not run for a while, as in a stopped process or a suspended machine. Used on
// that loop only.
class PauseDetector {
 public:
  // A shorter pause delays an observation by no more than the polling does.
  explicit PauseDetector(Duration min_pause_duration) : min_pause_duration_(min_pause_duration) {}

  [[noreturn]] void Run();
  // When the last pause ended, or TimePoint::min(). Correct also before Run's fiber has been resumed.
  TimePoint GetResumeTime();

 private:
  const Duration min_pause_duration_;
  TimePoint last_run_time_ = TimePoint::max();
  TimePoint resume_time_ = TimePoint::min();
};

}  // namespace hexad::controller
