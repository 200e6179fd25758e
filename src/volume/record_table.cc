#include "volume/record_table.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

#include "runtime/processor.h"

namespace hexad::volume {
namespace {

constexpr size_t kMinCapacity = 64;
// The table shrinks once this many times its records would fit.
constexpr size_t kMaxSpareFactor = 16;
constexpr size_t kPrefetchDistance = 16;

uint64_t HashPage(PageId page_id) {
  const uint64_t hash = (uint64_t{page_id.segment} << 32 | page_id.index) * 0x9e3779b97f4a7c15;
  return (hash ^ hash >> 32) * 0x9e3779b97f4a7c15;
}

uint8_t GetPageBit(PageId page_id) { return 1U << (HashPage(page_id) >> 61); }

}  // namespace

size_t RecordTable::GetBucketIndex(PageId page_id) const { return HashPage(page_id) >> 28 & (buckets_.size() - 1); }

void RecordTable::AddRecords(std::span<const RedoRecord> records) {
  if (const size_t count = end_number_ - first_number_ + records.size(); count > entries_.size()) {
    Resize(std::bit_ceil(std::max(count, kMinCapacity)));
  }
  for (size_t index = 0; index < records.size() + kPrefetchDistance; ++index) {
    if (index < records.size()) PrefetchLine(&buckets_[GetBucketIndex(records[index].page)]);
    if (index >= kPrefetchDistance) AddRecord(records[index - kPrefetchDistance]);
  }
}

void RecordTable::AddRecord(const RedoRecord& record) {
  Bucket& bucket = buckets_[GetBucketIndex(record.page)];
  entries_[end_number_ & (entries_.size() - 1)] = {record, bucket.newest_number};
  const uint64_t old_mask = bucket.newest_number >= first_number_ ? bucket.page_mask : 0;
  bucket = {end_number_++, old_mask | GetPageBit(record.page)};
}

void RecordTable::DropRecords(Lsn last_lsn) {
  const auto numbers = std::views::iota(first_number_, end_number_);
  const auto is_dropped = [&](uint64_t number) { return GetEntry(number).record.lsn <= last_lsn; };
  const size_t old_count = end_number_ - first_number_;
  first_number_ += static_cast<uint64_t>(std::ranges::partition_point(numbers, is_dropped) - numbers.begin());
  // By the count before the drop, so that a window which often empties keeps its memory.
  if (entries_.size() > kMaxSpareFactor * std::max(old_count, kMinCapacity)) Resize(entries_.size() / 4);
}

void RecordTable::Resize(size_t capacity) {
  const std::vector<Entry> old_entries = std::exchange(entries_, std::vector<Entry>(capacity));
  buckets_ = std::vector<Bucket>(capacity);
  const uint64_t end_number = std::exchange(end_number_, first_number_);
  while (end_number_ < end_number) AddRecord(old_entries[end_number_ & (old_entries.size() - 1)].record);
}

uint64_t RecordTable::FindChain(PageId page_id) const {
  if (buckets_.empty()) return 0;
  const Bucket bucket = buckets_[GetBucketIndex(page_id)];
  return (bucket.page_mask & GetPageBit(page_id)) == 0 ? 0 : bucket.newest_number;
}

void RecordTable::PrefetchRecords(std::span<const PageId> page_ids) const {
  if (buckets_.empty()) return;
  for (const PageId page_id : page_ids) PrefetchLine(&buckets_[GetBucketIndex(page_id)]);
  for (const PageId page_id : page_ids) {
    if (const uint64_t number = FindChain(page_id); number >= first_number_) PrefetchLine(&GetEntry(number));
  }
  for (const PageId page_id : page_ids) {
    if (const uint64_t number = FindChain(page_id); number >= first_number_) {
      PrefetchLine(GetEntry(number).record.operations.data());
    }
  }
}

}  // namespace hexad::volume
