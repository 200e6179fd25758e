#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "protocol/encoding.h"
#include "rpc/channel.h"

namespace hexad {

// The encoding that relay frames and session frames share: an id and a kind as varints, and then the payload.
template <typename Kind>
void QueueTaggedFrame(uint64_t id, Kind kind, std::string_view payload, Channel& channel) {
  char header[2 * kMaxVarintBytes];
  const char* header_end = WriteVarint(static_cast<uint64_t>(kind), WriteVarint(id, header));
  channel.BeginFrame().append(header, header_end - header).append(payload);
  channel.EndFrame();
}

// `Frame` is an aggregate of those three fields. Returns nothing if the header is malformed, or its kind is above
// `max_kind`.
template <typename Frame>
std::optional<Frame> ParseTaggedFrame(std::string_view bytes, typename Frame::Kind max_kind) {
  uint64_t id = 0;
  uint64_t kind = 0;
  if (!ConsumeVarint(bytes, id) || !ConsumeVarint(bytes, kind) || kind > static_cast<uint64_t>(max_kind)) {
    return std::nullopt;
  }
  return Frame{id, static_cast<typename Frame::Kind>(kind), bytes};
}

}  // namespace hexad
