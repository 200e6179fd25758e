#pragma once

#include <map>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "runtime/synchronization.h"
#include "storage/copy/segment_copy.h"

namespace hexad::storage {

// The node's copies, at most one for each segment. It belongs to the main loop.
class CopySet {
 public:
  struct RemovedCopy {
    pb::CopyRecord record;
    WalFileNumber first_wal_file;
    std::vector<ObsoleteFile> files;
  };

  CopySet(Environment& environment, const StorageOptions& options)
      : environment_(environment),
        options_(options),
        open_files_(environment.GetDisk()),
        disk_space_(environment.GetDisk(), options) {}

  [[nodiscard]] Environment& GetEnvironment() const { return environment_; }
  [[nodiscard]] const StorageOptions& GetOptions() const { return options_; }

  // By segment. Do not iterate over it while suspending; ListCopies is for that.
  [[nodiscard]] const std::map<SegmentId, CopyPointer>& GetCopies() const { return copies_; }
  [[nodiscard]] std::vector<CopyPointer> ListCopies() const;
  // Null unless the node has this copy.
  [[nodiscard]] CopyPointer FindCopy(SegmentId segment, uint64_t copy_id) const;
  // Replaces any other copy of the segment, in memory only. CopyStore::CreateCopy also logs the change.
  CopyPointer InsertCopy(const pb::CopyRecord& record);
  // Takes the copy out of service, also on behalf of InsertCopy. Its page files and its part of the WAL stay.
  void RemoveCopy(SegmentId segment);
  // Frees the files of the removed copies whose ids are not in `kept_copy_ids`. Only this deletes a copy's files.
  void DeleteRemovedCopies(const std::set<uint64_t>& kept_copy_ids);
  // For a removed copy that a manifest lists.
  void AddRemovedCopy(const pb::CopyRecord& record, WalFileNumber first_wal_file);
  [[nodiscard]] const std::vector<RemovedCopy>& GetRemovedCopies() const { return removed_copies_; }

  // The copy stops voting for good. Its page files and its part of the WAL stay until it is deleted.
  void FailCopy(SegmentCopy& copy, std::string_view reason);
  // The same, but the next start tries to load the copy again.
  void FailUnreadableCopy(SegmentCopy& copy, std::string_view reason);
  // For a copy that failed before it was loaded: keeps the files of `record`, and the WAL from `first_wal_file` on.
  void RetainFiles(const pb::CopyRecord& record, WalFileNumber first_wal_file);
  // What a manifest is to say about the copy, and the oldest WAL file that it needs (UINT32_MAX if none).
  [[nodiscard]] pb::CopyRecord DescribeCopy(const SegmentCopy& copy) const;
  [[nodiscard]] WalFileNumber GetFirstNeededFile(const SegmentCopy& copy) const;

  // Frees the pinned pages that the copy has stored for the snapshots that `should_drop` selects.
  void DropPinnedPages(SegmentCopy& copy, absl::FunctionRef<bool(Lsn)> should_drop = [](Lsn) { return true; });

  void ReportDamagedPages(SegmentCopy& copy, std::span<const PageIndex> pages);
  // Raises each SCL over the chunks below `durable_position`, and verifies the copies that reach their targets.
  void AdvanceScls(WalPosition durable_position);

  // Suspends until the WAL's durable position or a copy's status may have changed.
  void WaitForChange() { change_condition_.Wait(); }
  void NotifyChange() { change_condition_.NotifyAll(); }

  [[nodiscard]] uint64_t GetIndexedBytes() const;
  [[nodiscard]] uint64_t GetPageFileBytes() const;
  [[nodiscard]] uint64_t GetLivePageBytes() const;
  [[nodiscard]] uint64_t GetPinnedPageBytes() const;
  [[nodiscard]] uint64_t GetDeltaFileBytes() const;
  [[nodiscard]] uint64_t GetInvalidPageCount() const;
  [[nodiscard]] OpenFileCache& GetOpenFiles() { return open_files_; }
  [[nodiscard]] DiskSpaceMonitor& GetDiskSpace() { return disk_space_; }
  // The caller holds a PageWriteLock. Any loop may call it.
  [[nodiscard]] PageFileWriter CreatePageWriter(const SegmentCopy& copy, SpaceUse space_use) {
    return copy.pages.CreateWriter({open_files_, disk_space_, space_use});
  }
  [[nodiscard]] RedoBlockPool& GetBlockPool() { return block_pool_; }
  // To be removed after the next manifest is durable.
  [[nodiscard]] std::vector<ObsoleteFile>& GetObsoleteFiles() { return obsolete_files_; }

 private:
  struct RetainedFiles {
    pb::CopyRecord record;
    WalFileNumber first_wal_file;
  };

  Environment& environment_;
  const StorageOptions& options_;
  OpenFileCache open_files_;
  DiskSpaceMonitor disk_space_;
  // For each failed copy.
  std::map<SegmentId, RetainedFiles> retained_files_;
  std::vector<RemovedCopy> removed_copies_;
  std::vector<ObsoleteFile> obsolete_files_;
  RedoBlockPool block_pool_;
  std::map<SegmentId, CopyPointer> copies_;
  ConditionVariable change_condition_;
};

pb::CopyRecord CreateCopyRecord(SegmentId segment, uint64_t copy_id, bool is_log_only);

// True for the name of a page file or a delta file. Both go on with the copy's id.
bool IsCopyFileName(std::string_view name);

// Restores the invariant of SegmentCopy::indexed_lsn after the chain has lost chunks at either end.
void AlignRedoWithChain(SegmentCopy& copy);

}  // namespace hexad::storage
