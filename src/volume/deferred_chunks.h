#pragma once

#include <atomic>
#include <cstddef>
#include <list>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/distribution_batch.h"

namespace hexad::volume {

struct Batch;

// A distribution batch's chunks, which are built from its log batches at their first use. While log nodes deliver them,
// the writer has none. A chunk's location has its index as the offset, in the order of first records. Thread-safe.
class DeferredChunks {
 public:
  DeferredChunks(std::vector<std::shared_ptr<const Batch>> log_batches, size_t chunk_count);

  // Building all chunks takes about as long as encoding the log batches did, and building a few as long as decoding.
  // `locations` may repeat.
  void BuildChunks(std::span<const ChunkRange> locations);
  // Builds all chunks, unless this one has been built.
  std::string_view GetChunk(const ChunkRange& location);
  // The encoded size of the log batches.
  [[nodiscard]] size_t GetLogBytes() const { return log_bytes_; }

 private:
  // Needs `mutex_`. Builds the chunks of `segments` and returns their ranges in a new buffer, or all if it is null.
  std::vector<ChunkRange> BuildBuffer(const absl::flat_hash_set<SegmentId>* segments);
  // Needs `mutex_`.
  void BuildAllChunks();

  const size_t chunk_count_;
  size_t log_bytes_ = 0;
  // Once it is set, nothing changes.
  std::atomic<bool> has_all_chunks_ = false;
  std::mutex mutex_;
  // Empty once all chunks are built.
  std::vector<std::shared_ptr<const Batch>> log_batches_;
  // One for each build.
  std::list<std::string> buffers_;
  // Empty before the first build. An element is empty until its chunk is built.
  std::vector<std::string_view> chunks_;
};

// Decodes a log batch that this process has encoded, or that its recovery has decoded before.
void DecodeValidLogBatch(const Batch& batch, std::string& buffer, LogBatch& log_batch);

}  // namespace hexad::volume
