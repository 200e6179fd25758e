// Each failover uses two of the 262,144 epochs, and nothing returns them. A writer that crashes soon after every start
// would use all of them in hours. So the lease counts the consecutive short terms, and beyond 256 each adds a second to
// the wait before the next claim, up to ten minutes. The epochs then last for over two years of such a loop. The times
// are those of the default `lease_wait`.
#pragma once

#include <cstdint>

#include "volume/volume_state.h"

namespace hexad::volume {

// A writer resets the count after this long.
inline Duration GetMinLongTermDuration(const VolumeOptions& options) { return 300 * options.lease_wait; }

// How much longer this server must wait, from `view`'s read, before it claims the volume. The time before it first saw
// the lease counts too, so a program that gives up and starts again does not wait anew.
Duration GetRemainingClaimDelay(const VolumeState& state, const ObservedView& view);

// Lease::short_term_count for this server's claim after `view`.
uint32_t CountShortTerms(const VolumeState& state, const ObservedView& view);

// Call for every lease that is written.
void SetLeaseWriteTime(const VolumeState& state, pb::Lease& lease);

}  // namespace hexad::volume
