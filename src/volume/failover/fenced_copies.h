#pragma once

#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/chunk.h"
#include "protocol/record_count.h"
#include "volume/failover/node_survey.h"
#include "volume/failover/recovery_monitor.h"
#include "volume/failover/tail_replication.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// What an attempt whose read stalled passes on to the next.
struct TailReadPolicy {
  // Without progress.
  Duration timeout;
  // The next attempt treats this site as down. Its small replies may arrive and its large ones never, and its copies
  // would then always be chosen as the ones that have the most.
  std::optional<std::string> stalled_site;
};

// The requests of one recovery attempt: it fences the copies, and reads from those that have the most. Every method
// that returns a status suspends, and never returns DataLoss. It belongs to the recovery's loop.
class FencedCopies {
 public:
  // The copy of a segment with the highest SCL. `node` is null if none has a record.
  struct Source {
    SegmentId segment = 0;
    const Node* node = nullptr;
    uint64_t copy_id = 0;
    ChainPoint end;
  };
  using ReplyObserver = std::function<void(const pb::FenceReply&)>;

  // The routes are fixed before any node is asked. A reply that preceded a membership change could otherwise count
  // in a read quorum of the new set, although its copy did not yet hold what the old set had acknowledged.
  FencedCopies(VolumeState& state, const pb::VolumeEpoch& volume_epoch, RecoveryMonitor& monitor,
               TailReadPolicy& read_policy, ReplyObserver observe_reply);

  // Of the data segments, in segment order.
  [[nodiscard]] std::span<const RoutePointer> GetRoutes() const { return routes_; }
  // Null without log nodes.
  [[nodiscard]] const RoutePointer& GetLogRoute() const { return log_route_; }
  [[nodiscard]] const NodeSurvey<pb::FenceReply>& GetFences() const { return fences_; }

  // Includes the log segment if the last opened epoch uses it. FenceRequest describes the parameters.
  absl::Status FenceReadQuorums(uint64_t fence_number, std::optional<Lsn> storage_limit = std::nullopt);
  // Suspends until more fence replies have arrived. Returns false if none is pending, and at `deadline`.
  bool CollectFences(TimePoint deadline = kNoDeadline);
  // These two concern the segments of FenceReadQuorums, after it has succeeded, and do not wait.
  [[nodiscard]] bool HasVerifiedReadQuorums() const;
  [[nodiscard]] bool HasReplyOfEveryVoter() const;
  // A fenced copy has durably applied every earlier cut. Waits briefly for the replies beyond the read quorums, which
  // the observer does not see.
  bool HasFencedEveryCopy();
  // Those whose copies have all reported an SCL, also in replies that the observer has not seen. It does not wait.
  std::set<const Node*> ListFencedNodes();
  // True if the nodes of both a write quorum and a read quorum of the log segment answer, also before they have created
  // their copies. Suspends.
  [[nodiscard]] bool ReachesLogQuorums() const;

  [[nodiscard]] Source FindSource(const Route& route, bool uses_log_only_copies = true) const;
  // Passes each source's chunks above `get_read_lsn(segment)` to `add_chunk`, in order.
  absl::Status ReadChunks(std::span<const Source> sources, absl::FunctionRef<Lsn(SegmentId)> get_read_lsn,
                          absl::FunctionRef<absl::Status(const Chunk&)> add_chunk);
  // For each data segment, its source's last chunk end at or below `lsn`.
  absl::StatusOr<std::vector<ChainPoint>> ReadChainPoints(Lsn lsn, bool uses_log_only_copies = true);
  absl::Status ReplicateTail(std::vector<KeptChainEnd> ends) {
    return volume::ReplicateTail(state_, volume_epoch_.epoch(), fences_, std::move(ends), monitor_);
  }

 private:
  // Calls `read` concurrently for each node of `sources`, with that node's sources.
  absl::Status ReadFromNodes(std::span<const Source> sources,
                             absl::FunctionRef<absl::Status(const Node&, std::span<const Source>)> read);

  VolumeState& state_;
  const pb::VolumeEpoch& volume_epoch_;
  RecoveryMonitor& monitor_;
  TailReadPolicy& read_policy_;
  const ReplyObserver observe_reply_;
  const std::vector<RoutePointer> routes_;
  const RoutePointer log_route_;
  // Those of which FenceReadQuorums needs a read quorum.
  std::vector<RoutePointer> recovery_routes_;
  NodeSurvey<pb::FenceReply> fences_;
};

}  // namespace hexad::volume
