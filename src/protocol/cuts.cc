#include "protocol/cuts.h"

#include <algorithm>

namespace hexad {

bool IsVoid(const pb::VolumeEpoch& volume_epoch, Lsn lsn) {
  // Only the first cut after the record's epoch matters: each later one is at or above the start of that cut's epoch.
  const auto& cuts = volume_epoch.cuts();
  const auto cut = std::partition_point(
      cuts.begin(), cuts.end(), [lsn](const pb::Cut& candidate) { return candidate.opened_epoch() <= lsn.GetEpoch(); });
  return cut != cuts.end() && lsn > Lsn::FromValue(cut->last_lsn());
}

Lsn GetOpenedLsn(const pb::VolumeEpoch& volume_epoch) {
  return volume_epoch.cuts().empty() ? Lsn() : Lsn(volume_epoch.cuts().rbegin()->opened_epoch(), 0);
}

}  // namespace hexad
