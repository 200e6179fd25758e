// Writer recovery, after the epoch has been raised in etcd: fence, find the cut, make it durable, and publish it.
#pragma once

#include <atomic>
#include <vector>

#include "volume/failover/recovery_monitor.h"
#include "volume/volume_state.h"

namespace hexad::volume {

class MissedRedo;

struct RecoveredLog {
  // The open epoch, whose last cut is this recovery's.
  pb::VolumeEpoch volume_epoch;
  // The end of each segment's last chunk.
  std::vector<Lsn> segment_lsns;
};

// `claim` is the record that this server wrote, and `state.topology` is from a view that shows it. Suspends until the
// volume is open, however long a quorum or a missing record takes to appear. Once `is_deposed` is set it starts no
// further attempt, and may never return. Adds to `missed_redo` the chunks that it needs, if the nodes supply them.
RecoveredLog RecoverLog(VolumeState& state, const pb::VolumeRecord& claim, MissedRedo& missed_redo,
                        RecoveryMonitor& monitor, const std::atomic<bool>& is_deposed);

}  // namespace hexad::volume
