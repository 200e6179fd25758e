// Waits that end when their caller is interrupted. They poll its flag, so a short wait costs nothing extra.
#pragma once

#include <list>
#include <mutex>

#include "engine/cache/per_loop.h"
#include "runtime/synchronization.h"

namespace hexad::engine {

inline constexpr Duration kInterruptPollPeriod = 500ms;

// The deadline for the next part of a wait that ends at `deadline`.
TimePoint GetPollDeadline(const CallContext& context, TimePoint deadline);

// Returns false if `deadline` passes, or the caller is interrupted, before `event` is notified.
[[nodiscard]] bool WaitUnlessInterrupted(Event& event, const CallContext& context, TimePoint deadline);

// Throws 57014 if the caller is interrupted or past its deadline.
void ThrowIfCancelled(const CallContext& context);

// A first-in, first-out mutex that may be held across suspension. Thread-safe.
class InterruptibleMutex {
 public:
  // Suspends. Fails as WaitUnlessInterrupted does.
  [[nodiscard]] bool TryLock(const CallContext& context, TimePoint deadline);
  void Unlock();

 private:
  struct Waiter {
    bool is_owner = false;
    Event granted;
  };

  std::mutex mutex_;
  bool is_locked_ = false;
  std::list<Waiter*> waiters_;
};

}  // namespace hexad::engine
