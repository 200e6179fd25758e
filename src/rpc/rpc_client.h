#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "absl/functional/any_invocable.h"
#include "rpc/channel.h"
#include "runtime/check.h"
#include "runtime/environment.h"
#include "runtime/fiber.h"

namespace hexad {

// Multiplexes calls to one RpcServer over one connection, which it opens on demand and closes when idle or silent.
// It makes one connection attempt at a time, and calls wait for the backoff between attempts (ReconnectPolicy).
// Thread-safe. A call is never retried. It ends with the handler's status, with Unavailable (connection refused or
// lost) or with DeadlineExceeded. Destroying the client fails its pending calls.
class RpcClient {
 public:
  // Runs on the client's loop and must not suspend. The reply's encoding is valid during the call.
  using Callback = absl::AnyInvocable<void(absl::StatusOr<std::string_view> reply)>;

  // The connection lives on `loop`.
  RpcClient(Network& network, EventLoop& loop, std::string address);
  ~RpcClient();
  RpcClient(const RpcClient&) = delete;
  RpcClient& operator=(const RpcClient&) = delete;

  void StartCall(const google::protobuf::MessageLite& request, TimePoint deadline, Callback callback);

  // Suspends.
  template <typename Reply>
  absl::StatusOr<Reply> Call(const google::protobuf::MessageLite& request, TimePoint deadline) {
    Reply reply;
    HEXAD_RETURN_IF_ERROR(CallInto(request, deadline, reply));
    return reply;
  }

  // For a reply that may take long to cross the link. `timeout` restarts whenever more of a large reply has arrived on
  // the connection, since this call's may be queued behind it. `handle_progress` then runs on the client's loop, and
  // must not suspend. Suspends.
  template <typename Reply>
  absl::StatusOr<Reply> CallWithProgressTimeout(const google::protobuf::MessageLite& request, Duration timeout,
                                                std::function<void()> handle_progress = nullptr) {
    Reply reply;
    HEXAD_RETURN_IF_ERROR(CallInto(request, GetTime() + timeout, reply, Progress{timeout, std::move(handle_progress)}));
    return reply;
  }

  [[nodiscard]] const std::string& GetAddress() const;

 private:
  class State;
  struct Progress {
    Duration timeout;
    std::function<void()> handle_progress;
  };

  void PostCall(const google::protobuf::MessageLite& request, TimePoint deadline, Callback callback,
                std::optional<Progress> progress);
  absl::Status CallInto(const google::protobuf::MessageLite& request, TimePoint deadline,
                        google::protobuf::MessageLite& reply, std::optional<Progress> progress = std::nullopt);

  std::shared_ptr<State> state_;
};

// Connects, and hands the connection to the server's stream handler for `request`. Suspends.
absl::StatusOr<std::unique_ptr<Channel>> OpenStream(Network& network, const std::string& address,
                                                    const google::protobuf::MessageLite& request, TimePoint deadline);
// The same, on a new connection to the server.
absl::StatusOr<std::unique_ptr<Channel>> OpenStream(std::unique_ptr<Stream> stream,
                                                    const google::protobuf::MessageLite& request, TimePoint deadline);

}  // namespace hexad
