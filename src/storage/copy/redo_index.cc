#include "storage/copy/redo_index.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "protocol/redo_operations.h"
#include "runtime/processor.h"

namespace hexad::storage {

// Precedes a record's operations. A header with no LSN ends a block.
struct RedoSnapshot::Header {
  Lsn lsn;
  PageIndex page = 0;
  // To the page's previous record, or 0.
  RedoAddress previous_distance = 0;
  uint32_t operation_bytes = 0;
  uint16_t page_version = 0;
  bool ends_transaction = false;
};

namespace {

constexpr size_t kUnitBytes = 8;
constexpr size_t kHeaderBytes = 24;
constexpr size_t kBlockBytes = RedoBlockPool::kBlockBytes;
constexpr RedoAddress kBlockUnits = kBlockBytes / kUnitBytes;
// About half a millisecond of sorting.
constexpr size_t kBlocksPerPause = 8;
constexpr size_t kScanAheadBytes = 2048;
// About the cost of a search among the checkpoints.
constexpr size_t kStepsBeforeSkip = 16;
static_assert(kBlockBytes > kMaxRedoOperationBytes + 2 * kHeaderBytes);

constexpr RedoAddress CountUnits(size_t operation_bytes) {
  return (kHeaderBytes + operation_bytes + kUnitBytes - 1) / kUnitBytes;
}
constexpr size_t GetBlockIndex(RedoAddress address) { return (address - 1) / kBlockUnits; }
constexpr RedoAddress GetBlockAddress(size_t block_index) { return block_index * kBlockUnits + 1; }

}  // namespace

char* RedoSnapshot::GetPointer(RedoAddress address) const {
  return (*blocks_)[GetBlockIndex(address)].get() + (address - 1) % kBlockUnits * kUnitBytes;
}

RedoSnapshot::Header RedoSnapshot::GetHeader(RedoAddress address) const {
  static_assert(sizeof(Header) == kHeaderBytes);
  Header header;
  std::memcpy(&header, GetPointer(address), sizeof header);
  return header;
}

RedoRecord RedoSnapshot::GetRecord(RedoAddress address) const {
  const Header header = GetHeader(address);
  return {.lsn = header.lsn,
          .page = {.index = header.page},
          .page_version = header.page_version,
          .ends_transaction = header.ends_transaction,
          .operations = {GetPointer(address) + kHeaderBytes, header.operation_bytes}};
}

RedoAddress RedoSnapshot::GetPreviousRecord(RedoAddress address) const {
  const RedoAddress distance = GetHeader(address).previous_distance;
  return distance == 0 || distance >= address ? 0 : address - distance;
}

RedoAddress RedoSnapshot::GetNextRecord(RedoAddress address, RedoAddress end) const {
  address += CountUnits(GetHeader(address).operation_bytes);
  return address == end || GetHeader(address).lsn != Lsn() ? address : GetBlockAddress(GetBlockIndex(address) + 1);
}

void RedoSnapshot::PrefetchRecord(RedoAddress address) const {
  const char* record = GetPointer(address);
  PrefetchLine(record);
  PrefetchLine(record + kHeaderBytes + kCacheLineBytes / 2);
}

void RedoSnapshot::VisitRecords(RedoAddress begin, RedoAddress end,
                                absl::FunctionRef<void(RedoAddress, const RedoRecord&)> visit) const {
  for (RedoAddress address = begin; address < end; address = GetNextRecord(address, end)) {
    PrefetchLine(GetPointer(address) + kScanAheadBytes);
    visit(address, GetRecord(address));
  }
}

// Reads the records twice, which costs less than the first touch of a list of their pages.
PageRecords RedoSnapshot::GroupByPage(Lsn after, RedoAddress end, absl::FunctionRef<void()> pause) const {
  const auto visit_records = [&](const auto& visit) {
    for (size_t block_index = 0; GetBlockAddress(block_index) < end; ++block_index) {
      if (block_index % kBlocksPerPause == kBlocksPerPause - 1) pause();
      const char* record = (*blocks_)[block_index].get();
      for (RedoAddress address = GetBlockAddress(block_index); address < end;) {
        // Each record's address depends on the previous header, so the CPU cannot run ahead by itself.
        PrefetchLine(record + kScanAheadBytes);
        Header header;
        std::memcpy(&header, record, sizeof header);
        if (header.lsn == Lsn()) break;
        if (header.lsn > after)
          visit(header.page, address, std::string_view(record + kHeaderBytes, header.operation_bytes));
        address += CountUnits(header.operation_bytes);
        record += CountUnits(header.operation_bytes) * kUnitBytes;
      }
    }
  };
  struct Bucket {
    // The page's record count, and later the offset of its next record.
    uint32_t counter = 0;
    RedoAddress last_initialization = 0;
  };
  std::vector<Bucket> buckets;
  visit_records([&](PageIndex page, RedoAddress address, std::string_view operations) {
    if (page >= buckets.size()) buckets.resize(page + size_t{1});
    Bucket& bucket = buckets[page];
    if (InitializesPage(operations)) bucket = {0, address};
    ++bucket.counter;
  });
  PageRecords grouped{.offsets = {0}};
  for (PageIndex page = 0; page < buckets.size(); ++page) {
    if (buckets[page].counter == 0) continue;
    const uint32_t offset = grouped.offsets.back();
    grouped.pages.push_back(page);
    grouped.offsets.push_back(offset + std::exchange(buckets[page].counter, offset));
  }
  grouped.records.resize(grouped.offsets.back());
  visit_records([&](PageIndex page, RedoAddress address, std::string_view) {
    Bucket& bucket = buckets[page];
    if (address >= bucket.last_initialization) grouped.records[bucket.counter++] = address;
  });
  return grouped;
}

size_t RedoIndex::GetRecordBytes(const RedoRecord& record) { return CountUnits(record.operations.size()) * kUnitBytes; }

void RedoIndex::AddRecords(std::span<const RedoRecord> records, BlockAllocator allocate_block) {
  for (const RedoRecord& record : records) {
    if (record.page.index >= last_records_.size()) last_records_.resize(record.page.index + size_t{1});
    PrefetchLine(&last_records_[record.page.index]);
  }
  for (const RedoRecord& record : records) {
    const RedoAddress unit_count = CountUnits(record.operations.size());
    if (end_ + unit_count + CountUnits(0) > GetBlockAddress(snapshot_.blocks_->size())) AddBlock(allocate_block);
    const RedoAddress previous = std::exchange(last_records_[record.page.index], end_);
    const RedoSnapshot::Header header{record.lsn,
                                      record.page.index,
                                      previous == 0 ? 0 : end_ - previous,
                                      static_cast<uint32_t>(record.operations.size()),
                                      record.page_version,
                                      record.ends_transaction};
    changed_page_count_ += previous < begin_ ? 1 : 0;
    if (IsCheckpoint(record)) [[unlikely]]
      checkpoints_[record.page.index].push_back(end_);
    char* target = snapshot_.GetPointer(end_);
    PrefetchLine(target + kScanAheadBytes);
    std::memcpy(target, &header, sizeof header);
    std::ranges::copy(record.operations, target + sizeof header);
    end_ += unit_count;
  }
}

void RedoIndex::AddBlock(BlockAllocator allocate_block) {
  auto blocks = std::make_shared<RedoSnapshot::Blocks>(*snapshot_.blocks_);
  if (!blocks->empty()) std::memset(snapshot_.GetPointer(end_), 0, kHeaderBytes);
  end_ = GetBlockAddress(blocks->size());
  blocks->push_back(allocate_block(/*is_first_block=*/blocks->empty()));
  snapshot_.blocks_ = std::move(blocks);
}

RedoAddress RedoIndex::FindLastRecord(PageIndex page, Lsn lsn) const {
  RedoAddress address = page < last_records_.size() ? last_records_[page] : 0;
  for (size_t step_count = 0; address != 0 && snapshot_.GetHeader(address).lsn > lsn; ++step_count) {
    if (step_count == kStepsBeforeSkip) address = SkipToCheckpoint(page, lsn, address);
    address = snapshot_.GetPreviousRecord(address);
  }
  return address;
}

RedoAddress RedoIndex::SkipToCheckpoint(PageIndex page, Lsn lsn, RedoAddress address) const {
  const auto entry = checkpoints_.find(page);
  if (entry == checkpoints_.end()) return address;
  const auto checkpoint = std::ranges::upper_bound(entry->second, lsn, {},
                                                   [&](RedoAddress other) { return snapshot_.GetHeader(other).lsn; });
  return checkpoint == entry->second.end() ? address : std::min(address, *checkpoint);
}

void RedoIndex::TrimCheckpoints(RedoAddress begin, RedoAddress end, RedoAddress shift) {
  for (auto& [page, addresses] : checkpoints_) {
    std::erase_if(addresses, [&](RedoAddress address) { return address < begin || address >= end; });
    for (RedoAddress& address : addresses) address -= shift;
  }
  absl::erase_if(checkpoints_, [](const auto& entry) { return entry.second.empty(); });
}

RedoAddress RedoIndex::FindEnd(Lsn lsn) const {
  RedoAddress address = GetBlockAddress(GetBlockIndex(end_));
  while (address > 1 && (address == end_ || snapshot_.GetHeader(address).lsn > lsn)) address -= kBlockUnits;
  while (address < end_ && snapshot_.GetHeader(address).lsn <= lsn) address = snapshot_.GetNextRecord(address, end_);
  return address;
}

void RedoIndex::RemoveRecordsAbove(Lsn lsn) {
  const RedoAddress new_end = FindEnd(lsn);
  if (new_end == end_) return;
  for (RedoAddress address = new_end; address < end_; address = snapshot_.GetNextRecord(address, end_)) {
    const RedoAddress previous = snapshot_.GetPreviousRecord(address);
    if (previous < new_end) last_records_[snapshot_.GetHeader(address).page] = previous;
    changed_page_count_ -= previous < begin_ ? 1 : 0;
  }
  end_ = new_end;
  TrimCheckpoints(begin_, end_, 0);
  const auto first_block = snapshot_.blocks_->begin();
  snapshot_.blocks_ = std::make_shared<RedoSnapshot::Blocks>(first_block, first_block + GetBlockIndex(end_) + 1);
}

void RedoIndex::ReleaseRecordsUpTo(Lsn lsn) {
  const RedoAddress first_kept = FindEnd(lsn);
  if (first_kept == end_) {
    *this = RedoIndex();
    return;
  }
  if (first_kept == begin_) return;
  const size_t block_count = GetBlockIndex(first_kept);
  const RedoAddress shift = block_count * kBlockUnits;
  changed_page_count_ =
      std::ranges::count_if(last_records_, [&](RedoAddress address) { return address >= first_kept; });
  for (RedoAddress& address : last_records_) address -= std::min(address, shift);
  TrimCheckpoints(first_kept, end_, shift);
  begin_ = first_kept - shift;
  end_ -= shift;
  snapshot_.blocks_ =
      std::make_shared<RedoSnapshot::Blocks>(snapshot_.blocks_->begin() + block_count, snapshot_.blocks_->end());
}

}  // namespace hexad::storage
