#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "absl/container/btree_map.h"
#include "absl/status/status.h"
#include "protocol/lsn.h"
#include "runtime/event_loop.h"
#include "runtime/latency_histogram.h"
#include "runtime/synchronization.h"

namespace hexad::volume {

// A number that only rises, and that fibers can wait for. Thread-safe.
class Watermark {
 public:
  // `wake_latencies` may be null. It gets the time from each Raise until each of its waiters runs.
  explicit Watermark(LatencyHistogram* wake_latencies = nullptr) : wake_latencies_(wake_latencies) {}

  [[nodiscard]] uint64_t GetValue() const { return value_.load(std::memory_order_acquire); }

  // Does nothing if `value` is not higher, or after Abort.
  void Raise(uint64_t value);
  // Fails every present and later wait for a value that has not been reached.
  void Abort();

  // Suspends until GetValue() >= value. Otherwise returns DeadlineExceeded, with no message, Aborted, or the error
  // of CheckCanSuspend.
  absl::Status WaitFor(uint64_t value, TimePoint deadline);

 private:
  struct Wakeup {
    void Notify(TimePoint time) {
      raise_time = time;
      event.Notify();
    }

    TimePoint raise_time;
    Event event;
  };
  struct Waiter {
    EventLoop* loop;
    Wakeup* wakeup;
  };

  void WakeWaiters(std::unique_lock<std::mutex> lock, uint64_t last_value);

  alignas(64) std::atomic<uint64_t> value_ = 0;
  alignas(64) std::mutex mutex_;
  absl::btree_multimap<uint64_t, Waiter> waiters_;
  bool is_aborted_ = false;
  LatencyHistogram* const wake_latencies_;
};

// The same for an LSN.
class LsnWatermark {
 public:
  explicit LsnWatermark(LatencyHistogram* wake_latencies = nullptr) : watermark_(wake_latencies) {}

  [[nodiscard]] Lsn GetLsn() const { return Lsn::FromValue(watermark_.GetValue()); }
  void Raise(Lsn lsn) { watermark_.Raise(lsn.GetValue()); }
  void Abort() { watermark_.Abort(); }
  absl::Status WaitFor(Lsn lsn, TimePoint deadline);

 private:
  Watermark watermark_;
};

}  // namespace hexad::volume
