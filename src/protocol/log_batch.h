// A log batch: a consecutive LSN range with the records of all segments, as one chunk of kLogSegment.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "protocol/chunk.h"
#include "protocol/log_segment.h"

namespace hexad {

// A decoded log batch. Reusable: DecodeLogBatch keeps the capacity.
struct LogBatch {
  struct PreviousChunkEnd {
    bool operator==(const PreviousChunkEnd&) const = default;

    SegmentId segment;
    Lsn lsn;
  };

  [[nodiscard]] bool EndsTransaction() const { return records.back().ends_transaction; }

  // The end of the previous log batch, or the start of the epoch in which the log segment came into use.
  Lsn previous;
  Lsn end;
  // It ends a distribution batch. So does a log batch that ends at a published cut.
  bool is_marked = false;
  // Not empty. Their LSNs are consecutive, up to `end`.
  std::vector<RedoRecord> records;
  // For each segment that no earlier log batch of the same distribution batch has touched.
  std::vector<PreviousChunkEnd> previous_chunk_ends;
};

// Replaces the contents of `batch`. Its records refer to `chunk.encoded` or, if that is compressed, to `buffer`, which
// is overwritten. Safe on arbitrary input.
absl::Status DecodeLogBatch(const Chunk& chunk, std::string& buffer, LogBatch& batch);

// Builds log batches, one after another.
class LogBatchBuilder {
 public:
  // Records have consecutive LSNs. Pass `previous_chunk_end` with a segment's first record in a distribution batch.
  void AddRecord(const RedoRecord& record, std::optional<Lsn> previous_chunk_end);
  [[nodiscard]] bool IsEmpty() const { return body_.empty(); }
  // Appends the chunk to `output` and empties the builder. The encoded records must fit in kMaxChunkRecordBytes.
  void FinishBatch(Lsn previous, bool is_marked, bool should_compress, std::string& output);

 private:
  std::string body_;
  Lsn first_lsn_;
  Lsn last_lsn_;
};

}  // namespace hexad
