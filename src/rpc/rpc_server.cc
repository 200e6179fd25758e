#include "rpc/rpc_server.h"

#include <spdlog/spdlog.h>

#include "rpc/authorization.h"
#include "rpc/rpc_format.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"

namespace hexad {
namespace {

constexpr Duration kGreetingTimeout = 10s;
constexpr Duration kWriteTimeout = 60s;
constexpr Duration kAcceptRetryDelay = 100ms;
// Beyond either limit the connection is not read, which holds the client back.
constexpr size_t kMaxRunningCalls = 256;
constexpr size_t kMaxQueuedReplyBytes = size_t{16} << 20;
constexpr size_t kMaxLoggedNameBytes = 100;

}  // namespace

class RpcServer::Connection {
 public:
  Connection(const RpcServer& server, Network& network, std::unique_ptr<Stream> stream)
      : server_(server), authorizer_(network), channel_(std::move(stream)) {}

  void Serve() {
    const absl::StatusOr<RpcRequest> request = ReceiveFirstRequest();
    const auto& choosers = server_.bulk_loop_choosers_;
    const auto chooser = request.ok() ? choosers.find(request->type_name) : choosers.end();
    if (chooser == choosers.end()) return Finish(request.ok() ? ServeRequests(*request) : request.status());
    RunOnLoop(chooser->second(), [&] { Finish(ServeRequests(*request)); });
  }

 private:
  void Finish(const absl::Status& status) {
    is_disconnected_ = true;
    while (running_call_count_ > 0) progress_.Wait();
    if (absl::IsInvalidArgument(status) || absl::IsUnimplemented(status) || absl::IsUnauthenticated(status) ||
        absl::IsPermissionDenied(status)) {
      spdlog::warn("refused the connection from {}: {}", channel_.GetPeerAddress(), GetMessage(status));
      if (!is_stream_) SendReply({kConnectionCallId, status});
    }
  }

  absl::StatusOr<RpcRequest> ReceiveFirstRequest() {
    HEXAD_ASSIGN_OR_RETURN(const std::string_view greeting, channel_.ReceiveFrame(GetTime() + kGreetingTimeout));
    HEXAD_RETURN_IF_ERROR(CheckGreeting(greeting));
    return ReceiveRequest();
  }

  absl::StatusOr<RpcRequest> ReceiveRequest() {
    HEXAD_ASSIGN_OR_RETURN(const std::string_view payload, channel_.ReceiveFrame(kNoDeadline));
    HEXAD_ASSIGN_OR_RETURN(const RpcRequest request, ParseRequest(payload));
    HEXAD_RETURN_IF_ERROR(authorizer_.AuthorizeRequest(channel_, request.type_name, request.body));
    return request;
  }

  absl::Status ServeRequests(RpcRequest request) {
    if (request.call_id == kConnectionCallId) return ServeStream(request);
    while (request.call_id != kConnectionCallId) {
      StartCall(request);
      while (running_call_count_ >= kMaxRunningCalls || channel_.GetQueuedBytes() > kMaxQueuedReplyBytes) {
        if (is_broken_) return absl::UnavailableError("the connection is broken");
        progress_.Wait();
      }
      HEXAD_ASSIGN_OR_RETURN(request, ReceiveRequest());
    }
    return absl::InvalidArgumentError("only the first request of a connection may open a stream");
  }

  static absl::Status MakeUnknownRequestError(const RpcRequest& request) {
    return MakeError(absl::StatusCode::kUnimplemented, "unknown request type {:?}",
                     request.type_name.substr(0, kMaxLoggedNameBytes));
  }

  absl::Status ServeStream(const RpcRequest& request) {
    const auto handler = server_.stream_handlers_.find(request.type_name);
    if (handler == server_.stream_handlers_.end()) return MakeUnknownRequestError(request);
    is_stream_ = true;
    SendReply({kConnectionCallId, std::string_view()});
    channel_.EnforceRevocations();
    return handler->second(request.body, channel_);
  }

  void StartCall(const RpcRequest& request) {
    const auto handler = server_.call_handlers_.find(request.type_name);
    if (handler == server_.call_handlers_.end()) {
      SendReply({request.call_id, MakeUnknownRequestError(request)});
      return;
    }
    ++running_call_count_;
    Spawn([this, handler, call_id = request.call_id, body = std::string(request.body)] {
      std::string reply_body;
      absl::Status status;
      if (EventLoop::GetCurrent() == &server_loop_ || server_.bulk_loop_choosers_.contains(handler->first)) {
        status = handler->second(body, reply_body, is_disconnected_);
      } else {
        RunOnLoop(server_loop_, [&] { status = handler->second(body, reply_body, is_disconnected_); });
      }
      if (reply_body.size() > kMaxFrameBytes - 32) status = absl::ResourceExhaustedError("the reply exceeds a frame");
      SendReply(status.ok() ? RpcReply{call_id, std::string_view(reply_body)} : RpcReply{call_id, status});
      --running_call_count_;
      progress_.NotifyAll();
    });
  }

  void SendReply(const RpcReply& reply) {
    if (is_broken_) return;
    QueueReply(reply, channel_);
    if (is_flushing_) return;
    is_flushing_ = true;
    // Lets the other ready calls add their replies to the same write.
    if (running_call_count_ > 1) Yield();
    if (!channel_.Flush(GetTime() + kWriteTimeout).ok()) {
      is_broken_ = true;
      channel_.Close();
    }
    is_flushing_ = false;
  }

  const RpcServer& server_;
  EventLoop& server_loop_ = *EventLoop::GetCurrent();
  RequestAuthorizer authorizer_;
  Channel channel_;
  size_t running_call_count_ = 0;
  ConditionVariable progress_;
  bool is_flushing_ = false;
  bool is_broken_ = false;
  bool is_stream_ = false;
  DisconnectionFlag is_disconnected_ = false;
};

absl::Status RpcServer::Listen(Network& network, const std::string& address) {
  HEXAD_ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, network.Listen(address, Security::kMutualTls));
  Spawn([this, &network, listener = std::move(listener)] {
    while (true) {
      absl::StatusOr<std::unique_ptr<Stream>> stream = listener->Accept();
      if (!stream.ok()) {
        spdlog::warn("cannot accept a connection: {}", GetMessage(stream.status()));
        Sleep(kAcceptRetryDelay);
        continue;
      }
      Spawn([this, &network, stream = *std::move(stream)]() mutable {
        Connection(*this, network, std::move(stream)).Serve();
      });
    }
  });
  return absl::OkStatus();
}

}  // namespace hexad
