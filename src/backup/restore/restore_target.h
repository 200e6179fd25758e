#pragma once

#include <optional>
#include <string_view>

#include "backup/archive.h"

namespace hexad::backup {

// At most one is set. Without either, it is the latest restorable point.
struct RestoreTarget {
  std::optional<int64_t> time_us;
  std::optional<Lsn> lsn;
};

// RFC 3339, with an offset or Z.
std::optional<int64_t> ParseTime(const std::string& text);
// "EPOCH/COUNTER", or the LSN's value.
std::optional<Lsn> ParseLsn(const std::string& text);

// Refreshes `archive`, and finds the last point at or before `target`. The result lacks the store's location and key,
// and the new volume's id.
// OutOfRange, naming what can be restored, unless `target` is in exactly one restorable range. Suspends.
absl::StatusOr<pb::RestoreSpec> ResolveRestore(Archive& archive, const RestoreTarget& target);

// The record of the new volume. Its first cut is the target, and every segment's chain ends there.
pb::VolumeRecord CreateRestoredVolume(const pb::RestoreSpec& spec);

}  // namespace hexad::backup
