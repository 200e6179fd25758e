#include "rpc/rpc_format.h"

#include "protocol/encoding.h"
#include "protocol/format_version.h"
#include "runtime/check.h"

namespace hexad {
namespace {

constexpr std::string_view kGreetingPrefix = "hexad";
// Other releases send and recognize it too.
constexpr std::string_view kVersionErrorPrefix = "protocol version";

}  // namespace

void QueueGreeting(Channel& channel) {
  AppendVarint(kFormatVersion, channel.BeginFrame().append(kGreetingPrefix));
  channel.EndFrame();
}

absl::Status CheckGreeting(std::string_view payload) {
  std::string_view prefix;
  uint64_t version = 0;
  if (!ConsumeBytes(payload, kGreetingPrefix.size(), prefix) || prefix != kGreetingPrefix ||
      !ConsumeVarint(payload, version)) {
    return absl::InvalidArgumentError("the first frame is not a Hexad greeting");
  }
  if (version != kFormatVersion) {
    return MakeError(absl::StatusCode::kUnimplemented, "{} {} is not supported: this process speaks {}",
                     kVersionErrorPrefix, version, kFormatVersion);
  }
  return absl::OkStatus();
}

bool IsVersionMismatch(const absl::Status& status) {
  return absl::IsUnimplemented(status) && GetMessage(status).starts_with(kVersionErrorPrefix);
}

void QueueRequest(const RpcRequest& request, Channel& channel) {
  std::string& output = channel.BeginFrame();
  AppendVarint(request.call_id, output);
  AppendVarint(request.type_name.size(), output);
  output.append(request.type_name).append(request.body);
  channel.EndFrame();
}

absl::StatusOr<RpcRequest> ParseRequest(std::string_view payload) {
  RpcRequest request;
  uint64_t name_bytes = 0;
  if (!ConsumeVarint(payload, request.call_id) || !ConsumeVarint(payload, name_bytes) ||
      !ConsumeBytes(payload, name_bytes, request.type_name)) {
    return absl::InvalidArgumentError("a request's header is truncated");
  }
  request.body = payload;
  return request;
}

void QueueReply(const RpcReply& reply, Channel& channel) {
  std::string& output = channel.BeginFrame();
  AppendVarint(reply.call_id, output);
  AppendVarint(static_cast<uint64_t>(reply.body.status().code()), output);
  output.append(reply.body.ok() ? *reply.body : GetMessage(reply.body.status()));
  channel.EndFrame();
}

absl::StatusOr<RpcReply> ReceiveReply(Channel& channel, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(std::string_view payload, channel.ReceiveFrame(deadline));
  uint64_t call_id = 0;
  uint64_t code = 0;
  if (!ConsumeVarint(payload, call_id) || !ConsumeVarint(payload, code) ||
      code > static_cast<uint64_t>(absl::StatusCode::kUnauthenticated)) {
    return absl::InvalidArgumentError("a reply's header is malformed");
  }
  if (code == 0) return RpcReply{call_id, payload};
  return RpcReply{call_id, MakeError(static_cast<absl::StatusCode>(code), "{}", payload)};
}

}  // namespace hexad
