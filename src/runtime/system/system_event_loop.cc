#include "runtime/system/system_event_loop.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <span>
#include <thread>

#include "runtime/check.h"
#include "runtime/fiber_stack.h"
#include "runtime/polling_hints.h"
#include "runtime/spin_lock.h"
#include "runtime/system/thread_start.h"

namespace hexad {
namespace {

// A chain of short tasks pays for one epoll_wait per interval, not per task.
constexpr Duration kMinPollInterval = 10us;

constexpr int kMaxSpinCredit = 8;
constexpr int kMinCreditForSpinning = 4;
// An idle period that was slept through includes this loop's wake-up and often its peer's, which spinning would avoid.
constexpr int kSleepAllowanceFactor = 3;
// After ExpectWork, the loop polls for this multiple of `max_spin_duration`. See journal/decisions/leadership.md.
constexpr int kExpectedWorkSpinFactor = 8;

constexpr Duration kStackReleasePeriod = 100ms;
constexpr size_t kStacksPerRelease = 8;

}  // namespace

SystemEventLoop::SystemEventLoop(std::string name, Duration max_spin_duration)
    : name_(std::move(name)),
      max_spin_duration_(max_spin_duration),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)) {
  HEXAD_CHECK(epoll_.IsOpen() && wake_event_.IsOpen() && timer_.IsOpen(), "cannot create event loop {}: {}", name_,
              std::strerror(errno));
  // Each write and each expiry is a new edge, so neither descriptor is ever read.
  AddDescriptor(wake_event_.GetNumber(), EPOLLIN | EPOLLET, nullptr);
  AddDescriptor(timer_.GetNumber(), EPOLLIN | EPOLLET, &timer_state_);
  std::thread thread = StartThread([this] {
    pthread_setname_np(pthread_self(), name_.substr(0, 15).c_str());
    RunForever();
  });
  HEXAD_CHECK(pthread_getcpuclockid(thread.native_handle(), &cpu_clock_) == 0);
  thread.detach();
}

