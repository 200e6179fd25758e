// One attempt to change several pages atomically.
//
// A planner latches pages and describes their changes as redo, without touching them. Publish then appends the redo
// and applies it. Until then the attempt can be abandoned at no cost, which is how it deals with whatever would
// otherwise make it suspend under a latch: it throws AttemptFailure, and the Committer waits and starts again.
//
// Latches are taken in one order, so attempts cannot deadlock: tree nodes by (level, tree, key), then bitmaps by page
// id, then the format page.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "engine/cache/page_allocator.h"
#include "runtime/probe.h"

namespace hexad::engine {

struct AttemptFailure {
  // Another thread has held a latch for long.
  bool is_contended = false;
  std::vector<PageId> missing_pages;
  // Free pages that the commit would create, and whose former contents are being read.
  std::vector<PageId> loading_pages;
  // The reserve had fewer pages or frames than this.
  size_t required_page_count = 0;
};

// What a loop keeps ready for the pages that its commits create.
struct PageReserve {
  std::vector<PageId> page_ids;
  std::vector<Frame*> frames;
};

// Reused by all commits of one loop. Nothing here suspends.
class AtomicWrite {
 public:
  AtomicWrite(volume::Volume& volume, SnapshotManager& snapshots, BufferPool& pool, PageAllocator& allocator,
              LoopIndex loop)
      : volume_(volume), snapshots_(snapshots), pool_(pool), allocator_(allocator), loop_(loop) {}

  [[nodiscard]] LoopIndex GetLoop() const { return loop_; }
  PageReserve& GetReserve() { return reserve_; }

  // Every latched page must then be given to exactly one of AddRecord, FreeLatchedPage and ReleaseLatch.
  Frame& LatchPage(PageId page_id);
  void AdoptLatch(Frame& frame) { latched_frames_.push_back(&frame); }
  void ReleaseLatch(Frame& frame);
  // For a page that no other commit changes.
  SharedLatch ReadPage(PageId page_id);

  // Called between attempts to take a latch.
  void WaitForLatch(SpinWait& spin_wait) const;
  [[noreturn]] static void FailWithMiss(PageId page_id) { throw AttemptFailure{.missing_pages = {page_id}}; }
  // Counts a partial frame as a miss. The caller holds its latch.
  static void RequireWholePage(const Frame& frame) {
    if (!IsPartialPage(*frame.page)) return;
    RecordProbe("engine.commit_needs_whole_page");
    FailWithMiss(frame.GetPageId());
  }

  // Keeps the redo of a large commit from being copied each time its buffer grows.
  void ReserveRedo(size_t byte_count) { redo_.ReserveOperations(byte_count); }
  void AddRecord(Frame& frame, std::string_view operations);
  // `operations` must initialize the page.
  PageId CreatePage(std::string_view operations);
  void FreePage(PageId page_id) { freed_pages_.push_back(page_id); }
  void FreeLatchedPage(Frame& frame);
  // Marks the commit as one that changes the catalog or the set of trees.
  void MarkSchemaChange() { is_schema_change_ = true; }

  // Returns the last LSN, or Lsn() if there are no records. Calls `check_redo`, which may throw, and cannot fail after
  // that.
  Lsn Publish(absl::FunctionRef<void(const RedoTransaction&)> check_redo);
  void Abandon();

 private:
  struct NewPage {
    PageId page_id;
    size_t record_index;
    // It took a frame from the reserve, instead of the one that still held its previous contents.
    bool has_reserved_frame = false;
  };

  void LatchNewPages();
  // Adds the page to `failure` instead, if it is being read or has a partial frame that must stay.
  void LatchNewPage(NewPage& page, AttemptFailure& failure);
  void UpdateBitmaps();
  void UpdateBitmap(PageGroup group, std::span<const std::pair<PageId, bool>> changes);
  void DiscardFreedPages();
  // `operations` are those of the records that have frames.
  void ApplyRecords(std::string_view operations, Lsn first_lsn, Lsn last_lsn);
  void Clear();

  volume::Volume& volume_;
  SnapshotManager& snapshots_;
  BufferPool& pool_;
  PageAllocator& allocator_;
  const LoopIndex loop_;
  PageReserve reserve_;

  RedoTransaction redo_;
  // Parallel to the entries of `redo_`, except the last ones, which discard the freed pages.
  std::vector<Frame*> record_frames_;
  std::vector<Frame*> latched_frames_;
  std::vector<Frame*> freed_frames_;
  std::vector<NewPage> new_pages_;
  std::vector<PageId> freed_pages_;
  bool is_schema_change_ = false;

  // Each page with the new value of its bit.
  std::vector<std::pair<PageId, bool>> bitmap_changes_;
  std::string operations_;
  std::string bitmap_bytes_;
};

}  // namespace hexad::engine
