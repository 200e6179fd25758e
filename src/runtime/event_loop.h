#pragma once

#include <cstdint>

#include "absl/functional/any_invocable.h"
#include "runtime/clock.h"

namespace hexad {

class Fiber;

using Task = absl::AnyInvocable<void()>;

struct LoopLoad {
  // The total time for which the loop has had tasks to run.
  Duration busy_time{};
  // How long ago it last had none, or zero if it has none now.
  Duration busy_period{};
};

// Runs tasks one at a time. In production each loop has a thread; the simulator interleaves all loops on one thread.
// Code therefore never blocks a thread on another loop's progress: it suspends a fiber (runtime/fiber.h) instead.
class EventLoop {
 public:
  using TimerId = uint64_t;

  virtual ~EventLoop() = default;

  // The loop that is running the calling code, or null.
  static EventLoop* GetCurrent();

  // Thread-safe. Tasks posted by one thread run in order. A task runs outside any fiber and must not suspend.
  virtual void Post(Task task) = 0;

  // Only from this loop. Cancelling a timer that has fired does nothing.
  virtual TimerId StartTimer(TimePoint deadline, Task task) = 0;
  virtual void CancelTimer(TimerId timer) = 0;

  [[nodiscard]] virtual const Clock& GetClock() const = 0;
  // Thread-safe, and approximate if called from another thread.
  [[nodiscard]] virtual LoopLoad GetLoad(TimePoint now) const = 0;

 protected:
  static void SetCurrent(EventLoop* loop);

  // Frees the stacks of this loop's suspended fibers without unwinding them, as a crash does. Call on the loop's
  // thread, outside those fibers. Afterwards the loop must run no task, and nothing may notify those fibers.
  void DiscardFibers();

 private:
  friend class Fiber;

  Fiber* first_fiber_ = nullptr;
};

}  // namespace hexad
