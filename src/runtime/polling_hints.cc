#include "runtime/polling_hints.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace hexad {
namespace {

thread_local bool is_next_task_prioritized = false;
thread_local TimePoint poll_delay_end;
thread_local TimePoint work_expectation_time = TimePoint::min();

}  // namespace

void DelayPollingUntil(TimePoint end_time) { poll_delay_end = end_time; }

void ExpectWork(TimePoint time) { work_expectation_time = std::max(work_expectation_time, time); }

void PrioritizeNextTask(bool is_prioritized) { is_next_task_prioritized = is_prioritized; }

bool TakeTaskPriority() { return std::exchange(is_next_task_prioritized, false); }

int GetVariant(int index) {
  static const volatile int* const kValues = [] {
    const char* path = std::getenv("HEXAD_VARIANTS");
    return path == nullptr ? nullptr
                           : static_cast<int*>(mmap(nullptr, 64, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0));
  }();
  return kValues == nullptr ? 0 : kValues[index];
}

TimePoint GetPollDelayEnd() { return poll_delay_end; }

TimePoint GetWorkExpectationTime() { return work_expectation_time; }

}  // namespace hexad
