#include "volume/writer/batch_encoder.h"

#include <algorithm>
#include <utility>

#include "runtime/fiber.h"
#include "runtime/injected_bug.h"

namespace hexad::volume {

DataBatchEncoder::DataBatchEncoder(std::span<const Lsn> segment_lsns) {
  for (const Lsn lsn : segment_lsns) chains_.push_back({lsn, {}});
}

void DataBatchEncoder::AddRecord(const RedoRecord& record) {
  const SegmentId segment = record.page.segment;
  if (segment >= chains_.size()) chains_.resize(segment + 1);
  ChunkBuilder& builder = chains_[segment].builder;
  if (builder.IsEmpty()) touched_segments_.push_back(segment);
  builder.AddRecord(record);
}

void DataBatchEncoder::FinishBatch(Batch& batch, bool /*is_next_split*/) {
  std::string& output = batch.encoded_chunks;
  output.reserve(batch.record_bytes);
  batch.chunks.reserve(touched_segments_.size());
  for (const SegmentId segment : touched_segments_) {
    SegmentChain& chain = chains_[segment];
    const auto offset = static_cast<uint32_t>(output.size());
    chain.builder.FinishChunk(segment, std::exchange(chain.last_lsn, batch.end), batch.end, /*should_compress=*/true,
                              output);
    batch.chunks.push_back({segment, offset, static_cast<uint32_t>(output.size()) - offset});
  }
  touched_segments_.clear();
}

LogBatchEncoder::LogBatchEncoder(const VolumeOptions& options, Lsn log_end_lsn, std::span<const Lsn> segment_lsns)
    : options_(options),
      max_segment_bytes_(std::min(kMaxChunkRecordBytes / 2,
                                  kMaxChunkRecordBytes - options.max_batch_bytes - 2 * kMaxRedoOperationBytes)),
      log_end_lsn_(log_end_lsn) {
  for (const Lsn lsn : segment_lsns) chains_.push_back({lsn});
}

void LogBatchEncoder::AddRecord(const RedoRecord& record) {
  const SegmentId segment = record.page.segment;
  if (segment >= chains_.size()) chains_.resize(segment + 1);
  SegmentChain& chain = chains_[segment];
  const bool is_first = chain.unmarked_bytes == 0;
  if (is_first) touched_segments_.push_back(segment);
  builder_.AddRecord(record, is_first ? std::optional(chain.last_lsn) : std::nullopt);
  chain.unmarked_bytes += record.operations.size() + kRecordOverheadBytes;
  has_full_chunk_ |= chain.unmarked_bytes >= max_segment_bytes_;
}

void LogBatchEncoder::FinishBatch(Batch& batch, bool is_next_split) {
  const TimePoint now = GetTime();
  unmarked_bytes_ += batch.record_bytes;
  // No distribution batch may hold both a transaction's end and part of an unfinished one, or a cut could split it.
  const bool is_boundary =
      !batch.ends_transaction || (is_next_split && !IsBugInjected("no_mark_before_large_transaction"));
  const bool is_marked =
      is_boundary || has_full_chunk_ || unmarked_bytes_ >= options_.max_queue_bytes / 2 || now >= next_mark_time_;
  builder_.FinishBatch(std::exchange(log_end_lsn_, batch.end), is_marked, /*should_compress=*/true,
                       batch.encoded_chunks);
  batch.chunks = {{kLogSegment, 0, static_cast<uint32_t>(batch.encoded_chunks.size())}};
  batch.outline = {is_marked, {touched_segments_.begin() + outlined_segment_count_, touched_segments_.end()}};
  outlined_segment_count_ = is_marked ? 0 : std::ssize(touched_segments_);
  if (!is_marked) return;
  for (const SegmentId segment : touched_segments_) chains_[segment] = {batch.end};
  touched_segments_.clear();
  unmarked_bytes_ = 0;
  has_full_chunk_ = false;
  next_mark_time_ = now + options_.mark_interval;
}

}  // namespace hexad::volume
