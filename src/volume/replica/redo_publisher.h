#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "protocol/server.pb.h"
#include "protocol/snapshot_list.h"
#include "rpc/channel.h"
#include "volume/latency_window.h"
#include "volume/replica/forwarding_tree.h"
#include "volume/replica/prefetch_tracker.h"
#include "volume/replica/redo_backlog.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Streams durable redo from the writer to its replicas. Thread-safe.
//
// Every replica attaches and reports here. ForwardingTree decides which of them get their frames here too.
class RedoPublisher {
 public:
  // As in LogWriter.
  struct Callbacks {
    std::function<Lsn()> get_distributed_lsn;
    std::function<std::vector<const Node*>()> list_prefetch_sources;
  };

  RedoPublisher(VolumeState& state, RedoBacklog& backlog, Callbacks callbacks);

  // Serves one replica until the stream fails. The caller has confirmed that this server is still the writer.
  absl::Status ServeReplica(const pb::OpenRedoStream& request, Channel& channel);
  // Ends each replica's stream at its next report.
  void StopStreams() { is_stopped_ = true; }

  // Adds the snapshots of the replicas heard from recently. With a high `held_percent`, a silent replica's bound is
  // ignored sooner than its listed snapshots.
  void AddSnapshots(uint32_t held_percent, SnapshotList& snapshots) const;
  // A recent replica, if possible one that survives the loss of this site, and the same one for as long as it
  // qualifies. Empty if there is none.
  std::string SelectLikelySuccessor();
  void FillStatus(pb::ServerStatus& status);

 private:
  struct Replica {
    std::string site;
    Lsn position;
    SnapshotList snapshots;
    TimePoint report_time;
    LatencyWindow lags;
    std::string forwarder;
  };

  struct Attachment {
    pb::ReplicaAttachment message;
    // See ReplicaAttachment.tail_frame_count.
    std::vector<BatchPointer> tail;
  };

  Attachment AttachReplica(const pb::OpenRedoStream& request);
  absl::Status SendAttachment(Channel& channel, Attachment attachment) const;
  // Sends redo or names a forwarder, as `member.source` says, until the stream fails.
  absl::Status SendFrames(Channel& channel, const ForwardingTree::Member& member, PrefetchTracker& prefetch_tracker,
                          Event& source_changed);
  absl::Status ReceiveReports(Channel& channel, ForwardingTree::Member& member, PrefetchTracker& prefetch_tracker);
  [[nodiscard]] Duration ComputeLag(Lsn position) const;
  [[nodiscard]] bool IsRecent(const Replica& replica, TimePoint now) const;

  VolumeState& state_;
  RedoBacklog& backlog_;
  const Callbacks callbacks_;
  std::atomic<bool> is_stopped_ = false;
  mutable std::mutex mutex_;
  std::map<std::string, Replica> replicas_;
  std::string likely_successor_;
  ForwardingTree tree_;
};

}  // namespace hexad::volume
