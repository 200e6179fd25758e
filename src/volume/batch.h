#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/distribution_batch.h"
#include "protocol/page.h"
#include "runtime/clock.h"

namespace hexad::volume {

// A sealed range of the log: one chunk for each segment that it touches, or one of the log segment. Immutable once
// shared.
struct Batch {
  [[nodiscard]] std::string_view GetChunk(const ChunkRange& location) const {
    return std::string_view(encoded_chunks).substr(location.offset, location.size);
  }

  Lsn end;
  // False only within a transaction that is larger than a batch.
  bool ends_transaction = false;
  // When its first record was appended.
  TimePoint append_time;
  // These two only on the writer that sealed it.
  TimePoint seal_time;
  size_t transaction_count = 0;
  // What it counts for in RedoBuffer's limit.
  size_t record_bytes = 0;
  // Replicas get all of it, and so also the seal time that follows the chunks (protocol/seal_time.h).
  std::string encoded_chunks;
  std::vector<ChunkRange> chunks;
};

using BatchPointer = std::shared_ptr<const Batch>;

}  // namespace hexad::volume
