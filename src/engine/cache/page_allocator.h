// Hands out free pages.
//
// The bitmaps in the volume are the truth, and a commit flips the bits of the pages that it allocates or frees. This
// class only reserves, in memory, pages whose bits are clear, so a crash leaks nothing. It prefers freed pages to
// unused ones, and takes unused ones from `stripe_width` segments in turn. A free page takes almost no disk space,
// because the commit that frees it also initializes it.
#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "engine/cache/buffer_pool.h"

namespace hexad::engine {

// For the writer. Thread-safe.
class PageAllocator {
 public:
  PageAllocator(volume::Volume& volume, const EngineOptions& options, BufferPool& pool)
      : volume_(volume), options_(options), pool_(pool) {}

  // Considers only the newest segments, and starts loading the last bitmap of each, so that the first allocation takes
  // two rounds of reads for any volume. Call once, first.
  void Open(LoopIndex loop);
  // Reads one bitmap of the segments that existed at Open, to find their free pages. Returns false if none is left.
  bool DiscoverFreePages(const CallContext& context);

  // Adds up to one extent of pages to `pages`, in descending order. Returns false if the volume has to grow first.
  // Starts loading the bitmaps of the following ones, for which a commit would otherwise wait.
  bool ReserveExtent(std::vector<PageId>& pages, const CallContext& context);

  // Takes back reserved pages, and pages that a commit has freed while it still holds their bitmaps' latches.
  // Never suspends.
  void ReturnPages(std::span<const PageId> pages);

 private:
  // The current stripe and the headroom after it.
  static constexpr uint32_t kOpenedStripeCount = 4;

  struct PageRun {
    PageId first;
    uint32_t count;
  };
  struct Segment {
    [[nodiscard]] bool HasSkippedGroup() const { return first_skipped_group < end_skipped_group; }
    [[nodiscard]] bool IsGroupRead(uint32_t number) const {
      return number < read_group_count && (number < first_skipped_group || number >= end_skipped_group);
    }

    // The free pages of the groups before this one are known, except for the skipped ones.
    uint32_t read_group_count = 0;
    // Groups before the last one that has been used. Only DiscoverFreePages reads them.
    uint32_t first_skipped_group = 0;
    uint32_t end_skipped_group = 0;
    // It existed at Open, and its last used group is not known yet.
    bool needs_search = false;
    // The last group that was read had never been used, so neither have the later ones.
    bool has_unused_group = false;
    std::deque<PageRun> unused_runs;
  };

  void SkipToLastUsedGroup(SegmentId segment_id, const CallContext& context);
  void ReadBitmap(PageGroup group, const CallContext& context);
  [[nodiscard]] uint32_t GetGroupCount() const { return PageGroup::CountPerSegment(geometry_.pages_per_segment); }

  // The methods below need `mutex_`.
  // The bitmaps that the next extents of the current stripe will need.
  [[nodiscard]] std::vector<PageId> ListNextBitmaps() const;
  void AddNewSegments();
  void RequestGrowth();
  void AddFreedPage(PageId page);
  void TakePages(std::deque<PageRun>& runs, std::vector<PageId>& pages) const;
  [[nodiscard]] bool IsExhausted(const Segment& segment) const;
  [[nodiscard]] uint64_t CountUnusedPages(const Segment& segment) const;

  volume::Volume& volume_;
  const EngineOptions& options_;
  BufferPool& pool_;
  volume::VolumeGeometry geometry_;

  std::mutex mutex_;
  std::deque<Segment> segments_;
  // The segments that may have unused pages. The first `stripe_width` of them are the current stripe.
  std::vector<SegmentId> open_segments_;
  size_t extent_count_ = 0;
  std::deque<PageRun> freed_runs_;
  SegmentId discovery_segment_ = 0;
  SegmentId discovery_end_segment_ = 0;
};

}  // namespace hexad::engine
