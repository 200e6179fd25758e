#include "volume/deferred_chunks.h"

#include <utility>

#include "runtime/check.h"
#include "runtime/probe.h"
#include "volume/batch.h"

namespace hexad::volume {
namespace {

void CheckDecoding(const absl::Status& status) { HEXAD_CHECK(status.ok(), "{}", GetMessage(status)); }

}  // namespace

DeferredChunks::DeferredChunks(std::vector<BatchPointer> log_batches) : log_batches_(std::move(log_batches)) {
  for (const BatchPointer& batch : log_batches_) log_bytes_ += batch->encoded_chunks.size();
}

void DeferredChunks::BuildChunks() {
  std::call_once(build_flag_, [this] {
    RecordProbe("volume.chunks_built");
    // It keeps a buffer for each chunk.
    thread_local DistributionBatchBuilder builder;
    std::string buffer;
    LogBatch log_batch;
    for (const BatchPointer& batch : std::exchange(log_batches_, {})) {
      DecodeValidLogBatch(*batch, buffer, log_batch);
      CheckDecoding(builder.AddLogBatch(log_batch));
    }
    builder.FinishBatch(encoded_chunks_, chunks_);
  });
}

std::string_view DeferredChunks::GetChunk(size_t index) {
  BuildChunks();
  return std::string_view(encoded_chunks_).substr(chunks_[index].offset, chunks_[index].size);
}

void DecodeValidLogBatch(const Batch& batch, std::string& buffer, LogBatch& log_batch) {
  std::string_view input = batch.encoded_chunks;
  const absl::StatusOr<Chunk> chunk = ConsumeChunk(input);
  CheckDecoding(chunk.status());
  CheckDecoding(DecodeLogBatch(*chunk, buffer, log_batch));
}

}  // namespace hexad::volume
