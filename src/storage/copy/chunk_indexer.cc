#include "storage/copy/chunk_indexer.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

// Materializable chunks are indexed up to this ratio of the memory, so that other redo cannot starve them.
constexpr double kMaxMemoryRatio = 1.125;
// While commits wait behind the reads, a range is this many times `background_write_bytes`. The indexer must outrun
// the arriving redo, so it is not throttled further.
constexpr size_t kLoadedRangeFactor = 2;

bool HasUnindexedChunks(const SegmentCopy& copy) {
  return copy.HasPages() && copy.HasLoadedDeltas() && copy.indexed_lsn < copy.chain.GetTail();
}

}  // namespace

ChunkIndexer::ChunkIndexer(CopyStore& store, const StorageOptions& options) : store_(store), options_(options) {}

void ChunkIndexer::Start() {
  Spawn([this] { IndexChunks(); });
}

void ChunkIndexer::IndexChunks() {
  while (true) {
    if (ReadAndIndex(SelectChunks())) continue;
    const bool is_blocked =
        std::ranges::any_of(store_.GetCopies(), [](const auto& entry) { return HasUnindexedChunks(*entry.second); });
    // While memory is full, every append notifies the event.
    if (is_blocked) Sleep(options_.maintenance_period / 10);
    store_.GetIndexer().GetUnindexedChunkEvent().Wait(is_blocked ? GetTime() + options_.maintenance_period
                                                                 : kNoDeadline);
  }
}

Lsn ChunkIndexer::GetIndexLimit(const SegmentCopy& copy, uint64_t indexed_bytes) const {
  // A copy with no indexed redo always gets one batch. Other redo can overshoot the limit, and may stay until a
  // recovery that this node, once overloaded, would block.
  if (indexed_bytes >= options_.redo_memory_bytes * kMaxMemoryRatio && copy.indexed_bytes > 0) return {};
  return indexed_bytes < options_.redo_memory_bytes ? Lsn::GetMax() : store_.GetEpochs().GetMaterializableLsn(copy);
}

std::vector<CopyChunks> ChunkIndexer::SelectChunks() const {
  const uint64_t indexed_bytes = store_.GetIndexedBytes();
  const size_t range_bytes = store_.GetEpochs().IsVolumeCommitting()
                                 ? kLoadedRangeFactor * options_.background_write_bytes
                                 : options_.max_fetch_bytes;
  std::vector<CopyChunks> selection;
  WalPosition range_end = UINT64_MAX;
  for (const auto& [segment, copy] : store_.GetCopies()) {
    if (!HasUnindexedChunks(*copy)) continue;
    std::vector<ChunkLocation> chunks = copy->chain.ListChunks(copy->indexed_lsn, GetIndexLimit(*copy, indexed_bytes),
                                                               range_bytes, options_.max_fetch_chunk_count);
    if (chunks.empty()) continue;
    range_end = std::min(range_end, chunks.front().position + range_bytes);
    selection.push_back({copy, std::move(chunks)});
  }
  for (auto& [copy, chunks] : selection) {
    const auto is_beyond_range = [&](const ChunkLocation& chunk) { return chunk.position >= range_end; };
    chunks.erase(std::ranges::find_if(chunks, is_beyond_range), chunks.end());
  }
  std::erase_if(selection, [](const CopyChunks& entry) { return entry.chunks.empty(); });
  return selection;
}

bool ChunkIndexer::ReadAndIndex(std::span<const CopyChunks> selection) {
  if (selection.empty()) return false;
  RecordProbe("storage.indexed_from_wal");
  const std::vector<ChunkLog::ChunkContents> contents = store_.GetChunkLog().ReadChunks(selection);
  bool has_progress = false;
  for (size_t index = 0; index < selection.size(); ++index) {
    if (!contents[index].ok()) continue;
    has_progress = true;
    for (const std::string& chunk : *contents[index]) store_.GetIndexer().IndexChunk(*selection[index].copy, chunk);
  }
  return has_progress;
}

}  // namespace hexad::storage
