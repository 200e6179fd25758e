#include "runtime/synchronization.h"

#include <limits>

#include "runtime/check.h"
#include "runtime/fiber_context.h"

namespace hexad {
namespace {

using internal::Waiter;
using internal::WaiterQueue;

// Called with no lock held: a resumed fiber may destroy both its Waiter and the object that it waited on.
void ScheduleWaiters(WaiterQueue& waiters) {
  while (!waiters.empty()) {
    Fiber& fiber = waiters.front().fiber;
    waiters.pop_front();
    fiber.Schedule();
  }
}

}  // namespace

void Event::Notify() {
  void* state = state_.load(std::memory_order_relaxed);
  bool has_waiter = false;
  do {
    has_waiter = state != nullptr && state != this;
  } while (!state_.compare_exchange_weak(state, has_waiter ? nullptr : this, std::memory_order_acq_rel));
  if (has_waiter) {
    static_cast<Fiber*>(state)->Schedule();
  }
}

bool Event::Wait(TimePoint deadline) {
  Fiber& fiber = Fiber::GetCurrent();
  void* state = nullptr;
  if (!state_.compare_exchange_strong(state, &fiber, std::memory_order_acq_rel)) {
    HEXAD_CHECK(state == this, "an Event has two waiters");
    // An exchange, so that it also acquires the writes of any notifier since the comparison.
    state_.exchange(nullptr, std::memory_order_acq_rel);
    return true;
  }
  return fiber.SuspendUntil(deadline, [&] {
    void* expected = &fiber;
    return state_.compare_exchange_strong(expected, nullptr, std::memory_order_acq_rel);
  });
}

void ConditionVariable::NotifyOne() { NotifyWaiters(1); }

void ConditionVariable::NotifyAll() { NotifyWaiters(std::numeric_limits<size_t>::max()); }

void ConditionVariable::NotifyWaiters(size_t max_count) {
  WaiterQueue claimed_waiters;
  {
    const std::scoped_lock lock(mutex_);
    for (auto iterator = waiters_.begin(); iterator != waiters_.end() && max_count > 0;) {
      // A waiter that timed out removes itself, and does not consume a notification.
      if (const auto waiter = iterator++; waiter->TryClaim()) {
        claimed_waiters.splice(claimed_waiters.end(), waiters_, waiter);
        --max_count;
      }
    }
  }
  ScheduleWaiters(claimed_waiters);
}

bool ConditionVariable::Wait(std::unique_lock<std::mutex>& lock, TimePoint deadline) {
  const bool notified = WaitForNotification(&lock, deadline);
  lock.lock();
  return notified;
}

bool ConditionVariable::Wait(TimePoint deadline) { return WaitForNotification(nullptr, deadline); }

bool ConditionVariable::WaitForNotification(std::unique_lock<std::mutex>* lock, TimePoint deadline) {
  Waiter waiter(Fiber::GetCurrent());
  {
    const std::scoped_lock queue_lock(mutex_);
    waiters_.push_back(waiter);
  }
  if (lock != nullptr) {
    lock->unlock();
  }
  if (waiter.fiber.SuspendUntil(deadline, [&] { return waiter.TryClaim(); })) {
    return true;
  }
  const std::scoped_lock queue_lock(mutex_);
  waiters_.erase(waiters_.iterator_to(waiter));
  return false;
}

void Semaphore::Acquire(size_t count) {
  std::unique_lock lock(mutex_);
  if (TryAcquireLocked(count)) {
    return;
  }
  Waiter waiter(Fiber::GetCurrent(), count);
  waiters_.push_back(waiter);
  lock.unlock();
  waiter.fiber.Suspend();
}

bool Semaphore::TryAcquire(size_t count) {
  const std::scoped_lock lock(mutex_);
  return TryAcquireLocked(count);
}

bool Semaphore::TryAcquireLocked(size_t count) {
  if (!waiters_.empty() || available_count_ < count) {
    return false;
  }
  available_count_ -= count;
  return true;
}

void Semaphore::Release(size_t count) {
  WaiterQueue granted_waiters;
  {
    const std::scoped_lock lock(mutex_);
    available_count_ += count;
    while (!waiters_.empty() && waiters_.front().requested_count <= available_count_) {
      available_count_ -= waiters_.front().requested_count;
      granted_waiters.splice(granted_waiters.end(), waiters_, waiters_.begin());
    }
  }
  ScheduleWaiters(granted_waiters);
}

}  // namespace hexad
