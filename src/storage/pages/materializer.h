#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <span>

#include "storage/copy/copy_store.h"
#include "storage/pages/cleaning_policy.h"
#include "storage/pages/page_cache.h"

namespace hexad::storage {

// Redo above the copies' page bases, measured as the memory that it takes or would take.
struct Backlog {
  uint64_t total_bytes = 0;
  // Can be materialized now. Only this part slows the writer down, because only this part drains by itself.
  uint64_t materializable_bytes = 0;
  // Durable, but above the minimum read point.
  uint64_t held_bytes = 0;
};

// Since the process started.
struct MaterializerCounters {
  // Stored images that materialization and cleaning have read.
  uint64_t page_read_count = 0;
  // Pages that cleaning has written again.
  uint64_t cleaned_page_count = 0;
};

// Turns redo into stored pages, cleans page files, and tells the append streams when to slow down. It schedules on
// the main loop, and computes on the background loop.
//
// It materializes one whole copy at a time, the one with the largest backlog, and as late as memory allows: meanwhile
// DeltaWriter takes sparse redo out of the WAL. The
// copies therefore fall out of phase, and each accumulates about twice its share of the memory between writes.
// Pages are written only a little faster than the arriving redo and the cleaning that it causes require, because a
// burst delays the WAL's writes and the servers' reads. See journal/decisions/materialization.md.
// On a nearly full disk it instead materializes the oldest redo first, in steps that each free WAL files.
class Materializer {
 public:
  // `has_writer` returns true while a writer is connected, which could release held redo.
  Materializer(
      CopyStore& store, PageCache& cache, const StorageOptions& options, EventLoop& background_loop,
      std::function<bool()> has_writer = [] { return false; });

  void Start();

  [[nodiscard]] const MaterializerCounters& GetCounters() const { return counters_; }
  // These reflect the last maintenance period.
  [[nodiscard]] const Backlog& GetBacklog() const { return backlog_; }
  // The share of the redo memory that is held. A node that has no disk space for a long snapshot reports more, up to
  // kMaxHeldPercent, and 100 if that redo keeps it from fetching chunks.
  [[nodiscard]] uint32_t GetHeldPercent() const;
  // See AppendReply.requests_pin.
  [[nodiscard]] bool ShouldRequestPin() const { return should_request_pin_; }
  [[nodiscard]] const pb::HeldSpaceLevels& GetHeldSpaceLevels() const { return held_space_levels_; }
  [[nodiscard]] Duration GetAcknowledgementDelay() const;
  // While true, new chunks are to be discarded.
  [[nodiscard]] bool IsOverloaded() const;
  // While true, the backlog is materialized at once, and no chunks are to be fetched: their pages might not fit.
  [[nodiscard]] bool IsBacklogAtDiskLimit() const;

 private:
  // Changes the images of pages[first_index] and onward. Appends the pages for which that fails to `damaged_pages`,
  // and clears the images that need not be written.
  using TransformImages = std::function<void(size_t first_index, StoredImages& batch)>;

  void RunMaintenance();
  void MeasureBacklog();
  void MeasureDiskSpace();
  // Returns the number of maintenance periods that it has waited.
  int WaitForMeasurement();
  void MeasureRedoRate(int period_count);
  // Frees the pinned pages that no snapshot needs, and those of the oldest snapshot while they exceed their quota.
  void LimitPinnedPages();
  void ExpireSnapshots(Lsn last_lsn);
  // The pinned snapshots above `expired_lsn_`.
  [[nodiscard]] PinnedSnapshots ListKeptSnapshots() const;
  // Frees the pinned pages that were stored for snapshots below all of those.
  void DropUnusedPinnedPages();
  [[nodiscard]] double GetPressure() const;
  [[nodiscard]] bool HasSpaceToMaterialize(uint64_t redo_bytes) const;
  void UpdatePace();

