#include "volume/watermark.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/processor.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {
namespace {

constexpr size_t kMinGroupedWaiterCount = 16;

}  // namespace

void Watermark::Raise(uint64_t value) {
  std::unique_lock lock = LockWithSpinning(mutex_);
  if (is_aborted_ || value <= GetValue()) return;
  value_.store(value, std::memory_order_release);
  WakeWaiters(std::move(lock), value);
}

void Watermark::Abort() {
  std::unique_lock lock = LockWithSpinning(mutex_);
  is_aborted_ = true;
  WakeWaiters(std::move(lock), std::numeric_limits<uint64_t>::max());
}

void Watermark::WakeWaiters(std::unique_lock<std::mutex> lock, uint64_t last_value) {
  absl::InlinedVector<Waiter, 128> waiters;
  const auto end = waiters_.upper_bound(last_value);
  for (auto waiter = waiters_.begin(); waiter != end; ++waiter) waiters.push_back(waiter->second);
  waiters_.erase(waiters_.begin(), end);
  lock.unlock();
  if (waiters.empty()) return;
  const TimePoint now = GetTime();
  if (waiters.size() < kMinGroupedWaiterCount) {
    for (const Waiter& waiter : waiters) waiter.wakeup->Notify(now);
    return;
  }
  // Each event is on a stack that no processor has cached. Its own loop takes those misses, overlapped, and only once.
  absl::InlinedVector<std::pair<EventLoop*, std::vector<Wakeup*>>, 16> groups;
  for (const Waiter& waiter : waiters) {
    auto* group = std::ranges::find(groups, waiter.loop, [](const auto& entry) { return entry.first; });
    if (group == groups.end()) group = &groups.emplace_back(waiter.loop, std::vector<Wakeup*>());
    group->second.push_back(waiter.wakeup);
  }
  for (auto& [loop, wakeups] : groups) {
    loop->Post([now, wakeups = std::move(wakeups)] {
      for (const Wakeup* wakeup : wakeups) PrefetchLineToWrite(wakeup);
      for (Wakeup* wakeup : wakeups) wakeup->Notify(now);
    });
  }
}

absl::Status Watermark::WaitFor(uint64_t value, TimePoint deadline) {
  if (GetValue() >= value) return absl::OkStatus();
  std::unique_lock lock = LockWithSpinning(mutex_);
  if (!is_aborted_ && GetValue() < value) {
    HEXAD_RETURN_IF_ERROR(CheckCanSuspend());
    Wakeup wakeup;
    waiters_.emplace(value, Waiter{EventLoop::GetCurrent(), &wakeup});
    lock.unlock();
    if (!wakeup.event.Wait(deadline)) {
      lock.lock();
      const auto [begin, end] = waiters_.equal_range(value);
      const auto waiter = std::find_if(begin, end, [&](const auto& entry) { return entry.second.wakeup == &wakeup; });
      if (waiter != end) {
        waiters_.erase(waiter);
        return absl::DeadlineExceededError("");
      }
      // WakeWaiters has taken the event, which must outlive its notification.
      lock.unlock();
      wakeup.event.Wait();
    }
    if (wake_latencies_ != nullptr) wake_latencies_->RecordLatency(GetTime() - wakeup.raise_time);
  }
  return GetValue() >= value ? absl::OkStatus() : absl::AbortedError("this server is no longer the writer");
}

absl::Status LsnWatermark::WaitFor(Lsn lsn, TimePoint deadline) {
  const absl::Status status = watermark_.WaitFor(lsn.GetValue(), deadline);
  return absl::IsDeadlineExceeded(status) ? MakeError(status.code(), "LSN {} did not become durable in time", lsn)
                                          : status;
}

}  // namespace hexad::volume
