#include "rpc/session_frame.h"

#include "rpc/tagged_frame.h"

namespace hexad {

void QueueSessionFrame(const SessionFrame& frame, Channel& channel) {
  QueueTaggedFrame(frame.session_id, frame.kind, frame.payload, channel);
}

absl::StatusOr<SessionFrame> ParseSessionFrame(std::string_view bytes) {
  if (const auto frame = ParseTaggedFrame<SessionFrame>(bytes, SessionFrame::Kind::kReplies)) return *frame;
  return absl::InvalidArgumentError("a session frame's header is malformed");
}

}  // namespace hexad
