// Detects copies that have diverged from the open log. That happens only beyond the fault model, when a recovery has
// opened without records that the copy holds. Each function fails such a copy, which then counts in no quorum and
// serves nothing, and keeps its files until the controller has replaced it. They run on the main loop, and do not
// suspend.
#pragma once

#include "protocol/chunk.h"
#include "storage/copy/copy_set.h"
#include "storage/deltas/delta_format.h"

namespace hexad::storage {

// The copy has diverged if a cut voids its base or a stored page, since it cannot take those records back (I5).
void CheckStoredPages(CopySet& copies, const pb::VolumeEpoch& volume_epoch, SegmentCopy& copy);
// The same for a file that is being installed, whose void pages may lie below valid ones.
void CheckPageFile(CopySet& copies, const pb::VolumeEpoch& volume_epoch, SegmentCopy& copy, const PageFile& file);

// `chunk` is not void, and the copy does not need it. The copy has diverged if the chunk spans its tail.
void CheckRedundantChunk(CopySet& copies, SegmentCopy& copy, const Chunk& chunk);

// The copy has diverged if `delta`, from a peer, does not continue its record count at `begin`.
void CheckDeltaRecordCount(CopySet& copies, const pb::VolumeEpoch& volume_epoch, SegmentCopy& copy, ChainPoint begin,
                           const Delta& delta);

// Call after the chain has gained a chunk or a base.
void CheckChain(CopySet& copies, SegmentCopy& copy);

}  // namespace hexad::storage
