#pragma once

#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "runtime/synchronization.h"
#include "storage/copy/segment_copy.h"

namespace hexad::storage {

// The node's copies, at most one for each segment. It belongs to the main loop.
class CopySet {
 public:
  CopySet(Environment& environment, const StorageOptions& options) : environment_(environment), options_(options) {}

  [[nodiscard]] Environment& GetEnvironment() const { return environment_; }
  [[nodiscard]] const StorageOptions& GetOptions() const { return options_; }

  // By segment. Do not iterate over it while suspending; ListCopies is for that.
  [[nodiscard]] const std::map<SegmentId, CopyPointer>& GetCopies() const { return copies_; }
  [[nodiscard]] std::vector<CopyPointer> ListCopies() const;
  // Null unless the node has this copy.
  [[nodiscard]] CopyPointer FindCopy(SegmentId segment, uint64_t copy_id) const;
  // Replaces any other copy of the segment, in memory only. CopyStore::CreateCopy also logs the change.
  CopyPointer InsertCopy(const pb::CopyRecord& record);
  void RemoveCopy(SegmentId segment);
  void FailCopy(SegmentCopy& copy, std::string_view reason);
  void ReportDamagedPages(SegmentCopy& copy, std::span<const PageIndex> pages);
  // Raises each SCL over the chunks below `durable_position`, and verifies the copies that reach their targets.
  void AdvanceScls(WalPosition durable_position);

  // Suspends until the WAL's durable position or a copy's status may have changed.
  void WaitForChange() { change_condition_.Wait(); }
  void NotifyChange() { change_condition_.NotifyAll(); }

  [[nodiscard]] uint64_t GetIndexedBytes() const;
  [[nodiscard]] uint64_t GetPageFileBytes() const;
  [[nodiscard]] RedoBlockPool& GetBlockPool() { return block_pool_; }
  // To be removed after the next manifest is durable.
  [[nodiscard]] std::vector<ObsoleteFile>& GetObsoleteFiles() { return obsolete_files_; }

 private:
  void DiscardContents(SegmentCopy& copy);

  Environment& environment_;
  const StorageOptions& options_;
  std::vector<ObsoleteFile> obsolete_files_;
  RedoBlockPool block_pool_;
  std::map<SegmentId, CopyPointer> copies_;
  ConditionVariable change_condition_;
};

pb::CopyRecord CreateCopyRecord(SegmentId segment, uint64_t copy_id, bool is_log_only);

// Restores the invariant of SegmentCopy::indexed_lsn after the chain has lost chunks at either end.
void AlignRedoWithChain(SegmentCopy& copy);

}  // namespace hexad::storage
