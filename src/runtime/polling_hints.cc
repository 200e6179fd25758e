#include "runtime/polling_hints.h"

#include <algorithm>

namespace hexad {
namespace {

thread_local TimePoint poll_delay_end;
thread_local TimePoint work_expectation_time = TimePoint::min();

}  // namespace

void DelayPollingUntil(TimePoint end_time) { poll_delay_end = end_time; }

void ExpectWork(TimePoint time) { work_expectation_time = std::max(work_expectation_time, time); }

TimePoint GetPollDelayEnd() { return poll_delay_end; }

TimePoint GetWorkExpectationTime() { return work_expectation_time; }

}  // namespace hexad
