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
constexpr size_t kUnitsPerFrame = CompactFrames::kCountPerFrame;

}  // namespace

LoadThrottle::LoadThrottle(FramePool& frames, size_t max_load_count)
    : frames_(frames), max_reserved_count_(max_load_count * 7 / 8 * kUnitsPerFrame) {}

size_t LoadThrottle::CountSpareUnits(size_t undurable_count) const {
  const size_t frame_count = frames_.GetFrameCount();
  const size_t max_count =
      kUnitsPerFrame * std::max(frame_count / 4, (frame_count - frames_.GetInnerNodeCount()) * 7 / 8);
  const size_t limit = std::min(max_reserved_count_, max_count - std::min(max_count, undurable_count));
  return limit - std::min(limit, reserved_count_);
}

// Only the end of a reservation admits waiters, so there must always be one.
bool LoadThrottle::HasCapacity(size_t undurable_count) const {
  return reserved_count_ == 0 || CountSpareUnits(undurable_count) > 0;
}

size_t LoadThrottle::GetSpareFrameCount() {
  const size_t undurable_count = frames_.CountUndurablePartialFrames();
  const std::unique_lock lock = LockWithSpinning(mutex_);
  return waiters_.empty() ? CountSpareUnits(undurable_count) / kUnitsPerFrame : 0;
}

void LoadThrottle::Admit(Reservation& reservation) {
  reserved_count_ += reservation.unit_count_;
  reservation.generation_ = generation_;
}

void LoadThrottle::AdmitWaiters(size_t undurable_count, TimePoint now) {
  progress_time_ = now;
  for (; !waiters_.empty() && HasCapacity(undurable_count); waiters_.pop_front()) {
    Admit(*waiters_.front());
    waiters_.front()->admitted_.NotifyOne();
  }
}

LoadThrottle::Reservation::Reservation(LoadThrottle& throttle, LoadCount count, Priority priority, TimePoint deadline)
    : throttle_(throttle), unit_count_(count.page_count * kUnitsPerFrame + count.cell_count), priority_(priority) {
  const size_t undurable_count = throttle.frames_.CountUndurablePartialFrames();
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
      throttle.reserved_count_ = 0;
      throttle.AdmitWaiters(/*undurable_count=*/0, wake_time);
    } else {
      admitted_.Wait(lock, std::min(deadline, timeout_time));
    }
  }
}

LoadThrottle::Reservation::~Reservation() {
  const size_t undurable_count = throttle_.frames_.CountUndurablePartialFrames();
  const TimePoint now = GetTime();
  const std::unique_lock lock = LockWithSpinning(throttle_.mutex_);
  if (generation_ == throttle_.generation_) throttle_.reserved_count_ -= unit_count_;
  throttle_.AdmitWaiters(undurable_count, now);
}

}  // namespace hexad::engine
