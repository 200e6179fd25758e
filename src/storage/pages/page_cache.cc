#include "storage/pages/page_cache.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "runtime/processor.h"
#include "storage/pages/page_builder.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// About 20 µs of the main loop.
constexpr size_t kMaxAdvanceRecordCount = 128;
// The header and the slots of a typical leaf.
constexpr size_t kPrefetchedBytes = 512;
// A full cache admits one miss in this many.
constexpr uint64_t kAdmissionPeriod = 8;
// The machine's memory is checked once in this many insertions, which take 8 MiB.
constexpr uint64_t kMemoryCheckPeriod = 1024;
// The cache keeps this fraction of its largest size, which bounds the free entries that an eviction skips.
constexpr size_t kMaxShrinkFactor = 16;
// AdvancePages pauses after about 0.1 ms of work: this many units, of which skipping an entry costs one.
constexpr size_t kUnitsPerPause = 16384;
constexpr size_t kUnitsPerAdvance = 128;
constexpr Duration kAdvancePause = 200us;

}  // namespace

PageCache::Lookup PageCache::FindPage(const SegmentCopy& copy, PageIndex page, Lsn lsn) {
  const auto position = indexes_.find(PageId{copy.segment, page});
  if (position == indexes_.end()) return {};
  const uint32_t index = position->second;
  const Lookup lookup = AdvanceEntry(index, copy, lsn);
  if (lookup.page == nullptr) return {};
  RecordProbe("storage.cached_page_read");
  entries_[index].is_referenced = true;
  ++hit_count_;
  return lookup;
}

void PageCache::PrefetchPage(const SegmentCopy& copy, PageIndex page) const {
  copy.redo.PrefetchLastRecord(page);
  const auto position = indexes_.find(PageId{copy.segment, page});
  if (position == indexes_.end()) return;
  const auto* const bytes = reinterpret_cast<const char*>(entries_[position->second].cached.page.get());
  for (size_t offset = 0; offset < kPrefetchedBytes; offset += kCacheLineBytes) PrefetchLine(bytes + offset);
  PrefetchLine(bytes + kPageBytes / 2);
}

PageCache::Lookup PageCache::AdvanceEntry(uint32_t index, const SegmentCopy& copy, Lsn lsn) {
  CachedPage& cached = entries_[index].cached;
  if (cached.copy_id != copy.id || cached.cut_count != copy.cut_count || cached.complete_lsn < copy.page_base.lsn) {
    RemoveEntry(index);
    return {};
  }
  Page& page = *cached.page;
  const RedoSnapshot& redo = copy.redo.GetSnapshot();
  PrefetchLine(&page);
  RedoAddress address = copy.redo.FindLastRecord(cached.id.index, lsn);
  if (page.lsn > lsn) return {};

  std::array<RedoAddress, kMaxAdvanceRecordCount> addresses;
  size_t record_count = 0;
  for (; address != 0 && redo.GetRecord(address).lsn > page.lsn; address = redo.GetPreviousRecord(address)) {
    if (record_count == addresses.size()) return {&page, false};
    addresses[record_count++] = address;
  }
  while (record_count > 0) ApplyIfNewer(redo.GetRecord(addresses[--record_count]), page).IgnoreError();
  // A repair may replace an invalid page without any record.
  if (IsPageInvalid(page)) {
    RemoveEntry(index);
    return {};
  }
  cached.complete_lsn = std::max(cached.complete_lsn, std::min(lsn, copy.indexed_lsn));
  return {&page, true};
}

bool PageCache::ShouldAdmitPage() {
  return indexes_.size() < max_page_count_ || (IsEnabled() && ++miss_count_ % kAdmissionPeriod == 0);
}

void PageCache::InsertPage(CachedPage page) {
  if (const auto position = indexes_.find(page.id); position != indexes_.end()) {
    CachedPage& cached = entries_[position->second].cached;
    if (std::tie(cached.copy_id, cached.cut_count) != std::tie(page.copy_id, page.cut_count) ||
        cached.complete_lsn < page.complete_lsn) {
      cached = std::move(page);
    }
    return;
  }
  const uint32_t index = AllocateEntry();
  indexes_.emplace(page.id, index);
  entries_[index] = {std::move(page)};
}

uint32_t PageCache::AllocateEntry() {
  if (insertion_count_++ % kMemoryCheckPeriod == 0) was_memory_low_ = is_memory_low_ != nullptr && is_memory_low_();
  if (indexes_.size() == max_page_count_) EvictPage();
  if (was_memory_low_) {
    for (int count = 0; count < 2 && indexes_.size() > entries_.size() / kMaxShrinkFactor; ++count) EvictPage();
  }
  if (free_indexes_.empty()) {
    entries_.emplace_back();
    return entries_.size() - 1;
  }
  const uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  return index;
}

void PageCache::EvictPage() {
  while (true) {
    const size_t index = std::exchange(clock_index_, (clock_index_ + 1) % entries_.size());
    Entry& entry = entries_[index];
    if (entry.cached.page != nullptr && !std::exchange(entry.is_referenced, false)) return RemoveEntry(index);
  }
}

void PageCache::RemoveEntry(uint32_t index) {
  indexes_.erase(entries_[index].cached.id);
  entries_[index] = {};
  free_indexes_.push_back(index);
}

void PageCache::AdvancePages(const SegmentCopy& copy, Lsn lsn) {
  size_t unit_count = 0;
  for (uint32_t index = 0; index < entries_.size() && copy.IsUsable(); ++index) {
    const CachedPage& cached = entries_[index].cached;
    if (cached.page != nullptr && cached.copy_id == copy.id && cached.id.segment == copy.segment &&
        cached.complete_lsn < lsn) {
      AdvanceEntry(index, copy, lsn);
      unit_count += kUnitsPerAdvance;
    }
    if (++unit_count < kUnitsPerPause) continue;
    unit_count = 0;
    Sleep(kAdvancePause);
  }
}

}  // namespace hexad::storage
