// Verifies the files that only a start reads: the manifest, the WAL, the delta files and the page files' indexes.
// The running node has all of that in memory, so it can replace a damaged file without a peer. These functions run on
// the main loop.
#pragma once

#include <optional>

#include "storage/copy/copy_store.h"

namespace hexad::storage {

struct FileCheckResult {
  // DataLoss names a damaged, missing or unreadable file, whose replacement has been scheduled. Any other error is a
  // shortage of descriptors, which has left a file unchecked.
  absl::Status status;
  // Absent after the last file.
  std::optional<pb::FileCheckPosition> next_position;
  // What the check cost, in reads of `background_write_bytes`.
  int read_count = 1;
};

// Reads the manifest, one index, one delta file, or about `background_write_bytes` of the WAL. Suspends.
FileCheckResult CheckNextFile(CopyStore& store, pb::FileCheckPosition position);

// Checks one file of `copy`, with a result like FileCheckResult::status. Suspends.
absl::Status CheckIndex(CopyStore& store, SegmentCopy& copy, const pb::PageFileRecord& record);

}  // namespace hexad::storage
