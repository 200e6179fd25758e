#include "volume/failover/log_tail.h"

#include <algorithm>
#include <ranges>

#include "runtime/check.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"

namespace hexad::volume {

void LogTail::RaiseStartLsn(Lsn start_lsn) {
  if (start_lsn <= start_lsn_) return;
  start_lsn_ = start_lsn;
  batches_.erase(batches_.begin(), std::ranges::upper_bound(batches_, start_lsn_, {}, &StoredBatch::end));
}

absl::Status LogTail::AddBatch(const Chunk& chunk) {
  if (chunk.previous != GetReadLsn()) {
    return MakeError(absl::StatusCode::kDataLoss, "the log batch from LSN {} to {} does not follow LSN {}",
                     chunk.previous, chunk.end, GetReadLsn());
  }
  HEXAD_RETURN_IF_ERROR(DecodeLogBatch(chunk, buffer_, decoded_));
  batches_.push_back({chunk.end, decoded_.is_marked, decoded_.EndsTransaction(), decoded_.previous_chunk_ends,
                      std::string(chunk.encoded)});
  return absl::OkStatus();
}

Lsn LogTail::FindChainEnd(Lsn scl) const {
  for (const StoredBatch& batch : std::views::reverse(batches_)) {
    if (IsBugInjected("cut_at_last_mark") && !batch.is_marked) continue;
    if (batch.end <= scl && (batch.ends_transaction || IsBugInjected("log_cut_inside_transaction"))) return batch.end;
  }
  return start_lsn_;
}

absl::StatusOr<std::vector<Lsn>> LogTail::ComputeSegmentLsns(std::vector<Lsn> segment_lsns, Lsn chain_end,
                                                             const pb::VolumeEpoch& volume_epoch) const {
  std::vector<SegmentId> touched_segments;
  for (const StoredBatch& batch : batches_) {
    if (batch.end > chain_end) break;
    for (const auto& [segment, lsn] : batch.previous_chunk_ends) {
      if (segment >= segment_lsns.size() || segment_lsns[segment] != lsn) {
        return MakeError(absl::StatusCode::kDataLoss,
                         "the log continues segment {} after LSN {}, which is not where its copies' chain ends",
                         segment, lsn);
      }
      touched_segments.push_back(segment);
    }
    if (!batch.is_marked || IsBugInjected("recovery_ignores_marks")) {
      if (batch.end != chain_end &&
          (!IsCutAt(volume_epoch, batch.end) || IsBugInjected("recovery_ignores_earlier_cuts")))
        continue;
      RecordProbe(batch.end == chain_end ? "recovery.cut_closes_batch" : "recovery.log_spans_cut");
    }
    for (const SegmentId segment : std::exchange(touched_segments, {})) segment_lsns[segment] = batch.end;
  }
  return segment_lsns;
}

std::string LogTail::TakeBatches(Lsn chain_end) {
  std::string batches;
  for (; !batches_.empty() && batches_.front().end <= chain_end; batches_.pop_front()) {
    batches += batches_.front().encoded;
  }
  return batches;
}

}  // namespace hexad::volume
