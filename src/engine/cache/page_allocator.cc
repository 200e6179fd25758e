#include "engine/cache/page_allocator.h"

#include <algorithm>

#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// Bitmaps are loaded this many extents ahead, and at most one for this many frames, so that they stay until their use.
constexpr size_t kMaxPrefetchedExtentCount = 32;
constexpr size_t kFramesPerPrefetchedExtent = 256;

}  // namespace

void PageAllocator::Open(LoopIndex loop) {
  std::unique_lock lock(mutex_);
  geometry_ = volume_.GetGeometry();
  HEXAD_CHECK(geometry_.pages_per_segment > kFirstAllocatableIndex && geometry_.stripe_width > 0);
  discovery_end_segment_ = volume_.GetSegmentCount();
  segments_.resize(discovery_end_segment_ -
                   std::min(discovery_end_segment_, kOpenedStripeCount * geometry_.stripe_width));
  AddNewSegments();
  if (GetGroupCount() == 1) return;
  const std::vector<SegmentId> opened_segments = open_segments_;
  for (const SegmentId segment : opened_segments) segments_[segment].needs_search = true;
  lock.unlock();
  for (const SegmentId segment : opened_segments) {
    pool_.PrefetchPage(PageGroup{segment, GetGroupCount() - 1}.GetBitmapPage(), loop);
  }
}

bool PageAllocator::DiscoverFreePages(const CallContext& context) {
  std::unique_lock lock(mutex_);
  for (; discovery_segment_ < discovery_end_segment_; ++discovery_segment_) {
    const Segment& segment = segments_[discovery_segment_];
    if (segment.HasSkippedGroup() || (!segment.has_unused_group && segment.read_group_count < GetGroupCount())) {
      const PageGroup group{discovery_segment_,
                            segment.HasSkippedGroup() ? segment.first_skipped_group : segment.read_group_count};
      lock.unlock();
      ReadBitmap(group, context);
      return true;
    }
    const auto position = std::ranges::lower_bound(open_segments_, discovery_segment_);
    if (!IsExhausted(segment) && (position == open_segments_.end() || *position != discovery_segment_)) {
      open_segments_.insert(position, discovery_segment_);
    }
  }
  return false;
}

bool PageAllocator::ReserveExtent(std::vector<PageId>& pages, const CallContext& context) {
  std::unique_lock lock(mutex_);
  while (freed_runs_.empty()) {
    AddNewSegments();
    if (open_segments_.empty()) {
      RecordProbe("engine.no_free_pages");
      RequestGrowth();
      return false;
    }
    const auto position =
        open_segments_.begin() + extent_count_ % std::min<size_t>(open_segments_.size(), geometry_.stripe_width);
    Segment& segment = segments_[*position];
    if (IsExhausted(segment)) {
      open_segments_.erase(position);
    } else if (segment.unused_runs.empty()) {
      const PageGroup group{*position, segment.read_group_count};
      const bool needs_search = segment.needs_search;
      lock.unlock();
      needs_search ? SkipToLastUsedGroup(group.segment, context) : ReadBitmap(group, context);
      lock.lock();
    } else {
      const std::vector<PageId> bitmaps = ListNextBitmaps();
      TakePages(segment.unused_runs, pages);
      ++extent_count_;
      RequestGrowth();
      lock.unlock();
      for (const PageId bitmap : bitmaps) pool_.PrefetchPage(bitmap, context.loop);
      return true;
    }
  }
  TakePages(freed_runs_, pages);
  return true;
}

void PageAllocator::ReturnPages(std::span<const PageId> pages) {
  const std::scoped_lock lock(mutex_);
  for (const PageId page : pages) {
    // Otherwise ReadBitmap will find the page.
    if (page.segment < segments_.size() &&
        segments_[page.segment].IsGroupRead(PageGroup::FindContaining(page).number)) {
      AddFreedPage(page);
    }
  }
}

// A full segment, whose last bitmap Open has requested, needs no further read.
void PageAllocator::SkipToLastUsedGroup(SegmentId segment_id, const CallContext& context) {
  const auto is_unused = [&](uint32_t number) {
    return pool_.LatchShared(PageGroup{segment_id, number}.GetBitmapPage(), context).GetPage().lsn == Lsn();
  };
  uint32_t last_used_group = GetGroupCount() - 1;
  // ListNextBitmaps has the second group, which saves reading all the others of a new segment.
  if (pool_.FindFrame(PageGroup{segment_id, 1}.GetBitmapPage()) != nullptr && is_unused(1)) {
    last_used_group = 0;
  } else if (is_unused(last_used_group)) {
    for (uint32_t number = 0; number < last_used_group; ++number) {
      pool_.PrefetchPage(PageGroup{segment_id, number}.GetBitmapPage(), context.loop);
    }
    while (last_used_group > 0 && is_unused(last_used_group)) --last_used_group;
  }
  const std::scoped_lock lock(mutex_);
  Segment& segment = segments_[segment_id];
  if (!std::exchange(segment.needs_search, false) || segment.read_group_count >= last_used_group) return;
  segment.first_skipped_group = std::exchange(segment.read_group_count, last_used_group);
  segment.end_skipped_group = last_used_group;
}

