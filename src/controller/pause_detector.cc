#include "controller/pause_detector.h"

#include "runtime/fiber.h"

namespace hexad::controller {

void PauseDetector::Run() {
  constexpr int kChecksPerPause = 4;
  while (true) {
    GetResumeTime();
    Sleep(min_pause_duration_ / kChecksPerPause);
  }
}

TimePoint PauseDetector::GetResumeTime() {
  const TimePoint now = GetTime();
  if (now - min_pause_duration_ >= last_run_time_) resume_time_ = now;
  last_run_time_ = now;
  return resume_time_;
}

}  // namespace hexad::controller
