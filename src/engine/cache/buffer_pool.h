// The page cache. It holds the newest version of each page, never writes one back, and loads each at most once at a
// time. On a replica it also applies the redo stream.
//
// A miss for one key loads only that key's cell, into a partial frame (cache/partial_frames.h). Such a frame counts as
// missing for another key and for the page as a whole. On the writer, the cells of further keys join it, and an upgrade
// replaces it with a frame that has the whole page. Only TryLatchShared, TryLatchExclusive and LatchLeafShared give a
// partial frame. A replica's redo moves hidden cells, so it discards a partial frame instead of changing or upgrading
// it.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "engine/cache/cancelled_reads.h"
#include "engine/cache/frame_pool.h"
#include "engine/cache/load_throttle.h"
#include "engine/cache/miss_filter.h"
#include "engine/cache/old_version_cache.h"
#include "engine/cache/page_load.h"
#include "engine/cache/undo_log.h"
#include "engine/engine.h"
#include "protocol/operation_writer.h"
#include "runtime/synchronization.h"

namespace hexad::engine {

// Paces the retries of a fiber that holds no latch: it spins at first, and then suspends.
class FiberBackoff {
 public:
  void Wait();
  void Suspend();

 private:
  SpinWait spin_;
  uint32_t suspension_count_ = 0;
};

// Thread-safe. Methods that take a CallContext may suspend and throw Error.
class BufferPool {
 public:
  BufferPool(Environment& environment, volume::Volume& volume, const EngineOptions& options, SnapshotManager& snapshots,
             LoopRegistry& loops);

  FramePool& GetFrames() { return frames_; }
  OldVersionCache& GetOldVersions() { return old_versions_; }
  // How many pages a reader should load ahead of need.
  [[nodiscard]] size_t GetReadAheadCount() const { return read_ahead_count_; }

  [[nodiscard]] Duration GetReadTimeout() const { return read_timeout_; }

  // Changes whenever `loop` starts a read from the volume.
  uint64_t GetReadCount(LoopIndex loop) {
    const LoopState& state = states_[loop];
    return state.load_count.GetValue() + state.cell_read_count.GetValue() + state.old_version_read_count.GetValue();
  }
  // How many more frames ReserveLoads would admit at once.
  size_t GetSpareFrameCount() { return throttle_.GetSpareFrameCount(); }

  Frame* FindFrame(PageId page_id) { return frames_.GetTable().FindFrame(page_id); }
  // Unlike FindFrame, it does not miss a page that is moving from a partial frame to a whole one.
  Frame* FindFrameExactly(PageId page_id) {
    const std::unique_lock lock = frames_.GetTable().LockPage(page_id);
    return FindFrame(page_id);
  }

  SharedLatch TryLatchShared(Frame& frame, PageId page_id, LoopIndex loop, Access access = Access::kNormal) {
    SharedLatch latch(frame, page_id, frames_.GetReaderSlots().GetSlot(loop));
    if (latch && access == Access::kNormal) {
      frame.RaiseUsage(GetLevel(*frame.page) > 0 ? Frame::kInnerUsage : Frame::kLeafUsage);
    }
    return latch;
  }

  // Fails if the frame is latched exclusively or does not hold `page_id`.
  bool TryLatchExclusive(Frame& frame, PageId page_id);

  // Loads the page if necessary.
  SharedLatch LatchShared(PageId page_id, const CallContext& context, Access access = Access::kNormal);

  // The same for a leaf, of which only `key` is needed.
  SharedLatch LatchLeafShared(PageId page_id, std::string_view key, const CallContext& context);
  // True if `frame` is partial for another key. A frame that cannot be latched at once gives false.
  bool LacksKey(Frame& frame, PageId page_id, std::string_view key, LoopIndex loop);

