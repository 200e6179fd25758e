#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "engine/cache/per_loop.h"
#include "protocol/compact_cell.h"
#include "protocol/read_batch.h"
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

using LoadWaiters = absl::InlinedVector<std::shared_ptr<LoadWaiter>, 1>;

// If the read has used up the page read timeout, its waiters fail too, and do not repeat it one after another.
inline void NotifyWaiters(const LoadWaiters& waiters, bool has_timed_out = false) {
  for (const std::shared_ptr<LoadWaiter>& waiter : waiters) {
    if (has_timed_out) waiter->has_timed_out = true;
    if (--waiter->pending_count == 0) waiter->finished.Notify();
  }
}

inline std::optional<size_t> HashQueryKey(const std::optional<CellQuery>& query) {
  return query ? std::optional(std::hash<std::string_view>()(query->key)) : std::nullopt;
}

struct OwnedCellQuery {
  explicit OwnedCellQuery(const CellQuery& query) : key(query.key), may_insert(query.may_insert) {}

  std::string key;
  bool may_insert;
};

// A read that fills or upgrades a frame. The loop that began it ends it. Other loops reach it through Frame::load,
// under PageTable::LockPage.
struct PageLoad {
  // A thread reuses the memory that it has freed last, which is still in its processor cache.
  static void* operator new(size_t bytes);
  static void operator delete(void* memory);

  // A waiter that was cancelled no longer shares its entry.
  [[nodiscard]] bool HasWaiter() const {
    const auto is_waiting = [](const auto& waiter) { return waiter.use_count() > 1; };
    return std::ranges::any_of(waiters, is_waiting) || std::ranges::any_of(upgrade_waiters, is_waiting);
  }

  const LoopIndex loop;
  const Access access;
  // Of the key, if the load reads one cell.
  const std::optional<size_t> key_hash;
  // The cell is about to be changed, which Frame::awaits_change takes over.
  const bool is_for_change = false;
  // On the writer, another key or the whole page has been requested, so an upgrade follows the cell's read at once.
  bool needs_upgrade = false;
  // A replica has skipped records since the load began, or has received one for a partial page.
  bool is_stale = false;
  // Set while that upgrade needs only this cell.
  std::unique_ptr<OwnedCellQuery> upgrade_query;
  LoadWaiters waiters;
  // Those that came after `needs_upgrade` was set. They wait for the upgrade too.
  LoadWaiters upgrade_waiters;
  // A compact frame's contents. The load then has no waiters, and any loop may end it.
  std::optional<CompactCell> cell;
  // The records for the page that a replica has received since the load began, with their operations.
  std::vector<std::pair<RedoRecord, std::string>> pending_records;
};

}  // namespace hexad::engine
