#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "engine/cache/frame.h"
#include "protocol/read_batch.h"
#include "protocol/redo_record.h"
#include "runtime/synchronization.h"

namespace hexad::engine {

enum class Access : uint8_t {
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

// A read for a frame. The loop that began it ends it. Other loops reach it through Frame::load, under
// PageTable::LockPage.
struct PageLoad {
  // A thread reuses the memory that it has freed last, which is still in its processor cache.
  static void* operator new(size_t bytes);
  static void operator delete(void* memory);

  // A waiter that was cancelled no longer shares its entry.
  [[nodiscard]] bool HasWaiter() const {
    return std::ranges::any_of(waiters, [](const auto& waiter) { return waiter.use_count() > 1; });
  }

  const PageId page_id;
  const LoopIndex loop;
  // Of the key, if the load reads one cell.
  const std::optional<size_t> key_hash;
  const Access access;
  // It began on a replica, whose redo changes hidden cells, so no other load may share its frame.
  const bool is_on_replica;
  // The page is about to be changed, which Frame::awaited_change_count takes over.
  bool is_for_change = false;
  // A replica has skipped records since the load began, or has received one for a partial page.
  bool is_stale = false;
  // A whole page has replaced its partial frame, so its result is not needed, and `frame` may have another page.
  bool is_superseded = false;
  // The one in the page table.
  Frame* frame = nullptr;
  // If `frame` is partial, the unused frame into which the whole page is read. Otherwise null.
  Frame* whole_frame = nullptr;
  // The next load of the same frame.
  PageLoad* next = nullptr;
  LoadWaiters waiters;
  // The records for the page that a replica has received since the load began, with their operations.
  std::vector<std::pair<RedoRecord, std::string>> pending_records;
};

}  // namespace hexad::engine
