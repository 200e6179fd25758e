// The redo between a successor's own position and the cut. With it the successor keeps its cache, and its backlog lets
// the other replicas keep theirs. A recovery never depends on it. See journal/decisions/warm_failover.md.
#pragma once

#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "protocol/chunk.h"
#include "volume/batch.h"
#include "volume/failover/node_survey.h"
#include "volume/failover/recovery_monitor.h"

namespace hexad::volume {

// Repeats `call` for what remains of `request`, and passes each chunk to `add_chunk`, until every range has been read
// or either fails. Each range's `last_lsn` is the end of a chunk. Suspends.
absl::Status ReadTailRanges(const Node& node, pb::ReadTailRequest request,
                            absl::FunctionRef<absl::StatusOr<pb::ReadTailReply>(const pb::ReadTailRequest&)> call,
                            absl::FunctionRef<absl::Status(const Chunk&)> add_chunk);

// A set of chunks after a position. One fiber uses it at a time, or several on one loop.
class MissedRedo {
 public:
  // A server whose `position` is Lsn() has no cache to keep, and collects nothing.
  explicit MissedRedo(Lsn position) : position_(position) {}

  // Ignores a chunk that it has or does not need, and a log batch.
  void AddChunk(const Chunk& chunk);
  // Those that the recovery has kept. The data segments supply the earlier records.
  void AddLogBatches(std::span<const BatchPointer> batches);

  // Reads each segment's chunks up to `segment_lsns`, from any copy in the epoch of `volume_epoch` that still has them.
  // `fences` shows which copies answer. Writes wait meanwhile, so it gives up after `timeout`. Suspends.
  absl::Status FetchChunks(const pb::VolumeEpoch& volume_epoch, std::span<const RoutePointer> routes,
                           const NodeSurvey<pb::FenceReply>& fences, std::span<const Lsn> segment_lsns,
                           Duration timeout, RecoveryMonitor& monitor);

  // Removes the chunks that end at or below `last_lsn`, and concatenates them in the order of their batches.
  std::string TakeChunks(Lsn last_lsn);

 private:
  const Lsn position_;
  // By end and segment. No LSN is reused (I1), so that identifies a chunk whichever copy or attempt supplied it.
  std::map<std::pair<Lsn, SegmentId>, std::string> chunks_;
};

}  // namespace hexad::volume