  // Loads the page, or waits for the load in progress. The page may be evicted again at any time.
  void LoadPage(PageId page_id, const CallContext& context, Access access = Access::kNormal);
  // Starts loading the page unless it is cached or too many loads are in progress. Never suspends.
  void PrefetchPage(PageId page_id, LoopIndex loop, Access access = Access::kNormal);
  // Suspends until the loads of these pages that are in progress have ended. Throws 58030 if one of them timed out.
  void WaitForLoads(std::span<const PageId> page_ids, const CallContext& context);
  // LoadPage and PrefetchPage for one key of a leaf. They load the whole page if the cache should keep it.
  void LoadLeaf(PageId page_id, const CellQuery& query, const CallContext& context);
  void PrefetchLeaf(PageId page_id, const CellQuery& query, LoopIndex loop);
  // For a replica: the leaf as of `snapshot`, of which only `key` is needed. Returns null if the page is cached, should
  // be cached, or has changed since `snapshot`.
  std::shared_ptr<const Page> TryReadUncachedCell(PageId page_id, std::string_view key, Lsn snapshot,
                                                  const CallContext& context);
  // On a replica, frees the page's frame if that is partial and can be latched at once. Never suspends.
  void DiscardReplicaCell(PageId page_id, LoopIndex loop);
  // Hold `result` while loading a transaction's pages. Suspends, so that under overload transactions load all their
  // pages at once, in turn. Loading them one by one takes so long that the first are evicted.
  void ReserveLoads(LoadCount count, const CallContext& context, std::optional<LoadThrottle::Reservation>& result,
                    LoadThrottle::Priority priority = LoadThrottle::Priority::kNormal);

  // Sets `result` to the page in `latch` as of `snapshot`, if the undo log reaches that far. Releases `latch`.
  bool TryRollBackPage(SharedLatch& latch, Lsn snapshot, LoopIndex loop, Page& result);
  // Reads the page as of `snapshot` from the volume, without caching it.
  void ReadStoredVersion(PageId page_id, Lsn snapshot, const CallContext& context, Page& result);

  // Makes the unused frame `frame` the cache's entry for `page_id`, unless it has one.
  bool TryInsertFrame(Frame& frame, PageId page_id);

  // Applies a record of the transaction that ends at `commit_lsn`. The caller holds the frame's latch exclusively.
  void ApplyRecord(Frame& frame, const RedoRecord& record, Lsn commit_lsn, LoopIndex loop);

  // For a replica, whose load position the caller has already advanced to `position`. Both may suspend.
  void ApplyReplicaRedo(std::span<const RedoRecord> records, Lsn position, LoopIndex loop);
  void DiscardAllPages();

  void CollectMetrics(MetricSink& sink);

 private:
  struct LoopState {
    // For the callbacks of cell reads.
    BufferPool* pool = nullptr;
    LoopIndex loop = 0;
    OperationWriter undo_operations;
    // Receives all cell reads. Volume::StartRead writes a page only just before its callback.
    std::unique_ptr<Page> result_page;
    // The loads whose cells have yet to enter their frames, and their partial pages, one after another.
    std::vector<PageLoad*> arrived_loads;
    std::vector<uint64_t> arrived_pages;
    // Moving averages over the requests for one cell: the frames of each kind that one takes.
    FrameDemand cell_demand{.partial_count = 1};
    LoopCounter load_count;
    LoopCounter cell_read_count;
    LoopCounter upgrade_count;
    LoopCounter load_wait_count;
    LoopCounter load_wait_us;
    LoopCounter admission_wait_us;
    LoopCounter rollback_count;
    LoopCounter old_version_read_count;
  };

