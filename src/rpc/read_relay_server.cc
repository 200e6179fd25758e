#include "rpc/read_relay_server.h"

#include <algorithm>
#include <map>
#include <memory>

#include "protocol/storage.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_format.h"
#include "runtime/synchronization.h"

namespace hexad {
namespace {

constexpr Duration kWriteTimeout = 10s;
constexpr Duration kMinHeartbeatPeriod = 1ms;

// Its calls keep it alive. They do not use the channel once Serve has returned.
class ReadRelaySession : public std::enable_shared_from_this<ReadRelaySession> {
 public:
  ReadRelaySession(Network& network, Channel& channel) : network_(network), channel_(channel) {}

  absl::Status Serve(const pb::OpenReadRelay& request) {
    Event sender_finished;
    Spawn([&] {
      SendReplies(std::max<Duration>(request.heartbeat_period_ms() * 1ms, kMinHeartbeatPeriod));
      sender_finished.Notify();
    });
    const absl::Status status = ForwardReads(request.call_timeout_ms() * 1ms);
    is_serving_ = false;
    clients_.clear();
    channel_.Close();
    flush_time_changed_.Notify();
    sender_finished.Wait();
    return status;
  }

 private:
  absl::Status ForwardReads(Duration call_timeout) {
    pb::RelayedRead read;
    pb::ReadBatchRequest request;
    // Of the current batch.
    std::shared_ptr<size_t> unanswered_count;
    while (true) {
      HEXAD_RETURN_IF_ERROR(channel_.ReceiveMessage(read, kNoDeadline));
      HEXAD_RETURN_IF_ERROR(ParseMessage(read.request(), request));
      if (unanswered_count == nullptr) unanswered_count = std::make_shared<size_t>(read.remaining_count() + size_t{1});
      auto handle_reply = [self = shared_from_this(), unanswered_count, call_id = read.call_id(),
                           max_delay = read.max_reply_delay_us() * 1us](absl::StatusOr<std::string_view> body) {
        self->AddReply({call_id, std::move(body)}, --*unanswered_count == 0 ? 0us : max_delay);
      };
      clients_.try_emplace(read.address(), network_, *EventLoop::GetCurrent(), read.address())
          .first->second.StartCall(request, GetTime() + call_timeout, std::move(handle_reply));
      if (read.remaining_count() == 0) unanswered_count = nullptr;
    }
  }

  void AddReply(const RpcReply& reply, Duration max_delay) {
    if (!is_serving_) return;
    QueueReply(reply, channel_);
    if (const TimePoint flush_time = GetTime() + max_delay; flush_time < flush_time_) {
      flush_time_ = flush_time;
      flush_time_changed_.Notify();
    }
  }

  void SendReplies(Duration heartbeat_period) {
    while (is_serving_) {
      if (GetTime() < flush_time_) {
        flush_time_changed_.Wait(flush_time_);
        continue;
      }
      if (channel_.GetQueuedBytes() == 0) QueueReply({kConnectionCallId, std::string_view()}, channel_);
      flush_time_ = GetTime() + heartbeat_period;
      if (!channel_.WriteQueuedFrames(GetTime() + kWriteTimeout).ok()) return channel_.Close();
    }
  }

  Network& network_;
  Channel& channel_;
  bool is_serving_ = true;
  // By address.
  std::map<std::string, RpcClient> clients_;
  TimePoint flush_time_ = TimePoint::min();
  Event flush_time_changed_;
};

}  // namespace

absl::Status ServeReadRelay(Network& network, const pb::OpenReadRelay& request, Channel& channel) {
  return std::make_shared<ReadRelaySession>(network, channel)->Serve(request);
}

}  // namespace hexad
