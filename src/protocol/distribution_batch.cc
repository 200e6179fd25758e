#include "protocol/distribution_batch.h"

#include <algorithm>
#include <array>
#include <span>

#include "runtime/check.h"
#include "runtime/processor.h"

namespace hexad {
namespace {

// A larger chunk's buffer is freed. The buffers serve any segment, so in time each would be as large as the largest.
constexpr size_t kMaxRetainedChunkBytes = size_t{16} << 10;
constexpr size_t kTypicalChunkHeaderBytes = 24;
// With thousands of segments, each record's chunk is a cache miss. This many overlap.
constexpr size_t kPrefetchGroupSize = 32;

}  // namespace

absl::Status DistributionBatchBuilder::AddLogBatch(const LogBatch& batch) {
  const auto make_error = [&](std::string_view problem) {
    return MakeError(absl::StatusCode::kDataLoss, "the log batch that ends at LSN {} {}", batch.end, problem);
  };
  const Lsn first_lsn = batch.records.front().lsn;
  if (!IsEmpty() && (batch.previous != last_lsn_ || first_lsn != last_lsn_ + 1)) {
    return make_error("does not continue its distribution batch");
  }
  auto previous_end = batch.previous_chunk_ends.begin();
  for (size_t index = 0; index < batch.records.size(); ++index) {
    if (index % kPrefetchGroupSize == 0) {
      PrefetchChunks(
          std::span(batch.records).subspan(index, std::min(kPrefetchGroupSize, batch.records.size() - index)));
    }
    const RedoRecord& record = batch.records[index];
    auto [chunk, is_new] = GetOrOpenChunk(record.page.segment, Lsn());
    if (is_new) {
      if (previous_end == batch.previous_chunk_ends.end() || previous_end->segment != chunk.segment ||
          previous_end->lsn >= record.lsn) {
        return make_error(fmt::format("lacks the previous chunk end of segment {}", chunk.segment));
      }
      chunk.previous = (previous_end++)->lsn;
    }
    AddToChunk(chunk, record);
  }
  if (previous_end != batch.previous_chunk_ends.end()) return make_error("begins a chunk that is already open");
  return max_chunk_bytes_ <= kMaxChunkRecordBytes ? absl::OkStatus() : make_error("makes a chunk too large");
}

void DistributionBatchBuilder::AddSelectedRecords(const LogBatch& batch,
                                                  const absl::flat_hash_set<SegmentId>& segments) {
  for (const auto& [segment, previous] : batch.previous_chunk_ends) {
    if (segments.contains(segment)) GetOrOpenChunk(segment, previous);
  }
  for (const RedoRecord& record : batch.records) {
    if (const auto entry = chunk_indexes_.find(record.page.segment); entry != chunk_indexes_.end()) {
      AddToChunk(chunks_[entry->second], record);
    }
  }
  last_lsn_ = batch.end;
}

void DistributionBatchBuilder::PrefetchChunks(std::span<const RedoRecord> records) const {
  std::array<const OpenChunk*, kPrefetchGroupSize> chunks{};
  size_t new_index = chunk_indexes_.size();
  for (size_t index = 0; index < records.size(); ++index) {
    const auto entry = chunk_indexes_.find(records[index].page.segment);
    const size_t chunk_index = entry == chunk_indexes_.end() ? new_index++ : entry->second;
    if (chunk_index >= chunks_.size()) continue;
    chunks[index] = &chunks_[chunk_index];
    PrefetchBytes({reinterpret_cast<const char*>(chunks[index]), sizeof(OpenChunk)});
  }
  for (size_t index = 0; index < records.size(); ++index) {
    if (chunks[index] != nullptr) chunks[index]->builder.PrefetchSpace(records[index]);
  }
}

bool DistributionBatchBuilder::AddRecord(const RedoRecord& record, Lsn previous_chunk_end) {
  const auto [chunk, is_new] = GetOrOpenChunk(record.page.segment, previous_chunk_end);
  AddToChunk(chunk, record);
  return is_new;
}

std::pair<DistributionBatchBuilder::OpenChunk&, bool> DistributionBatchBuilder::GetOrOpenChunk(SegmentId segment,
                                                                                               Lsn previous) {
  const auto [entry, is_new] = chunk_indexes_.try_emplace(segment, static_cast<uint32_t>(chunk_indexes_.size()));
  if (entry->second == chunks_.size()) chunks_.emplace_back();
  OpenChunk& chunk = chunks_[entry->second];
  if (is_new) {
    chunk.segment = segment;
    chunk.previous = previous;
  }
  return {chunk, is_new};
}

void DistributionBatchBuilder::AddToChunk(OpenChunk& chunk, const RedoRecord& record) {
  chunk.builder.AddRecord(record);
  max_chunk_bytes_ = std::max(max_chunk_bytes_, chunk.builder.GetRecordBytes());
  last_lsn_ = record.lsn;
}

void DistributionBatchBuilder::FinishBatch(std::string& encoded_chunks, std::vector<ChunkRange>& chunks) {
  const std::span open_chunks = std::span(chunks_).first(chunk_indexes_.size());
  size_t max_bytes = encoded_chunks.size();
  for (const OpenChunk& chunk : open_chunks) max_bytes += chunk.builder.GetRecordBytes() + kTypicalChunkHeaderBytes;
  encoded_chunks.reserve(max_bytes);
  chunks.reserve(chunks.size() + open_chunks.size());
  for (OpenChunk& chunk : open_chunks) {
    if (&chunk != &open_chunks.back()) std::next(&chunk)->builder.PrefetchRecords();
    const size_t offset = encoded_chunks.size();
    const bool is_large = chunk.builder.GetRecordBytes() > kMaxRetainedChunkBytes;
    chunk.builder.FinishChunk(chunk.segment, chunk.previous, last_lsn_, /*should_compress=*/true, encoded_chunks);
    if (is_large) std::exchange(chunk.builder, {});
    chunks.push_back(
        {chunk.segment, static_cast<uint32_t>(offset), static_cast<uint32_t>(encoded_chunks.size() - offset)});
  }
  // Unlike clear, this keeps the table's capacity.
  chunk_indexes_.erase(chunk_indexes_.begin(), chunk_indexes_.end());
  max_chunk_bytes_ = 0;
}

}  // namespace hexad
