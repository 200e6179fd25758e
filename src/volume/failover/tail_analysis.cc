#include "volume/failover/tail_analysis.h"

#include <algorithm>

#include "runtime/check.h"

namespace hexad::volume {

TailAnalysis::TailAnalysis(Lsn durable_lsn, const std::vector<Lsn>& segment_scls) : durable_lsn_(durable_lsn) {
  for (const Lsn scl : segment_scls) segments_.push_back({scl, {}});
}

Lsn TailAnalysis::GetReadLsn(SegmentId segment) const {
  const std::vector<Lsn>& chain = segments_[segment].chain;
  return chain.empty() ? durable_lsn_ : chain.back();
}

absl::Status TailAnalysis::AddChunk(const Chunk& chunk) {
  if (chunk.segment >= segments_.size()) {
    return MakeError(absl::StatusCode::kDataLoss, "the tail has a chunk of unknown segment {}", chunk.segment);
  }
  std::vector<Lsn>& chain = segments_[chunk.segment].chain;
  if (chain.empty() ? chunk.previous > durable_lsn_ || chunk.first <= durable_lsn_ : chunk.previous != chain.back()) {
    return MakeError(absl::StatusCode::kDataLoss, "segment {}'s chunk from LSN {} to {} does not follow LSN {}",
                     chunk.segment, chunk.previous, chunk.end, GetReadLsn(chunk.segment));
  }
  records_.clear();
  HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, buffer_, records_));
  if (chain.empty()) chain.push_back(chunk.previous);
  chain.push_back(chunk.end);
  BatchSummary& batch = batches_[chunk.end];
  batch.record_count += records_.size();
  batch.ends_transaction |= records_.back().lsn == chunk.end && records_.back().ends_transaction;
  return absl::OkStatus();
}

Lsn TailAnalysis::FindCut() const {
  Lsn cut = durable_lsn_;
  Lsn complete_lsn = durable_lsn_;
  for (const auto& [end, batch] : batches_) {
    // LSNs are consecutive and each is in one chunk, so the count falls short exactly if one is missing.
    if (complete_lsn + batch.record_count != end) break;
    complete_lsn = end;
    if (batch.ends_transaction) cut = end;
  }
  return cut;
}

std::vector<Lsn> TailAnalysis::GetSegmentLsns(Lsn cut) const {
  std::vector<Lsn> segment_lsns;
  segment_lsns.reserve(segments_.size());
  for (const SegmentTail& segment : segments_) {
    segment_lsns.push_back(segment.scl <= cut ? segment.scl : *std::prev(std::ranges::upper_bound(segment.chain, cut)));
  }
  return segment_lsns;
}

}  // namespace hexad::volume
