// Stackful fibers, so that code which waits for the network, a disk or a lock reads sequentially.
//
// A fiber stays on the loop that it was spawned on. A function documented as "suspends" must be called from a fiber,
// with no std::mutex or latch held.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "absl/status/status.h"
#include "runtime/event_loop.h"

namespace hexad {

inline constexpr size_t kDefaultStackBytes = size_t{256} << 10;

// Thread-safe. Stacks are pooled, have a guard page and are committed lazily. An escaping exception aborts.
void Spawn(EventLoop& loop, Task body, size_t stack_bytes = kDefaultStackBytes);
// Spawns on the current loop.
void Spawn(Task body);

// The current loop's time, or on another thread the system clock's.
TimePoint GetTime();

// Returns FailedPrecondition outside a fiber, where suspending aborts.
absl::Status CheckCanSuspend();

// These suspend. Yield lets the loop poll for I/O and run its other ready fibers first.
void Sleep(Duration duration);
void SleepUntil(TimePoint deadline);
void Yield();

// Calls body(0) ... body(count - 1) in at most `concurrency` fibers on the current loop. Suspends until all return.
void RunConcurrently(size_t count, size_t concurrency, const std::function<void(size_t)>& body);

// Runs `body` in a fiber on `loop`. Suspends until it returns.
void RunOnLoop(EventLoop& loop, Task body);

}  // namespace hexad
