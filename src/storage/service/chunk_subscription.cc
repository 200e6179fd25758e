#include "storage/service/chunk_subscription.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/chunk_stream.h"
#include "rpc/authorization.h"
#include "rpc/rpc_client.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"

namespace hexad::storage {

void ChunkSubscription::Start() {
  Spawn([this, self = shared_from_this()] {
    const absl::Status status = ReceiveFrames();
    if (has_ended_) return;
    spdlog::log(absl::IsPermissionDenied(status) ? spdlog::level::warn : spdlog::level::debug,
                "the chunk stream from {} has ended: {}", control_.distributor_name(), GetMessage(status));
    End();
    store_.NotifyChange();
  });
}

void ChunkSubscription::End() {
  has_ended_ = true;
  if (channel_ != nullptr) channel_->Close();
  sender_wakeup_.Notify();
}

bool ChunkSubscription::FillReply(pb::AppendReply& reply) {
  bool has_change = std::exchange(has_reported_end_, has_ended_) != has_ended_;
  for (; !frames_.empty() && frames_.front().first <= store_.GetWal().GetDurablePosition(); frames_.pop_front()) {
    delivered_lsn_ = frames_.front().second;
    has_change = true;
  }
  if (!has_change) return false;
  reply.set_subscription_id(control_.subscription_id());
  reply.set_delivered_lsn(delivered_lsn_.GetValue());
  reply.set_has_subscription_ended(has_ended_);
  return true;
}

pb::OpenChunkStream ChunkSubscription::BuildRequest() const {
  pb::OpenChunkStream request;
  request.set_epoch(epoch_);
  *request.mutable_schedule() = control_.schedule();
  for (const auto& [segment, copy] : store_.GetCopies()) request.add_segments(segment);
  return request;
}

absl::Status ChunkSubscription::ReceiveFrames() {
  Network& network = store_.GetEnvironment().GetNetwork();
  const pb::OpenChunkStream request = BuildRequest();
  HEXAD_ASSIGN_OR_RETURN(channel_, OpenStream(network, control_.distributor_address(), request,
                                              GetTime() + store_.GetOptions().fetch_timeout));
  HEXAD_RETURN_IF_ERROR(CheckPeerIsNode(network, *channel_, control_.distributor_name()));
  Spawn([this, self = shared_from_this(), request] { SendSegmentChanges(request); });
  Wal& wal = store_.GetWal();
  while (!has_ended_) {
    wal.WaitForBufferSpace();
    HEXAD_ASSIGN_OR_RETURN(const std::string_view payload, channel_->ReceiveFrame(kNoDeadline));
    HEXAD_ASSIGN_OR_RETURN(const ChunkFrame frame, ParseChunkFrame(payload));
    // Forwarded batches can overtake the last ones that the writer sends itself. A hole would end the streams of this
    // node's own subscribers. A spare has none, and gets nothing from the writer.
    LogForwarder& forwarder = distributor_.GetForwarder();
    if (distributor_.HasSubscribers() && !IsBugInjected("forwarded_batch_overtakes") &&
        !forwarder.WaitForPredecessors(frame.chunks, GetTime() + store_.GetOptions().fetch_timeout)) {
      return absl::DeadlineExceededError("the log batches before the forwarded ones did not arrive");
    }
    ingester_.WaitForOverloadToEnd();
    // Nothing suspends between this check and the append (I8).
    if (store_.GetEpochs().GetEpoch() != epoch_) return absl::FailedPreconditionError("the node is in a later epoch");
    if (!frame.chunks.empty()) {
      RecordProbe(store_.GetOptions().is_log_node ? "storage.forwarded_log_batch" : "storage.chunks_from_distributor");
    }
    forwarder.ForwardBatches(epoch_, LogForwarder::Sender::kLogNode, frame.chunks);
    distributor_.AddLogBatches(frame.chunks);
    HEXAD_RETURN_IF_ERROR(ingester_.IngestChunks(frame.chunks));
    frames_.emplace_back(wal.GetAppendPosition(), frame.delivered_lsn);
    if (wal.GetAppendPosition() == wal.GetDurablePosition()) store_.NotifyChange();
  }
  return absl::OkStatus();
}

void ChunkSubscription::SendSegmentChanges(pb::OpenChunkStream request) {
  for (; !has_ended_; sender_wakeup_.Wait()) {
    pb::OpenChunkStream current = BuildRequest();
    if (std::ranges::equal(current.segments(), request.segments())) continue;
    request = std::move(current);
    if (!channel_->SendMessage(request, kNoDeadline).ok()) return channel_->Close();
  }
}

}  // namespace hexad::storage
