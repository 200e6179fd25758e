// The frames of an RPC connection. Integers are varints.
//   greeting  "hexad", kFormatVersion; the client's first frame
//   request   call id, size of the type name, protobuf type name, message
//   reply     call id, absl::StatusCode, message or error text
#pragma once

#include <cstdint>
#include <string_view>

#include "rpc/channel.h"

namespace hexad {

// A request with this id opens a stream. A reply with it accepts the stream, or refuses the whole connection.
inline constexpr uint64_t kConnectionCallId = 0;

struct RpcRequest {
  uint64_t call_id = 0;
  std::string_view type_name;
  std::string_view body;
};

struct RpcReply {
  uint64_t call_id = 0;
  absl::StatusOr<std::string_view> body;
};

void QueueGreeting(Channel& channel);
absl::Status CheckGreeting(std::string_view payload);
// Whether `status` is a peer's refusal of this process's kFormatVersion.
bool IsVersionMismatch(const absl::Status& status);

void QueueRequest(const RpcRequest& request, Channel& channel);
absl::StatusOr<RpcRequest> ParseRequest(std::string_view payload);

void QueueReply(const RpcReply& reply, Channel& channel);
absl::StatusOr<RpcReply> ReceiveReply(Channel& channel, TimePoint deadline);

}  // namespace hexad
