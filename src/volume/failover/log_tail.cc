#include "volume/failover/log_tail.h"

#include <algorithm>
#include <ranges>

#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"

namespace hexad::volume {

void LogTail::RaiseStartLsn(Lsn start_lsn) {
  if (start_lsn <= start_lsn_) return;
  start_lsn_ = start_lsn;
  while (!batches_.empty() && batches_.front().batch.end <= start_lsn_) batches_.pop_front();
}

absl::Status LogTail::AddBatch(const Chunk& chunk) {
  if (chunk.previous != GetReadLsn()) {
    return MakeError(absl::StatusCode::kDataLoss, "the log batch from LSN {} to {} does not follow LSN {}",
                     chunk.previous, chunk.end, GetReadLsn());
  }
  HEXAD_RETURN_IF_ERROR(DecodeLogBatch(chunk, buffer_, decoded_));
  Batch batch{.end = chunk.end,
              .ends_transaction = decoded_.EndsTransaction(),
              .record_bytes = std::max(chunk.body.size(), chunk.decompressed_bytes),
              .encoded_chunks = std::string(chunk.encoded),
              .chunks = {{kLogSegment, 0, static_cast<uint32_t>(chunk.encoded.size())}},
              .outline = {.is_marked = decoded_.is_marked}};
  for (const auto& [segment, lsn] : decoded_.previous_chunk_ends) batch.outline.new_segments.push_back(segment);
  batches_.push_back({std::move(batch), decoded_.previous_chunk_ends});
  return absl::OkStatus();
}

bool LogTail::AddRetainedBatches(std::string_view chunks) {
  while (!chunks.empty()) {
    const absl::StatusOr<Chunk> chunk = ConsumeChunk(chunks);
    if (!chunk.ok()) return false;
    if (chunk->segment != kLogSegment || chunk->end <= GetReadLsn()) continue;
    if (!AddBatch(*chunk).ok()) return false;
    RecordProbe("recovery.used_retained_batch");
  }
  return true;
}

Lsn LogTail::FindChainEnd(Lsn scl) const {
  for (const auto& [batch, previous_chunk_ends] : std::views::reverse(batches_)) {
    if (IsBugInjected("cut_at_last_mark") && !batch.outline.is_marked) continue;
    if (batch.end <= scl && (batch.ends_transaction || IsBugInjected("log_cut_inside_transaction"))) return batch.end;
  }
  return start_lsn_;
}

absl::StatusOr<std::vector<Lsn>> LogTail::ComputeSegmentLsns(std::vector<Lsn> segment_lsns, Lsn chain_end,
                                                             const pb::VolumeEpoch& volume_epoch) const {
  std::vector<SegmentId> touched_segments;
  for (const auto& [batch, previous_chunk_ends] : batches_) {
    if (batch.end > chain_end) break;
    for (const auto& [segment, lsn] : previous_chunk_ends) {
      if (segment >= segment_lsns.size() || segment_lsns[segment] != lsn) {
        return MakeError(absl::StatusCode::kDataLoss,
                         "the log continues segment {} after LSN {}, which is not where its copies' chain ends",
                         segment, lsn);
      }
      touched_segments.push_back(segment);
    }
    if (!batch.outline.is_marked || IsBugInjected("recovery_ignores_marks")) {
      if (batch.end != chain_end &&
          (!IsCutAt(volume_epoch, batch.end) || IsBugInjected("recovery_ignores_earlier_cuts")))
        continue;
      RecordProbe(batch.end == chain_end ? "recovery.cut_closes_batch" : "recovery.log_spans_cut");
    }
    for (const SegmentId segment : std::exchange(touched_segments, {})) segment_lsns[segment] = batch.end;
  }
  return segment_lsns;
}

std::vector<BatchPointer> LogTail::TakeBatches(Lsn chain_end) {
  std::vector<BatchPointer> batches;
  const TimePoint now = GetTime();
  for (; !batches_.empty() && batches_.front().batch.end <= chain_end; batches_.pop_front()) {
    batches_.front().batch.append_time = now;
    batches.push_back(std::make_shared<Batch>(std::move(batches_.front().batch)));
  }
  return batches;
}

}  // namespace hexad::volume
