#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "protocol/distribution.pb.h"
#include "rpc/channel.h"
#include "storage/service/chunk_ingester.h"
#include "storage/service/log_distributor.h"

namespace hexad::storage {

// A node's chunk stream from the log node that the writer has named. It never reconnects: the writer learns of its
// end, sends the chunks itself, and names a log node again. It belongs to the main loop, and its fibers keep it alive.
class ChunkSubscription : public std::enable_shared_from_this<ChunkSubscription> {
 public:
  // `control` is from the writer of `epoch`.
  ChunkSubscription(CopyStore& store, ChunkIngester ingester, LogDistributor& distributor, Epoch epoch,
                    pb::DistributionControl control)
      : store_(store), ingester_(ingester), distributor_(distributor), epoch_(epoch), control_(std::move(control)) {}

  void Start();
  void End();
  // Call when the node's copies may have changed.
  void RefreshSegments() { sender_wakeup_.Notify(); }
  // Sets the subscription's fields and returns true, if they have changed since the last call.
  bool FillReply(pb::AppendReply& reply);

 private:
  [[nodiscard]] pb::OpenChunkStream BuildRequest() const;
  absl::Status ReceiveFrames();
  void SendSegmentChanges(pb::OpenChunkStream request);

  CopyStore& store_;
  ChunkIngester ingester_;
  LogDistributor& distributor_;
  const Epoch epoch_;
  const pb::DistributionControl control_;
  std::unique_ptr<Channel> channel_;
  Event sender_wakeup_;
  bool has_ended_ = false;
  bool has_reported_end_ = false;
  // For each frame that is not yet reported: the WAL position that must be durable first, and its `delivered_lsn`.
  std::deque<std::pair<WalPosition, Lsn>> frames_;
  Lsn delivered_lsn_;
};

}  // namespace hexad::storage
