#pragma once

#include "protocol/cluster.pb.h"
#include "protocol/lsn.h"

namespace hexad {

// True if a published cut has cancelled the record, or the chunk that ends, at `lsn`.
bool IsVoid(const pb::VolumeEpoch& volume_epoch, Lsn lsn);

// The start of the last epoch that was opened for writing, or Lsn() if none was. Every record below it that is not
// void is durable.
Lsn GetOpenedLsn(const pb::VolumeEpoch& volume_epoch);

}  // namespace hexad
