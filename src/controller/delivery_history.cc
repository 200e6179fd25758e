#include "controller/delivery_history.h"

#include <algorithm>

namespace hexad::controller {
namespace {

constexpr Duration kMinFaultDuration = 10s;
// Failures that are further apart are not consecutive.
constexpr Duration kMaxObservationGap = 5s;
// Long enough for a log-only copy to leave another node that can take the repair.
constexpr Duration kUrgentRepairDelay = 10s;
constexpr Duration kInitialBackoff = 30s;
constexpr int kMaxFaultCount = 5;
// Faults are forgotten this long after the last one.
constexpr Duration kFaultLifetime = std::chrono::hours(1);

}  // namespace

void DeliveryHistory::RecordFailure(Payload payload, TimePoint now) {
  ClearStaleFailures(now);
  const bool had_fault = HasFault();
  std::optional<FailureInterval>& interval = failures_.at(static_cast<size_t>(payload));
  interval = FailureInterval{interval ? interval->first_time : now, now};
  if (!HasFault()) return;
  if (!had_fault) {
    fault_count_ = now - last_fault_time_ < kFaultLifetime ? std::min(fault_count_ + 1, kMaxFaultCount) : 1;
  }
  last_fault_time_ = now;
}

void DeliveryHistory::ClearStaleFailures(TimePoint now) {
  for (std::optional<FailureInterval>& interval : failures_) {
    if (interval && now - interval->last_time > kMaxObservationGap) interval.reset();
  }
}

std::optional<TimePoint> DeliveryHistory::GetFaultStartTime() const {
  std::optional<TimePoint> start_time;
  for (const std::optional<FailureInterval>& interval : failures_) {
    if (interval && interval->last_time - interval->first_time >= kMinFaultDuration) {
      start_time = std::min(interval->first_time, start_time.value_or(interval->first_time));
    }
  }
  return start_time;
}

bool DeliveryHistory::AllowsUrgentRepair(TimePoint now) const {
  return !HasFault() && (fault_count_ == 0 || now - last_fault_time_ >= kUrgentRepairDelay);
}

bool DeliveryHistory::IsInBackoff(TimePoint now) const {
  return HasFault() || (fault_count_ > 0 && now - last_fault_time_ < kInitialBackoff * (1 << (fault_count_ - 1)));
}

}  // namespace hexad::controller
