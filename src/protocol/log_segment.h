// The log segment's id, and what the published cuts say about it (docs/protocol.md).
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/cluster.pb.h"
#include "protocol/page.h"

namespace hexad {

// Its chunks are log batches (protocol/log_batch.h). It has no pages, so each of its copies has Copy.log_only set.
inline constexpr SegmentId kLogSegment = UINT32_MAX;

// True if the last opened epoch commits through the log segment.
inline bool UsesLogSegment(const pb::VolumeEpoch& volume_epoch) {
  return !volume_epoch.cuts().empty() && volume_epoch.cuts().rbegin()->uses_log_segment();
}

// VDL when the last opened epoch began. Requires UsesLogSegment.
inline Lsn GetLogStartLsn(const pb::VolumeEpoch& volume_epoch) {
  return Lsn::FromValue(volume_epoch.cuts().rbegin()->log_start_lsn());
}

// True if a published cut is at `lsn`.
inline bool IsCutAt(const pb::VolumeEpoch& volume_epoch, Lsn lsn) {
  const auto& cuts = volume_epoch.cuts();
  const auto later_cuts = std::partition_point(
      cuts.begin(), cuts.end(), [lsn](const pb::Cut& cut) { return cut.opened_epoch() <= lsn.GetEpoch(); });
  return std::any_of(later_cuts, cuts.end(), [lsn](const pb::Cut& cut) { return cut.last_lsn() == lsn.GetValue(); });
}

}  // namespace hexad
