// A relay connection carries many byte streams between a client and a relay, which connects each to its destination.
// Each frame is a varint stream id, a varint RelayFrame::Kind, and a payload.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "rpc/channel.h"

namespace hexad {

inline constexpr size_t kRelayGroupsPerSite = 12;

// The nodes of a site that have the same result share a relay. It depends on nothing but the name, so that the writer
// and the controller's placement agree on it, whichever nodes each of them knows.
size_t GetRelayGroup(std::string_view node_name, size_t group_count = kRelayGroupsPerSite);

struct RelayFrame {
  enum class Kind : uint8_t {
    kOpen,       // To the relay, with a new stream id. The payload is the destination's address.
    kData,       // Either way. Ignored if the stream has been closed.
    kClose,      // Either way. From the relay, the payload is the error's text.
    kHeartbeat,  // From the relay, for no stream. While frames arrive, the payload is the varint count of whole ones.
  };

  uint64_t stream_id = 0;
  Kind kind = Kind::kHeartbeat;
  std::string_view payload;
};

void QueueRelayFrame(const RelayFrame& frame, Channel& channel);
// Suspends. The payload is valid until the channel next receives.
absl::StatusOr<RelayFrame> ReceiveRelayFrame(Channel& channel, TimePoint deadline);

}  // namespace hexad
