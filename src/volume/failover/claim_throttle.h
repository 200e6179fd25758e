// Each failover uses two of the 262,144 epochs, and nothing returns them. A writer that crashes soon after every start
// would use all of them in hours. So the lease counts the consecutive short terms, and beyond 256 each adds a second to
// the wait before the next claim, up to ten minutes. The epochs then last for over two years of such a loop. The times
// are those of the default `lease_wait`.
#pragma once

#include <algorithm>
#include <cstdint>

#include "volume/volume_options.h"

namespace hexad::volume {

// A writer resets the count after this long.
inline Duration GetMinLongTermDuration(const VolumeOptions& options) { return 300 * options.lease_wait; }

// The age that a lease with `short_term_count` must reach before the next claim.
inline Duration ComputeClaimDelay(const VolumeOptions& options, uint32_t short_term_count) {
  constexpr uint32_t kUndelayedTermCount = 256;
  const uint32_t excess_count = short_term_count - std::min(short_term_count, kUndelayedTermCount);
  return std::min<Duration>(excess_count * options.lease_wait / 2, GetMinLongTermDuration(options));
}

}  // namespace hexad::volume
