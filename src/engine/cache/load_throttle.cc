#include "engine/cache/load_throttle.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "runtime/spin_lock.h"

namespace hexad::engine {
namespace {

// Loads from a stalled segment must not hold up those from the others for long. After this long without the start or
// the end of a reservation, the existing ones stop counting. Admitting every waiter instead would make the cache
// thrash, and so keep the frames reserved and the timeout expired.
constexpr Duration kProgressTimeout = 500ms;

}  // namespace

LoadThrottle::LoadThrottle(FramePool& frames, size_t max_load_count)
    : frames_(frames), max_load_count_(max_load_count) {}

double LoadThrottle::CountSpareFrames(size_t undurable_count) const {
  const size_t frame_count = frames_.GetFrameCount();
  const size_t max_whole_count = std::min(max_load_count_, std::max(frame_count / FramePool::kLeafShareDivisor,
                                                                    frame_count - frames_.GetInnerNodeCount())) *
                                 7 / 8;
  const size_t max_partial_count = frames_.GetPartialFrames().GetMaxFrameCount() * 7 / 8;
  return std::min(
      static_cast<double>(max_whole_count) - reserved_.whole_count,
      static_cast<double>(max_partial_count) - static_cast<double>(undurable_count) - reserved_.partial_count);
}

// Only the end of a reservation admits waiters, so there must always be one.
bool LoadThrottle::HasCapacity(size_t undurable_count) const {
  return reservation_count_ == 0 || CountSpareFrames(undurable_count) > 0;
}

size_t LoadThrottle::GetSpareFrameCount() {
  const size_t undurable_count = frames_.GetPartialFrames().CountUndurableFrames();
  const std::unique_lock lock = LockWithSpinning(mutex_);
  return waiters_.empty() ? static_cast<size_t>(std::max(0., CountSpareFrames(undurable_count))) : 0;
}

void LoadThrottle::Admit(Reservation& reservation) {
  ++reservation_count_;
  reserved_.whole_count += reservation.demand_.whole_count;
  reserved_.partial_count += reservation.demand_.partial_count;
  reservation.generation_ = generation_;
}

void LoadThrottle::AdmitWaiters(size_t undurable_count, TimePoint now) {
  progress_time_ = now;
  for (; !waiters_.empty() && HasCapacity(undurable_count); waiters_.pop_front()) {
    Admit(*waiters_.front());
    waiters_.front()->admitted_.NotifyOne();
  }
}

LoadThrottle::Reservation::Reservation(LoadThrottle& throttle, FrameDemand demand, Priority priority,
                                       TimePoint deadline)
    : throttle_(throttle), demand_(demand), priority_(priority) {
  const size_t undurable_count = throttle.frames_.GetPartialFrames().CountUndurableFrames();
  const TimePoint now = GetTime();
  std::unique_lock lock = LockWithSpinning(throttle.mutex_);
  std::list<Reservation*>& waiters = throttle.waiters_;
  if (waiters.empty() && throttle.HasCapacity(undurable_count)) {
    throttle.progress_time_ = now;
    throttle.Admit(*this);
    return;
  }
  RecordProbe("engine.prefetch_waits");
  const auto entry = waiters.insert(priority == Priority::kCommit
                                        ? std::ranges::find(waiters, Priority::kNormal, &Reservation::priority_)
                                        : waiters.end(),
                                    this);
  while (!generation_) {
    const TimePoint timeout_time = throttle.progress_time_ + kProgressTimeout;
    if (const TimePoint wake_time = GetTime(); wake_time >= deadline) {
      waiters.erase(entry);
      throttle.Admit(*this);
    } else if (wake_time >= timeout_time) {
      RecordProbe("engine.stalled_loads_discounted");
      ++throttle.generation_;
      throttle.reservation_count_ = 0;
      throttle.reserved_ = {};
      throttle.AdmitWaiters(/*undurable_count=*/0, wake_time);
    } else {
      admitted_.Wait(lock, std::min(deadline, timeout_time));
    }
  }
}

LoadThrottle::Reservation::~Reservation() {
  const size_t undurable_count = throttle_.frames_.GetPartialFrames().CountUndurableFrames();
  const TimePoint now = GetTime();
  const std::unique_lock lock = LockWithSpinning(throttle_.mutex_);
  if (generation_ == throttle_.generation_) {
    FrameDemand& reserved = throttle_.reserved_;
    reserved = {reserved.whole_count - demand_.whole_count, reserved.partial_count - demand_.partial_count};
    // Discards the rounding errors.
    if (--throttle_.reservation_count_ == 0) reserved = {};
  }
  throttle_.AdmitWaiters(undurable_count, now);
}

}  // namespace hexad::engine
