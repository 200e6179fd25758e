// The frames of distribution by log nodes.
#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "protocol/lsn.h"

namespace hexad {

// From a log node to a subscriber.
struct ChunkFrame {
  // Encoded chunks, concatenated.
  std::string_view chunks;
  // The end of a distribution batch. The stream carries the subscriber's chunks of every batch above the first frame's
  // value, and with this frame has carried those up to here. For a log node, it is the end of a log batch.
  Lsn delivered_lsn;
};

// Ends a frame's payload, after its chunks.
void AppendChunkFrameTrailer(Lsn delivered_lsn, std::string& output);
absl::StatusOr<ChunkFrame> ParseChunkFrame(std::string_view payload);

// A frame of an append stream may hold an encoded pb::DistributionControl after this header.
void AppendDistributionHeader(std::string& output);
// Removes that header, if `payload` starts with it.
bool ConsumeDistributionHeader(std::string_view& payload);

}  // namespace hexad
