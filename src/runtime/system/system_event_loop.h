#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/system/file_descriptor.h"
#include "runtime/system/system_clock.h"
#include "runtime/system/timer_queue.h"

namespace hexad {

class PollHandler {
 public:
  virtual ~PollHandler() = default;
  // May schedule fibers but must not resume them: they could destroy a handler whose event is later in the batch.
  virtual void HandleEvents(uint32_t epoll_events) = 0;
};

// An epoll loop on a thread of its own. Never destroyed.
class SystemEventLoop final : public EventLoop {
 public:
  SystemEventLoop(std::string name, Duration max_spin_duration);

  // The calling thread must be running a SystemEventLoop.
  static SystemEventLoop& GetCurrentSystemLoop();

  void Post(Task task) override;
  TimerId StartTimer(TimePoint deadline, Task task) override { return timers_.AddTimer(deadline, std::move(task)); }
  void CancelTimer(TimerId timer) override { timers_.CancelTimer(timer); }
  [[nodiscard]] const Clock& GetClock() const override { return clock_; }
  [[nodiscard]] LoopLoad GetLoad(TimePoint now) const override;

  [[nodiscard]] const std::string& GetName() const { return name_; }
  // The user and system time of its thread. Thread-safe.
  [[nodiscard]] Duration GetCpuTime() const;

  // Only from this loop.
  void DisableSpinning() { max_spin_duration_ = Duration::zero(); }

  // Thread-safe. After removal from another thread, the handler must live until a task posted afterwards has run.
  void AddDescriptor(int descriptor, uint32_t epoll_events, PollHandler* handler);
  void ModifyDescriptor(int descriptor, uint32_t epoll_events, PollHandler* handler);
  void RemoveDescriptor(int descriptor);

 private:
  struct TimerState final : PollHandler {
    void HandleEvents(uint32_t /*epoll_events*/) override { armed_deadline = kNoDeadline; }

    TimePoint armed_deadline = kNoDeadline;
  };

  void ControlEpoll(int operation, int descriptor, uint32_t epoll_events, PollHandler* handler);
  [[noreturn]] void RunForever();
  void RunTasks(std::vector<Task>& tasks);
  [[nodiscard]] bool HasTasks() const;
  // Returns whether any descriptor was ready.
  bool PollDescriptors(int timeout_ms);
  void ReleaseStacksIfDue(TimePoint now);
  void WaitForWork(TimePoint idle_start);
  // Returns whether work arrived.
  bool TrySpinUntil(TimePoint end_time);
  void SleepUntilWoken();

  const std::string name_;
  clockid_t cpu_clock_{};
  Duration max_spin_duration_;
  const SystemClock clock_;
  const FileDescriptor epoll_;
  const FileDescriptor wake_event_;
  const FileDescriptor timer_;

  TimerQueue timers_;
  std::vector<Task> local_tasks_;
  std::vector<Task> running_tasks_;
  TimerState timer_state_;
  // Raised by each idle period that spinning covered or might have covered, and lowered most by a spin that failed.
  TimePoint next_stack_release_time_;
  int spin_credit_ = 0;

  // Other threads read these two. `busy_since_` is kNoDeadline while the loop waits, and `busy_time_` ends there.
  alignas(64) std::atomic<TimePoint> busy_since_ = clock_.GetTime();
  std::atomic<Duration> busy_time_;

  // Other threads write the members below, so they start a cache line.
  alignas(64) std::mutex mutex_;
  std::vector<Task> remote_tasks_;
  bool sleeping_ = false;
  std::atomic<bool> has_remote_tasks_ = false;
};

}  // namespace hexad
