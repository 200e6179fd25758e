#include "storage/copy/chunk_log.h"

#include "protocol/checksum.h"
#include "protocol/cuts.h"
#include "runtime/injected_bug.h"
#include "storage/copy/divergence.h"

namespace hexad::storage {
namespace {

constexpr Duration kMaxCommitLatency = 1s;
constexpr int kLatencySampleCount = 8;

void AppendExtents(std::span<const ChunkLocation> chunks, std::vector<WalExtent>& extents) {
  for (const ChunkLocation& chunk : chunks) extents.push_back({chunk.position, chunk.size});
}

}  // namespace

bool ChunkLog::HasIndexMemory() const { return copies_.GetIndexedBytes() < copies_.GetOptions().redo_memory_bytes; }

absl::Status ChunkLog::ReplayChunk(const WalEntry& entry) {
  std::string_view payload = entry.payload;
  HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(payload));
  SegmentCopy* copy = FindRecipient(chunk);
  if (copy == nullptr) return absl::OkStatus();
  HEXAD_ASSIGN_OR_RETURN(ChunkLocation location, indexer_.DecodeChunk(chunk));
  location.position = entry.position;
  LinkChunk(*copy, chunk.previous, location, HasIndexMemory());
  return absl::OkStatus();
}

absl::StatusOr<ChunkLog::AppendResult> ChunkLog::AppendChunks(std::string_view chunks) {
  AppendResult result;
  if (chunks.empty()) return result;
  // Updated for each chunk, because the redo of one frame can exceed `redo_memory_bytes`.
  uint64_t indexed_bytes = copies_.GetIndexedBytes();
  while (!chunks.empty()) {
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(chunks));
    if (chunk.end.GetEpoch() > epochs_.GetEpoch()) {
      return MakeError(absl::StatusCode::kInvalidArgument, "a chunk ends at {}, but the node is in epoch {}", chunk.end,
                       epochs_.GetEpoch());
    }
    SegmentCopy* copy = FindRecipient(chunk);
    if (copy == nullptr) {
      result.has_unknown_segment |= !copies_.GetCopies().contains(chunk.segment);
      continue;
    }
    HEXAD_ASSIGN_OR_RETURN(ChunkLocation location, indexer_.DecodeChunk(chunk));
    if (epochs_.HasUnloggedReadPoints()) epochs_.LogReadPoints();
    location.position = wal_.Append(WalEntryType::kChunk, chunk.encoded);
    const uint64_t other_copies_bytes = indexed_bytes - copy->indexed_bytes;
    LinkChunk(*copy, chunk.previous, location, indexed_bytes < copies_.GetOptions().redo_memory_bytes);
    indexed_bytes = other_copies_bytes + copy->indexed_bytes;
    SampleCommitLatency(chunk.end);
    record_count_ += indexer_.GetDecodedRecordCount();
    if (IsBugInjected("acknowledge_before_sync")) copy->chain.AdvanceScl(wal_.GetAppendPosition());
    if (IsBugInjected("acknowledge_before_sync")) copies_.NotifyChange();
    if (!copy->is_log_only) received_redo_bytes_ += location.redo_bytes;
    result.has_hole |= copy->chain.GetHoleEnd().has_value();
  }
  return result;
}

void ChunkLog::SampleCommitLatency(Lsn chunk_end) {
  const Lsn durable_lsn = epochs_.GetDurableLsn();
  if (timed_lsn_ > durable_lsn || chunk_end <= durable_lsn) return;
  const TimePoint now = GetTime();
  // A longer time is a pause of the load, or an outage.
  if (timed_lsn_ != Lsn() && now - timed_arrival_time_ < kMaxCommitLatency) {
    commit_latency_ +=
        (now - timed_arrival_time_ - commit_latency_) / (commit_latency_ == 0ns ? 1 : kLatencySampleCount);
  }
  timed_lsn_ = chunk_end;
  timed_arrival_time_ = now;
}

SegmentCopy* ChunkLog::FindRecipient(const Chunk& chunk) const {
  const auto entry = copies_.GetCopies().find(chunk.segment);
  if (entry == copies_.GetCopies().end()) return nullptr;
  SegmentCopy& copy = *entry->second;
  if (!copy.IsUsable() || IsVoid(epochs_.GetVolumeEpoch(), chunk.end)) return nullptr;
  if (copy.chain.IsMissing(chunk.previous)) return &copy;
  CheckRedundantChunk(copies_, copy, chunk);
  return nullptr;
}

void ChunkLog::LinkChunk(SegmentCopy& copy, Lsn previous, const ChunkLocation& location, bool has_memory) {
  const bool extends_chain = previous == copy.chain.GetTail();
  copy.chain.AddChunk(previous, location);
  new_chunk_event_.Notify();
  CheckChain(copies_, copy);
  if (!copy.IsUsable() || !extends_chain || copy.is_log_only) return;
  if (has_memory && previous == copy.indexed_lsn) indexer_.IndexRecords(copy, location);
  if (copy.indexed_lsn < copy.chain.GetTail()) indexer_.GetUnindexedChunkEvent().Notify();
}

ChunkLog::ChunkContents ChunkLog::ReadChunks(SegmentCopy& copy, std::span<const ChunkLocation> chunks) {
  std::vector<WalExtent> extents;
  AppendExtents(chunks, extents);
  return VerifyChunks(copy, chunks, wal_.Read(extents));
}

std::vector<ChunkLog::ChunkContents> ChunkLog::ReadChunks(std::span<const CopyChunks> requests) {
  std::vector<WalExtent> extents;
  for (const CopyChunks& request : requests) AppendExtents(request.chunks, extents);
  std::vector<std::string> contents = wal_.Read(extents);
  std::vector<ChunkContents> results;
  auto begin = std::make_move_iterator(contents.begin());
  for (const auto& [copy, chunks] : requests) {
    results.push_back(VerifyChunks(*copy, chunks, {begin, begin + std::ssize(chunks)}));
    begin += std::ssize(chunks);
  }
  return results;
}

ChunkLog::ChunkContents ChunkLog::VerifyChunks(SegmentCopy& copy, std::span<const ChunkLocation> chunks,
                                               std::vector<std::string> contents) {
  for (size_t index = 0; index < chunks.size(); ++index) {
    const ChunkLocation& chunk = chunks[index];
    if (contents[index].size() == chunk.size && ComputeChecksum(contents[index]) == chunk.checksum) continue;
    absl::Status error =
        MakeError(absl::StatusCode::kDataLoss, "the chunk at WAL position {:#x} is unreadable", chunk.position);
    if (chunk.end <= copy.chain.GetBase()) {
      copy.chain.TrimStart(GetWalFile(chunk.position) + 1);
    } else if (!IsVoid(epochs_.GetVolumeEpoch(), chunk.end)) {
      copies_.FailUnreadableCopy(copy, GetMessage(error));
    }
    return error;
  }
  return contents;
}

}  // namespace hexad::storage
