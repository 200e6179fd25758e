#include "protocol/chunk_stream.h"

#include <algorithm>

#include "protocol/encoding.h"

namespace hexad {
namespace {

// In the position of AppendFrame::durable_lsn, which never reaches it. AppendControlHeader uses UINT64_MAX.
constexpr uint64_t kDistributionTag = UINT64_MAX - 1;

}  // namespace

void AppendChunkFrameTrailer(Lsn delivered_lsn, std::string& output) { AppendFixed(delivered_lsn, output); }

absl::StatusOr<ChunkFrame> ParseChunkFrame(std::string_view payload) {
  ChunkFrame frame{.chunks = payload.substr(0, payload.size() - std::min(payload.size(), sizeof(Lsn)))};
  payload.remove_prefix(frame.chunks.size());
  if (!ConsumeFixed(payload, frame.delivered_lsn)) return absl::InvalidArgumentError("a chunk frame is truncated");
  return frame;
}

void AppendDistributionHeader(std::string& output) { AppendFixed(kDistributionTag, output); }

bool ConsumeDistributionHeader(std::string_view& payload) {
  std::string_view rest = payload;
  if (uint64_t tag = 0; !ConsumeFixed(rest, tag) || tag != kDistributionTag) return false;
  payload = rest;
  return true;
}

}  // namespace hexad
