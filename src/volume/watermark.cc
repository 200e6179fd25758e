#include "volume/watermark.h"

#include <algorithm>
#include <limits>

#include "absl/container/inlined_vector.h"
#include "runtime/check.h"

namespace hexad::volume {

void Watermark::Raise(uint64_t value) {
  std::unique_lock lock(mutex_);
  if (is_aborted_ || value <= GetValue()) return;
  value_.store(value, std::memory_order_release);
  WakeWaiters(std::move(lock), value);
}

void Watermark::Abort() {
  std::unique_lock lock(mutex_);
  is_aborted_ = true;
  WakeWaiters(std::move(lock), std::numeric_limits<uint64_t>::max());
}

void Watermark::WakeWaiters(std::unique_lock<std::mutex> lock, uint64_t last_value) {
  absl::InlinedVector<Event*, 128> events;
  const auto end = waiters_.upper_bound(last_value);
  for (auto waiter = waiters_.begin(); waiter != end; ++waiter) events.push_back(waiter->second);
  waiters_.erase(waiters_.begin(), end);
  lock.unlock();
  for (Event* event : events) event->Notify();
}

absl::Status Watermark::WaitFor(uint64_t value, TimePoint deadline) {
  if (GetValue() >= value) return absl::OkStatus();
  std::unique_lock lock(mutex_);
  if (!is_aborted_ && GetValue() < value) {
    Event event;
    waiters_.emplace(value, &event);
    lock.unlock();
    if (!event.Wait(deadline)) {
      lock.lock();
      const auto [begin, end] = waiters_.equal_range(value);
      const auto waiter = std::find_if(begin, end, [&](const auto& entry) { return entry.second == &event; });
      if (waiter != end) {
        waiters_.erase(waiter);
        return absl::DeadlineExceededError("");
      }
      // WakeWaiters has taken the event, which must outlive its notification.
      lock.unlock();
      event.Wait();
    }
  }
  return GetValue() >= value ? absl::OkStatus() : absl::AbortedError("this server is no longer the writer");
}

absl::Status LsnWatermark::WaitFor(Lsn lsn, TimePoint deadline) {
  const absl::Status status = watermark_.WaitFor(lsn.GetValue(), deadline);
  return absl::IsDeadlineExceeded(status) ? MakeError(status.code(), "LSN {} did not become durable in time", lsn)
                                          : status;
}

}  // namespace hexad::volume
