// Writer recovery, after the epoch has been raised in etcd: fence, find the cut, make it durable, and publish it.
#pragma once

#include <atomic>
#include <set>
#include <vector>

#include "volume/batch.h"
#include "volume/failover/recovery_monitor.h"
#include "volume/volume_state.h"

namespace hexad::volume {

class MissedRedo;
class RedoBacklog;
class Witnesses;

struct RecoveredLog {
  // The open epoch, whose last cut is this recovery's.
  pb::VolumeEpoch volume_epoch;
  // The end of each segment's last chunk at the cut.
  std::vector<Lsn> segment_lsns;

  // The rest is set only if UsesLogSegment(volume_epoch).

  // The end of each segment's last chunk at GetLogStartLsn(volume_epoch).
  std::vector<Lsn> start_segment_lsns;
  // The end of the log's chain, which has a write quorum.
  Lsn log_end_lsn;
  // The log batches between those two LSNs. The data segments may lack their records.
  std::vector<BatchPointer> log_batches;
  // The nodes that have answered the fence, with all of their copies.
  std::set<const Node*> fenced_nodes;
};

// `claim` is the record that this server wrote, and `state.topology` is from a view that shows it. Suspends until the
// volume is open, however long a quorum or a missing record takes to appear. Once `is_deposed` is set it starts no
// further attempt, and may never return. Adds to `missed_redo` the chunks that it needs, if the nodes supply them.
// It reads no log batch from the nodes that `backlog` has.
RecoveredLog RecoverLog(VolumeState& state, const pb::VolumeRecord& claim, const RedoBacklog& backlog,
                        MissedRedo& missed_redo, RecoveryMonitor& monitor, Witnesses& witnesses,
                        const std::atomic<bool>& is_deposed);

}  // namespace hexad::volume
