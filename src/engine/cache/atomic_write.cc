#include "engine/cache/atomic_write.h"

#include <algorithm>

#include "protocol/format_version.h"
#include "protocol/redo_operations.h"
#include "runtime/arena.h"

namespace hexad::engine {
namespace {

// An attempt with more latches than this waits out a contended one, because starting again would cost more.
constexpr size_t kMaxRestartableLatchCount = 64;
constexpr size_t kMaxRetainedBytes = size_t{4} << 20;

}  // namespace

Frame& AtomicWrite::LatchPage(PageId page_id) {
  for (SpinWait spin_wait;; WaitForLatch(spin_wait)) {
    Frame* const frame = pool_.FindFrame(page_id);
    if (frame == nullptr || frame->is_loading) FailWithMiss(page_id);
    if (pool_.TryLatchExclusive(*frame, page_id)) {
      AdoptLatch(*frame);
      RequireWholePage(*frame);
      return *frame;
    }
  }
}

void AtomicWrite::ReleaseLatch(Frame& frame) {
  latched_frames_.erase(std::prev(std::find(latched_frames_.rbegin(), latched_frames_.rend(), &frame).base()));
  frame.UnlatchExclusive();
}

SharedLatch AtomicWrite::ReadPage(PageId page_id) {
  for (SpinWait spin_wait;; WaitForLatch(spin_wait)) {
    Frame* const frame = pool_.FindFrame(page_id);
    if (frame == nullptr || frame->is_loading) FailWithMiss(page_id);
    if (SharedLatch latch = pool_.TryLatchShared(*frame, page_id, loop_)) {
      RequireWholePage(*frame);
      return latch;
    }
  }
}

void AtomicWrite::WaitForLatch(SpinWait& spin_wait) const {
  if (spin_wait.IsSpinExhausted() && latched_frames_.size() <= kMaxRestartableLatchCount) {
    throw AttemptFailure{.is_contended = true};
  }
  spin_wait.Pause();
}

void AtomicWrite::AddRecord(Frame& frame, std::string_view operations) {
  redo_.AddRecord(frame.GetPageId(), frame.page->version, operations);
  record_frames_.push_back(&frame);
}

PageId AtomicWrite::CreatePage(std::string_view operations) {
  // When the reserve runs out, planning goes on with a placeholder, to learn how many pages the commit needs.
  const std::vector<PageId>& page_ids = reserve_.page_ids;
  const PageId page_id = new_pages_.size() < page_ids.size() ? page_ids.rbegin()[new_pages_.size()] : kReservedPage;
  new_pages_.push_back({page_id, record_frames_.size()});
  redo_.AddRecord(page_id, 0, operations);
  record_frames_.push_back(nullptr);
  return page_id;
}

void AtomicWrite::FreeLatchedPage(Frame& frame) {
  FreePage(frame.GetPageId());
  freed_frames_.push_back(&frame);
  ++frame.structure_version;
  frame.usage.store(0, std::memory_order_relaxed);
}

Lsn AtomicWrite::Publish(absl::FunctionRef<void(const RedoTransaction&)> check_redo) {
  if (!new_pages_.empty() || !freed_pages_.empty()) {
    LatchNewPages();
    UpdateBitmaps();
  }
  if (is_schema_change_) {
    operations_.clear();
    AppendWriteBytes(operations_, kRawDataOffset, fmt::format("{}{}", kFormatMarkerPrefix, kFormatVersion));
    AddRecord(LatchPage(kFormatPage), operations_);
  }
  HEXAD_CHECK(latched_frames_.size() == record_frames_.size() + freed_frames_.size());
  if (record_frames_.empty()) return {};

  check_redo(redo_);
  const size_t frame_operation_bytes = redo_.GetOperations().size();
  if (!freed_pages_.empty()) DiscardFreedPages();
  const Lsn first_lsn = volume_.Append(redo_);
  const Lsn last_lsn = first_lsn + (redo_.GetEntries().size() - 1);
  snapshots_.SetLastCommitLsn(loop_, last_lsn);
  if (is_schema_change_) snapshots_.SetSchemaLsn(last_lsn);
  if (!freed_pages_.empty()) allocator_.ReturnPages(freed_pages_);
  ApplyRecords(redo_.GetOperations().substr(0, frame_operation_bytes), first_lsn, last_lsn);
  for (Frame* const frame : freed_frames_) frame->UnlatchExclusive();
  reserve_.page_ids.resize(reserve_.page_ids.size() - new_pages_.size());
  Clear();
  return last_lsn;
}

void AtomicWrite::Abandon() {
  for (const NewPage& page : new_pages_) {
    if (page.has_reserved_frame) pool_.GetFrames().GetTable().RemoveFrame(*record_frames_[page.record_index]);
  }
  for (Frame* const frame : latched_frames_) {
    if (frame->GetPageId() == kReservedPage) {
      reserve_.frames.push_back(frame);
    } else {
      frame->UnlatchExclusive();
    }
  }
  Clear();
}

// A free page is outside the latch order: whoever holds its latch is not waiting for another.
void AtomicWrite::LatchNewPages() {
  if (new_pages_.size() > std::min(reserve_.page_ids.size(), reserve_.frames.size())) {
    throw AttemptFailure{.required_page_count = new_pages_.size()};
  }
  AttemptFailure failure;
  for (NewPage& page : new_pages_) LatchNewPage(page, failure);
  if (!failure.loading_pages.empty() || !failure.missing_pages.empty()) throw failure;
}

void AtomicWrite::LatchNewPage(NewPage& page, AttemptFailure& failure) {
  Frame* frame = nullptr;
  for (SpinWait spin_wait;; WaitForLatch(spin_wait)) {
    page.has_reserved_frame = pool_.TryInsertFrame(*reserve_.frames.back(), page.page_id);
    if (page.has_reserved_frame) {
      frame = reserve_.frames.back();
      reserve_.frames.pop_back();
      break;
    }
    frame = pool_.FindFrame(page.page_id);
    if (frame == nullptr) continue;
    if (frame->is_loading) return failure.loading_pages.push_back(page.page_id);
    if (frame->is_partial) {
      // The former contents are not needed, unless the attempt is abandoned while they are not durable.
      if (!pool_.GetFrames().GetPartialFrames().TryEvictFrame(*frame, loop_)) {
        return failure.missing_pages.push_back(page.page_id);
      }
      RecordProbe("engine.partial_frame_reused");
    } else if (pool_.TryLatchExclusive(*frame, page.page_id)) {
      break;
    }
  }
  AdoptLatch(*frame);
  frame->RaiseUsage(Frame::kLeafUsage);
  record_frames_[page.record_index] = frame;
}

void AtomicWrite::UpdateBitmaps() {
  bitmap_changes_.clear();
  for (const NewPage& page : new_pages_) bitmap_changes_.emplace_back(page.page_id, true);
  for (const PageId page_id : freed_pages_) bitmap_changes_.emplace_back(page_id, false);
  std::ranges::sort(bitmap_changes_);

  AttemptFailure failure;
  for (auto begin = bitmap_changes_.begin(); begin != bitmap_changes_.end();) {
    const PageGroup group = PageGroup::FindContaining(begin->first);
    const auto end = std::find_if(begin, bitmap_changes_.end(),
                                  [&](const auto& change) { return PageGroup::FindContaining(change.first) != group; });
    if (const Frame* const frame = pool_.FindFrame(group.GetBitmapPage()); frame == nullptr || frame->is_loading) {
      failure.missing_pages.push_back(group.GetBitmapPage());
    } else {
      UpdateBitmap(group, {begin, end});
    }
    begin = end;
  }
  if (!failure.missing_pages.empty()) throw failure;
}

void AtomicWrite::UpdateBitmap(PageGroup group, std::span<const std::pair<PageId, bool>> changes) {
  Frame& frame = LatchPage(group.GetBitmapPage());
  frame.RaiseUsage(Frame::kInnerUsage);
  operations_.clear();
  // One operation for each run of adjacent bytes.
  for (auto change = changes.begin(); change != changes.end();) {
    const size_t first_byte_index = GetBitmapByteIndex(change->first.index);
    bitmap_bytes_.clear();
    for (; change != changes.end(); ++change) {
      const auto& [page_id, is_allocated] = *change;
      const size_t byte_index = GetBitmapByteIndex(page_id.index);
      if (byte_index > first_byte_index + bitmap_bytes_.size()) break;
      if (byte_index == first_byte_index + bitmap_bytes_.size()) bitmap_bytes_ += GetRawData(*frame.page)[byte_index];
      HEXAD_CHECK(IsAllocated(*frame.page, page_id.index) != is_allocated, "page {} of segment {} is {} twice",
                  page_id.index, page_id.segment, is_allocated ? "allocated" : "freed");
      bitmap_bytes_.back() ^= GetBitmapMask(page_id.index);
    }
    AppendWriteBytes(operations_, kRawDataOffset + first_byte_index, bitmap_bytes_);
  }
  AddRecord(frame, operations_);
}

// An initialized page is stored in about 60 bytes. These records need no latch, and are not applied to the cache: only
// older snapshots read a freed page, and its next use initializes it again.
void AtomicWrite::DiscardFreedPages() {
  std::ranges::sort(freed_pages_);
  operations_.clear();
  AppendInitialize(operations_);
  for (const PageId page_id : freed_pages_) redo_.AddRecord(page_id, 0, operations_);
}

// In reverse, so that the pages that most commits need (bitmaps and inner nodes) are released first. Releasing a page
// early exposes nothing partial: whoever goes on to another page of this commit waits for that page's latch.
void AtomicWrite::ApplyRecords(std::string_view operations, Lsn first_lsn, Lsn last_lsn) {
  constexpr size_t kPrefetchDistance = 4;
  for (size_t index = record_frames_.size(); index-- > 0;) {
    // A large commit's pages have left the processor's cache since they were planned.
    if (index >= 3 * kPrefetchDistance) {
      pool_.GetFrames().PrefetchFrame(record_frames_[index - 3 * kPrefetchDistance]);
      PrefetchSlots(*record_frames_[index - 2 * kPrefetchDistance]->page);
      PrefetchCell(PredictNextCell(*record_frames_[index - kPrefetchDistance]->page));
    }
    const RedoTransaction::Entry& entry = redo_.GetEntries()[index];
    const RedoRecord record{.lsn = first_lsn + index,
                            .page = entry.page,
                            .page_version = entry.page_version,
                            .operations = operations.substr(operations.size() - entry.operation_bytes)};
    operations.remove_suffix(entry.operation_bytes);
    pool_.ApplyRecord(*record_frames_[index], record, last_lsn, loop_);
    record_frames_[index]->UnlatchExclusive();
  }
  pool_.GetFrames().GetPartialFrames().FinishCommit(loop_);
}

void AtomicWrite::Clear() {
  if (redo_.GetOperations().size() > kMaxRetainedBytes) {
    // Assigning an empty transaction would keep the string's capacity.
    RedoTransaction empty_redo;
    std::swap(redo_, empty_redo);
  }
  redo_.Clear();
  ClearAndShrink(record_frames_, kMaxRetainedBytes);
  ClearAndShrink(latched_frames_, kMaxRetainedBytes);
  freed_frames_.clear();
  new_pages_.clear();
  freed_pages_.clear();
  is_schema_change_ = false;
}

}  // namespace hexad::engine
