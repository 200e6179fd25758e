// Hints for how the current loop waits when it has no work. The simulator's loops ignore them.
#pragma once

#include "runtime/clock.h"

namespace hexad {

// If the loop runs out of work before `end_time`, only its timers wake it until then. Input and other threads' tasks
// wait, so one wake-up serves them all, and their senders pay for none. The last call counts.
void DelayPollingUntil(TimePoint end_time);

// Events that recur within this interval are worth polling for, as waking a thread can take a fifth of it.
inline constexpr Duration kMaxPolledInterval = 1ms;
// More work will arrive at about `time`, and a client waits for it. The loop polls until several times its usual limit
// after that, even if its recent idle periods were long. The latest time counts.
void ExpectWork(TimePoint time);

// For implementations of EventLoop.
TimePoint GetPollDelayEnd();
TimePoint GetWorkExpectationTime();

}  // namespace hexad
