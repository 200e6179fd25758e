#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <span>

#include "storage/copy/copy_store.h"
#include "storage/pages/page_cache.h"

namespace hexad::storage {

// Redo above the copies' bases, measured as the memory that it takes or would take.
struct Backlog {
  uint64_t total_bytes = 0;
  // Can be materialized now. Only this part slows the writer down, because only this part drains by itself.
  uint64_t materializable_bytes = 0;
  // Durable, but above the minimum read point.
  uint64_t held_bytes = 0;
};

// Turns redo into stored pages, cleans page files, and tells the append streams when to slow down. It schedules on
// the main loop, and computes on the background loop.
//
// It materializes one whole copy at a time, the one with the largest backlog, and as late as memory allows. The
// copies therefore fall out of phase, and each accumulates about twice its share of the memory between writes.
// Pages are written only a little faster than redo arrives, because a burst of writes delays the WAL's.
class Materializer {
 public:
  Materializer(CopyStore& store, PageCache& cache, const StorageOptions& options, EventLoop& background_loop);

  void Start();

  // These reflect the last maintenance period.
  [[nodiscard]] const Backlog& GetBacklog() const { return backlog_; }
  [[nodiscard]] uint32_t GetHeldPercent() const;
  [[nodiscard]] Duration GetAcknowledgementDelay() const;
  // While true, new chunks are to be discarded.
  [[nodiscard]] bool IsOverloaded() const;

 private:
  // Changes the images of pages[first_index] and onward. Appends the pages for which that fails to `damaged_pages`,
  // and clears the images that need not be written.
  using TransformImages = std::function<void(size_t first_index, StoredImages& batch)>;

  void RunMaintenance();
  void MeasureBacklog();
  void MeasureDiskSpace();
  void MeasureRedoRate();
  [[nodiscard]] double GetPressure() const;
  void UpdatePace();

  void RunJobs();
  [[nodiscard]] Lsn GetTargetLsn(const SegmentCopy& copy) const;
  [[nodiscard]] CopyPointer SelectCopyToMaterialize() const;
  [[nodiscard]] CopyPointer SelectCopyToClean() const;
  // These return false if they have committed nothing.
  bool MaterializeCopy(SegmentCopy& copy);
  bool CleanCopy(SegmentCopy& copy);
  // Writes new images of `pages` on the background loop, and commits them with `base` unless one is damaged. If space
  // runs out, it commits the images so far and keeps the base, so that cleaning can free their predecessors.
  bool RewritePages(SegmentCopy& copy, std::span<const PageIndex> pages, Lsn base, SpaceUse space_use,
                    const TransformImages& transform);

  CopyStore& store_;
  PageCache& cache_;
  const StorageOptions& options_;
  EventLoop& background_loop_;
  Backlog backlog_;
  uint64_t received_redo_bytes_ = 0;
  // No redo arrived in the last maintenance period, so there are no commits to yield to.
  bool is_idle_ = true;
  // A moving average.
  double redo_bytes_per_second_ = 0;
  // In the latest materialization.
  double redo_bytes_per_page_ = kPageBytes;
  // Read by the background loop.
  std::atomic<Duration> page_interval_{};
  std::atomic<Duration> sort_pause_{};
  Event measurement_event_;
};

}  // namespace hexad::storage