  void RunJobs();
  [[nodiscard]] Lsn GetTargetLsn(const SegmentCopy& copy) const;
  // True if the pages of the whole backlog might not fit beside its WAL files.
  [[nodiscard]] bool ShouldMaterializeInSteps() const;
  // GetTargetLsn, or the end of the copy's next step.
  [[nodiscard]] Lsn SelectJobTarget(const SegmentCopy& copy) const;
  [[nodiscard]] CopyPointer SelectCopyWithOldestRedo() const;
  [[nodiscard]] CopyPointer SelectCopyToMaterialize() const;
  // These three return the number of pages that they have handled, which is 0 if they have committed nothing.
  size_t MaterializeCopy(SegmentCopy& copy);
  // The caller holds the PageWriteLock of `locked_copy`, unless that is null.
  size_t RunCleaningStep(const SegmentCopy* locked_copy = nullptr);
  // Cleans until the node has few enough dead images, or materialization cannot wait any longer.
  size_t CleanAfterJob(size_t materialized_page_count);
  // For each copy that keeps its redo in delta files, once in `max_redo_age`: stores the pages of FindUrgentPages.
  void StoreUrgentPages();
  void StoreUrgentPages(SegmentCopy& copy);
  // Stores the versions that pinned snapshots read of the pages that change up to `target`. Returns false if the copy's
  // pages must not advance yet. The caller holds its PageWriteLock.
  bool StorePinnedPages(SegmentCopy& copy, Lsn target);
  // The same for one snapshot, and the pages that change up to `last_lsn`.
  bool StorePinnedPages(SegmentCopy& copy, Lsn last_lsn, Lsn snapshot);
  // One step of freeing the pinned pages of an ended snapshot, after copying those that older snapshots read. Returns
  // true if it has made progress.
  bool MergePinnedPages();
  bool MergePinnedPages(SegmentCopy& copy, Lsn ended_snapshot, Lsn older_snapshot);
  // Lets an overloaded node admit redo in proportion to the pages that it has written.
  void RaiseAdmissionLimit(uint64_t materialized_redo_bytes);
  // True if a job should end at its next commit, because a transfer or repair waits for the copy's PageWriteLock.
  [[nodiscard]] bool ShouldYieldPageWriteLock(const SegmentCopy& copy) const;
  // Between two commits of a materialization of `copy`, frees its dead images before they exhaust the node.
  void CleanDuringJob(const SegmentCopy& copy);

  struct RewriteResult {
    // The first pages, which need no further call. 0 if nothing was committed.
    size_t page_count = 0;
    bool has_space = true;
  };
  // Writes new images of `pages` on the background loop, and commits them unless one is damaged. It stops after a few
  // files, or if space runs out, so that their predecessors can be freed. The page base rises to `base` with the last
  // page. With `pinned`, the images go there instead. With `pinned_source`, they come from there, and damaged ones are
  // omitted.
  RewriteResult RewritePages(SegmentCopy& copy, std::span<const PageIndex> pages, ChainPoint base, SpaceUse space_use,
                             const TransformImages& transform, PinnedPages* pinned = nullptr,
                             const PinnedPages* pinned_source = nullptr);

  CopyStore& store_;
  PageCache& cache_;
  const StorageOptions& options_;
  EventLoop& background_loop_;
  const std::function<bool()> has_writer_;
  Backlog backlog_;
  pb::HeldSpaceLevels held_space_levels_;
  uint64_t delta_quota_bytes_ = 0;
  bool should_request_pin_ = false;
  // The node keeps no pinned pages for the snapshots up to here.
  Lsn expired_lsn_;
  uint64_t received_redo_bytes_ = 0;
  // The value of ChunkLog::GetReceivedRedoBytes up to which an overloaded node admits chunks.
  uint64_t admitted_redo_limit_ = 0;
  // No redo arrived in the last few maintenance periods, so there are no commits to yield to.
  bool is_idle_ = true;
  TimePoint last_redo_time_ = GetTime();
  // A moving average.
  double redo_bytes_per_second_ = 0;
  // In the latest materialization.
  double redo_bytes_per_page_ = kPageBytes;
  // Of the latest materialization: its redo's age as a multiple of `max_redo_age`, and at least 1.
  double lateness_ = 1;
  // Decaying sums over the recent jobs.
  double recent_materialized_page_count_ = 0;
  double recent_cleaned_page_count_ = 0;
  MaterializerCounters counters_;
  // Read by the background loop.
  std::atomic<Duration> page_interval_{};
  std::atomic<Duration> sort_pause_{};
  Event measurement_event_;
};

}  // namespace hexad::storage
