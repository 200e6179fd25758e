// Chooses how a peer that is far behind catches up. See journal/decisions/fast_repair.md.
#pragma once

#include "storage/copy/copy_store.h"
#include "storage/peer.pb.h"

namespace hexad::storage {

// The highest chunk end up to which `copy` can encode deltas from its memory.
Lsn GetDeltaLimit(const EpochState& epochs, const SegmentCopy& copy);

// Sets the offer in `description`, which describes `copy`. Each chunk costs a disk read, so beyond a few hundred, the
// peer gets deltas. It gets pages, as of the minimum read point, if all of them cost less than that redo.
void AddCatchUpOffer(CopyStore& store, const SegmentCopy& copy, const pb::CatchUpRequest& request,
                     pb::CopyDescription& description);

}  // namespace hexad::storage