Duration SystemEventLoop::GetCpuTime() const {
  timespec time{};
  HEXAD_CHECK(clock_gettime(cpu_clock_, &time) == 0, "{}", std::strerror(errno));
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

SystemEventLoop& SystemEventLoop::GetCurrentSystemLoop() {
  HEXAD_CHECK(GetCurrent() != nullptr, "I/O was attempted outside an event loop");
  return static_cast<SystemEventLoop&>(*GetCurrent());
}

void SystemEventLoop::Post(Task task) {
  if (GetCurrent() == this) {
    local_tasks_.push_back(std::move(task));
    return;
  }
  std::unique_lock lock = LockWithSpinning(mutex_);
  remote_tasks_.push_back(std::move(task));
  has_remote_tasks_.store(true, std::memory_order_relaxed);
  const bool was_sleeping = std::exchange(sleeping_, false);
  lock.unlock();
  if (was_sleeping) {
    eventfd_write(wake_event_.GetNumber(), 1);
  }
}

LoopLoad SystemEventLoop::GetLoad(TimePoint now) const {
  const Duration busy_period = now - std::min(busy_since_.load(std::memory_order_relaxed), now);
  return {busy_time_.load(std::memory_order_relaxed) + busy_period, busy_period};
}

void SystemEventLoop::AddDescriptor(int descriptor, uint32_t epoll_events, PollHandler* handler) {
  ControlEpoll(EPOLL_CTL_ADD, descriptor, epoll_events, handler);
}

void SystemEventLoop::ModifyDescriptor(int descriptor, uint32_t epoll_events, PollHandler* handler) {
  ControlEpoll(EPOLL_CTL_MOD, descriptor, epoll_events, handler);
}

void SystemEventLoop::RemoveDescriptor(int descriptor) { ControlEpoll(EPOLL_CTL_DEL, descriptor, 0, nullptr); }

void SystemEventLoop::ControlEpoll(int operation, int descriptor, uint32_t epoll_events, PollHandler* handler) {
  epoll_event event{.events = epoll_events, .data = {.ptr = handler}};
  HEXAD_CHECK(epoll_ctl(epoll_.GetNumber(), operation, descriptor, &event) == 0, "{}", std::strerror(errno));
}

void SystemEventLoop::RunForever() {
  SetCurrent(this);
  TimePoint last_poll_time;
  while (true) {
    const TimePoint now = clock_.GetTime();
    // Polling precedes timers, so that after a stall, data which has arrived beats its deadline.
    if (timers_.GetEarliestDeadline() <= now) {
      PollDescriptors(0);
      last_poll_time = now;
      while (timers_.GetEarliestDeadline() <= now) {
        timers_.PopEarliestTimer()();
      }
    } else if (!HasTasks()) {
      busy_time_.store(GetLoad(now).busy_time, std::memory_order_relaxed);
      busy_since_.store(kNoDeadline, std::memory_order_relaxed);
      WaitForWork(now);
      last_poll_time = clock_.GetTime();
      busy_since_.store(last_poll_time, std::memory_order_relaxed);
    } else if (now - last_poll_time >= kMinPollInterval) {
      PollDescriptors(0);
      last_poll_time = now;
    }

    if (has_remote_tasks_.load(std::memory_order_relaxed)) {
      const std::unique_lock lock = LockWithSpinning(mutex_);
      running_tasks_.swap(remote_tasks_);
      has_remote_tasks_.store(false, std::memory_order_relaxed);
    }
    RunTasks(running_tasks_);
    running_tasks_.swap(local_tasks_);
    RunTasks(running_tasks_);
  }
}

void SystemEventLoop::RunTasks(std::vector<Task>& tasks) {
  for (Task& task : tasks) {
    std::exchange(task, nullptr)();
  }
  tasks.clear();
}

bool SystemEventLoop::HasTasks() const {
  return !local_tasks_.empty() || has_remote_tasks_.load(std::memory_order_relaxed);
}

bool SystemEventLoop::PollDescriptors(int timeout_ms) {
  std::array<epoll_event, 256> events;
  const int event_count = epoll_wait(epoll_.GetNumber(), events.data(), events.size(), timeout_ms);
  HEXAD_CHECK(event_count >= 0 || errno == EINTR, "epoll_wait: {}", std::strerror(errno));
  for (const epoll_event& event : std::span(events.data(), std::max(event_count, 0))) {
    if (event.data.ptr != nullptr) {
      static_cast<PollHandler*>(event.data.ptr)->HandleEvents(event.events);
    }
  }
  return event_count > 0;
}

void SystemEventLoop::ReleaseStacksIfDue(TimePoint now) {
  if (now < next_stack_release_time_) return;
  next_stack_release_time_ = now + kStackReleasePeriod;
  // The timer only ends the loop's next sleep.
  if (UnmapSurplusStacks(kStacksPerRelease)) StartTimer(next_stack_release_time_, [] {});
}

void SystemEventLoop::WaitForWork(TimePoint idle_start) {
  ReleaseStacksIfDue(idle_start);
  if (const TimePoint end_time = std::min(GetPollDelayEnd(), timers_.GetEarliestDeadline()); end_time > idle_start) {
    std::this_thread::sleep_for(end_time - idle_start);
    spin_credit_ = 0;
    PollDescriptors(0);
    return;
  }
  if (const TimePoint end_time = GetWorkExpectationTime() + kExpectedWorkSpinFactor * max_spin_duration_;
      end_time > idle_start && max_spin_duration_ > 0ns && TrySpinUntil(end_time)) {
    return;
  }
  if (spin_credit_ >= kMinCreditForSpinning && TrySpinUntil(idle_start + max_spin_duration_)) {
    spin_credit_ = std::min(spin_credit_ + 1, kMaxSpinCredit);
    return;
  }
  SleepUntilWoken();
  const bool was_brief = clock_.GetTime() - idle_start < kSleepAllowanceFactor * max_spin_duration_;
  if (spin_credit_ >= kMinCreditForSpinning) {
    spin_credit_ -= kMinCreditForSpinning;
  } else {
    spin_credit_ = was_brief ? spin_credit_ + 1 : std::max(spin_credit_ - 1, 0);
  }
}

bool SystemEventLoop::TrySpinUntil(TimePoint end_time) {
  for (TimePoint now = clock_.GetTime(); now < end_time; now = clock_.GetTime()) {
    if (PollDescriptors(0) || HasTasks() || timers_.GetEarliestDeadline() <= now) {
      return true;
    }
  }
  return false;
}

void SystemEventLoop::SleepUntilWoken() {
  // The kernel timer only ever moves earlier. Most timers are cancelled, and one spurious wake-up per timeout period
  // is far cheaper than reprogramming the timer for each of them.
  const TimePoint deadline = timers_.GetEarliestDeadline();
  if (deadline < timer_state_.armed_deadline) {
    timer_state_.armed_deadline = deadline;
    // Relative, so that timers also work in a test that offsets the process's clock. Zero would disarm the timer.
    const itimerspec setting{.it_value = ConvertToTimespec(std::max<Duration>(deadline - clock_.GetTime(), 1ns))};
    HEXAD_CHECK(timerfd_settime(timer_.GetNumber(), 0, &setting, nullptr) == 0);
  }

  std::unique_lock lock(mutex_);
  const bool may_sleep = remote_tasks_.empty();
  sleeping_ = may_sleep;
  lock.unlock();
  PollDescriptors(may_sleep ? -1 : 0);
  lock.lock();
  sleeping_ = false;
}

}  // namespace hexad
