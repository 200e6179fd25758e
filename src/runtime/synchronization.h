// Synchronization between fibers. Every class here is thread-safe, and notification never suspends.
#pragma once

#include <cstddef>
#include <mutex>

#include "runtime/clock.h"

namespace hexad {

// An auto-reset event with at most one waiter at a time. A notification with no waiter is kept for the next wait.
// The waiter may destroy the event as soon as Wait returns true: Notify does not touch it after waking the waiter.
class Event {
 public:
  void Notify();
  // Suspends. Returns false if `deadline` passed with no notification.
  bool Wait(TimePoint deadline = kNoDeadline);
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
};

// A first-in, first-out counting semaphore.
class Semaphore {
 public:
  explicit Semaphore(size_t count);
  // Suspends.
  void Acquire(size_t count = 1);
  void Release(size_t count = 1);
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
