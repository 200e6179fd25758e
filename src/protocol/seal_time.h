// The wall-clock time at which the writer sealed a batch. It is after the start of each of the batch's commits and
// before their acknowledgement, so a backup uses it to map a time to an LSN.
//
// It follows the batch's chunks on the way to replicas, as one more chunk, which no storage node gets.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/chunk.h"
#include "protocol/encoding.h"
#include "runtime/clock.h"

namespace hexad {

inline constexpr SegmentId kSealTimeSegment = UINT32_MAX - 1;

inline void AppendSealTime(Lsn batch_end, WallTime time, std::string& output) {
  std::string value;
  AppendFixed<int64_t>(time.time_since_epoch().count(), value);
  ChunkBuilder builder;
  builder.AddRecord({.lsn = batch_end, .operations = value});
  builder.FinishChunk(kSealTimeSegment, Lsn::FromValue(batch_end.GetValue() - 1), batch_end, /*should_compress=*/false,
                      output);
}

// `chunk` is of kSealTimeSegment. Empty if it is malformed.
inline std::optional<WallTime> DecodeSealTime(const Chunk& chunk) {
  std::string buffer;
  std::vector<RedoRecord> records;
  int64_t time_us = 0;
  if (!DecodeRecords(chunk, buffer, records).ok() || records.empty() || !ConsumeFixed(records[0].operations, time_us)) {
    return std::nullopt;
  }
  return WallTime(std::chrono::microseconds(time_us));
}

}  // namespace hexad
