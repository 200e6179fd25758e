// The point at which a log-only copy may start, and up to which it may discard its log (docs/protocol.md).
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "protocol/quorum.h"
#include "protocol/record_count.h"
#include "protocol/storage.pb.h"

namespace hexad {

// The highest point at or below VDL that a write quorum of full copies has reached, or nothing if `statuses` hold no
// such quorum. `rule` is that of `membership_epoch`, and `statuses` has one element for each of its members, null if
// the member has not replied. The result stays valid for the rest of the volume epoch in which they replied.
std::optional<ChainPoint> FindLogOnlyBase(const QuorumRule& rule, uint32_t membership_epoch,
                                          std::span<const pb::CopyStatus* const> statuses);

}  // namespace hexad
