#include "storage/service/log_forwarder.h"

#include <algorithm>

#include "protocol/chunk.h"
#include "protocol/chunk_stream.h"
#include "protocol/log_segment.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

// Of one subscriber's frames.
constexpr size_t kMaxUnsentBytes = size_t{16} << 20;

}  // namespace

void LogForwarder::ServeSubscriber(const pb::OpenChunkStream& request, Channel& channel) {
  const auto subscriber = subscribers_.emplace(subscribers_.end(), request.epoch(), request.is_replica(), channel);
  // It confirms the subscription.
  QueueFrame({}, *subscriber);
  Event receiver_finished;
  Spawn([&] {
    while (channel.ReceiveFrame(kNoDeadline).ok()) {
    }
    EndStream(*subscriber);
    receiver_finished.Notify();
  });
  while (!subscriber->has_ended) {
    subscriber->wakeup.Wait();
    if (!channel.Flush(kNoDeadline).ok()) EndStream(*subscriber);
  }
  receiver_finished.Wait();
  subscribers_.erase(subscriber);
}

void LogForwarder::ForwardBatches(Epoch epoch, Sender sender, std::string_view chunks) {
  if (chunks.empty()) return;
  RecordArrival(chunks);
  for (Subscriber& subscriber : subscribers_) {
    if (subscriber.has_ended || subscriber.epoch != epoch || subscriber.channel.GetQueuedBytes() > kMaxUnsentBytes) {
      EndStream(subscriber);
    } else if (sender == Sender::kWriter || subscriber.is_replica) {
      QueueFrame(chunks, subscriber);
    }
  }
}

void LogForwarder::RecordArrival(std::string_view chunks) {
  while (!chunks.empty()) {
    const absl::StatusOr<Chunk> chunk = ConsumeChunk(chunks);
    if (!chunk.ok() || chunk->segment != kLogSegment) return;
    arrived_lsn_ = std::max(arrived_lsn_, chunk->end);
    batch_arrived_.NotifyAll();
  }
}

bool LogForwarder::WaitForPredecessors(std::string_view chunks, TimePoint deadline) {
  if (chunks.empty()) return true;
  const absl::StatusOr<Chunk> chunk = ConsumeChunk(chunks);
  if (!chunk.ok() || chunk->segment != kLogSegment) return true;
  while (arrived_lsn_ < chunk->previous) {
    RecordProbe("storage.forwarded_batch_waited");
    if (!batch_arrived_.Wait(deadline)) return false;
  }
  return true;
}

void LogForwarder::QueueFrame(std::string_view chunks, Subscriber& subscriber) const {
  AppendChunkFrameTrailer(arrived_lsn_, subscriber.channel.BeginFrame().append(chunks));
  subscriber.channel.EndFrame();
  subscriber.wakeup.Notify();
}

void LogForwarder::EndStream(Subscriber& subscriber) {
  subscriber.has_ended = true;
  subscriber.channel.Close();
  subscriber.wakeup.Notify();
}

}  // namespace hexad::storage
