#include "runtime/polling_hints.h"

#include <algorithm>
#include <utility>

namespace hexad {
namespace {

thread_local TimePoint poll_delay_end;
thread_local TimePoint work_expectation_time = TimePoint::min();
thread_local bool has_task_priority = false;

}  // namespace

void DelayPollingUntil(TimePoint end_time) { poll_delay_end = end_time; }

void ExpectWork(TimePoint time) { work_expectation_time = std::max(work_expectation_time, time); }

TaskPriorityScope::TaskPriorityScope() { has_task_priority = true; }

TaskPriorityScope::~TaskPriorityScope() { has_task_priority = false; }

bool TakeTaskPriority() { return std::exchange(has_task_priority, false); }

TimePoint GetPollDelayEnd() { return poll_delay_end; }

TimePoint GetWorkExpectationTime() { return work_expectation_time; }

}  // namespace hexad
