#pragma once

#include "runtime/clock.h"

namespace hexad {

// A hint for the current loop: if it runs out of work before `end_time`, only its timers wake it until then. Input and
// other threads' tasks wait, so one wake-up serves them all, and their senders pay for none. The last call counts.
void DelayPollingUntil(TimePoint end_time);

// For implementations of EventLoop. The simulator's ignores the hint.
TimePoint GetPollDelayEnd();

}  // namespace hexad
