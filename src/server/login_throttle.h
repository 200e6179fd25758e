#pragma once

#include <cstddef>
#include <deque>
#include <mutex>

#include "runtime/event_loop.h"
#include "runtime/synchronization.h"

namespace hexad::server {

// Admits TLS logins a few at a time. Thousands that ran at once would all advance at the same slow pace, and miss their
// deadline together. Released slots go alternately to the oldest waiter, so that none starves, and to the newest, so
// that a backlog of stalled clients delays a cancel request over TLS by only one slot timeout. Thread-safe.
class LoginThrottle {
 public:
  // A login that makes no progress for `slot_timeout` continues, but no longer holds back the next.
  LoginThrottle(size_t slot_count, Duration slot_timeout) : free_slot_count_(slot_count), slot_timeout_(slot_timeout) {}

  // It belongs to the loop that constructs it.
  class Slot {
   public:
    // Suspends.
    explicit Slot(LoginThrottle& throttle) : throttle_(throttle) {
      const TimePoint start_time = loop_.GetClock().GetTime();
      throttle_.AcquireSlot();
      wait_duration_ = loop_.GetClock().GetTime() - start_time;
      StartTimer();
    }
    ~Slot() {
      loop_.CancelTimer(timer_);
      Release();
    }
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;

    // The time in the queue, which does not count towards the login's timeout.
    [[nodiscard]] Duration GetWaitDuration() const { return wait_duration_; }

    void RecordProgress() {
      loop_.CancelTimer(timer_);
      StartTimer();
    }

   private:
    void StartTimer() {
      timer_ = loop_.StartTimer(loop_.GetClock().GetTime() + throttle_.slot_timeout_, [this] { Release(); });
    }

    void Release() {
      if (is_held_) throttle_.ReleaseSlot();
      is_held_ = false;
    }

    LoginThrottle& throttle_;
    EventLoop& loop_ = *EventLoop::GetCurrent();
    EventLoop::TimerId timer_ = 0;
    Duration wait_duration_{};
    bool is_held_ = true;
  };

 private:
  // Suspends.
  void AcquireSlot() {
    Event granted;
    {
      const std::scoped_lock lock(mutex_);
      if (free_slot_count_ > 0) {
        --free_slot_count_;
        return;
      }
      waiters_.push_back(&granted);
    }
    granted.Wait();
  }

  void ReleaseSlot() {
    std::unique_lock lock(mutex_);
    if (waiters_.empty()) {
      ++free_slot_count_;
      return;
    }
    Event* const granted = is_newest_next_ ? waiters_.back() : waiters_.front();
    is_newest_next_ ? waiters_.pop_back() : waiters_.pop_front();
    is_newest_next_ = !is_newest_next_;
    lock.unlock();
    granted->Notify();
  }

  std::mutex mutex_;
  size_t free_slot_count_;
  // In order of arrival. Empty unless `free_slot_count_` is zero.
  std::deque<Event*> waiters_;
  bool is_newest_next_ = false;
  const Duration slot_timeout_;
};

}  // namespace hexad::server
