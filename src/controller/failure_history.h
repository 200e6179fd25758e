#pragma once

#include "controller/controller_options.h"

namespace hexad::controller {

// A node's failures since it was last stable. It detects a node that returns too soon for any timeout to expire, and
// then fails again. A value type.
class FailureHistory {
 public:
  // The node has exited or restarted, or with `is_silent` has stopped answering.
  void RecordFailure(bool is_silent, const RepairOptions& options, TimePoint now);

  [[nodiscard]] bool IsEmpty() const { return failure_count_ == 0; }
  [[nodiscard]] TimePoint GetLastFailureTime() const { return last_failure_time_; }
  // At least three failures, over as long a time as one failure may last before the node's copies are replaced.
  [[nodiscard]] bool IsCrashLoop() const { return is_crash_loop_; }

 private:
  int failure_count_ = 0;
  TimePoint first_failure_time_;
  TimePoint last_failure_time_;
  bool is_crash_loop_ = false;
};

}  // namespace hexad::controller
