#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "engine/cache/page_table.h"
#include "engine/cache/partial_frames.h"
#include "engine/cache/snapshot_manager.h"
#include "runtime/environment.h"
#include "runtime/processor.h"

namespace hexad::engine {

// The cache's memory and its replacement policy for whole pages: a clock, and a queue of the pages that only scans have
// touched. Those leave first, so a scan of any size displaces a bounded share of the cache. Thread-safe. Nothing here
// suspends.
class FramePool {
 public:
  // Inner nodes have priority for all frames but this fraction.
  static constexpr size_t kLeafShareDivisor = 8;

  FramePool(Environment& environment, size_t frame_count, SnapshotManager& snapshots, LoopRegistry& loops);

  [[nodiscard]] size_t GetFrameCount() const { return frame_count_; }
  // Frames from this index on have never been used.
  [[nodiscard]] size_t GetInitializedFrameCount() const { return initialized_frame_count_; }
  Frame& GetFrame(size_t index) { return frames_[index]; }
  // The same as `*frame.page`, without reading the frame. For a partial frame, it is only an address to prefetch.
  [[nodiscard]] const Page& GetPage(const Frame& frame) const {
    const size_t index = frames_.GetIndex(frame);
    return index < frame_count_ ? pages_[index] : reinterpret_cast<const Page&>(partial_blocks_[index - frame_count_]);
  }
  // Brings a frame, which may be null, and its page's header into the processor's cache, to be written.
  void PrefetchFrame(const Frame* frame) const {
    if (frame == nullptr) return;
    PrefetchLineToWrite(frame);
    PrefetchLineToWrite(&GetPage(*frame));
  }
  PageTable& GetTable() { return table_; }
  PartialFrames& GetPartialFrames() { return partial_frames_; }
  ReaderSlots& GetReaderSlots() { return reader_slots_; }

  // Returns a frame that holds no page, or null if every page is pinned, latched or not yet durable.
  Frame* TryAllocateFrame(LoopIndex loop);
  // The caller holds the frame's latch exclusively. Its page, if any, leaves the cache.
  void FreeFrame(Frame& frame);
  void AddScannedFrame(Frame& frame);
  // Call with the frame latched exclusively, once it holds a new page.
  void RecordLevel(Frame& frame) { SetInnerNode(frame, GetLevel(*frame.page) > 0); }
  [[nodiscard]] size_t GetInnerNodeCount() const { return inner_node_count_.load(std::memory_order_relaxed); }
  // True from an eviction until much of the cache is free again.
  [[nodiscard]] bool IsFull() const { return is_full_.load(std::memory_order_relaxed); }

 private:
  // Adds up to `batch_frame_count_` frames that hold no page to the empty `frames`.
  void TakeFreeFrames(std::vector<Frame*>& frames);
  void SetInnerNode(Frame& frame, bool is_inner_node);
  // These two need `lock_`.
  Frame& InitializeFrame();
  [[nodiscard]] bool ShouldPrefault() const;
  void PrefaultFrames();
  Frame* PopScannedFrame();
  bool TryEvictPage(Frame& frame);
  // For a frame that has left the table.
  void ResetFrame(Frame& frame);

  const size_t frame_count_;
  // A loop takes this many frames at once, and keeps the rest for its next allocations.
  const size_t batch_frame_count_;
  SnapshotManager& snapshots_;
  MappedArray<Frame> frames_;
  // One more than the frames, because an optimistic reader may read past the end of its page.
  MappedArray<Page> pages_;
  MappedArray<PartialPageBlock> partial_blocks_;
  PageTable table_;
  ReaderSlots reader_slots_;
  PartialFrames partial_frames_;
  // Null for a small cache.
  EventLoop* const prefault_loop_;
  std::atomic<bool> is_full_ = false;
  PerLoop<std::vector<Frame*>> loop_frames_;
  std::atomic<size_t> inner_node_count_ = 0;

  alignas(kCacheLineBytes) std::atomic<size_t> clock_hand_ = 0;
  std::atomic<size_t> initialized_frame_count_ = 0;
  SpinLock lock_;
  bool is_prefaulting_ = false;
  std::vector<Frame*> free_frames_;
  std::deque<Frame*> scanned_frames_;
};

}  // namespace hexad::engine
