// Distinguishes an etcd that fails because its files are damaged from one that fails for another reason.
#pragma once

#include "absl/status/status.h"
#include "runtime/host/files.h"

namespace hexad {

// DataLoss if the log, the snapshot files or the database in `data_directory` are in a state that no crash and no full
// disk can leave. The database has no checksums for its contents, so OK does not prove it intact. `minor_version` is
// that of etcd, which must not be running. Blocks, writes nothing, and throws after an I/O error.
absl::Status CheckEtcdData(const Path& data_directory, int minor_version);

}  // namespace hexad
