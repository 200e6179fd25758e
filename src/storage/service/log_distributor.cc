#include "storage/service/log_distributor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/chunk_stream.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

// Of the log batches that wait to be decoded, and of one subscriber's frames.
constexpr size_t kMaxPostedBytes = size_t{64} << 20;
constexpr size_t kMaxUnsentBytes = size_t{16} << 20;
constexpr size_t kTargetFrameBytes = size_t{1} << 20;

}  // namespace

void LogDistributor::AddHandlers(RpcServer& server) {
  server.HandleStreams<pb::OpenChunkStream>([this](const pb::OpenChunkStream& request, Channel& channel) {
    if (request.epoch() != epochs_.GetEpoch()) {
      return MakeError(absl::StatusCode::kFailedPrecondition,
                       "the request is for epoch {}, but the node is in epoch {}", request.epoch(), epochs_.GetEpoch());
    }
    if (std::ranges::count(request.segments(), kLogSegment) > 0) {
      forwarder_.ServeSubscriber(request, channel);
      return absl::OkStatus();
    }
    absl::Status status;
    ++stream_count_;
    RunOnLoop(loop_, [&] { status = ServeSubscriber(request, channel); });
    --stream_count_;
    return status;
  });
}

void LogDistributor::AddLogBatches(std::string_view chunks) {
  // The next log batch reveals the gap.
  if (stream_count_ == 0 || chunks.empty() || posted_bytes_ > kMaxPostedBytes) return;
  posted_bytes_ += chunks.size();
  loop_.Post([this, epoch = epochs_.GetEpoch(), chunks = std::string(chunks)] {
    posted_bytes_ -= chunks.size();
    if (!EnterEpoch(epoch) || subscribers_.empty()) return;
    if (const absl::Status status = BuildBatches(chunks); !status.ok()) {
      RecordProbe("storage.distributor_reset");
      spdlog::info("ending the chunk streams: {}", GetMessage(status));
      Reset();
    }
    PublishBatches();
  });
}

void LogDistributor::ReleaseBatches(Lsn released_lsn) {
  loop_.Post([this, epoch = epochs_.GetEpoch(), released_lsn] {
    if (!EnterEpoch(epoch)) return;
    released_lsn_ = std::max(released_lsn_, released_lsn);
    PublishBatches();
  });
}

bool LogDistributor::EnterEpoch(Epoch epoch) {
  if (epoch > epoch_) {
    epoch_ = epoch;
    Reset();
  }
  return epoch == epoch_;
}

void LogDistributor::Reset() {
  std::ranges::for_each(subscribers_, EndStream);
  built_lsn_ = published_lsn_ = Lsn();
  builder_ = DistributionBatchBuilder();
  unreleased_batches_.clear();
}

absl::Status LogDistributor::BuildBatches(std::string_view chunks) {
  while (!chunks.empty()) {
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(chunks));
    // The writer itself distributes the batches that its recovery has kept, the last of which a cut may close.
    if (chunk.end.GetEpoch() != epoch_ || chunk.end <= built_lsn_) continue;
    HEXAD_RETURN_IF_ERROR(DecodeLogBatch(chunk, decode_buffer_, log_batch_));
    if (built_lsn_ != Lsn()) {
      if (chunk.previous != built_lsn_) {
        return MakeError(absl::StatusCode::kDataLoss, "the log batches from LSN {} to {} did not arrive", built_lsn_,
                         chunk.previous);
      }
      HEXAD_RETURN_IF_ERROR(builder_.AddLogBatch(log_batch_));
      built_lsn_ = chunk.end;
    }
    if (!log_batch_.is_marked) continue;
    built_lsn_ = chunk.end;
    Batch& batch = unreleased_batches_.emplace_back(chunk.end);
    builder_.FinishBatch(batch.encoded_chunks, batch.chunks);
    std::ranges::sort(batch.chunks, {}, &ChunkRange::segment);
  }
  return absl::OkStatus();
}

void LogDistributor::PublishBatches() {
  for (; !unreleased_batches_.empty(); unreleased_batches_.pop_front()) {
    const Batch& batch = unreleased_batches_.front();
    if (batch.end > released_lsn_ && !IsBugInjected("log_node_distributes_before_release")) return;
    published_lsn_ = batch.end;
    for (Subscriber& subscriber : subscribers_) QueueBatch(batch, subscriber);
  }
}

absl::Status LogDistributor::ServeSubscriber(const pb::OpenChunkStream& request, Channel& channel) {
  if (!EnterEpoch(request.epoch())) return absl::FailedPreconditionError("the node has entered a later epoch");
  const FrameSchedule schedule(std::chrono::microseconds(request.schedule().interval_us()),
                               request.schedule().group_index());
  const auto subscriber = subscribers_.emplace(subscribers_.end(), channel, request, schedule);
  if (published_lsn_ != Lsn()) QueueBatch({.end = published_lsn_}, *subscriber);
  Event receiver_finished;
  Spawn([&] {
    for (pb::OpenChunkStream update; channel.ReceiveMessage(update, kNoDeadline).ok();) subscriber->request = update;
    EndStream(*subscriber);
    receiver_finished.Notify();
  });
  while (!subscriber->has_ended) {
    if (GetTime() < subscriber->send_time) {
      subscriber->wakeup.Wait(subscriber->send_time);
      continue;
    }
    subscriber->send_time = kNoDeadline;
    QueueFrame(*subscriber);
    if (!channel.Flush(kNoDeadline).ok()) EndStream(*subscriber);
  }
  receiver_finished.Wait();
  subscribers_.erase(subscriber);
  if (subscribers_.empty()) Reset();
  return absl::OkStatus();
}

void LogDistributor::QueueBatch(const Batch& batch, Subscriber& subscriber) {
  if (subscriber.has_ended || subscriber.channel.GetQueuedBytes() > kMaxUnsentBytes) return EndStream(subscriber);
  for (const SegmentId segment : subscriber.request.segments()) {
    const auto chunk = std::ranges::lower_bound(batch.chunks, segment, {}, &ChunkRange::segment);
    if (chunk == batch.chunks.end() || chunk->segment != segment) continue;
    if (subscriber.chunks.size() >= kTargetFrameBytes) QueueFrame(subscriber);
    subscriber.chunks.append(batch.encoded_chunks, chunk->offset, chunk->size);
  }
  // The first frame confirms the subscription, and is sent even without a chunk.
  const bool is_first = std::exchange(subscriber.delivered_lsn, batch.end) == Lsn();
  const size_t waiting_bytes = subscriber.channel.GetQueuedBytes() + subscriber.chunks.size();
  if (is_first || (waiting_bytes > 0 && waiting_bytes >= subscriber.request.schedule().max_waiting_bytes())) {
    subscriber.send_time = TimePoint::min();
  } else if (waiting_bytes > 0 && subscriber.send_time == kNoDeadline) {
    RecordProbe("storage.scheduled_frame");
    subscriber.send_time = subscriber.schedule.GetNextTime(GetTime());
  } else {
    return;
  }
  subscriber.wakeup.Notify();
}

void LogDistributor::QueueFrame(Subscriber& subscriber) {
  AppendChunkFrameTrailer(subscriber.delivered_lsn, subscriber.channel.BeginFrame().append(subscriber.chunks));
  subscriber.channel.EndFrame();
  subscriber.chunks.clear();
}

void LogDistributor::EndStream(Subscriber& subscriber) {
  subscriber.has_ended = true;
  subscriber.channel.Close();
  subscriber.wakeup.Notify();
}

}  // namespace hexad::storage
