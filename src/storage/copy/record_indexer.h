#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "protocol/chunk.h"
#include "storage/copy/epoch_state.h"

namespace hexad::storage {

// Decodes chunks, and adds their records to the copies' redo indexes. It belongs to the main loop, and never suspends.
class RecordIndexer {
 public:
  RecordIndexer(CopySet& copies, const EpochState& epochs) : copies_(copies), epochs_(epochs) {}

  // Validates the chunk's records, and keeps them until the next call. The result has no position yet.
  absl::StatusOr<ChunkLocation> DecodeChunk(const Chunk& chunk);
  // These two take the chunk that DecodeChunk saw last.
  [[nodiscard]] size_t GetDecodedRecordCount() const { return records_.size(); }
  void IndexRecords(SegmentCopy& copy, const ChunkLocation& location);

  // Indexes a chunk from ChunkLog::ReadChunks, unless it no longer follows the copy's `indexed_lsn`.
  void IndexChunk(SegmentCopy& copy, std::string_view encoded_chunk);
  // Notified when a chain gains a chunk that is not indexed.
  [[nodiscard]] Event& GetUnindexedChunkEvent() { return unindexed_chunk_event_; }

 private:
  CopySet& copies_;
  const EpochState& epochs_;
  Event unindexed_chunk_event_;
  std::string decompression_buffer_;
  std::vector<RedoRecord> records_;
};

}  // namespace hexad::storage
