// Record counts, by which recovery proves that the segments together hold every record up to an LSN.
//
// A segment's record count at an LSN is the number of its records up to there that no cut voids, over all epochs. The
// sum over all segments is known without asking a node: it is the total in the last cut, plus the LSN's counter.
//
// Format version 1 counted nothing. Up to the end of its last epoch, a segment's count is defined as the LSN value of
// the end of its last chunk, which every copy knows, and which also rises with each chunk. Sums wrap modulo 2^64.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "protocol/cluster.pb.h"
#include "protocol/lsn.h"

namespace hexad {

// The end of one of a segment's chunks, or Lsn(), with the segment's record count there.
struct ChainPoint {
  Lsn lsn;
  uint64_t record_count = 0;

  // `lsn` is in an epoch that format version 1 opened.
  static constexpr ChainPoint FromUncountedLsn(Lsn lsn) { return {lsn, lsn.GetValue()}; }

  auto operator<=>(const ChainPoint&) const = default;
};

// False if format version 1 opened the epoch of `lsn`, which is at most that of `volume_epoch`.
inline bool IsCounted(const pb::VolumeEpoch& volume_epoch, Lsn lsn) {
  return volume_epoch.first_counted_epoch() != 0 && lsn.GetEpoch() >= volume_epoch.first_counted_epoch();
}

// The sum of all segments' record counts at `lsn`, which is the start of an opened epoch or the end of a batch in it.
// Empty if format version 1 opened that epoch, or its cut is not in `volume_epoch`.
inline std::optional<uint64_t> GetExpectedRecordCount(const pb::VolumeEpoch& volume_epoch, Lsn lsn) {
  if (!IsCounted(volume_epoch, lsn)) return std::nullopt;
  for (auto cut = volume_epoch.cuts().rbegin(); cut != volume_epoch.cuts().rend(); ++cut) {
    if (cut->opened_epoch() == lsn.GetEpoch()) return cut->record_count() + lsn.GetCounter();
  }
  return std::nullopt;
}

}  // namespace hexad
