#pragma once

#include <cstdint>
#include <queue>
#include <vector>

#include "runtime/event_loop.h"
#include "simulation/random.h"

namespace hexad::simulation {

// Virtual time, and the only source of randomness. Times are measured from the start of the simulation.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  [[nodiscard]] Duration GetTime() const { return time_; }
  Random& GetRandom() { return random_; }

  // `task` runs outside any loop. Events with equal times run in the order of scheduling.
  void ScheduleAt(Duration time, Task task);
  void ScheduleAfter(Duration delay, Task task) { ScheduleAt(time_ + delay, std::move(task)); }

  // Runs the earliest event. Returns false, with the time advanced to `end_time`, if none is due by then.
  bool RunNextEvent(Duration end_time);

  [[nodiscard]] uint64_t GetEventCount() const { return next_sequence_; }
  // Covers the time and order of every event so far. Equal in two runs of one seed.
  [[nodiscard]] uint64_t GetTraceHash() const { return trace_hash_; }

 private:
  struct Entry {
    Duration time;
    uint64_t sequence;
    size_t task_index;

    bool operator<(const Entry& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  Random random_;
  Duration time_{};
  uint64_t next_sequence_ = 0;
  uint64_t trace_hash_ = 0;
  std::priority_queue<Entry> entries_;
  std::vector<Task> tasks_;
  std::vector<size_t> free_task_indexes_;
};

}  // namespace hexad::simulation
