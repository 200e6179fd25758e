#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/distribution_batch.h"
#include "protocol/page.h"
#include "runtime/clock.h"
#include "volume/deferred_chunks.h"

namespace hexad::volume {

// What the writer needs of a log batch in order to track its distribution.
struct LogOutline {
  bool is_marked = false;
  // Those that no earlier log batch of its distribution batch has touched, in the order of their first records.
  std::vector<SegmentId> new_segments;
};

// A sealed range of the log: one chunk for each segment that it touches, or one of the log segment. Immutable once
// shared.
struct Batch {
  [[nodiscard]] std::string_view GetChunk(const ChunkRange& location) const {
    if (deferred_chunks != nullptr) return deferred_chunks->GetChunk(location);
    return std::string_view(encoded_chunks).substr(location.offset, location.size);
  }
  // Makes GetChunk brief for `locations`.
  void BuildChunks(std::span<const ChunkRange> locations) const {
    if (deferred_chunks != nullptr) deferred_chunks->BuildChunks(locations);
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
  // Of a log batch on the writer.
  LogOutline outline;
  // A distribution batch has this in place of `encoded_chunks`. Each of its `chunks` has its index as the offset.
  std::unique_ptr<DeferredChunks> deferred_chunks;
};

using BatchPointer = std::shared_ptr<const Batch>;

}  // namespace hexad::volume
