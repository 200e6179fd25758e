#pragma once

#include <cstddef>

#include "runtime/event_loop.h"
#include "runtime/synchronization.h"

namespace hexad::server {

// Admits TLS logins a few at a time, in order of arrival. Thousands that ran at once would all advance at the same slow
// pace, and miss their deadline together. Thread-safe.
class LoginThrottle {
 public:
  // A login that makes no progress for `slot_timeout` continues, but no longer holds back the next.
  LoginThrottle(size_t slot_count, Duration slot_timeout) : slots_(slot_count), slot_timeout_(slot_timeout) {}

  // It belongs to the loop that constructs it.
  class Slot {
   public:
    // Suspends.
    explicit Slot(LoginThrottle& throttle) : throttle_(throttle) {
      throttle_.slots_.Acquire();
      StartTimer();
    }
    ~Slot() {
      loop_.CancelTimer(timer_);
      Release();
    }
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;

    void RecordProgress() {
      loop_.CancelTimer(timer_);
      StartTimer();
    }

   private:
    void StartTimer() {
      timer_ = loop_.StartTimer(loop_.GetClock().GetTime() + throttle_.slot_timeout_, [this] { Release(); });
    }

    void Release() {
      if (is_held_) throttle_.slots_.Release();
      is_held_ = false;
    }

    LoginThrottle& throttle_;
    EventLoop& loop_ = *EventLoop::GetCurrent();
    EventLoop::TimerId timer_ = 0;
    bool is_held_ = true;
  };

 private:
  Semaphore slots_;
  const Duration slot_timeout_;
};

}  // namespace hexad::server
