#include "runtime/fiber.h"

#include <algorithm>
#include <utility>

#include "runtime/check.h"
#include "runtime/fiber_context.h"
#include "runtime/system/system_clock.h"

namespace hexad {
namespace {

EventLoop& GetCurrentLoop() {
  EventLoop* loop = EventLoop::GetCurrent();
  HEXAD_CHECK(loop != nullptr, "the calling thread is not running an event loop");
  return *loop;
}

}  // namespace

void Spawn(EventLoop& loop, Task body, size_t stack_bytes) {
  // The stack is allocated by the loop's own thread, so stack pools need no lock.
  loop.Post(
      [&loop, body = std::move(body), stack_bytes]() mutable { Fiber::Start(loop, std::move(body), stack_bytes); });
}

void Spawn(Task body) { Spawn(GetCurrentLoop(), std::move(body)); }

TimePoint GetTime() {
  const EventLoop* loop = EventLoop::GetCurrent();
  if (loop == nullptr) [[unlikely]] {
    return SystemClock().GetTime();
  }
  return loop->GetClock().GetTime();
}

absl::Status CheckCanSuspend() {
  if (Fiber::IsRunning()) return absl::OkStatus();
  return absl::FailedPreconditionError("a function that suspends was called outside a fiber; use RunFiber or Spawn");
}

void Sleep(Duration duration) {
  const TimePoint now = GetTime();
  SleepUntil(duration < kNoDeadline - now ? now + duration : kNoDeadline);
}

void SleepUntil(TimePoint deadline) {
  Fiber::GetCurrent().SuspendUntil(deadline, [] { return true; });
}

void Yield() {
  Fiber& fiber = Fiber::GetCurrent();
  fiber.Schedule();
  fiber.Suspend();
}

void RunConcurrently(size_t count, size_t concurrency, const std::function<void(size_t)>& body) {
  if (count == 0) {
    return;
  }
  HEXAD_CHECK(concurrency > 0);
  Fiber& caller = Fiber::GetCurrent();
  const size_t worker_count = std::min(count, concurrency);
  size_t running_count = worker_count;
  size_t next_index = 0;
  for (size_t worker = 0; worker < worker_count; ++worker) {
    Spawn([&] {
      while (next_index < count) {
        body(next_index++);
      }
      if (--running_count == 0) {
        caller.Schedule();
      }
    });
  }
  caller.Suspend();
}

void RunOnLoop(EventLoop& loop, Task body) {
  Fiber& caller = Fiber::GetCurrent();
  Spawn(loop, [&] {
    body();
    caller.Schedule();
  });
  caller.Suspend();
}

}  // namespace hexad
