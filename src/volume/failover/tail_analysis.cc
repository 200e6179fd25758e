#include "volume/failover/tail_analysis.h"

#include <algorithm>
#include <map>

#include "protocol/cuts.h"
#include "runtime/check.h"

namespace hexad::volume {

void TailAnalysis::RaiseDurableLsn(Lsn durable_lsn) {
  if (durable_lsn <= durable_lsn_) return;
  durable_lsn_ = durable_lsn;
  for (std::vector<ChunkSummary>& chain : chains_) {
    chain.erase(chain.begin(), std::ranges::upper_bound(chain, durable_lsn_, {}, &ChunkSummary::end));
  }
}

void TailAnalysis::SetSegmentEnds(std::vector<ChainPoint> segment_ends) {
  segment_ends_ = std::move(segment_ends);
  chains_.resize(segment_ends_.size());
}

Lsn TailAnalysis::GetReadLsn(SegmentId segment) const {
  return chains_[segment].empty() ? durable_lsn_ : chains_[segment].back().end;
}

absl::Status TailAnalysis::AddChunk(const Chunk& chunk) {
  if (chunk.segment >= chains_.size()) {
    return MakeError(absl::StatusCode::kDataLoss, "the tail has a chunk of unknown segment {}", chunk.segment);
  }
  std::vector<ChunkSummary>& chain = chains_[chunk.segment];
  const Lsn read_lsn = GetReadLsn(chunk.segment);
  if (chain.empty() ? chunk.previous > read_lsn || chunk.first <= read_lsn : chunk.previous != read_lsn) {
    chain.clear();
    return MakeError(absl::StatusCode::kDataLoss, "segment {}'s chunk from LSN {} to {} does not follow LSN {}",
                     chunk.segment, chunk.previous, chunk.end, read_lsn);
  }
  records_.clear();
  HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, buffer_, records_));
  chain.push_back({.previous = chunk.previous,
                   .end = chunk.end,
                   .record_count = static_cast<uint32_t>(records_.size()),
                   .ends_transaction = records_.back().lsn == chunk.end && records_.back().ends_transaction});
  return absl::OkStatus();
}

std::span<const TailAnalysis::ChunkSummary> TailAnalysis::GetHeldChunks(SegmentId segment) const {
  const std::vector<ChunkSummary>& chain = chains_[segment];
  return {chain.begin(), std::ranges::upper_bound(chain, segment_ends_[segment].lsn, {}, &ChunkSummary::end)};
}

uint64_t TailAnalysis::CountDurableRecords() const {
  uint64_t record_count = 0;
  for (SegmentId segment = 0; segment < chains_.size(); ++segment) {
    record_count += segment_ends_[segment].record_count;
    // One segment's records above the durable LSN must not make up for those that another lacks below it.
    for (const ChunkSummary& chunk : GetHeldChunks(segment)) record_count -= chunk.record_count;
  }
  return record_count;
}

Lsn TailAnalysis::FindCut(const pb::VolumeEpoch& volume_epoch) const {
  struct BatchSummary {
    uint64_t record_count = 0;
    bool ends_transaction = false;
  };
  std::map<Lsn, BatchSummary> batches_by_end;
  for (SegmentId segment = 0; segment < chains_.size(); ++segment) {
    for (const ChunkSummary& chunk : GetHeldChunks(segment)) {
      BatchSummary& batch = batches_by_end[chunk.end];
      batch.record_count += chunk.record_count;
      batch.ends_transaction |= chunk.ends_transaction;
    }
  }
  Lsn cut = CrossCuts(volume_epoch, durable_lsn_);
  Lsn complete_lsn = cut;
  for (const auto& [end, batch] : batches_by_end) {
    // LSNs are consecutive and each is in one chunk, so the count falls short exactly if one is missing.
    if (complete_lsn + batch.record_count != end) break;
    complete_lsn = CrossCuts(volume_epoch, end);
    if (batch.ends_transaction) cut = complete_lsn;
  }
  return cut;
}

std::vector<Lsn> TailAnalysis::GetSegmentLsns(Lsn cut) const {
  std::vector<Lsn> segment_lsns;
  segment_lsns.reserve(chains_.size());
  for (SegmentId segment = 0; segment < chains_.size(); ++segment) {
    const std::span<const ChunkSummary> chunks = GetHeldChunks(segment);
    const auto first_cut_chunk = std::ranges::upper_bound(chunks, cut, {}, &ChunkSummary::end);
    segment_lsns.push_back(first_cut_chunk == chunks.end() ? segment_ends_[segment].lsn : first_cut_chunk->previous);
  }
  return segment_lsns;
}

}  // namespace hexad::volume
