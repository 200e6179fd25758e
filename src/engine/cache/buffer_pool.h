// The page cache. It holds the newest version of each page, never writes one back, and loads each at most once at a
// time. On a replica it also applies the redo stream.
//
// On the writer, a miss for one key loads only that key's cell, as a partial page (protocol/partial_page.h). Such a
// frame counts as missing for another key and for the page as a whole, which upgrades it in place: with the cell of a
// second key, or else with the whole page. Only TryLatchShared,
// TryLatchExclusive and LatchLeafShared give a partial frame. A replica's redo moves hidden cells, so it discards a
// partial frame instead of changing or upgrading it.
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
  // Unlike FindFrame, it does not miss a page that is moving to or from a compact frame.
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
  // It also awaits the upgrades that earlier prefetches have asked for. Compact frames are expanded last.
  void WaitForLoads(std::span<const PageId> page_ids, const CallContext& context);
  // LoadPage and PrefetchPage for one key of a leaf. They load the whole page if the cache should keep it.
  void LoadLeaf(PageId page_id, const CellQuery& query, const CallContext& context);
  void PrefetchLeaf(PageId page_id, const CellQuery& query, LoopIndex loop);
  // For a replica: the leaf as of `snapshot`, of which only `key` is needed. Returns null if the page is cached, should
  // be cached, or has changed since `snapshot`.
  std::shared_ptr<const Page> TryReadUncachedCell(PageId page_id, std::string_view key, Lsn snapshot,
                                                  const CallContext& context);
  // On a replica, frees the page's frame if that is partial and can be latched at once. Never suspends.
  void DiscardReplicaCell(PageId page_id);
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
  // On the writer, call after ApplyRecord for all the records of a commit, without suspending.
  void FinishCommit(Lsn commit_lsn, LoopIndex loop);

  // For a replica, whose load position the caller has already advanced to `position`. Both may suspend.
  void ApplyReplicaRedo(std::span<const RedoRecord> records, Lsn position, LoopIndex loop);
  void DiscardAllPages();

  void CollectMetrics(MetricSink& sink);

 private:
  // What a request for one cell has led to. An upgrade follows if another key of the leaf is in flight.
  enum class CellOutcome { kCell, kWholePage, kUpgrade };

  struct LoopState {
    OperationWriter undo_operations;
    // Of the commit that is being applied.
    std::vector<Frame*> committed_partial_frames;
    // Receives the reads of all compact frames. Volume::StartRead writes a page only just before its callback.
    std::unique_ptr<Page> result_page;
    // Those of its cells that have yet to enter their compact frames.
    std::vector<std::pair<Frame*, CompactCell>> arrived_cells;
    // Moving averages over the requests for one cell. The first includes the second.
    double whole_page_share = 0;
    double upgrade_share = 0;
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
  // Returns false, having freed `frame`, if the page is already cached or loading.
  bool BeginLoad(Frame& frame, PageId page_id, LoopIndex loop, Access access,
                 const std::optional<CellQuery>& query = std::nullopt);
  void StartPrefetch(PageId page_id, std::optional<CellQuery> query, LoopIndex loop, Access access);
  void StartBatchedLoad(Frame& frame, std::optional<CellQuery> query, LoopIndex loop);
  // Returns false if the cell should be read into an ordinary frame.
  bool TryStartCompactLoad(PageId page_id, const CellQuery& query, LoopIndex loop);
  void FinishCompactLoad(Frame& compact, bool is_valid, LoopIndex loop);
  void StoreArrivedCells(LoopIndex loop);
  void StoreCell(Frame& compact, CompactCell cell, LoopIndex loop);
  // Returns true if one of the pages had a compact frame.
  bool WaitForReads(std::span<const PageId> page_ids, const CallContext& context);
  // Returns the page's frame, after expanding a compact one whose cell will not do for `query`, or for the whole page.
  // If such a cell is still being read, it sets PageLoad::needs_upgrade instead.
  Frame* FindFrameToUpgrade(PageId page_id, const std::optional<CellQuery>& query, LoopIndex loop);
  // Follows the read of a cell with PageLoad::needs_upgrade.
  void StartRequestedUpgrade(PageId page_id, std::unique_ptr<OwnedCellQuery> query, const LoadWaiters& waiters,
                             LoopIndex loop);
  void RecordCellRequest(LoopIndex loop, CellOutcome outcome);
  // Moves the cells that compact frames have for these pages into ordinary frames.
  void ExpandCells(std::span<const PageId> page_ids, const CallContext& context);
  // The same for one page and the unused `frame`, which is freed if there is no such cell.
  void ExpandCell(PageId page_id, Frame& frame, LoopIndex loop);
  // Returns false if a replica's load has become stale. Never suspends.
  bool FinishLoad(Frame& frame, bool is_valid, bool has_timed_out = false);
  // Reads the page at the load position, and again if that has advanced and the first version has been collected.
  absl::Status ReadLatestPage(PageId page_id, Page& page, const CallContext& context);
  // Reads at or after the load position, outside the cache. Returns null if the read fails or the caller is cancelled.
  std::shared_ptr<Page> TryReadInBatch(PageId page_id, const std::optional<CellQuery>& query,
                                       const CallContext& context);
  // Records a miss of a leaf, and returns false if the cache should keep the whole page.
  bool ShouldReadCell(PageId page_id);
  // With a `query`, it reads only that cell if the frame has one key.
  void StartUpgrade(PageId page_id, LoopIndex loop, std::unique_ptr<OwnedCellQuery> query = nullptr);
  // Returns the page's frame, pinned, if it is partial and not already being upgraded, and otherwise null. Returns
  // nothing if the frame is latched exclusively. Never suspends.
  std::optional<Frame*> TryBeginUpgrade(PageId page_id, LoopIndex loop,
                                        const std::optional<CellQuery>& query = std::nullopt);
  absl::Status UpgradeFrame(PageId page_id, const CallContext& context);
  // These three are for a frame from TryBeginUpgrade. A prefetch tries a batched read first, of `query` if there is
  // one.
  absl::Status CompleteUpgrade(Frame* frame, PageId page_id, const CallContext& context, bool is_prefetch,
                               const std::optional<CellQuery>& query = std::nullopt);
  bool TryAddKey(Frame& frame, PageId page_id, const Page& cell_page);
  void EndUpgrade(Frame& frame, PageId page_id, bool has_timed_out);
  void ApplyReplicaRecord(const RedoRecord& record, Lsn position, LoopIndex loop);
  // Calls `update` on the load of `page_id` under the page's lock, if that is in progress.
  template <typename Update>
  bool UpdateLoad(PageId page_id, const Update& update);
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
  // With this many loads into ordinary frames in progress, cells are read into compact ones.
  const size_t min_compact_prefetch_count_;
  UndoLog undo_log_;
  OldVersionCache old_versions_{frames_, undo_log_, snapshots_};
  MissFilter miss_filter_;
  CancelledReads cancelled_reads_;
  LoadThrottle throttle_{frames_, max_prefetch_count_};
  PerLoop<LoopState> states_;
  ApproximateCounter prefetch_count_;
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
