#include "volume/tail_index.h"

#include <algorithm>

#include "protocol/log_batch.h"
#include "protocol/redo_operations.h"
#include "runtime/check.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {

PageTail::PageTail(std::span<const RedoRecord> records) : records_(records.begin(), records.end()) {
  for (const RedoRecord& record : records) operations_.append(record.operations);
  size_t offset = 0;
  for (RedoRecord& record : records_) {
    record.operations = std::string_view(operations_).substr(offset, record.operations.size());
    offset += record.operations.size();
  }
}

bool PageTail::InitializesPageAfter(Lsn position) const {
  return (records_.front().lsn > position || IsBugInjected("indexed_page_skips_storage")) &&
         InitializesPage(records_.front().operations);
}

absl::Status PageTail::ApplyRecords(Page& page) const {
  for (const RedoRecord& record : records_) {
    if (record.lsn <= page.lsn && !IsBugInjected("read_reapplies_records")) continue;
    RecordProbe("volume.applied_tail_record");
    HEXAD_RETURN_IF_ERROR(ApplyRedo(record, page));
  }
  return absl::OkStatus();
}

void TailIndex::AddRange(Range range) {
  const std::unique_lock lock = LockWithSpinning(entries_mutex_);
  entries_.push_back({std::move(range)});
  if (is_empty_) is_empty_ = false;
}

void TailIndex::RaiseReadableLsn(Lsn lsn) {
  // Destroyed after the locks are released.
  std::vector<Entry> dropped_entries;
  const std::scoped_lock index_lock(index_mutex_);
  {
    const std::scoped_lock entries_lock(entries_mutex_);
    for (; !entries_.empty() && entries_.front().GetEnd() <= lsn; entries_.pop_front()) {
      if (!IsBugInjected("read_position_not_raised")) positions_.RaisePositions(entries_.front().range.positions);
      dropped_entries.push_back(std::move(entries_.front()));
    }
    readable_lsn_ = std::max(readable_lsn_.load(), lsn);
    if (!dropped_entries.empty()) is_empty_ = entries_.empty();
  }
  if (dropped_entries.empty()) return;
  indexed_entry_count_ -= std::min(indexed_entry_count_, dropped_entries.size());
  records_.DropRecords(dropped_entries.back().GetEnd());
}

void TailIndex::ReplaceRanges(Lsn readable_lsn, std::vector<Range> ranges) {
  const std::scoped_lock lock(index_mutex_, entries_mutex_);
  records_.DropRecords(Lsn::GetMax());
  indexed_entry_count_ = 0;
  indexed_lsn_ = Lsn();
  entries_.clear();
  for (Range& range : ranges) entries_.push_back({std::move(range)});
  readable_lsn_ = readable_lsn;
  is_empty_ = entries_.empty();
}

std::vector<BatchPointer> TailIndex::ListBatches(Lsn last_lsn) const {
  std::vector<BatchPointer> batches;
  const std::scoped_lock lock(entries_mutex_);
  for (const Entry& entry : entries_) {
    if (entry.GetEnd() > last_lsn) break;
    batches.insert(batches.end(), entry.range.batches.begin(), entry.range.batches.end());
  }
  return batches;
}

void TailIndex::IndexEntries(Lsn snapshot) {
  while (indexed_lsn_ < snapshot) {
    std::unique_lock lock = LockWithSpinning(entries_mutex_);
    if (indexed_entry_count_ == entries_.size()) return;
    // AddRange moves no entry.
    Entry& entry = entries_[indexed_entry_count_++];
    lock.unlock();
    indexed_lsn_ = entry.GetEnd();
    for (const BatchPointer& batch : entry.range.batches) {
      for (std::string_view input = batch->encoded_chunks; !input.empty();) {
        const absl::StatusOr<Chunk> chunk = ConsumeChunk(input);
        HEXAD_CHECK(chunk.ok(), "{}", GetMessage(chunk.status()));
        if (chunk->segment != kLogSegment) continue;
        decoded_records_.clear();
        std::string& body = *entry.decompressed_bodies.emplace_back(std::make_unique<std::string>());
        const absl::Status status = DecodeRecords(*chunk, body, decoded_records_);
        HEXAD_CHECK(status.ok(), "{}", GetMessage(status));
        records_.AddRecords(decoded_records_);
      }
    }
  }
}

std::shared_ptr<const PageTail> TailIndex::LookUpPage(PageId page_id, Lsn snapshot) {
  const std::unique_lock lock = LockWithSpinning(index_mutex_);
  IndexEntries(snapshot);
  return CreatePageTail(page_id, snapshot);
}

void TailIndex::FindPageTails(std::span<const PageId> page_ids, Lsn snapshot,
                              std::vector<std::shared_ptr<const PageTail>>& tails) {
  tails.assign(page_ids.size(), nullptr);
  if (is_empty_) return;
  // The processor cache misses of a slice overlap, and RaiseReadableLsn waits for one slice only.
  constexpr size_t kSliceSize = 32;
  for (size_t first = 0; first < page_ids.size(); first += kSliceSize) {
    const std::span slice = page_ids.subspan(first, std::min(kSliceSize, page_ids.size() - first));
    const std::unique_lock lock = LockWithSpinning(index_mutex_);
    IndexEntries(snapshot);
    records_.PrefetchRecords(slice);
    for (size_t index = 0; index < slice.size(); ++index) tails[first + index] = CreatePageTail(slice[index], snapshot);
  }
}

std::shared_ptr<const PageTail> TailIndex::CreatePageTail(PageId page_id, Lsn snapshot) const {
  if (IsBugInjected("read_ignores_tail_index")) return nullptr;
  absl::InlinedVector<RedoRecord, 8> records;
  records_.VisitRecords(page_id, [&](const RedoRecord& record) {
    if (record.lsn > snapshot) return true;
    records.push_back(record);
    return !InitializesPage(record.operations);
  });
  std::ranges::reverse(records);
  return records.empty() ? nullptr : std::make_shared<const PageTail>(records);
}

std::vector<SegmentLsn> ListRecordPositions(std::span<const RedoRecord> records) {
  std::vector<SegmentLsn> positions;
  for (const RedoRecord& record : records) {
    if (!positions.empty() && positions.back().segment == record.page.segment) positions.pop_back();
    positions.push_back({record.page.segment, record.lsn});
  }
  return positions;
}

}  // namespace hexad::volume
