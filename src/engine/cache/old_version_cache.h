// Keeps in the page cache the versions that long snapshots need of pages that have changed since.
//
// A version takes an ordinary frame, under an id that no page has, and leaves as a scanned page does. Readers add what
// they have read from the volume. A background fiber adds the cached pages that commits change, from their
// before-images and before those are dropped. See journal/decisions/old_version_cache.md.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "engine/cache/frame_pool.h"
#include "engine/cache/page_load.h"
#include "engine/cache/undo_log.h"

namespace hexad::engine {

// Thread-safe. Only Run suspends.
class OldVersionCache {
 public:
  OldVersionCache(FramePool& frames, UndoLog& undo_log, SnapshotManager& snapshots)
      : frames_(frames), undo_log_(undo_log), snapshots_(snapshots) {}

  static bool IsVersionId(PageId id) { return id.segment >> kSegmentBits != 0; }

  // Call once, in a fiber of its own on `loop`.
  [[noreturn]] void Run(LoopIndex loop);

  // The version may leave at any time until it is latched.
  [[nodiscard]] bool HasVersion(PageId page_id, Lsn snapshot) const {
    return FindVersion(page_id, snapshot) != nullptr;
  }
  SharedLatch TryLatchVersion(PageId page_id, Lsn snapshot, LoopIndex loop, Access access) {
    return snapshot > newest_snapshot_.load(std::memory_order_relaxed) ? SharedLatch()
                                                                       : LatchVersion(page_id, snapshot, loop, access);
  }
  // `page` is whole, and as of `snapshot`. Does nothing unless that snapshot is long. The caller holds no latch.
  void AddVersion(PageId page_id, Lsn snapshot, const Page& page, LoopIndex loop);

  [[nodiscard]] uint64_t GetAddedCount() const { return added_count_; }

 private:
  // The bits of a version's id above these have its slot's index plus one.
  static constexpr int kSegmentBits = 24;

  // One long snapshot. Only Run changes it, and only Run uses the members that are not atomic.
  struct Slot {
    // Lsn() while the slot is free.
    std::atomic<Lsn> snapshot;
    // The changes up to here have been examined.
    Lsn examined_lsn;
    // How many more versions Run may add that displace other pages.
    size_t displacement_budget = 0;
  };

  // Nothing unless `snapshot` has a slot.
  [[nodiscard]] std::optional<PageId> FindVersionId(PageId page_id, Lsn snapshot) const;
  [[nodiscard]] Frame* FindVersion(PageId page_id, Lsn snapshot) const;
  SharedLatch LatchVersion(PageId page_id, Lsn snapshot, LoopIndex loop, Access access);
  // Gives a slot to each snapshot that is in both lists. Returns true if it has freed one.
  bool UpdateSlots(const SnapshotList& previous_list, const SnapshotList& list);
  void AddChangedPages(Slot& slot, LoopIndex loop);
  void DiscardUnusedVersions();

  FramePool& frames_;
  UndoLog& undo_log_;
  SnapshotManager& snapshots_;
  // The highest of the slots' snapshots, so that a read at a new snapshot costs one comparison.
  alignas(kCacheLineBytes) std::atomic<Lsn> newest_snapshot_;
  std::array<Slot, kMaxPinnedSnapshotCount> slots_;
  alignas(kCacheLineBytes) std::atomic<uint64_t> added_count_ = 0;
  // While `added_count_` equals this, the cache has no version. Only for Run.
  uint64_t checked_added_count_ = 0;
};

}  // namespace hexad::engine
