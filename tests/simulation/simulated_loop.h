#pragma once

#include <deque>
#include <memory>
#include <string>
#include <utility>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "runtime/event_loop.h"
#include "simulation/scheduler.h"
#include "simulation/simulated_clock.h"
#include "simulation/simulated_processor.h"

namespace hexad::simulation {

// Runs a few tasks at a time, separated by random delays that stand for CPU time and the kernel's scheduling. The
// delays interleave the loops, and keep virtual time advancing while a fiber polls with Yield.
class SimulatedLoop : public EventLoop {
 public:
  SimulatedLoop(Scheduler& scheduler, const SimulatedClock& clock, const LatencyModel& delay,
                const std::shared_ptr<SimulatedProcessor>& processor, std::string name)
      : scheduler_(scheduler), clock_(clock), delay_(delay), processor_(processor), name_(std::move(name)) {}

  void Post(Task task) override;
  TimerId StartTimer(TimePoint deadline, Task task) override;
  void CancelTimer(TimerId timer) override;
  [[nodiscard]] const Clock& GetClock() const override { return clock_; }
  // Tasks take no simulated time. Every third answer reports a long busy period, so that sessions change loops often.
  [[nodiscard]] LoopLoad GetLoad(TimePoint /*now*/) const override {
    return {.busy_period = ++load_query_count_ % 3 == 0 ? 1s : 0s};
  }

  [[nodiscard]] const std::string& GetName() const { return name_; }
  // A suspended loop keeps its tasks and timers, and runs none.
  void SetSuspended(bool is_suspended);

  using EventLoop::DiscardFibers;

 private:
  static constexpr Duration kNever = Duration::max();
  static constexpr int kMaxTasksPerRun = 8;

  void ScheduleRun();
  void RunTasks();
  bool RunDueTimer();
  bool RunPostedTask();

  Scheduler& scheduler_;
  const SimulatedClock& clock_;
  const LatencyModel& delay_;
  const std::shared_ptr<SimulatedProcessor>& processor_;
  std::string name_;
  mutable uint64_t load_query_count_ = 0;

  std::deque<Task> tasks_;
  absl::btree_map<std::pair<TimePoint, TimerId>, Task> timers_;
  absl::flat_hash_map<TimerId, TimePoint> timer_deadlines_;
  TimerId last_timer_ = 0;

  bool is_suspended_ = false;
  // A run is scheduled or in progress that will see newly posted tasks.
  bool is_runnable_ = false;
  // When the scheduler next checks the timers.
  Duration timer_check_time_ = kNever;
};

}  // namespace hexad::simulation
