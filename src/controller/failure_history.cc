#include "controller/failure_history.h"

#include <algorithm>

namespace hexad::controller {
namespace {

// An operator may restart a node twice, as after a mistake in its configuration.
constexpr int kMinCrashLoopFailureCount = 3;

}  // namespace

void FailureHistory::RecordFailure(bool is_silent, const RepairOptions& options, TimePoint now) {
  if (IsEmpty()) first_failure_time_ = now;
  last_failure_time_ = now;
  failure_count_ = std::min(failure_count_ + 1, kMinCrashLoopFailureCount);
  is_crash_loop_ |= failure_count_ == kMinCrashLoopFailureCount &&
                    now - first_failure_time_ >= (is_silent ? options.stall_timeout : options.replacement_delay);
}

}  // namespace hexad::controller
