// Verifies the files that only a start reads: the manifest, the WAL and the indexes of the page files. The running node
// has all of that in memory, so it can replace a damaged file without a peer. These functions run on the main loop.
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
};

// Reads the manifest, one index, or about `background_write_bytes` of the WAL. Suspends.
FileCheckResult CheckNextFile(CopyStore& store, pb::FileCheckPosition position);

// Checks one file of `copy`, with a result like FileCheckResult::status. Suspends.
absl::Status CheckIndex(CopyStore& store, SegmentCopy& copy, const pb::PageFileRecord& record);

}  // namespace hexad::storage
