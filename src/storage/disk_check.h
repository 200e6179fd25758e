// The offline check and the salvage of a stopped node's data directory, of any readable format version.
#pragma once

#include <string>
#include <vector>

#include "runtime/environment.h"
#include "storage/storage_options.h"

namespace hexad::storage {

struct DiskCheckResult {
  // What would cost the node its directory or a copy at its next start. Empty if nothing would.
  std::vector<std::string> damage_descriptions;
  // The last WAL group is torn or damaged, as is common after a power loss. A start drops it.
  bool has_damaged_tail = false;
};

// Reads what a start would read, and changes no file. It does not read etcd, so it cannot detect a restored disk.
// NotFound if the directory has no manifest. Suspends.
absl::StatusOr<DiskCheckResult> CheckDisk(Environment& environment, const StorageOptions& options);

// Has the next start skip every damaged WAL group, accept a WAL that ends below its recorded positions, and treat the
// copies as unverified. That can lose acknowledged commits. Fails, and changes no file, if that start would fail too.
// Suspends.
absl::Status RequestSalvage(Environment& environment, const StorageOptions& options);

}  // namespace hexad::storage
