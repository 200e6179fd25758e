#pragma once

#include <span>
#include <string>
#include <vector>

#include "protocol/chunk.h"
#include "protocol/record_count.h"

namespace hexad::volume {

// Finds the cut, from the chunks above a known durable point. It keeps a few words per chunk, and no records. What it
// knows of a chunk stays true, so one analysis serves all attempts of a recovery. It belongs to that recovery's loop.
class TailAnalysis {
 public:
  // Every record up to `durable_lsn`, which is the end of a batch or the start of an epoch, is known to be durable.
  explicit TailAnalysis(Lsn durable_lsn) : durable_lsn_(durable_lsn) {}

  [[nodiscard]] Lsn GetDurableLsn() const { return durable_lsn_; }
  // Ignores a lower value.
  void RaiseDurableLsn(Lsn durable_lsn);
  // Starts an attempt. `segment_ends` has the highest SCL that any copy of each segment reported. Chunks beyond them
  // are kept, but the methods below ignore them.
  void SetSegmentEnds(std::vector<ChainPoint> segment_ends);

  // The end of the last chunk added for `segment`, or the durable LSN before the first.
  [[nodiscard]] Lsn GetReadLsn(SegmentId segment) const;
  // A segment's chunks come in order, each once. If the chunk does not continue the segment's chain, fails and forgets
  // that chain.
  absl::Status AddChunk(const Chunk& chunk);

  // The methods below require that every chunk up to each segment's end has been added.

  // The sum of the segments' record counts at the durable LSN (protocol/record_count.h).
  [[nodiscard]] uint64_t CountDurableRecords() const;
  // The last transaction end before the first missing LSN. The log continues across the published cuts.
  [[nodiscard]] Lsn FindCut(const pb::VolumeEpoch& volume_epoch) const;
  // The end of each segment's last chunk at or below `cut`.
  [[nodiscard]] std::vector<Lsn> GetSegmentLsns(Lsn cut) const;

 private:
  struct ChunkSummary {
    Lsn previous;
    Lsn end;
    uint32_t record_count = 0;
    // It has the batch's last record, which ends a transaction.
    bool ends_transaction = false;
  };

  // Those at or below the segment's end.
  [[nodiscard]] std::span<const ChunkSummary> GetHeldChunks(SegmentId segment) const;

  Lsn durable_lsn_;
  std::vector<ChainPoint> segment_ends_;
  // For each segment, an unbroken chain of the chunks above `durable_lsn_`.
  std::vector<std::vector<ChunkSummary>> chains_;
  std::string buffer_;
  std::vector<RedoRecord> records_;
};

}  // namespace hexad::volume
