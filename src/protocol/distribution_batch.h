// A distribution batch: a run of log batches that ends at a mark or at a published cut. It has one chunk for each
// segment that it touches. Writers, recoveries and log copies all build those here, so that they are identical.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "protocol/log_batch.h"

namespace hexad {

// Locates one segment's chunk among concatenated ones.
struct ChunkRange {
  SegmentId segment;
  uint32_t offset;
  uint32_t size;
};

// Judges by the cuts in `volume_epoch`.
inline bool EndsDistributionBatch(const LogBatch& batch, const pb::VolumeEpoch& volume_epoch) {
  return batch.is_marked || IsCutAt(volume_epoch, batch.end);
}

// Builds distribution batches, one after another.
class DistributionBatchBuilder {
 public:
  // The first log batch must begin a distribution batch. Returns DataLoss, and leaves the builder unusable, if `batch`
  // does not continue the earlier ones or a chunk would be too large. Safe on any result of DecodeLogBatch.
  absl::Status AddLogBatch(const LogBatch& batch);

  // In place of AddLogBatch, to build only the chunks of `segments`. `batch` must be valid for AddLogBatch.
  void AddSelectedRecords(const LogBatch& batch, const absl::flat_hash_set<SegmentId>& segments);

  // For the writer, in place of AddLogBatch. Records come in LSN order. `previous_chunk_end` is ignored unless this is
  // the segment's first record in the distribution batch, in which case the result is true.
  bool AddRecord(const RedoRecord& record, Lsn previous_chunk_end);

  [[nodiscard]] bool IsEmpty() const { return chunk_indexes_.empty(); }
  // The size of the largest chunk's records. It must stay within kMaxChunkRecordBytes.
  [[nodiscard]] size_t GetMaxChunkBytes() const { return max_chunk_bytes_; }

  // Appends the chunks to `encoded_chunks` and their ranges to `chunks`, and empties the builder. They end at the last
  // record's LSN.
  void FinishBatch(std::string& encoded_chunks, std::vector<ChunkRange>& chunks);

 private:
  struct OpenChunk {
    SegmentId segment = 0;
    Lsn previous;
    ChunkBuilder builder;
  };

  // Returns the chunk, and true if it is new.
  std::pair<OpenChunk&, bool> GetOrOpenChunk(SegmentId segment, Lsn previous);
  void PrefetchChunks(std::span<const RedoRecord> records) const;
  void AddToChunk(OpenChunk& chunk, const RedoRecord& record);

  // Into `chunks_`, whose other elements are kept for their capacity.
  absl::flat_hash_map<SegmentId, uint32_t> chunk_indexes_;
  std::vector<OpenChunk> chunks_;
  size_t max_chunk_bytes_ = 0;
  Lsn last_lsn_;
};

}  // namespace hexad
