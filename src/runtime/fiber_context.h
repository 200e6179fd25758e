// The context switch under runtime/fiber.h and runtime/synchronization.h. Internal to this layer.
#pragma once

#include <boost/context/detail/fcontext.hpp>
#include <cstddef>
#include <span>

#include "runtime/event_loop.h"
#include "runtime/working_set.h"

namespace hexad {

// Lives at the top of its own stack. Each Suspend is matched by exactly one Resume or Schedule.
class Fiber {
 public:
  // Runs `body` on a new stack until it first suspends. Only from a task of `loop`.
  static void Start(EventLoop& loop, Task body, size_t stack_bytes);
  // Whether the calling code runs in a fiber.
  static bool IsRunning();
  // Aborts outside a fiber.
  static Fiber& GetCurrent();

  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  [[nodiscard]] EventLoop& GetLoop() const { return loop_; }
  void SetWorkingSet(const WorkingSet& working_set) { working_set_ = working_set; }

  // Switches to the task that resumed this fiber. Only from this fiber.
  void Suspend();
  // Runs the fiber until it suspends or returns. Only from a task of its loop.
  void Resume();
  // Posts Resume. Thread-safe, and may precede Suspend, because the loop runs one task at a time.
  void Schedule();

  // Suspends. If `deadline` passes first, calls `claim_timeout` on the loop: it returns true if no notifier can call
  // Schedule any more, and false if one has called it or is about to. Returns false after a claimed timeout.
  template <typename Function>
  bool SuspendUntil(TimePoint deadline, const Function& claim_timeout) {
    if (deadline == kNoDeadline) {
      Suspend();
      return true;
    }
    timed_out_ = false;
    const EventLoop::TimerId timer = loop_.StartTimer(deadline, [this, &claim_timeout] {
      if (claim_timeout()) {
        timed_out_ = true;
        Resume();
      }
    });
    Suspend();
    if (!timed_out_) {
      loop_.CancelTimer(timer);
    }
    return !timed_out_;
  }

  // Frees the stack without unwinding it.
  void Destroy();

 private:
  // The Itanium C++ ABI's __cxa_eh_globals. It is per thread, and a fiber may suspend in a handler or a destructor.
  struct ExceptionState {
    void* caught_exceptions = nullptr;
    unsigned uncaught_count = 0;
  };

  Fiber(EventLoop& loop, Task body, std::span<char> stack);
  ~Fiber();

  static void RunBody(boost::context::detail::transfer_t transfer) noexcept;
  void FinishSwitchFromCaller();
  void SwapExceptionState();
  void PrefetchNextScheduled();

  // The members that a switch uses come first, in one cache line.
  EventLoop& loop_;
  // The side that is not running: the fiber's context while it is suspended, and its caller's while it runs.
  boost::context::detail::fcontext_t other_context_;
  ExceptionState other_exception_state_;
  bool finished_ = false;
  bool timed_out_ = false;
  // The fiber that this thread scheduled after this one, and its innermost frames. Only prefetched: it may have ended.
  const Fiber* next_scheduled_ = nullptr;
  const void* next_scheduled_frames_ = nullptr;
  // In the next cache line.
  WorkingSet working_set_;

  Task body_;
  std::span<char> stack_;

  // Links in the loop's list of fibers.
  Fiber* next_;
  Fiber** link_to_this_;

  struct {
    void* fake_stack = nullptr;
    const void* caller_stack = nullptr;
    size_t caller_stack_bytes = 0;
    void* thread_state = nullptr;
    void* caller_thread_state = nullptr;
  } sanitizer_ [[maybe_unused]];
};

}  // namespace hexad
