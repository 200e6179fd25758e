#pragma once

#include <atomic>
#include <cstddef>

#include "runtime/event_loop.h"
#include "runtime/synchronization.h"

namespace hexad::server {

// Admits TLS logins a few at a time, in order of arrival. Thousands that ran at once would all advance at the same slow
// pace, and miss their deadline together. Thread-safe.
class LoginThrottle {
 public:
  // A login that makes no progress for `slot_timeout` continues, but no longer holds back the next.
  LoginThrottle(size_t slot_count, Duration slot_timeout)
      : slots_(slot_count), slot_count_(slot_count), slot_timeout_(slot_timeout) {}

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

  // A connection from its SSLRequest to its first encrypted packet. That may be a cancel request, so it takes no slot.
  // Instead its timeout is extended by `slot_timeout` for each `slot_count` such connections that precede it.
  class PendingStartup {
   public:
    explicit PendingStartup(LoginThrottle& throttle)
        : throttle_(throttle), preceding_count_(throttle.pending_startup_count_++) {}
    ~PendingStartup() { --throttle_.pending_startup_count_; }
    PendingStartup(const PendingStartup&) = delete;
    PendingStartup& operator=(const PendingStartup&) = delete;

    [[nodiscard]] Duration GetTimeoutExtension() const {
      return throttle_.slot_timeout_ * static_cast<Duration::rep>(preceding_count_ / throttle_.slot_count_);
    }

   private:
    LoginThrottle& throttle_;
    const size_t preceding_count_;
  };

 private:
  Semaphore slots_;
  std::atomic<size_t> pending_startup_count_ = 0;
  const size_t slot_count_;
  const Duration slot_timeout_;
};

}  // namespace hexad::server