void PageAllocator::ReadBitmap(PageGroup group, const CallContext& context) {
  const SharedLatch latch = pool_.LatchShared(group.GetBitmapPage(), context);
  const Page& bitmap = latch.GetPage();
  const std::scoped_lock lock(mutex_);
  Segment& segment = segments_[group.segment];
  const bool is_unused = bitmap.lsn == Lsn();
  if (segment.HasSkippedGroup() && segment.first_skipped_group == group.number) {
    ++segment.first_skipped_group;
  } else if (segment.read_group_count == group.number) {
    ++segment.read_group_count;
    segment.has_unused_group = is_unused;
  } else {
    return;
  }

  const PageIndex first_index = group.GetFirstAllocatableIndex();
  const PageIndex end_index = group.GetEndIndex(geometry_.pages_per_segment);
  PageIndex unused_index = is_unused ? first_index : end_index;
  while (unused_index > first_index && !IsAllocated(bitmap, unused_index - 1)) --unused_index;
  for (PageIndex index = first_index; index < unused_index; ++index) {
    if (!IsAllocated(bitmap, index)) AddFreedPage({group.segment, index});
  }
  if (unused_index < end_index)
    segment.unused_runs.push_back({{group.segment, unused_index}, end_index - unused_index});
}

std::vector<PageId> PageAllocator::ListNextBitmaps() const {
  const size_t stripe_width = std::min<size_t>(open_segments_.size(), geometry_.stripe_width);
  const size_t extent_count = std::min(
      {stripe_width, kMaxPrefetchedExtentCount, pool_.GetFrames().GetFrameCount() / kFramesPerPrefetchedExtent});
  std::vector<PageId> bitmaps;
  for (size_t offset = 0; offset < extent_count; ++offset) {
    const SegmentId segment_id = open_segments_[(extent_count_ + offset) % stripe_width];
    const Segment& segment = segments_[segment_id];
    if (IsExhausted(segment)) continue;
    if (!segment.unused_runs.empty()) {
      bitmaps.push_back(PageGroup::FindContaining(segment.unused_runs.front().first).GetBitmapPage());
      continue;
    }
    bitmaps.push_back(PageGroup{segment_id, segment.read_group_count}.GetBitmapPage());
    if (segment.needs_search) bitmaps.push_back(PageGroup{segment_id, 1}.GetBitmapPage());
  }
  return bitmaps;
}

void PageAllocator::AddNewSegments() {
  for (SegmentId segment = segments_.size(); segment < volume_.GetSegmentCount(); ++segment) {
    segments_.emplace_back();
    open_segments_.push_back(segment);
  }
}

void PageAllocator::RequestGrowth() {
  const uint32_t segment_count = segments_.size();
  if (segment_count < geometry_.stripe_width) {
    volume_.RequestSegments(geometry_.stripe_width);
    return;
  }
  const uint64_t stripe_page_count = uint64_t{geometry_.stripe_width} * geometry_.pages_per_segment;
  const uint64_t headroom_page_count =
      std::min<uint64_t>(options_.allocation_headroom_bytes / kPageBytes, 2 * stripe_page_count);
  uint64_t unused_page_count = 0;
  for (const SegmentId segment : open_segments_) {
    unused_page_count += CountUnusedPages(segments_[segment]);
    if (unused_page_count > headroom_page_count) return;
  }
  volume_.RequestSegments(segment_count + geometry_.stripe_width);
}

void PageAllocator::AddFreedPage(PageId page) {
  if (!freed_runs_.empty()) {
    PageRun& last_run = freed_runs_.back();
    if (page == PageId{last_run.first.segment, last_run.first.index + last_run.count}) {
      ++last_run.count;
      return;
    }
  }
  freed_runs_.push_back({page, 1});
}

void PageAllocator::TakePages(std::deque<PageRun>& runs, std::vector<PageId>& pages) const {
  const size_t old_page_count = pages.size();
  while (!runs.empty() && pages.size() < old_page_count + options_.extent_page_count) {
    PageRun& run = runs.front();
    pages.push_back(run.first);
    ++run.first.index;
    if (--run.count == 0) runs.pop_front();
  }
  std::reverse(pages.begin() + old_page_count, pages.end());
}

bool PageAllocator::IsExhausted(const Segment& segment) const {
  return segment.unused_runs.empty() && segment.read_group_count == GetGroupCount();
}

// Counts the groups that have not been read as unused.
uint64_t PageAllocator::CountUnusedPages(const Segment& segment) const {
  uint64_t count = geometry_.pages_per_segment -
                   std::min<uint64_t>(geometry_.pages_per_segment, uint64_t{segment.read_group_count} * kPagesPerGroup);
  for (const PageRun& run : segment.unused_runs) count += run.count;
  return count;
}

}  // namespace hexad::engine
