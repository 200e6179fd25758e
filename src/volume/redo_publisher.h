#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <string>

#include "protocol/channel.h"
#include "protocol/server.pb.h"
#include "volume/batch.h"
#include "volume/latency_window.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Streams durable redo from the writer to its replicas. Thread-safe.
//
// Replicas share one bounded backlog. One that falls behind it is dropped, so no replica ever slows the writer.
class RedoPublisher {
 public:
  RedoPublisher(VolumeState& state, Lsn opened_lsn) : state_(state), backlog_start_(opened_lsn) {}

  // Batches come in order, once complete. They are sent once the durable LSN covers them.
  void AddBatch(const BatchPointer& batch);
  void NotifyDurability();

  // Serves one replica until the stream fails. The caller has confirmed that this server is still the writer.
  absl::Status ServeReplica(const pb::OpenRedoStream& request, Channel& channel);

  // The oldest snapshot of any replica heard from recently, or Lsn::GetMax().
  [[nodiscard]] Lsn GetOldestSnapshot() const;
  void FillStatus(pb::ServerStatus& status);

 private:
  struct BacklogEntry {
    BatchPointer batch;
    TimePoint complete_time;
  };
  struct Replica {
    Lsn position;
    Lsn oldest_snapshot;
    TimePoint report_time;
    LatencyWindow lags;
  };
  // For each unreported frame: its position, and when its oldest batch became complete.
  using SentFrames = std::deque<std::pair<Lsn, TimePoint>>;

  pb::ReplicaAttachment AttachReplica(const pb::OpenRedoStream& request);
  absl::Status SendRedo(Channel& channel, Lsn position, SentFrames& sent_frames);
  absl::Status ReceiveReports(Channel& channel, const std::string& name, SentFrames& sent_frames);
  [[nodiscard]] bool IsRecent(const Replica& replica, TimePoint now) const;

  VolumeState& state_;
  mutable std::mutex mutex_;
  ConditionVariable durability_raised_;
  // Every complete batch after `backlog_start_`.
  std::deque<BacklogEntry> backlog_;
  Lsn backlog_start_;
  size_t backlog_bytes_ = 0;
  std::map<std::string, Replica> replicas_;
};

}  // namespace hexad::volume
