#include "simulation/simulated_loop.h"

#include "runtime/check.h"

namespace hexad::simulation {

void SimulatedLoop::Post(Task task) {
  tasks_.push_back(std::move(task));
  ScheduleRun();
}

EventLoop::TimerId SimulatedLoop::StartTimer(TimePoint deadline, Task task) {
  HEXAD_CHECK(GetCurrent() == this, "StartTimer was called from outside loop {}", name_);
  timers_.try_emplace({deadline, ++last_timer_}, std::move(task));
  timer_deadlines_.emplace(last_timer_, deadline);
  return last_timer_;
}

void SimulatedLoop::CancelTimer(TimerId timer) {
  HEXAD_CHECK(GetCurrent() == this, "CancelTimer was called from outside loop {}", name_);
  if (auto deadline = timer_deadlines_.extract(timer)) {
    // Extracted first, because the task's destructor may start or cancel timers.
    const auto entry = timers_.extract({deadline.mapped(), timer});
  }
}

void SimulatedLoop::SetSuspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  ScheduleRun();
}

void SimulatedLoop::ScheduleRun() {
  if (!is_runnable_ && !is_suspended_) {
    is_runnable_ = true;
    const Duration now = scheduler_.GetTime();
    const Duration start_time = processor_ == nullptr ? now : processor_->ReserveTime(now, processor_->loop_run_time);
    scheduler_.ScheduleAt(start_time + delay_.DrawLatency(scheduler_.GetRandom()), [this] { RunTasks(); });
  }
}

void SimulatedLoop::RunTasks() {
  SetCurrent(this);
  Random& random = scheduler_.GetRandom();
  for (int64_t count = random.DrawInteger(1, kMaxTasksPerRun); count > 0 && !is_suspended_; --count) {
    if (!(random.DrawBoolean() ? RunDueTimer() || RunPostedTask() : RunPostedTask() || RunDueTimer())) {
      break;
    }
  }
  SetCurrent(nullptr);

  is_runnable_ = false;
  if (!tasks_.empty()) {
    ScheduleRun();
  } else if (!timers_.empty() && !is_suspended_) {
    const Duration time = clock_.ConvertToVirtualTime(timers_.begin()->first.first);
    // Rounding moves the converted time of one deadline by a few nanoseconds.
    if (time + 10ns < timer_check_time_) {
      timer_check_time_ = time;
      scheduler_.ScheduleAt(time, [this, time] {
        if (timer_check_time_ == time) {
          timer_check_time_ = kNever;
          ScheduleRun();
        }
      });
    }
  }
}

bool SimulatedLoop::RunDueTimer() {
  if (timers_.empty() || timers_.begin()->first.first > clock_.GetTime()) {
    return false;
  }
  auto entry = timers_.extract(timers_.begin());
  timer_deadlines_.erase(entry.key().second);
  entry.mapped()();
  return true;
}

bool SimulatedLoop::RunPostedTask() {
  if (tasks_.empty()) {
    return false;
  }
  Task task = std::move(tasks_.front());
  tasks_.pop_front();
  task();
  return true;
}

}  // namespace hexad::simulation
