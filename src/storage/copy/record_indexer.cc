#include "storage/copy/record_indexer.h"

#include <algorithm>

#include "protocol/checksum.h"
#include "protocol/cuts.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {

absl::StatusOr<ChunkLocation> RecordIndexer::DecodeChunk(const Chunk& chunk) {
  records_.clear();
  ChunkLocation location{.end = chunk.end,
                         .size = static_cast<uint32_t>(chunk.encoded.size()),
                         .checksum = ComputeChecksum(chunk.encoded),
                         .min_page = UINT32_MAX};
  // A log copy neither indexes nor counts records, and commits wait for it.
  if (chunk.segment == kLogSegment) return location;
  HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, decompression_buffer_, records_));
  if (IsCounted(epochs_.GetVolumeEpoch(), chunk.end)) location.record_count = static_cast<uint32_t>(records_.size());
  for (const RedoRecord& record : records_) {
    location.min_page = std::min(location.min_page, record.page.index);
    location.max_page = std::max(location.max_page, record.page.index);
    location.redo_bytes += RedoIndex::GetRecordBytes(record);
  }
  if (records_.empty() || records_.front().lsn <= chunk.previous || records_.back().lsn > chunk.end ||
      location.max_page >= kMaxSegmentPageCount) {
    return MakeError(absl::StatusCode::kInvalidArgument,
                     "the chunk of segment {} that ends at {} is empty, or has an LSN or page index out of range",
                     chunk.segment, chunk.end);
  }
  return location;
}

void RecordIndexer::IndexRecords(SegmentCopy& copy, const ChunkLocation& location) {
  copy.redo.AddRecords(records_, copies_.GetBlockPool());
  copy.indexed_lsn = location.end;
  copy.indexed_bytes += location.redo_bytes;
}

void RecordIndexer::IndexChunk(SegmentCopy& copy, std::string_view encoded_chunk) {
  const absl::StatusOr<Chunk> chunk = ConsumeChunk(encoded_chunk);
  HEXAD_CHECK(chunk.ok(), "ReadChunks returned a chunk that was never accepted");
  if (!copy.IsUsable() || chunk->previous != copy.indexed_lsn || IsVoid(epochs_.GetVolumeEpoch(), chunk->end)) return;
  const absl::StatusOr<ChunkLocation> location = DecodeChunk(*chunk);
  HEXAD_CHECK(location.ok(), "ReadChunks returned a chunk that was never accepted");
  IndexRecords(copy, *location);
}

}  // namespace hexad::storage
