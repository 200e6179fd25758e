#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "protocol/server.pb.h"
#include "rpc/channel.h"
#include "volume/batch.h"
#include "volume/latency_window.h"
#include "volume/replica/redo_backlog.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Streams durable redo from the writer to its replicas. Thread-safe.
//
// Every replica attaches and reports here. Only the first of each site gets its frames here, and forwards them to the
// others (journal/replica_stream.md).
class RedoPublisher {
 public:
  RedoPublisher(VolumeState& state, Lsn opened_lsn) : state_(state), backlog_(state) { backlog_.Open(opened_lsn); }

  // Batches come in order, once complete. They are sent once the durable LSN covers them.
  void AddBatch(const BatchPointer& batch);
  void NotifyDurability() { backlog_.NotifyDurability(); }

  // Serves one replica until the stream fails. The caller has confirmed that this server is still the writer.
  absl::Status ServeReplica(const pb::OpenRedoStream& request, Channel& channel);

  // The oldest snapshot of any replica heard from recently, or Lsn::GetMax().
  [[nodiscard]] Lsn GetOldestSnapshot() const;
  void FillStatus(pb::ServerStatus& status);

 private:
  struct Replica {
    Lsn position;
    Lsn oldest_snapshot;
    TimePoint report_time;
    LatencyWindow lags;
    // Consecutive returns to a forwarder that did not last. Each doubles the delay before the next.
    int forwarder_retry_count = 0;
  };

  pb::ReplicaAttachment AttachReplica(const pb::OpenRedoStream& request);
  // The oldest direct stream to another replica of the site, unless the stream of `request` is older. May be null.
  [[nodiscard]] const pb::OpenRedoStream* FindForwarder(const pb::OpenRedoStream& request) const;
  // True if a replica that fell back to a direct stream should attach again. Otherwise one burst of redo would leave
  // the writer with a stream to every replica. Updates `replica.forwarder_retry_count`.
  bool ShouldRetryForwarder(const pb::OpenRedoStream& request, Duration stream_age, Replica& replica) const;
  absl::Status ReceiveReports(Channel& channel, const pb::OpenRedoStream& request);
  [[nodiscard]] bool IsRecent(const Replica& replica, TimePoint now) const;

  VolumeState& state_;
  RedoBacklog backlog_;
  mutable std::mutex mutex_;
  std::map<std::string, Replica> replicas_;
  // The requests of the streams that can be forwarded, oldest first.
  std::vector<const pb::OpenRedoStream*> forwarders_;
};

}  // namespace hexad::volume
