#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "protocol/redo_record.h"
#include "storage/copy/redo_block_pool.h"

namespace hexad::storage {

// Names a record within one RedoSnapshot: its offset in units of 8 bytes, plus 1. Zero names none.
using RedoAddress = uint32_t;

// True for one in every 256 consecutive records of a page.
inline bool IsCheckpoint(const RedoRecord& record) { return static_cast<uint8_t>(record.page_version) == UINT8_MAX; }

// Records ordered by page, and within a page by LSN.
struct PageRecords {
  std::vector<PageIndex> pages;
  // Where each page's records start in `records`, and then the size of that.
  std::vector<uint32_t> offsets;
  std::vector<RedoAddress> records;
};

// Keeps a RedoIndex's records readable, from any loop, while the index changes. Cheap to copy. Only records that
// will never be cut may be read through it.
class RedoSnapshot {
 public:
  // `page.segment` of the result is not set.
  [[nodiscard]] RedoRecord GetRecord(RedoAddress address) const;
  // The previous record of the same page, or 0.
  [[nodiscard]] RedoAddress GetPreviousRecord(RedoAddress address) const;
  void PrefetchRecord(RedoAddress address) const;
  // Visits the records from `begin` on that precede `end`, in LSN order. `visit` may suspend.
  void VisitRecords(RedoAddress begin, RedoAddress end,
                    absl::FunctionRef<void(RedoAddress, const RedoRecord&)> visit) const;
  // Sorts the records above `after` that precede `end`, in linear time. Omits those that a later initialization of
  // their page supersedes. Calls `pause`, which may suspend, after every few MiB.
  [[nodiscard]] PageRecords GroupByPage(Lsn after, RedoAddress end, absl::FunctionRef<void()> pause = [] {}) const;

 private:
  friend class RedoIndex;
  struct Header;
  using Blocks = std::vector<std::shared_ptr<char[]>>;

  [[nodiscard]] char* GetPointer(RedoAddress address) const;
  [[nodiscard]] Header GetHeader(RedoAddress address) const;
  // The record that follows `address` in LSN order, or `end`.
  [[nodiscard]] RedoAddress GetNextRecord(RedoAddress address, RedoAddress end) const;

  std::shared_ptr<const Blocks> blocks_ = std::make_shared<Blocks>();
};

// One copy's unmaterialized records, by page. Adding a record is one sequential write and one array update: records
// are appended to large blocks, and each links to its page's previous one.
class RedoIndex {
 public:
  // As RedoBlockPool::AllocateBlock.
  using BlockAllocator = absl::FunctionRef<std::shared_ptr<char[]>(bool is_first_block)>;

  // The memory that `record` takes.
  static size_t GetRecordBytes(const RedoRecord& record);

  // `records` are in LSN order, and follow those already added. `pool` must outlive the index and its snapshots.
  void AddRecords(std::span<const RedoRecord> records, RedoBlockPool& pool) {
    AddRecords(records, [&pool](bool is_first_block) { return pool.AllocateBlock(is_first_block); });
  }
  // The same with blocks from `allocate_block`. It releases none, so any loop may fill an index that no other uses.
  void AddRecords(std::span<const RedoRecord> records, BlockAllocator allocate_block);
  void RemoveRecordsAbove(Lsn lsn);
  // Frees whole blocks, so some records at or below `lsn` may remain.
  void ReleaseRecordsUpTo(Lsn lsn);

  // Addresses are valid for a snapshot that is taken before the next change.
  [[nodiscard]] const RedoSnapshot& GetSnapshot() const { return snapshot_; }
  // The last record of `page` at or below `lsn`, or 0.
  [[nodiscard]] RedoAddress FindLastRecord(PageIndex page, Lsn lsn) const;
  void PrefetchLastRecord(PageIndex page) const {
    if (page < last_records_.size() && last_records_[page] != 0) snapshot_.PrefetchRecord(last_records_[page]);
  }
  // The first record above `lsn`, or the address after the last record.
  [[nodiscard]] RedoAddress FindEnd(Lsn lsn) const;
  // Above the index of every page that has a record.
  [[nodiscard]] PageIndex GetPageLimit() const { return last_records_.size(); }
  // The pages that have a record above the last LSN given to ReleaseRecordsUpTo.
  [[nodiscard]] size_t GetChangedPageCount() const { return changed_page_count_; }

 private:
  void AddBlock(BlockAllocator allocate_block);
  // The page's first checkpoint above `lsn`, or `address` if that is earlier.
  [[nodiscard]] RedoAddress SkipToCheckpoint(PageIndex page, Lsn lsn, RedoAddress address) const;
  // Keeps the checkpoints from `begin` on that precede `end`, and lowers their addresses by `shift`.
  void TrimCheckpoints(RedoAddress begin, RedoAddress end, RedoAddress shift);

  RedoSnapshot snapshot_;
  // The first record that has not been released, and the address after the last.
  RedoAddress begin_ = 1;
  RedoAddress end_ = 1;
  size_t changed_page_count_ = 0;
  // By page index.
  std::vector<RedoAddress> last_records_;
  // The records for which IsCheckpoint holds, in order. A read at an old snapshot skips a hot page's chain with them.
  absl::flat_hash_map<PageIndex, std::vector<RedoAddress>> checkpoints_;
};

}  // namespace hexad::storage
