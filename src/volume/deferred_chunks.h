#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/distribution_batch.h"

namespace hexad::volume {

struct Batch;

// A distribution batch's chunks, which are built from its log batches at their first use. While log nodes deliver them,
// the writer has none. Thread-safe.
class DeferredChunks {
 public:
  explicit DeferredChunks(std::vector<std::shared_ptr<const Batch>> log_batches);

  // Takes about as long as encoding the log batches did, the first time.
  void BuildChunks();
  // The chunks are in the order of their first records.
  std::string_view GetChunk(size_t index);
  // The encoded size of the log batches.
  [[nodiscard]] size_t GetLogBytes() const { return log_bytes_; }

 private:
  size_t log_bytes_ = 0;
  std::once_flag build_flag_;
  // Empty once the chunks are built.
  std::vector<std::shared_ptr<const Batch>> log_batches_;
  std::string encoded_chunks_;
  std::vector<ChunkRange> chunks_;
};

// Decodes a log batch that this process has encoded, or that its recovery has decoded before.
void DecodeValidLogBatch(const Batch& batch, std::string& buffer, LogBatch& log_batch);

}  // namespace hexad::volume
