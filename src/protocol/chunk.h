// The unit in which redo is sent, stored and gossiped.
//
// The writer seals the log into batches: consecutive LSN ranges. A chunk holds one batch's records for one segment.
// It is encoded once, and the same bytes go to every copy and replica. Durable points and cuts fall only on the ends
// of batches, so a chunk is never split.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "protocol/redo_record.h"

namespace hexad {

// Bounds a chunk's records before compression.
inline constexpr size_t kMaxChunkRecordBytes = size_t{2} << 20;

// A view of an encoded chunk.
struct Chunk {
  SegmentId segment = 0;
  // The segment's chain: the end of its previous chunk, or Lsn() for its first.
  Lsn previous;
  // The LSN of its first record.
  Lsn first;
  // The last LSN of the batch, which may belong to another segment's record.
  Lsn end;
  std::string_view encoded;

  // The part of `encoded` that holds the records, and their size once decompressed (0 if stored as they are).
  std::string_view body;
  size_t decompressed_bytes = 0;
};

// Removes one chunk from the front of `input`. Checks the header only. Safe on arbitrary input.
absl::StatusOr<Chunk> ConsumeChunk(std::string_view& input);

// Appends the chunk's records, in LSN order. They refer to `chunk.encoded` or, if it is compressed, to `buffer`,
// which is overwritten. Also decodes a log batch (protocol/log_batch.h). Safe on arbitrary input.
absl::Status DecodeRecords(const Chunk& chunk, std::string& buffer, std::vector<RedoRecord>& records);

// Builds one segment's chunks, one after another.
class ChunkBuilder {
 public:
  // Records come in LSN order, within one epoch.
  void AddRecord(const RedoRecord& record);
  [[nodiscard]] bool IsEmpty() const { return records_.empty(); }
  [[nodiscard]] size_t GetRecordBytes() const { return records_.size(); }
  // For a caller with thousands of builders: start loading the memory that AddRecord writes, or that FinishChunk reads.
  void PrefetchSpace(const RedoRecord& record) const;
  void PrefetchRecords() const;
  // Appends the chunk to `output` and empties the builder.
  void FinishChunk(SegmentId segment, Lsn previous, Lsn end, bool should_compress, std::string& output);

 private:
  std::string records_;
  Lsn first_lsn_;
  Lsn last_lsn_;
};

}  // namespace hexad
