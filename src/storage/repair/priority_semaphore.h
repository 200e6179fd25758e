#pragma once

#include <cstddef>
#include <set>

#include "runtime/synchronization.h"

namespace hexad::storage {

// A counting semaphore that admits the waiter with the lowest rank first, and equal ranks in order of arrival. It
// belongs to the node's main loop.
class PrioritySemaphore {
 public:
  explicit PrioritySemaphore(size_t count) : available_count_(count) {}

  // Suspends. Returns false if `deadline` passed first.
  [[nodiscard]] bool Acquire(size_t rank, TimePoint deadline) {
    const auto waiter = waiters_.emplace(rank);
    const auto is_admitted = [&] { return available_count_ > 0 && waiter == waiters_.begin(); };
    while (!is_admitted() && changed_.Wait(deadline)) {
    }
    const bool is_acquired = is_admitted();
    if (is_acquired) --available_count_;
    waiters_.erase(waiter);
    if (available_count_ > 0) changed_.NotifyAll();
    return is_acquired;
  }

  void Release() {
    ++available_count_;
    changed_.NotifyAll();
  }

 private:
  size_t available_count_;
  std::multiset<size_t> waiters_;
  ConditionVariable changed_;
};

}  // namespace hexad::storage
