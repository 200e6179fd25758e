#include "volume/lsn_watermark.h"

#include <algorithm>

#include "absl/container/inlined_vector.h"
#include "runtime/check.h"

namespace hexad::volume {

void LsnWatermark::Raise(Lsn lsn) {
  std::unique_lock lock(mutex_);
  if (is_aborted_ || lsn <= GetLsn()) return;
  lsn_.store(lsn, std::memory_order_release);
  WakeWaiters(std::move(lock), lsn);
}

void LsnWatermark::Abort() {
  std::unique_lock lock(mutex_);
  is_aborted_ = true;
  WakeWaiters(std::move(lock), Lsn::GetMax());
}

void LsnWatermark::WakeWaiters(std::unique_lock<std::mutex> lock, Lsn last_lsn) {
  absl::InlinedVector<Event*, 128> events;
  const auto end = waiters_.upper_bound(last_lsn);
  for (auto waiter = waiters_.begin(); waiter != end; ++waiter) events.push_back(waiter->second);
  waiters_.erase(waiters_.begin(), end);
  lock.unlock();
  for (Event* event : events) event->Notify();
}

absl::Status LsnWatermark::WaitFor(Lsn lsn, TimePoint deadline) {
  if (GetLsn() >= lsn) return absl::OkStatus();
  std::unique_lock lock(mutex_);
  if (!is_aborted_ && GetLsn() < lsn) {
    Event event;
    waiters_.emplace(lsn, &event);
    lock.unlock();
    if (!event.Wait(deadline)) {
      lock.lock();
      const auto [begin, end] = waiters_.equal_range(lsn);
      const auto waiter = std::find_if(begin, end, [&](const auto& entry) { return entry.second == &event; });
      if (waiter != end) {
        waiters_.erase(waiter);
        return MakeError(absl::StatusCode::kDeadlineExceeded, "LSN {} did not become durable in time", lsn);
      }
      // WakeWaiters has taken the event, which must outlive its notification.
      lock.unlock();
      event.Wait();
    }
  }
  return GetLsn() >= lsn ? absl::OkStatus() : absl::AbortedError("this server is no longer the writer");
}

}  // namespace hexad::volume
