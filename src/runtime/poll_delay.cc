#include "runtime/poll_delay.h"

namespace hexad {
namespace {

thread_local TimePoint poll_delay_end;

}  // namespace

void DelayPollingUntil(TimePoint end_time) { poll_delay_end = end_time; }

TimePoint GetPollDelayEnd() { return poll_delay_end; }

}  // namespace hexad
