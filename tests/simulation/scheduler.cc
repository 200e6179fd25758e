#include "simulation/scheduler.h"

#include <algorithm>
#include <utility>

namespace hexad::simulation {

void Scheduler::ScheduleAt(Duration time, Task task) {
  size_t task_index = tasks_.size();
  if (free_task_indexes_.empty()) {
    tasks_.push_back(std::move(task));
  } else {
    task_index = free_task_indexes_.back();
    free_task_indexes_.pop_back();
    tasks_[task_index] = std::move(task);
  }
  entries_.push({std::max(time, time_), next_sequence_++, task_index});
}

bool Scheduler::RunNextEvent(Duration end_time) {
  if (entries_.empty() || entries_.top().time > end_time) {
    time_ = std::max(time_, end_time);
    return false;
  }
  const Entry entry = entries_.top();
  entries_.pop();
  time_ = entry.time;
  trace_hash_ = Random(trace_hash_ ^ entry.sequence ^ static_cast<uint64_t>(time_.count()) << 20).DrawBits();
  Task task = std::move(tasks_[entry.task_index]);
  free_task_indexes_.push_back(entry.task_index);
  task();
  return true;
}

}  // namespace hexad::simulation
