#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "rpc/channel.h"
#include "storage/service/chunk_subscription.h"
#include "storage/service/log_distributor.h"

namespace hexad::storage {

// One writer's connection. One fiber logs and indexes frames without waiting for the disk, and another acknowledges
// them as the WAL becomes durable. It belongs to the main loop.
class AppendReceiver {
 public:
  AppendReceiver(CopyStore& store, const StorageOptions& options, const Materializer& materializer, Gossip& gossip,
                 MembershipFollower& memberships, LogDistributor& distributor, Channel& channel);

  // Suspends until the connection fails, a frame is malformed or the node enters a newer epoch.
  absl::Status Serve(const pb::OpenAppendStream& request);

 private:
  struct CopySummary {
    bool operator==(const CopySummary&) const = default;

    uint64_t copy_id = 0;
    uint32_t membership_epoch = 0;
    Lsn scl;
    pb::CopyState state = pb::COPY_FILLING;
  };

  struct PendingFrame {
    // The WAL position that must be durable before it is counted.
    WalPosition position;
    // Only if it has added to the WAL.
    std::optional<TimePoint> receive_time;
  };

  absl::Status ReceiveFrames();
  // Suspends until a whole frame is buffered, and meanwhile has its arrival reported.
  absl::Status WaitForFrame();
  absl::Status ProcessFrame(std::string_view payload);
  absl::Status ProcessChunks(std::string_view payload);
  absl::Status ProcessTargets(std::string_view payload);
  absl::Status ProcessDistributionControl(std::string_view payload);
  absl::Status SendReplies();
  // Returns false if nothing has changed since the last reply.
  bool BuildReply(pb::AppendReply& reply);

  CopyStore& store_;
  const StorageOptions& options_;
  const Materializer& materializer_;
  Gossip& gossip_;
  MembershipFollower& memberships_;
  LogDistributor& distributor_;
  Channel& channel_;
  ChunkIngester ingester_;
  // Null while the writer sends the node's chunks itself.
  std::shared_ptr<ChunkSubscription> subscription_;
  // Of the memberships that `subscription_` last looked at.
  metadata::Revision subscribed_revision_ = 0;

  Epoch epoch_ = 0;
  bool is_receiving_ = true;
  std::deque<PendingFrame> pending_frames_;
  uint64_t frame_count_ = 0;
  // For the next reply.
  bool is_frame_arriving_ = false;
  // What the writer was last told, in the order of CopyStore::GetCopies.
  std::vector<CopySummary> reported_copies_;
};

}  // namespace hexad::storage