  Frame& AllocateFrame(const CallContext& context);
  // Starts a load into the unused `frame`, or adds one to the page's partial frame. Returns null if neither is needed
  // or possible. `frame` is partial if there is a `query`, and is freed unless the load uses it.
  PageLoad* BeginLoad(Frame& frame, PageId page_id, LoopIndex loop, Access access,
                      const std::optional<CellQuery>& query = std::nullopt);
  // True if `frame` is partial, and should get a load of the cell or, without `key_hash`, of the whole page. Needs
  // PageTable::LockPage.
  [[nodiscard]] bool AcceptsLoad(const Frame& frame, std::optional<size_t> key_hash) const;
  // True if the page has no frame, or one that accepts a load of the whole page. Discards a replica's partial frame.
  bool NeedsPageLoad(PageId page_id, LoopIndex loop);
  // Neither suspends. The second returns false if it has found no partial frame to use.
  void StartPageLoad(PageId page_id, LoopIndex loop, Access access);
  bool TryStartCellLoad(PageId page_id, const CellQuery& query, LoopIndex loop);
  void RecordCellRequest(LoopIndex loop, FrameDemand demand);
  void ReceiveCell(PageLoad& load, bool is_valid, LoopIndex loop);
  void StoreArrivedCells(LoopIndex loop);
  // The next four are for a load of a partial frame. If that has no cell yet, the loads share its latch.
  // Returns the page's lock, having latched the frame unless `load` is superseded. Without the latch it returns no
  // lock.
  std::unique_lock<SpinLock> TryLatchForResult(PageLoad& load);
  // Both return false if the frame's latch is held. Otherwise the first leaves it to the caller to end `load`.
  bool TryStoreCell(PageLoad& load, const Page& cell_page);
  bool TryUpgradeFrame(PageLoad& load);
  void AbandonPartialLoad(PageLoad& load, bool has_timed_out);
  // Ends a load of the whole page. Returns as FinishLoad does. Never suspends.
  bool FinishPageLoad(PageLoad& load, bool is_valid, bool has_timed_out = false);
  // Returns false if a replica's load has become stale. Never suspends.
  bool FinishLoad(Frame& frame, bool is_valid, bool has_timed_out = false);
  // Reads the page at the load position, and again if that has advanced and the first version has been collected.
  absl::Status ReadLatestPage(PageId page_id, Page& page, const CallContext& context);
  // Records a miss of a leaf, and returns false if the cache should keep the whole page.
  bool ShouldReadCell(PageId page_id);
  void ApplyReplicaRecord(const RedoRecord& record, Lsn position, LoopIndex loop);
  void DiscardPage(Frame& frame);
  // Calls `update` on each load of `page_id` under the page's lock. Returns false if none is in progress.
  template <typename Update>
  bool UpdateLoads(PageId page_id, const Update& update);
  // Volume::ReadPage. Returns DeadlineExceeded after the page read timeout, and Cancelled if the caller is interrupted
  // or past its deadline.
  absl::Status ReadStoredPage(PageId page_id, Lsn snapshot, Page& page, const CallContext& context);
  absl::Status RunReadAttempt(PageId page_id, Lsn snapshot, Page& page, const CallContext& context, TimePoint deadline);

  Environment& environment_;
  volume::Volume& volume_;
  const Duration read_timeout_;
  SnapshotManager& snapshots_;
  LoopRegistry& loops_;
  FramePool frames_;
  const size_t read_ahead_count_;
  const size_t max_prefetch_count_;
  UndoLog undo_log_;
  OldVersionCache old_versions_{frames_, undo_log_, snapshots_};
  MissFilter miss_filter_;
  CancelledReads cancelled_reads_;
  LoadThrottle throttle_{frames_, max_prefetch_count_};
  PerLoop<LoopState> states_;
  // Batched loads in progress: of whole pages, and of cells.
  ApproximateCounter prefetch_count_;
  ApproximateCounter cell_load_count_;
};

// Keeps a window of loads in progress ahead of a reader that goes through a list of pages in order. For one fiber.
class ReadAhead {
 public:
  ReadAhead(BufferPool& pool, LoopIndex loop, Access access) : pool_(pool), loop_(loop), access_(access) {}

  // Call before reading `pages[index]`. Index 0 starts a new list.
  void PrefetchAfter(std::span<const PageId> pages, size_t index) {
    const size_t window_end = std::min(pages.size(), index + 1 + pool_.GetReadAheadCount());
    if (index == 0 || next_index_ <= index) next_index_ = index + 1;
    for (; next_index_ < window_end; ++next_index_) pool_.PrefetchPage(pages[next_index_], loop_, access_);
  }

 private:
  BufferPool& pool_;
  LoopIndex loop_;
  Access access_;
  size_t next_index_ = 0;
};

}  // namespace hexad::engine
