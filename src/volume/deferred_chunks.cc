#include "volume/deferred_chunks.h"

#include <algorithm>
#include <utility>

#include "runtime/check.h"
#include "runtime/probe.h"
#include "volume/batch.h"

namespace hexad::volume {
namespace {

// All chunks are built instead of more than one in this many, or after this many partial builds.
constexpr size_t kPartialBuildDivisor = 4;
constexpr size_t kMaxPartialBuildCount = 4;

void CheckDecoding(const absl::Status& status) { HEXAD_CHECK(status.ok(), "{}", GetMessage(status)); }

}  // namespace

DeferredChunks::DeferredChunks(std::vector<BatchPointer> log_batches, size_t chunk_count)
    : chunk_count_(chunk_count), log_batches_(std::move(log_batches)) {
  for (const BatchPointer& batch : log_batches_) log_bytes_ += batch->encoded_chunks.size();
}

void DeferredChunks::BuildChunks(std::span<const ChunkRange> locations) {
  if (has_all_chunks_ || locations.empty()) return;
  const std::scoped_lock lock(mutex_);
  if (chunks_.empty()) chunks_.resize(chunk_count_);
  absl::flat_hash_set<SegmentId> segments;
  std::vector<uint32_t> indexes;
  for (const ChunkRange& location : locations) {
    if (!chunks_[location.offset].empty() || !segments.insert(location.segment).second) continue;
    indexes.push_back(location.offset);
    if (indexes.size() * kPartialBuildDivisor > chunk_count_ || buffers_.size() == kMaxPartialBuildCount) {
      return BuildAllChunks();
    }
  }
  if (indexes.empty()) return;
  RecordProbe("volume.selected_chunks_built");
  std::ranges::sort(indexes);
  const std::vector<ChunkRange> ranges = BuildBuffer(&segments);
  for (size_t rank = 0; rank < ranges.size(); ++rank) {
    chunks_[indexes[rank]] = std::string_view(buffers_.back()).substr(ranges[rank].offset, ranges[rank].size);
  }
}

void DeferredChunks::BuildAllChunks() {
  RecordProbe("volume.chunks_built");
  const std::vector<ChunkRange> ranges = BuildBuffer(nullptr);
  chunks_.clear();
  chunks_.reserve(ranges.size());
  for (const ChunkRange& range : ranges) {
    chunks_.push_back(std::string_view(buffers_.back()).substr(range.offset, range.size));
  }
  log_batches_.clear();
  has_all_chunks_ = true;
}

std::vector<ChunkRange> DeferredChunks::BuildBuffer(const absl::flat_hash_set<SegmentId>* segments) {
  // It keeps a buffer for each chunk.
  thread_local DistributionBatchBuilder builder;
  std::string buffer;
  LogBatch log_batch;
  for (const BatchPointer& batch : log_batches_) {
    DecodeValidLogBatch(*batch, buffer, log_batch);
    if (segments == nullptr) {
      CheckDecoding(builder.AddLogBatch(log_batch));
    } else {
      builder.AddSelectedRecords(log_batch, *segments);
    }
  }
  std::vector<ChunkRange> ranges;
  builder.FinishBatch(buffers_.emplace_back(), ranges);
  return ranges;
}

std::string_view DeferredChunks::GetChunk(const ChunkRange& location) {
  if (has_all_chunks_) return chunks_[location.offset];
  const std::scoped_lock lock(mutex_);
  if (chunks_.empty() || chunks_[location.offset].empty()) BuildAllChunks();
  return chunks_[location.offset];
}

void DecodeValidLogBatch(const Batch& batch, std::string& buffer, LogBatch& log_batch) {
  std::string_view input = batch.encoded_chunks;
  const absl::StatusOr<Chunk> chunk = ConsumeChunk(input);
  CheckDecoding(chunk.status());
  CheckDecoding(DecodeLogBatch(*chunk, buffer, log_batch));
}

}  // namespace hexad::volume
