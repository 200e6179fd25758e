#include "rpc/relay_format.h"

#include "protocol/checksum.h"
#include "rpc/tagged_frame.h"
#include "runtime/check.h"

namespace hexad {

size_t GetRelayGroup(std::string_view node_name, size_t group_count) {
  return ComputeChecksum(node_name) % group_count;
}

void QueueRelayFrame(const RelayFrame& frame, Channel& channel) {
  QueueTaggedFrame(frame.stream_id, frame.kind, frame.payload, channel);
}

absl::StatusOr<RelayFrame> ReceiveRelayFrame(Channel& channel, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const std::string_view bytes, channel.ReceiveFrame(deadline));
  if (const auto frame = ParseTaggedFrame<RelayFrame>(bytes, RelayFrame::Kind::kHeartbeat)) return *frame;
  return absl::InvalidArgumentError("a relay frame's header is malformed");
}

}  // namespace hexad
