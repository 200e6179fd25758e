// etcd's member/snap/db, a bbolt file of format version 2.
#pragma once

#include <cstdint>

#include "absl/status/statusor.h"
#include "runtime/host/files.h"

namespace hexad {

// Validates every reachable page of `path`, and returns the index of the last applied Raft entry: 0 for a missing or
// empty file. DataLoss if it is damaged. Blocks, and throws after an I/O error or for another format version.
absl::StatusOr<uint64_t> ReadEtcdAppliedIndex(const Path& path);

}  // namespace hexad
