#include "rpc/relay_format.h"

#include "protocol/checksum.h"
#include "protocol/encoding.h"
#include "runtime/check.h"

namespace hexad {

size_t GetRelayGroup(std::string_view node_name, size_t group_count) {
  return ComputeChecksum(node_name) % group_count;
}

void QueueRelayFrame(const RelayFrame& frame, Channel& channel) {
  std::string& output = channel.BeginFrame();
  AppendVarint(frame.stream_id, output);
  AppendVarint(static_cast<uint64_t>(frame.kind), output);
  output.append(frame.payload);
  channel.EndFrame();
}

absl::StatusOr<RelayFrame> ReceiveRelayFrame(Channel& channel, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(std::string_view payload, channel.ReceiveFrame(deadline));
  uint64_t stream_id = 0;
  uint64_t kind = 0;
  if (!ConsumeVarint(payload, stream_id) || !ConsumeVarint(payload, kind) ||
      kind > static_cast<uint64_t>(RelayFrame::Kind::kHeartbeat)) {
    return absl::InvalidArgumentError("a relay frame's header is malformed");
  }
  return RelayFrame{stream_id, static_cast<RelayFrame::Kind>(kind), payload};
}

}  // namespace hexad
