// The frames of a session link. Each is a channel's frame: a varint session id, a varint kind, and a payload.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "rpc/channel.h"

namespace hexad {

// How much of a session's data may be sent and not yet read by its receiver, in each direction.
inline constexpr size_t kSessionWindowBytes = size_t{256} << 10;
// How much of one session's data a link sends before the other sessions have had their turn.
inline constexpr size_t kSessionTurnBytes = size_t{64} << 10;

struct SessionFrame {
  enum class Kind : uint8_t {
    kData,       // Either way, within the window.
    kOpen,       // To the server, with an id above all earlier ones. The payload is a pb::ProxiedClient.
    kAccept,     // From the server, which otherwise refuses the session with kClose.
    kCredit,     // Either way. The payload is a varint: the bytes read since the previous credit.
    kClose,      // Either way. Its sender ignores the session's later frames.
    kHeartbeat,  // Either way, for no session.
    kUrgent,     // From the server. Other sessions wait for this one, so its next request is not delayed.
    kReplies,    // From a server with `encodes_replies`. As kData, in the encoding of rpc/reply_codes.h.
  };

  uint64_t session_id = 0;
  Kind kind = Kind::kHeartbeat;
  std::string_view payload;
};

void QueueSessionFrame(const SessionFrame& frame, Channel& channel);
// InvalidArgument if `bytes` is malformed. The payload points into `bytes`.
absl::StatusOr<SessionFrame> ParseSessionFrame(std::string_view bytes);

}  // namespace hexad
