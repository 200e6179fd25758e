#include "volume/replica/log_prefetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/chunk_stream.h"
#include "protocol/distribution.pb.h"
#include "protocol/log_segment.h"
#include "rpc/authorization.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "volume/replica/batch_reference.h"

namespace hexad::volume {

void LogPrefetcher::SetSource(const pb::PrefetchSource& source) {
  if (source.name() == source_.name() && source.address() == source_.address()) return;
  source_ = source;
  ++source_number_;
  if (channel_ != nullptr) std::exchange(channel_, nullptr)->Close();
  if (source.name().empty()) return;
  // A failure is not reported: the writer sends the batches itself, and later names another source.
  Spawn([self = shared_from_this(), source_number = source_number_] {
    const absl::Status status = self->ReceiveBatches(source_number);
    spdlog::debug("the stream of prefetched log batches has ended: {}", GetMessage(status));
  });
}

absl::Status LogPrefetcher::ReceiveBatches(uint64_t source_number) {
  Network& network = state_.environment.GetNetwork();
  const pb::PrefetchSource source = source_;
  pb::OpenChunkStream request;
  request.set_epoch(epoch_);
  request.add_segments(kLogSegment);
  request.set_is_replica(true);
  HEXAD_ASSIGN_OR_RETURN(const std::shared_ptr<Channel> channel,
                         OpenStream(network, source.address(), request, GetTime() + state_.options.silence_timeout));
  HEXAD_RETURN_IF_ERROR(CheckPeerIsNode(network, *channel, source.name()));
  if (source_number == source_number_) channel_ = channel;
  while (source_number == source_number_) {
    HEXAD_ASSIGN_OR_RETURN(const std::string_view payload, channel->ReceiveFrame(kNoDeadline));
    if (source_number == source_number_) HEXAD_RETURN_IF_ERROR(AddBatches(payload));
  }
  return absl::CancelledError("the source has changed");
}

absl::Status LogPrefetcher::AddBatches(std::string_view payload) {
  HEXAD_ASSIGN_OR_RETURN(ChunkFrame frame, ParseChunkFrame(payload));
  DropAppliedBatches();
  // Beyond the limit, the batches that are skipped end the range.
  while (!frame.chunks.empty() && batch_bytes_ < state_.options.replica_backlog_bytes) {
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(frame.chunks));
    if (chunk.segment != kLogSegment || chunk.end.GetEpoch() != epoch_ || chunk.end.GetValue() <= range_.end_lsn()) {
      continue;
    }
    const bool is_gap_ignored = IsBugInjected("prefetched_range_spans_gap") && range_.end_lsn() != 0;
    if (chunk.previous.GetValue() != range_.end_lsn() && !is_gap_ignored)
      range_.set_start_lsn(chunk.previous.GetValue());
    range_.set_end_lsn(chunk.end.GetValue());
    batches_.push_back({chunk.end, std::string(chunk.encoded)});
    batch_bytes_ += chunk.encoded.size();
    handle_progress_();
  }
  return absl::OkStatus();
}

void LogPrefetcher::DropAppliedBatches() {
  for (; !batches_.empty() && batches_.front().end <= state_.commit_lsn.GetLsn(); batches_.pop_front()) {
    batch_bytes_ -= batches_.front().chunk.size();
  }
}

absl::StatusOr<std::string_view> LogPrefetcher::ResolveReferences(std::string_view chunks) {
  // The writer refers only to reported batches.
  if (range_.end_lsn() == 0) return chunks;
  DropAppliedBatches();
  resolved_chunks_.clear();
  while (!chunks.empty()) {
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(chunks));
    if (chunk.segment != kBatchReferenceSegment) {
      resolved_chunks_.append(chunk.encoded);
      continue;
    }
    // After a change of the replica's source, the first frame may start before its position.
    if (chunk.end <= state_.commit_lsn.GetLsn()) continue;
    const auto batch = std::ranges::lower_bound(batches_, chunk.end, {}, &PrefetchedBatch::end);
    if (batch == batches_.end() || batch->end != chunk.end) {
      RecordProbe("replica.unresolved_batch_reference");
      return MakeError(absl::StatusCode::kDataLoss, "the log batch that ends at LSN {} was not prefetched", chunk.end);
    }
    RecordProbe("replica.used_prefetched_batch");
    resolved_chunks_.append(batch->chunk);
  }
  return resolved_chunks_;
}

}  // namespace hexad::volume
