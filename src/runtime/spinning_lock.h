#pragma once

#include <mutex>

#include "runtime/processor.h"

namespace hexad {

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
