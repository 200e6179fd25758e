// Waiting for critical sections that never suspend. Loops that share a thread cannot contend for those.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <thread>

#include "runtime/processor.h"

namespace hexad::engine {

inline constexpr size_t kCacheLineBytes = 64;

// Paces the retries of one wait.
class Backoff {
 public:
  // True once the wait is longer than a critical section whose thread is running.
  [[nodiscard]] bool IsSpinExhausted() const { return attempt_count_ >= kMaxSpinAttempts; }

  // Never suspends. After spinning, it offers the processor to the thread that it waits for.
  void Pause() {
    if (IsSpinExhausted()) {
      std::this_thread::yield();
      return;
    }
    ++attempt_count_;
    for (uint32_t pause = 0; pause < kPausesPerAttempt; ++pause) RelaxProcessor();
  }

 private:
  static constexpr uint32_t kMaxSpinAttempts = 128;
  static constexpr uint32_t kPausesPerAttempt = 8;

  uint32_t attempt_count_ = 0;
};

// One byte, so that it shares a cache line with the data that it guards.
class SpinLock {
 public:
  void lock() {
    Backoff backoff;
    while (is_locked_.exchange(true, std::memory_order_acquire)) {
      while (is_locked_.load(std::memory_order_relaxed)) backoff.Pause();
    }
  }
  void unlock() { is_locked_.store(false, std::memory_order_release); }

 private:
  std::atomic<bool> is_locked_ = false;
};

}  // namespace hexad::engine
