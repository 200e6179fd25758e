#include "rpc/rpc_client.h"

#include <algorithm>

#include "absl/container/btree_map.h"
#include "rpc/reconnect_policy.h"
#include "rpc/rpc_format.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"
#include "runtime/experiment.h"
#include "runtime/polling_hints.h"

namespace hexad {
namespace {

constexpr Duration kIdleTimeout = 120s;
constexpr Duration kProgressCheckPeriod = 200ms;

}  // namespace

// Everything but the constant members is used on `loop` only. Fibers and timers keep the state alive.
class RpcClient::State : public std::enable_shared_from_this<State> {
 public:
  State(Network& network, EventLoop& loop, std::string address)
      : loop(loop),
        address(std::move(address)),
        network_(network),
        reconnection_(loop.GetClock().GetTime().time_since_epoch().count()) {}

  void StartCall(std::string type_name, std::string body, TimePoint deadline, Callback callback,
                 std::optional<Progress> progress) {
    const uint64_t call_id = ++last_call_id_;
    if (calls_.empty() && !is_awaiting_reply_) silent_since_ = GetTime();
    is_awaiting_reply_ = true;
    const EventLoop::TimerId timer =
        progress ? WatchProgress(call_id, deadline, *std::move(progress))
                 : loop.StartTimer(deadline, [self = shared_from_this(), call_id] { self->ExpireCall(call_id); });
    const Call& call =
        calls_.emplace(call_id, Call{std::move(type_name), std::move(body), std::move(callback), timer}).first->second;
    if (channel_ != nullptr) {
      SendRequest(call_id, call);
    } else if (!is_connecting_) {
      is_connecting_ = true;
      Spawn(loop, [self = shared_from_this()] { self->RunConnection(); });
    }
  }

  void Close() {
    is_closed_ = true;
    Disconnect(absl::UnavailableError("the client was closed"));
  }

  EventLoop& loop;
  const std::string address;

 private:
  struct Call {
    std::string type_name;
    std::string body;
    Callback callback;
    EventLoop::TimerId timer;
  };

  void RunConnection() {
    if (GetTime() < reconnection_.GetNextAttemptTime()) SleepUntil(reconnection_.GetNextAttemptTime());
    absl::StatusOr<std::unique_ptr<Stream>> stream = absl::CancelledError("the client was closed");
    if (!is_closed_) stream = network_.Connect(address, GetTime() + reconnection_.GetConnectTimeout());
    is_connecting_ = false;
    if (is_closed_) return;
    if (!stream.ok()) {
      reconnection_.RecordConnectFailure(stream.status(), GetTime());
      return Disconnect(stream.status());
    }
    const auto channel = std::make_shared<Channel>(*std::move(stream));
    channel_ = channel;
    is_flushing_ = false;
    silent_since_ = GetTime();
    QueueGreeting(*channel);
    for (const auto& [call_id, call] : calls_) SendRequest(call_id, call);
    StartFlush();
    const absl::Status status = ReceiveReplies(*channel);
    if (channel_ == channel) Disconnect(status);
  }

  absl::Status ReceiveReplies(Channel& channel) {
    while (true) {
      absl::StatusOr<RpcReply> reply = ReceiveReply(channel, GetTime() + kIdleTimeout);
      if (absl::IsDeadlineExceeded(reply.status()) && !calls_.empty()) continue;
      if (!reply.ok()) {
        return MakeError(absl::StatusCode::kUnavailable, "lost the connection to {}: {}", address,
                         GetMessage(reply.status()));
      }
      if (reply->call_id == kConnectionCallId && !reply->body.ok()) return reply->body.status();
      reconnection_.RecordReply();
      is_awaiting_reply_ = false;
      silent_since_ = GetTime();
      seen_large_frame_bytes_ = GetLargeFrameBytes();
      FinishCall(reply->call_id, std::move(reply->body));
    }
  }

  void SendRequest(uint64_t call_id, const Call& call) {
    QueueRequest({call_id, call.type_name, call.body}, *channel_);
    StartFlush();
  }

  void StartFlush() {
    if (std::exchange(is_flushing_, true)) return;
    Spawn(loop, [self = shared_from_this(), channel = channel_] {
      // On failure the receiving fiber sees the closed channel, and fails the calls.
      const TimePoint start = GetTime();
      if (!channel->Flush(kNoDeadline).ok()) channel->Close();
      experiment::Record(experiment::kProbeSend, GetTime() - start);
      if (self->channel_ == channel) self->is_flushing_ = false;
    });
  }

  void FinishCall(uint64_t call_id, absl::StatusOr<std::string_view> reply) {
    auto node = calls_.extract(call_id);
    if (node.empty()) return;
    loop.CancelTimer(node.mapped().timer);
    node.mapped().callback(std::move(reply));
  }

  [[nodiscard]] uint64_t GetLargeFrameBytes() const { return channel_ == nullptr ? 0 : channel_->GetLargeFrameBytes(); }

