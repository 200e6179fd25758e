#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "engine/cache/per_loop.h"
#include "protocol/redo_record.h"
#include "runtime/synchronization.h"

namespace hexad::engine {

enum class Access {
  kNormal,
  kScan,  // Does not count as a use, so the page leaves the cache early unless something else touches it.
};

// A fiber that waits for several loads wakes once.
struct LoadWaiter {
  std::atomic<size_t> pending_count = 1;
  // One of the loads has used up the page read timeout.
  std::atomic<bool> has_timed_out = false;
  Event finished;
};

// A read that fills or upgrades a frame. The loop that began it ends it. Other loops reach it through Frame::load,
// under PageTable::LockPage.
struct PageLoad {
  void NotifyWaiters() {
    for (const std::shared_ptr<LoadWaiter>& waiter : waiters) {
      if (has_timed_out) waiter->has_timed_out = true;
      if (--waiter->pending_count == 0) waiter->finished.Notify();
    }
  }

  const LoopIndex loop;
  const Access access;
  // A replica has skipped records since the load began, or has received one for a partial page.
  bool is_stale = false;
  // The read has used up the page read timeout, so its waiters fail too, and do not repeat it one after another.
  bool has_timed_out = false;
  absl::InlinedVector<std::shared_ptr<LoadWaiter>, 1> waiters;
  // The records for the page that a replica has received since the load began, with their operations.
  std::vector<std::pair<RedoRecord, std::string>> pending_records;
};

}  // namespace hexad::engine
