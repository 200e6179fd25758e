#pragma once

#include <span>

#include "protocol/cluster.pb.h"
#include "protocol/lsn.h"

namespace hexad {

// True if a published cut has cancelled the record, or the chunk that ends, at `lsn`.
bool IsVoid(const pb::VolumeEpoch& volume_epoch, Lsn lsn);

// The highest position up to `lsn` that is not void.
Lsn ClampToCuts(const pb::VolumeEpoch& volume_epoch, Lsn lsn);

// The position that the record after `lsn` follows: `lsn` itself, unless it is a cut.
Lsn CrossCuts(const pb::VolumeEpoch& volume_epoch, Lsn lsn);

// The start of the last epoch that was opened for writing, or Lsn() if none was. Every record below it that is not
// void is durable.
Lsn GetOpenedLsn(const pb::VolumeEpoch& volume_epoch);

// Raises the epoch, with a cut at `last_lsn`. `segment_lsns` has the end of each segment's last chunk up to there.
void OpenNextEpoch(Lsn last_lsn, std::span<const Lsn> segment_lsns, pb::VolumeEpoch& volume_epoch);

// Omits all but the newest `kept_count` cuts, which must be at least 1 and less than their number.
void PruneCuts(size_t kept_count, pb::VolumeEpoch& volume_epoch);

// False if `next` omits a cut that a node in epoch `current` has not applied, and that may void a record on it.
bool CanEnterEpoch(Epoch current, const pb::VolumeEpoch& next);

// Compares the cuts of the epochs that both have reached and neither has pruned.
bool HaveSameCuts(const pb::VolumeEpoch& left, const pb::VolumeEpoch& right);

// True if the last cut of `other` is one of the cuts of `volume_epoch`.
bool HasLastCutOf(const pb::VolumeEpoch& volume_epoch, const pb::VolumeEpoch& other);

// True if a cut has discarded the commit at `commit_lsn`, and no operator has accepted a loss since. That takes faults
// beyond the fault model.
bool IsVoidWithoutConsent(const pb::VolumeEpoch& volume_epoch, Lsn commit_lsn);

// Returns `next`, with the cuts that it omits and `current` has. A node keeps them for the void chunks in its WAL.
pb::VolumeEpoch MergeCuts(const pb::VolumeEpoch& current, const pb::VolumeEpoch& next);

}  // namespace hexad
