// Synchronization between fibers. Every class here is thread-safe, and notification never suspends.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <mutex>

#include "runtime/clock.h"

namespace hexad {

class Fiber;

namespace internal {

// A suspended fiber's entry in a queue. It lives on that fiber's stack, so waiting does not allocate.
struct Waiter : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
  explicit Waiter(Fiber& waiting_fiber, size_t count = 0) : fiber(waiting_fiber), requested_count(count) {}

  // Returns true to only one of a notifier and the timeout, which then resumes the fiber.
  bool TryClaim() { return !claimed.exchange(true, std::memory_order_acq_rel); }

  Fiber& fiber;
  size_t requested_count;
  std::atomic<bool> claimed = false;
};

using WaiterQueue = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

}  // namespace internal

// An auto-reset event with at most one waiter at a time. A notification with no waiter is kept for the next wait.
// The waiter may destroy the event as soon as Wait returns true: Notify does not touch it after waking the waiter.
class Event {
 public:
  void Notify();
  // Suspends. Returns false if `deadline` passed with no notification.
  bool Wait(TimePoint deadline = kNoDeadline);

 private:
  // Null, `this` for a pending notification, or the waiting Fiber.
  std::atomic<void*> state_ = nullptr;
};

// Like std::condition_variable. Waiters wake in order of arrival, and must recheck their condition.
class ConditionVariable {
 public:
  void NotifyOne();
  void NotifyAll();
  // Suspends, with `lock` released meanwhile. Returns false if `deadline` passed.
  bool Wait(std::unique_lock<std::mutex>& lock, TimePoint deadline = kNoDeadline);
  // For state that only one loop touches.
  bool Wait(TimePoint deadline = kNoDeadline);

 private:
  void NotifyWaiters(size_t max_count);
  bool WaitForNotification(std::unique_lock<std::mutex>* lock, TimePoint deadline);

  std::mutex mutex_;
  internal::WaiterQueue waiters_;
};

// A first-in, first-out counting semaphore.
class Semaphore {
 public:
  explicit Semaphore(size_t count) : available_count_(count) {}
  // Suspends.
  void Acquire(size_t count = 1);
  // Fails if Acquire would suspend.
  [[nodiscard]] bool TryAcquire(size_t count = 1);
  void Release(size_t count = 1);

 private:
  bool TryAcquireLocked(size_t count);

  std::mutex mutex_;
  size_t available_count_;
  internal::WaiterQueue waiters_;
};

// A mutex that may be held across suspension. Works with std::scoped_lock.
class FiberMutex {
 public:
  void lock() { semaphore_.Acquire(); }
  void unlock() { semaphore_.Release(); }

 private:
  Semaphore semaphore_{1};
};

}  // namespace hexad
