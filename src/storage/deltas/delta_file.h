// An immutable file that holds one delta:
//
//   format tag   copy id (8)   file number (8)   the delta's contents   padding to a block
//
// The manifest holds its size and the checksum of all of it, so a lost or misdirected write is detected. A running node
// has the records in memory, and reads the file only to verify it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "storage/deltas/delta_format.h"
#include "storage/disk_io.h"
#include "storage/manifest.pb.h"
#include "storage/storage_options.h"

namespace hexad::storage {

inline constexpr std::string_view kDeltaFilePrefix = "delta-";

std::string GetDeltaFileName(uint64_t copy_id, uint64_t number);

// The space that the file of `delta` takes.
uint64_t GetDeltaFileBytes(const Delta& delta);

// Writes and syncs the file, but not its directory. After a shortage of space or descriptors it removes the file and
// fails. Any other disk error ends the process. Suspends.
absl::StatusOr<pb::DeltaFileRecord> WriteDeltaFile(Environment& environment, const StorageOptions& options,
                                                   uint64_t copy_id, uint64_t number, const Delta& delta);

// Returns the delta's contents. DataLoss if the file is damaged, and NotFound if it is missing. Suspends.
absl::StatusOr<std::string> ReadDeltaFile(Disk& disk, uint64_t copy_id, const pb::DeltaFileRecord& record);

}  // namespace hexad::storage
