#pragma once

#include <atomic>
#include <mutex>

#include "absl/container/btree_map.h"
#include "absl/status/status.h"
#include "protocol/lsn.h"
#include "runtime/synchronization.h"

namespace hexad::volume {

// An LSN that only rises, and that fibers can wait for. Thread-safe.
class LsnWatermark {
 public:
  [[nodiscard]] Lsn GetLsn() const { return lsn_.load(std::memory_order_acquire); }

  // Does nothing if `lsn` is not higher, or after Abort.
  void Raise(Lsn lsn);
  // Fails every present and later wait for an LSN that has not been reached.
  void Abort();

  // Suspends until GetLsn() >= lsn. Returns DeadlineExceeded or Aborted otherwise.
  absl::Status WaitFor(Lsn lsn, TimePoint deadline);

 private:
  void WakeWaiters(std::unique_lock<std::mutex> lock, Lsn last_lsn);

  alignas(64) std::atomic<Lsn> lsn_;
  alignas(64) std::mutex mutex_;
  absl::btree_multimap<Lsn, Event*> waiters_;
  bool is_aborted_ = false;
};

}  // namespace hexad::volume
