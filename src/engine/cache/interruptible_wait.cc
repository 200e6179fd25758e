#include "engine/cache/interruptible_wait.h"

#include <algorithm>

#include "engine/error.h"
#include "runtime/fiber.h"

namespace hexad::engine {

TimePoint GetPollDeadline(const CallContext& context, TimePoint deadline) {
  return context.interrupt_flag == nullptr ? deadline : std::min(deadline, GetTime() + kInterruptPollPeriod);
}

bool WaitUnlessInterrupted(Event& event, const CallContext& context, TimePoint deadline) {
  while (!context.IsInterrupted()) {
    const TimePoint poll_deadline = GetPollDeadline(context, deadline);
    if (event.Wait(poll_deadline)) return true;
    if (poll_deadline == deadline) break;
  }
  return false;
}

void ThrowIfCancelled(const CallContext& context) {
  if (context.IsInterrupted()) ThrowInterruption();
  if (GetTime() >= context.deadline) ThrowStatementTimeout();
}

bool InterruptibleMutex::TryLock(const CallContext& context, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(is_locked_, true)) return true;
  Waiter waiter;
  const auto entry = waiters_.insert(waiters_.end(), &waiter);
  lock.unlock();
  if (WaitUnlessInterrupted(waiter.granted, context, deadline)) return true;
  lock.lock();
  if (!waiter.is_owner) waiters_.erase(entry);
  return waiter.is_owner;
}

void InterruptibleMutex::Unlock() {
  const std::scoped_lock lock(mutex_);
  is_locked_ = !waiters_.empty();
  if (!is_locked_) return;
  Waiter& waiter = *waiters_.front();
  waiters_.pop_front();
  waiter.is_owner = true;
  waiter.granted.Notify();
}

}  // namespace hexad::engine
