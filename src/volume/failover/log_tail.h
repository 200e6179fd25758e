#pragma once

#include <deque>
#include <string>
#include <vector>

#include "protocol/log_batch.h"
#include "volume/batch.h"

namespace hexad::volume {

// The log batches above a recovery's start. A batch stays true, whichever copy supplied it, so one LogTail serves all
// attempts of a recovery. It does no I/O, and belongs to that recovery's loop.
class LogTail {
 public:
  // `start_lsn` is a VDL: the end of a distribution batch, or the start of the log's chain.
  explicit LogTail(Lsn start_lsn) : start_lsn_(start_lsn) {}

  [[nodiscard]] Lsn GetStartLsn() const { return start_lsn_; }
  // Ignores a lower value.
  void RaiseStartLsn(Lsn start_lsn);

  // The end of the last batch, or the start.
  [[nodiscard]] Lsn GetReadLsn() const { return batches_.empty() ? start_lsn_ : batches_.back().batch.end; }
  // Fails unless the batch is well-formed, and follows GetReadLsn.
  absl::Status AddBatch(const Chunk& chunk);
  // Adds the log batches in `chunks` that end after GetReadLsn. Returns false at the first that AddBatch refuses.
  bool AddRetainedBatches(std::string_view chunks);

  // The last transaction end at or below `scl`, or the start.
  [[nodiscard]] Lsn FindChainEnd(Lsn scl) const;
  // Given the end of each segment's last chunk at the start, returns those at `chain_end`, where a new cut closes the
  // last distribution batch. DataLoss if the log names other previous chunk ends.
  [[nodiscard]] absl::StatusOr<std::vector<Lsn>> ComputeSegmentLsns(std::vector<Lsn> segment_lsns, Lsn chain_end,
                                                                    const pb::VolumeEpoch& volume_epoch) const;
  // The batches up to `chain_end`. No other call may follow.
  std::vector<BatchPointer> TakeBatches(Lsn chain_end);

 private:
  struct StoredBatch {
    Batch batch;
    std::vector<LogBatch::PreviousChunkEnd> previous_chunk_ends;
  };

  Lsn start_lsn_;
  // An unbroken chain from the start.
  std::deque<StoredBatch> batches_;
  std::string buffer_;
  LogBatch decoded_;
};

}  // namespace hexad::volume