  EventLoop::TimerId WatchProgress(uint64_t call_id, TimePoint deadline, Progress progress) {
    auto check_progress = [self = shared_from_this(), call_id, deadline, progress = std::move(progress),
                           old_bytes = GetLargeFrameBytes()]() mutable {
      if (self->GetLargeFrameBytes() != old_bytes) {
        deadline = GetTime() + progress.timeout;
        if (progress.handle_progress) progress.handle_progress();
      }
      if (GetTime() >= deadline) return self->ExpireCall(call_id);
      self->calls_.at(call_id).timer = self->WatchProgress(call_id, deadline, std::move(progress));
    };
    return loop.StartTimer(std::min(deadline, GetTime() + kProgressCheckPeriod), std::move(check_progress));
  }

  void ExpireCall(uint64_t call_id) {
    if (std::exchange(seen_large_frame_bytes_, GetLargeFrameBytes()) != GetLargeFrameBytes()) silent_since_ = GetTime();
    const absl::Status status = MakeError(absl::StatusCode::kDeadlineExceeded, "{} did not reply in time", address);
    FinishCall(call_id, status);
    if (channel_ != nullptr && GetTime() - silent_since_ >= reconnection_.GetSilenceTimeout()) Disconnect(status);
  }

  void Disconnect(const absl::Status& status) {
    if (channel_ != nullptr) {
      std::exchange(channel_, nullptr)->Close();
      reconnection_.RecordDisconnection(GetTime());
    }
    is_awaiting_reply_ = false;
    seen_large_frame_bytes_ = 0;
    for (auto& [call_id, call] : std::exchange(calls_, {})) {
      loop.CancelTimer(call.timer);
      call.callback(status);
    }
  }

  Network& network_;
  ReconnectPolicy reconnection_;
  std::shared_ptr<Channel> channel_;
  absl::btree_map<uint64_t, Call> calls_;
  uint64_t last_call_id_ = kConnectionCallId;
  TimePoint silent_since_;
  // Channel::GetLargeFrameBytes when `silent_since_` last took it into account.
  uint64_t seen_large_frame_bytes_ = 0;
  // A request was sent after the last reply; it may since have expired.
  bool is_awaiting_reply_ = false;
  bool is_connecting_ = false;
  bool is_flushing_ = false;
  bool is_closed_ = false;
};

RpcClient::RpcClient(Network& network, EventLoop& loop, std::string address)
    : state_(std::make_shared<State>(network, loop, std::move(address))) {}

RpcClient::~RpcClient() {
  state_->loop.Post([state = state_] { state->Close(); });
}

const std::string& RpcClient::GetAddress() const { return state_->address; }

void RpcClient::StartCall(const google::protobuf::MessageLite& request, TimePoint deadline, Callback callback) {
  PostCall(request, deadline, std::move(callback), std::nullopt);
}

void RpcClient::PostCall(const google::protobuf::MessageLite& request, TimePoint deadline, Callback callback,
                         std::optional<Progress> progress) {
  state_->loop.Post([state = state_, type_name = request.GetTypeName(), body = request.SerializeAsString(), deadline,
                     callback = std::move(callback), progress = std::move(progress)]() mutable {
    state->StartCall(std::move(type_name), std::move(body), deadline, std::move(callback), std::move(progress));
  });
}

absl::Status RpcClient::CallInto(const google::protobuf::MessageLite& request, TimePoint deadline,
                                 google::protobuf::MessageLite& reply, std::optional<Progress> progress) {
  absl::Status status;
  Event finished;
  const auto handle_reply = [&](const absl::StatusOr<std::string_view>& body) {
    status = body.ok() ? ParseMessage(*body, reply) : body.status();
    finished.Notify();
  };
  PostCall(request, deadline, handle_reply, std::move(progress));
  finished.Wait();
  return status;
}

absl::StatusOr<std::unique_ptr<Channel>> OpenStream(Network& network, const std::string& address,
                                                    const google::protobuf::MessageLite& request, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(std::unique_ptr<Stream> stream, network.Connect(address, deadline));
  return OpenStream(std::move(stream), request, deadline);
}

absl::StatusOr<std::unique_ptr<Channel>> OpenStream(std::unique_ptr<Stream> stream,
                                                    const google::protobuf::MessageLite& request, TimePoint deadline) {
  auto channel = std::make_unique<Channel>(std::move(stream));
  QueueGreeting(*channel);
  QueueRequest({kConnectionCallId, request.GetTypeName(), request.SerializeAsString()}, *channel);
  HEXAD_RETURN_IF_ERROR(channel->Flush(deadline));
  HEXAD_ASSIGN_OR_RETURN(const RpcReply reply, ReceiveReply(*channel, deadline));
  HEXAD_RETURN_IF_ERROR(reply.body.status());
  return channel;
}

}  // namespace hexad
