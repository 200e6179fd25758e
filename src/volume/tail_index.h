#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/status/status.h"
#include "protocol/redo_record.h"
#include "volume/batch.h"
#include "volume/record_table.h"
#include "volume/segment_positions.h"

namespace hexad::volume {

// The records of one page that its copies may lack.
class PageTail {
 public:
  // Oldest first, and not empty.
  explicit PageTail(std::span<const RedoRecord> records);
  PageTail(const PageTail&) = delete;
  PageTail& operator=(const PageTail&) = delete;

  // True if the result of ApplyRecords does not depend on the stored page, which may then be Page(). Up to the
  // segment's `position`, the index may lack later records: those that arrived as chunks of the data segment.
  [[nodiscard]] bool InitializesPageAfter(Lsn position) const;
  // Applies the records above the page's LSN. DataLoss if one does not apply.
  absl::Status ApplyRecords(Page& page) const;
  [[nodiscard]] std::span<const RedoRecord> GetRecords() const { return records_; }

 private:
  std::string operations_;
  // Their operations refer to `operations_`.
  absl::InlinedVector<RedoRecord, 2> records_;
};

// The committed log batches above the readable LSN, by page. With them no read waits for distribution. It is empty in
// an epoch without the log segment. Thread-safe.
//
// A read calls FindPageTail, and only then takes its segment's position. A batch is decoded and indexed by the first
// read that needs it, so a server that misses no page pays only for a pointer.
class TailIndex {
 public:
  // Whole transactions, or on the writer a part of one.
  struct Range {
    // In LSN order, and not empty. Chunks of other segments than the log's are ignored.
    absl::InlinedVector<BatchPointer, 1> batches;
    // What the segments' positions must be raised to before the range is dropped. Empty if the caller does that.
    std::vector<SegmentLsn> positions;
  };

  explicit TailIndex(SegmentPositions& positions) : positions_(positions) {}

  // Call in LSN order, before the commit LSN covers the range. It never waits for a read.
  void AddRange(Range range);
  // Drops the ranges that end at or below `lsn`, a transaction's end.
  void RaiseReadableLsn(Lsn lsn);
  // For a server that skips records. The segments' positions must already cover `readable_lsn`.
  void ReplaceRanges(Lsn readable_lsn, std::vector<Range> ranges);

  // Up to where the segments' positions alone cover a snapshot. `commit_lsn` was read before the call.
  [[nodiscard]] Lsn GetReadableLsn(Lsn commit_lsn) const {
    return is_empty_ ? commit_lsn : std::min(commit_lsn, readable_lsn_.load());
  }
  // Those that end at or below `last_lsn`.
  [[nodiscard]] std::vector<BatchPointer> ListBatches(Lsn last_lsn) const;
  // Null if the page has no record here at or below `snapshot`.
  std::shared_ptr<const PageTail> FindPageTail(PageId page_id, Lsn snapshot) {
    return is_empty_ ? nullptr : LookUpPage(page_id, snapshot);
  }
  // The same for each of `page_ids`, at a lower cost for each.
  void FindPageTails(std::span<const PageId> page_ids, Lsn snapshot,
                     std::vector<std::shared_ptr<const PageTail>>& tails);

 private:
  struct Entry {
    [[nodiscard]] Lsn GetEnd() const { return range.batches.back()->end; }

    Range range;
    // Those of its log batches that are compressed, once they are indexed.
    std::vector<std::unique_ptr<std::string>> decompressed_bodies;
  };

  std::shared_ptr<const PageTail> LookUpPage(PageId page_id, Lsn snapshot);
  // These need `index_mutex_`.
  void IndexEntries(Lsn snapshot);
  [[nodiscard]] std::shared_ptr<const PageTail> CreatePageTail(PageId page_id, Lsn snapshot) const;

  SegmentPositions& positions_;
  alignas(64) std::atomic<bool> is_empty_ = true;
  std::atomic<Lsn> readable_lsn_;

  // It precedes `entries_mutex_`, and is needed to remove an entry.
  alignas(64) std::mutex index_mutex_;
  size_t indexed_entry_count_ = 0;
  Lsn indexed_lsn_;
  RecordTable records_;
  std::vector<RedoRecord> decoded_records_;

  alignas(64) mutable std::mutex entries_mutex_;
  std::deque<Entry> entries_;
};

// For TailIndex::Range::positions. A copy's SCL is a chunk's end, so one that reaches a record has its whole chunk.
std::vector<SegmentLsn> ListRecordPositions(std::span<const RedoRecord> records);

}  // namespace hexad::volume
