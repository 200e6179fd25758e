// The snapshots in use, which servers report to the writer, and those of them that storage nodes pin.
#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "protocol/lsn.h"

namespace hexad {

inline constexpr size_t kMaxPinnedSnapshotCount = 16;

// Snapshots below the minimum read point, whose page versions the nodes keep. In ascending order.
using PinnedSnapshots = std::vector<Lsn>;

struct SnapshotList {
  // The list has no limit, because any number of its oldest snapshots may have expired, which only the writer knows.
  void AddSnapshot(Lsn lsn) {
    const auto position = std::ranges::lower_bound(lsns, lsn);
    if (position == lsns.end() || *position != lsn) lsns.insert(position, lsn);
  }
  void LowerBound(Lsn lsn) { bound = std::min(bound, lsn); }
  // False only if no snapshot at `lsn` is in use.
  [[nodiscard]] bool MayContain(Lsn lsn) const { return lsn >= bound || std::ranges::binary_search(lsns, lsn); }

  // Snapshots in use, in ascending order.
  std::vector<Lsn> lsns;
  // No other snapshot, in use or future, is below this.
  Lsn bound = Lsn::GetMax();
};

}  // namespace hexad
