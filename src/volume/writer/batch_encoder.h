// The two forms of a sealed batch. An encoder belongs to the fiber that seals.
#pragma once

#include <span>
#include <vector>

#include "protocol/log_batch.h"
#include "volume/batch.h"
#include "volume/volume_options.h"

namespace hexad::volume {

// At least the encoded size of a record's header in a chunk.
inline constexpr size_t kRecordOverheadBytes = 16;

class BatchEncoder {
 public:
  virtual ~BatchEncoder() = default;

  // Records have consecutive LSNs.
  virtual void AddRecord(const RedoRecord& record) = 0;
  // Encodes the records that were added into `batch`, whose other fields are set. `is_next_split` says that the next
  // batch will end inside a transaction.
  virtual void FinishBatch(Batch& batch, bool is_next_split) = 0;
  // When it needs a further batch, even if there is nothing to commit.
  [[nodiscard]] virtual TimePoint GetNextBatchDeadline() const { return kNoDeadline; }
};

// One chunk for each data segment that the batch touches.
class DataBatchEncoder final : public BatchEncoder {
 public:
  // `segment_lsns` has the end of each segment's last chunk.
  explicit DataBatchEncoder(std::span<const Lsn> segment_lsns);

  void AddRecord(const RedoRecord& record) override;
  void FinishBatch(Batch& batch, bool is_next_split) override;

 private:
  struct SegmentChain {
    Lsn last_lsn;
    ChunkBuilder builder;
  };

  std::vector<SegmentChain> chains_;
  std::vector<SegmentId> touched_segments_;
};

// One log batch. It decides the marks, and so the chunks that the data segments will get.
class LogBatchEncoder final : public BatchEncoder {
 public:
  // Both are as of the cut, which has ended the last distribution batch.
  LogBatchEncoder(const VolumeOptions& options, Lsn log_end_lsn, std::span<const Lsn> segment_lsns);

  void AddRecord(const RedoRecord& record) override;
  void FinishBatch(Batch& batch, bool is_next_split) override;
  [[nodiscard]] TimePoint GetNextBatchDeadline() const override {
    return unmarked_bytes_ == 0 ? kNoDeadline : next_mark_time_;
  }

 private:
  struct SegmentChain {
    Lsn last_lsn;
    size_t unmarked_bytes = 0;
  };

  const VolumeOptions& options_;
  // With one more batch, a chunk stays within kMaxChunkRecordBytes.
  const size_t max_segment_bytes_;
  LogBatchBuilder builder_;
  Lsn log_end_lsn_;
  std::vector<SegmentChain> chains_;
  // These four are since the last mark.
  std::vector<SegmentId> touched_segments_;
  // How many of those the finished batches have touched.
  ptrdiff_t outlined_segment_count_ = 0;
  size_t unmarked_bytes_ = 0;
  bool has_full_chunk_ = false;
  TimePoint next_mark_time_ = TimePoint::min();
};

}  // namespace hexad::volume
