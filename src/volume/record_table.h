#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/redo_record.h"

namespace hexad::volume {

// Finds the records of a page among a window of the log. It does not own their operations. The records of all pages
// with one hash form a chain, whose end falls out of the window by itself, so dropping records touches none of them.
class RecordTable {
 public:
  // In LSN order, and above the earlier ones.
  void AddRecords(std::span<const RedoRecord> records);
  void DropRecords(Lsn last_lsn);

  // Brings what VisitRecords needs first into the processor's cache.
  void PrefetchRecords(std::span<const PageId> page_ids) const;
  // Newest first, until `visit` returns false.
  template <typename Visitor>
  void VisitRecords(PageId page_id, Visitor visit) const {
    for (uint64_t number = FindChain(page_id); number >= first_number_;) {
      const auto& [record, previous_number] = GetEntry(number);
      if (record.page == page_id && !visit(record)) return;
      number = previous_number;
    }
  }

 private:
  // Records are numbered consecutively from 1, over all time. A number below `first_number_` has been dropped.
  struct Entry {
    RedoRecord record;
    uint64_t previous_number = 0;
  };
  struct Bucket {
    uint64_t newest_number : 56 = 0;
    // Has a bit for each page in the chain, which spares most other pages a visit.
    uint64_t page_mask : 8 = 0;
  };

  [[nodiscard]] const Entry& GetEntry(uint64_t number) const { return entries_[number & (entries_.size() - 1)]; }
  [[nodiscard]] size_t GetBucketIndex(PageId page_id) const;
  // The newest number of the page's chain, or 0 if that has no record of it.
  [[nodiscard]] uint64_t FindChain(PageId page_id) const;
  void AddRecord(const RedoRecord& record);
  // `capacity` is a power of two that holds the records.
  void Resize(size_t capacity);

  // A ring, by number.
  std::vector<Entry> entries_;
  // As many as `entries_`.
  std::vector<Bucket> buckets_;
  uint64_t first_number_ = 1;
  uint64_t end_number_ = 1;
};

}  // namespace hexad::volume
