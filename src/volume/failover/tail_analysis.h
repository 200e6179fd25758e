#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/chunk.h"

namespace hexad::volume {

// Finds the cut, from the chunks above a known durable point. It keeps a few words per chunk, and no records.
class TailAnalysis {
 public:
  // Every record up to `durable_lsn`, which is the end of a batch or the start of an epoch, is known to be durable.
  // `segment_scls` has the highest SCL that any copy of each segment reported.
  TailAnalysis(Lsn durable_lsn, const std::vector<Lsn>& segment_scls);

  // The end of the last chunk added for `segment`, or `durable_lsn` before the first.
  [[nodiscard]] Lsn GetReadLsn(SegmentId segment) const;
  // A segment's chunks come in order, each once. Fails if the chunk does not continue the segment's chain.
  absl::Status AddChunk(const Chunk& chunk);

  // The last transaction end before the first missing LSN.
  [[nodiscard]] Lsn FindCut() const;
  // The end of each segment's last chunk at or below `cut`. Every chunk up to each SCL must have been added.
  [[nodiscard]] std::vector<Lsn> GetSegmentLsns(Lsn cut) const;

 private:
  struct BatchSummary {
    uint64_t record_count = 0;
    bool ends_transaction = false;
  };
  struct SegmentTail {
    Lsn scl;
    // The link of the first chunk, and then the end of each chunk.
    std::vector<Lsn> chain;
  };

  const Lsn durable_lsn_;
  std::vector<SegmentTail> segments_;
  // By end.
  std::map<Lsn, BatchSummary> batches_;
  std::string buffer_;
  std::vector<RedoRecord> records_;
};

}  // namespace hexad::volume
