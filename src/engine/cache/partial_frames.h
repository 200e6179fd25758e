#pragma once

#include <atomic>
#include <deque>
#include <span>
#include <vector>

#include "engine/cache/page_load.h"
#include "engine/cache/page_table.h"
#include "engine/cache/snapshot_manager.h"

namespace hexad::engine {

// Small frames for partial pages (protocol/partial_page.h). One holds the keys in flight of a leaf that is not cached,
// from the start of the first key's read until the last key's commit is durable. A clock evicts those that no commit
// changes. More are used only while many are busy. Thread-safe. Nothing here suspends. See
// journal/decisions/partial_frames.md.
class PartialFrames {
 public:
  static constexpr size_t kFrameBytes = sizeof(Frame) + sizeof(PartialPageBlock);

  // `frames` are not yet constructed, and each has the block of the same index.
  PartialFrames(std::span<Frame> frames, const MappedArray<PartialPageBlock>& blocks, PageTable& table,
                ReaderSlots& reader_slots, SnapshotManager& snapshots, LoopRegistry& loops);
  PartialFrames(const PartialFrames&) = delete;
  PartialFrames& operator=(const PartialFrames&) = delete;
  ~PartialFrames();

  [[nodiscard]] size_t GetMaxFrameCount() const { return frames_.size(); }
  [[nodiscard]] std::span<Frame> GetInitializedFrames() const { return frames_.first(initialized_count_); }
  [[nodiscard]] size_t GetAllocatedBytes() const { return initialized_count_ * kFrameBytes + heap_bytes_; }
  // About how many await durability. It may return zero while most frames have never been used.
  size_t CountUndurableFrames();

  // Returns a frame that holds no page and is latched exclusively, or null if it finds all in use.
  Frame* TryAllocateFrame(LoopIndex loop);
  // For one that is latched exclusively, is not in the table, and has no load.
  void FreeFrame(Frame& frame, LoopIndex loop);
  void FreeFrame(Frame& frame);
  // Fails if the frame is latched, has a load, or has a commit that is not durable.
  bool TryEvictFrame(Frame& frame, LoopIndex loop);

  // The caller of the next three holds the frame's latch exclusively.
  // Sets the page of a frame that has none.
  void StorePage(Frame& frame, const Page& page);
  // Lets the frame's page grow by `added_bytes`, which may move it.
  void ReserveBytes(Frame& frame, size_t added_bytes);
  // The same, for a record of the commit in Frame::commit_lsn. The frame leaves once that is durable, unless it is in
  // use again.
  void PrepareChange(Frame& frame, size_t added_bytes, LoopIndex loop);
  // Call after all the records of a commit, with no latch held.
  void FinishCommit(LoopIndex loop);

 private:
  struct LoopState {
    std::vector<Frame*> free_frames;
    // In the order of their commits, with the LSN of each.
    std::deque<std::pair<Frame*, Lsn>> committed_frames;
    // How many of those remained when FinishCommit last evicted the others.
    size_t undurable_count = 0;
    // For other loops: their number, and the last LSN.
    alignas(kCacheLineBytes) std::atomic<size_t> committed_count = 0;
    std::atomic<Lsn> last_commit_lsn;
  };

  [[nodiscard]] PartialPageBlock& GetBlock(const Frame& frame) const { return blocks_[&frame - frames_.data()]; }
  // The size of the frame's page on the heap, or zero if that is in its block.
  [[nodiscard]] size_t GetHeapBytes(const Frame& frame) const;
  // Makes a new allocation the frame's page, and copies `page` there.
  void MoveToHeap(Frame& frame, const Page& page, size_t heap_bytes);
  void FreeHeapPage(Frame& frame);
  void EvictDurableFrames(LoopIndex loop);
  void RefillFreeFrames(LoopIndex loop);
  void InitializeFrames(std::vector<Frame*>& frames);
  // Advances the clock, and returns how many of the frames that it has passed are busy. Unless `is_forced`, those that
  // await a change count as busy.
  size_t SweepFrames(LoopIndex loop, bool is_forced);
  bool TryEvictFrame(Frame& frame, Lsn durable_lsn, LoopIndex loop);

  const std::span<Frame> frames_;
  const MappedArray<PartialPageBlock>& blocks_;
  // Frames move between a loop's list and the shared one in batches of this size.
  const size_t batch_count_;
  PageTable& table_;
  ReaderSlots& reader_slots_;
  SnapshotManager& snapshots_;
  LoopRegistry& loops_;
  PerLoop<LoopState> states_;
  // Increased under `lock_`.
  std::atomic<size_t> initialized_count_ = 0;
  // `heap_bytes_` exceeds the size of all frames.
  std::atomic<bool> is_heap_full_ = false;

  alignas(kCacheLineBytes) std::atomic<size_t> heap_bytes_ = 0;
  std::atomic<size_t> clock_hand_ = 0;
  SpinLock lock_;
  std::vector<Frame*> free_frames_;
};

}  // namespace hexad::engine
