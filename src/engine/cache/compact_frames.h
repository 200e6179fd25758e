#pragma once

#include <deque>
#include <vector>

#include "engine/cache/page_load.h"
#include "engine/cache/page_table.h"
#include "engine/cache/snapshot_manager.h"

namespace hexad::engine {

// Frames without a page's memory, for the writer's keys in flight. One stands in the page table for a cell that is
// being read, whose transaction still waits for other reads or for a lock, or whose commit is not yet durable. To
// everyone else it is a load in progress, which BufferPool::WaitForLoads ends. Thread-safe. See
// journal/decisions/compact_frames.md.
class CompactFrames {
 public:
  // What one takes, with its load, is under this fraction of a frame.
  static constexpr size_t kCountPerFrame = 8;

  // They are `count` elements of `frames`, from `first_index` on.
  CompactFrames(const MappedArray<Frame>& frames, size_t first_index, size_t count, PageTable& table,
                SnapshotManager& snapshots);

  static bool IsCompact(const Frame& frame) { return frame.page == nullptr; }
  // Brings the load of `frame` into the processor's cache. Either may be null, and the load may end at any time.
  static void PrefetchLoad(const Frame* frame) {
    const PageLoad* const load = frame == nullptr ? nullptr : frame->load.load(std::memory_order_relaxed);
    if (load == nullptr) return;
    for (size_t offset = 0; offset < sizeof(PageLoad); offset += kCacheLineBytes) {
      PrefetchLine(reinterpret_cast<const char*>(load) + offset);
    }
  }

  // Null if all are in use.
  Frame* TryAllocateFrame(LoopIndex loop);
  // For one that is not in the table, and has no load.
  void FreeFrame(Frame& frame, LoopIndex loop);
  void FreeFrame(Frame& frame);

  // Puts a compact frame in the place of `frame`, which is latched exclusively, if that has one key. If a commit
  // has changed that, it leaves by itself once the commit is durable, and otherwise after a few seconds.
  bool TryCompactFrame(Frame& frame, LoopIndex loop);
  // Removes the page's frame if that is compact, and has a cell that no commit has changed.
  void DiscardCell(PageId page_id, LoopIndex loop);

 private:
  struct LoopState {
    std::vector<Frame*> free_frames;
    // What TryCompactFrame has compacted, with the commit's LSN.
    std::deque<std::pair<PageId, Lsn>> committed_pages;
    // The same without a commit, with the time at which each leaves.
    std::deque<std::pair<PageId, TimePoint>> unchanged_pages;
  };

  void DiscardCell(PageId page_id, LoopIndex loop, bool is_committed);

  const MappedArray<Frame>& frames_;
  const size_t end_index_;
  // Frames move between a loop's list and the shared one in batches of this size.
  const size_t batch_count_;
  const size_t max_unchanged_count_;
  PageTable& table_;
  SnapshotManager& snapshots_;
  PerLoop<LoopState> states_;
  SpinLock lock_;
  size_t next_index_;
  std::vector<Frame*> free_frames_;
};

}  // namespace hexad::engine
