#include "engine/cache/load_throttle.h"

#include "runtime/probe.h"
#include "runtime/spin_lock.h"

namespace hexad::engine {

LoadThrottle::LoadThrottle(FramePool& frames) : frames_(frames), max_frame_count_(frames.GetFrameCount() * 5 / 8) {}

// Only the end of a reservation admits waiters, so there must always be one.
bool LoadThrottle::HasCapacity(size_t undurable_count) const {
  return reserved_count_ == 0 || reserved_count_ + undurable_count < max_frame_count_;
}

void LoadThrottle::Admit(Reservation& reservation) {
  reserved_count_ += reservation.frame_count_;
  reservation.is_admitted_ = true;
}

LoadThrottle::Reservation::Reservation(LoadThrottle& throttle, size_t frame_count, TimePoint deadline)
    : throttle_(throttle), frame_count_(frame_count) {
  const size_t undurable_count = throttle.frames_.ReclaimPartialFrames();
  std::unique_lock lock = LockWithSpinning(throttle.mutex_);
  if (!throttle.waiters_.empty() || !throttle.HasCapacity(undurable_count)) {
    RecordProbe("engine.prefetch_waits");
    const auto entry = throttle.waiters_.insert(throttle.waiters_.end(), this);
    while (!is_admitted_ && admitted_.Wait(lock, deadline)) {
    }
    if (is_admitted_) return;
    throttle.waiters_.erase(entry);
  }
  throttle.Admit(*this);
}

LoadThrottle::Reservation::~Reservation() {
  const size_t undurable_count = throttle_.frames_.ReclaimPartialFrames();
  const std::unique_lock lock = LockWithSpinning(throttle_.mutex_);
  throttle_.reserved_count_ -= frame_count_;
  for (auto& waiters = throttle_.waiters_; !waiters.empty() && throttle_.HasCapacity(undurable_count);) {
    throttle_.Admit(*waiters.front());
    waiters.front()->admitted_.NotifyOne();
    waiters.pop_front();
  }
}

}  // namespace hexad::engine
