#include "rpc/session_frame.h"

#include "protocol/encoding.h"

namespace hexad {

void QueueSessionFrame(const SessionFrame& frame, Channel& channel) {
  char header[2 * kMaxVarintBytes];
  const char* header_end = WriteVarint(static_cast<uint64_t>(frame.kind), WriteVarint(frame.session_id, header));
  channel.BeginFrame().append(header, header_end - header).append(frame.payload);
  channel.EndFrame();
}

absl::StatusOr<SessionFrame> ParseSessionFrame(std::string_view bytes) {
  uint64_t session_id = 0;
  uint64_t kind = 0;
  if (!ConsumeVarint(bytes, session_id) || !ConsumeVarint(bytes, kind) ||
      kind > static_cast<uint64_t>(SessionFrame::Kind::kHeartbeat)) {
    return absl::InvalidArgumentError("a session frame's header is malformed");
  }
  return SessionFrame{session_id, static_cast<SessionFrame::Kind>(kind), bytes};
}

}  // namespace hexad
