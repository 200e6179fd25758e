#pragma once

#include "storage/copy/copy_store.h"

namespace hexad::storage {

// A copy whose preferred way out of the WAL is this many times late takes the other one.
inline constexpr int kOverdueFactor = 3;

// Decides whether a copy's redo leaves the WAL for a delta file or for its pages. It reflects the node at its
// construction, so do not keep it across a suspension. See journal/decisions/delta_files.md.
class DeltaPolicy {
 public:
  explicit DeltaPolicy(CopyStore& store);

  // False if all redo must stay in the WAL until it is materialized.
  [[nodiscard]] bool CanWriteDeltas() const { return can_write_deltas_; }
  // The redo that the node can keep in delta files, in the measure of Backlog. 0 unless it can write them.
  [[nodiscard]] uint64_t GetQuotaBytes() const { return quota_bytes_; }
  // True if materializing the copy now would write many pages for few records.
  [[nodiscard]] bool PrefersDeltas(const SegmentCopy& copy) const;
  // True if that holds for any copy. Its materialization may then keep the others waiting for minutes.
  [[nodiscard]] bool HasLongJobs() const { return has_long_jobs_; }
  [[nodiscard]] bool HasTooManyFiles() const { return file_count_ > options_.max_delta_file_count; }

 private:
  const StorageOptions& options_;
  bool can_write_deltas_ = false;
  uint64_t quota_bytes_ = 0;
  bool can_keep_deltas_ = false;
  bool has_long_jobs_ = false;
  size_t full_copy_count_ = 0;
  size_t file_count_ = 0;
};

}  // namespace hexad::storage
