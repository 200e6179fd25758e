#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "rpc/channel.h"
#include "runtime/check.h"
#include "runtime/environment.h"

namespace hexad {

// Serves RpcClient calls and streams over mutual TLS. A request's protobuf type name selects its handler.
// A request that authorization.h does not permit ends its connection, and a revocation ends its holder's streams.
// Handlers run in fibers on the loop that called Listen, concurrently. It must live until the process ends.
class RpcServer {
 public:
  using DisconnectionFlag = std::atomic<bool>;

  template <typename Request, typename Reply>
  void HandleCalls(std::function<absl::Status(const Request&, Reply&)> handler) {
    HandleCancellableCalls<Request, Reply>(
        [handler = std::move(handler)](const Request& request, Reply& reply, const DisconnectionFlag&) {
          return handler(request, reply);
        });
  }

  // For long calls, which should end once their client has disconnected. An RpcClient does that when it is destroyed,
  // or when a call times out after seconds without any reply.
  template <typename Request, typename Reply>
  void HandleCancellableCalls(std::function<absl::Status(const Request&, Reply&, const DisconnectionFlag&)> handler) {
    call_handlers_[Request().GetTypeName()] = [handler = std::move(handler)](std::string_view body,
                                                                             std::string& reply_body,
                                                                             const DisconnectionFlag& is_disconnected) {
      Request request;
      HEXAD_RETURN_IF_ERROR(ParseMessage(body, request));
      Reply reply;
      HEXAD_RETURN_IF_ERROR(handler(request, reply, is_disconnected));
      reply.AppendToString(&reply_body);
      return absl::OkStatus();
    };
  }

  // For large replies. A connection whose first call is a Request moves to the loop that `choose_loop` returns, which
  // then also encrypts its replies. `handler` may therefore run on any loop.
  template <typename Request, typename Reply>
  void HandleBulkCalls(std::function<absl::Status(const Request&, Reply&)> handler,
                       std::function<EventLoop&()> choose_loop) {
    HandleCalls<Request, Reply>(std::move(handler));
    bulk_loop_choosers_[Request().GetTypeName()] = std::move(choose_loop);
  }

  // The handler owns the connection, which closes when it returns.
  template <typename Request>
  void HandleStreams(std::function<absl::Status(const Request&, Channel&)> handler) {
    stream_handlers_[Request().GetTypeName()] = [handler = std::move(handler)](std::string_view body,
                                                                               Channel& channel) {
      Request request;
      HEXAD_RETURN_IF_ERROR(ParseMessage(body, request));
      return handler(request, channel);
    };
  }

  // Call from a fiber, after adding the handlers. Returns once the address is bound.
  absl::Status Listen(Network& network, const std::string& address);

 private:
  class Connection;
  using CallHandler = std::function<absl::Status(std::string_view, std::string&, const DisconnectionFlag&)>;

  std::map<std::string, CallHandler, std::less<>> call_handlers_;
  std::map<std::string, std::function<absl::Status(std::string_view, Channel&)>, std::less<>> stream_handlers_;
  std::map<std::string, std::function<EventLoop&()>, std::less<>> bulk_loop_choosers_;
};

}  // namespace hexad
