// Waiting for critical sections that never suspend. Loops that share a thread cannot contend for those.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <thread>

#include "runtime/processor.h"

namespace hexad {

// Paces the retries of one wait.
class SpinWait {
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
    SpinWait spin_wait;
    while (is_locked_.exchange(true, std::memory_order_acquire)) {
      while (is_locked_.load(std::memory_order_relaxed)) spin_wait.Pause();
    }
  }
  void unlock() { is_locked_.store(false, std::memory_order_release); }

 private:
  std::atomic<bool> is_locked_ = false;
};

// For a mutex that many threads hold for about 100 ns each. Sleeping on it would cost far more than the wait.
inline std::unique_lock<std::mutex> LockWithSpinning(std::mutex& mutex) {
  constexpr int kAttemptCount = 200;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    if (mutex.try_lock()) return {mutex, std::adopt_lock};
    RelaxProcessor();
  }
  return std::unique_lock(mutex);
}

}  // namespace hexad
