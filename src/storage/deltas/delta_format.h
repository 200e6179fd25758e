// A delta: one copy's records between two of its chain points, all at or below VDL. Peers send it, and delta files hold
// it.
//
// It is a sequence of chunks (protocol/chunk.h) that each merge many batches. Only the delta's end is a chunk end of
// the log, so these chunks never join a chain. These functions do no I/O, and any loop may call them.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "protocol/record_count.h"
#include "storage/copy/redo_index.h"

namespace hexad::storage {

struct Delta {
  // The records are above `begin`, and at or below `end`.
  Lsn begin;
  ChainPoint end;
  std::string contents;
  uint64_t record_count = 0;
  // The memory that the records take in a RedoIndex.
  uint64_t redo_bytes = 0;
};

// The records of a future delta. Create and destroy it on the main loop.
class DeltaSource {
 public:
  // `redo` has every record of the range.
  DeltaSource(SegmentId segment, const RedoIndex& redo, Lsn begin, ChainPoint end);

  // Yields after each chunk.
  [[nodiscard]] Delta EncodeDelta() const;

 private:
  SegmentId segment_;
  Lsn begin_;
  ChainPoint end_;
  RedoSnapshot redo_;
  RedoAddress begin_address_;
  RedoAddress end_address_;
};

// Calls `visit` with the records of each chunk, and then yields. Returns DataLoss at a chunk that is malformed, is of
// another segment, or has a record outside the range. Safe on arbitrary `contents`.
absl::Status DecodeDelta(SegmentId segment, Lsn begin, Lsn end, std::string_view contents,
                         absl::FunctionRef<void(std::span<const RedoRecord>)> visit);

// Validates a delta from a peer, and measures it. Yields.
absl::StatusOr<Delta> ParseDelta(SegmentId segment, Lsn begin, ChainPoint end, std::string contents);

}  // namespace hexad::storage
