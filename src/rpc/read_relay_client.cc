#include "rpc/read_relay_client.h"

#include <spdlog/spdlog.h>

#include "rpc/rpc_format.h"
#include "runtime/probe.h"

namespace hexad {
namespace {

constexpr int kHeartbeatsPerTimeout = 4;
// One failed node does not leave the group without a relay, and a failed site is given up quickly.
constexpr int kMaxConsecutiveAttemptCount = 2;

}  // namespace

void ReadRelayClient::SendBatch(std::vector<Call> calls, Duration max_reply_delay) {
  const TimePoint now = GetTime();
  pb::RelayedRead read;
  read.set_max_reply_delay_us(static_cast<uint32_t>(max_reply_delay / 1us));
  size_t remaining_count = calls.size();
  for (Call& call : calls) {
    read.set_call_id(first_call_id_ + calls_.size());
    read.set_address(std::move(call.address));
    read.set_request(std::move(call.request));
    read.set_remaining_count(--remaining_count);
    calls_.push_back({std::move(call.callback), now});
    channel_ == nullptr ? unsent_reads_.push_back(read) : channel_->QueueMessage(read);
  }
  if (channel_ != nullptr) return StartFlush();
  if (now < retry_time_) return FailCalls(absl::UnavailableError("no relay of its group is reachable"));
  if (!std::exchange(is_active_, true)) Spawn([this] { RunConnection(); });
}

void ReadRelayClient::RunConnection() {
  absl::StatusOr<std::unique_ptr<Channel>> channel = ConnectToNextRelay();
  for (int count = 1; count < kMaxConsecutiveAttemptCount && !channel.ok(); ++count) channel = ConnectToNextRelay();
  absl::Status status = channel.status();
  if (channel.ok()) {
    channel_ = *std::move(channel);
    is_flushing_ = false;
    for (const pb::RelayedRead& read : std::exchange(unsent_reads_, {})) channel_->QueueMessage(read);
    StartFlush();
    status = ReceiveReplies(*channel_);
    RecordProbe("volume.read_relay_lost");
    spdlog::warn("lost the read relay {}: {}", channel_->GetPeerAddress(), GetMessage(status));
    std::exchange(channel_, nullptr)->Close();
  } else {
    retry_time_ = GetTime() + silence_timeout_;
  }
  is_active_ = false;
  FailCalls(MakeError(absl::StatusCode::kUnavailable, "the relay has failed: {}", GetMessage(status)));
}

absl::StatusOr<std::unique_ptr<Channel>> ReadRelayClient::ConnectToNextRelay() {
  pb::OpenReadRelay request;
  request.set_heartbeat_period_ms(static_cast<uint32_t>(silence_timeout_ / kHeartbeatsPerTimeout / 1ms));
  request.set_call_timeout_ms(static_cast<uint32_t>(call_timeout_ / 1ms));
  // A copy, since SetCandidates may run meanwhile.
  const std::string address = candidates_[attempt_count_++ % candidates_.size()];
  return OpenStream(network_, address, request, GetTime() + silence_timeout_);
}

absl::Status ReadRelayClient::ReceiveReplies(Channel& channel) {
  while (true) {
    while (!channel.HasBufferedFrame()) {
      const TimePoint now = GetTime();
      // The relay ends each call within `call_timeout_` of receiving it.
      if (!calls_.empty() && now > calls_.front().start_time + 2 * call_timeout_) {
        return absl::DeadlineExceededError("it sends frames, but leaves a call unanswered");
      }
      HEXAD_RETURN_IF_ERROR(channel.ReceiveBytes(now + silence_timeout_));
    }
    HEXAD_ASSIGN_OR_RETURN(RpcReply reply, ReceiveReply(channel, kNoDeadline));
    if (reply.call_id == kConnectionCallId) continue;
    const uint64_t index = reply.call_id - first_call_id_;
    if (index >= calls_.size() || calls_[index].callback == nullptr) {
      return MakeError(absl::StatusCode::kInvalidArgument, "it answered call {}, which is not pending", reply.call_id);
    }
    RpcClient::Callback callback = std::exchange(calls_[index].callback, nullptr);
    for (; !calls_.empty() && calls_.front().callback == nullptr; ++first_call_id_) calls_.pop_front();
    callback(std::move(reply.body));
  }
}

void ReadRelayClient::StartFlush() {
  if (std::exchange(is_flushing_, true)) return;
  Spawn([this, channel = channel_] {
    // On failure the receiving fiber sees the closed channel, and fails the calls.
    if (!channel->Flush(kNoDeadline).ok()) channel->Close();
    if (channel_ == channel) is_flushing_ = false;
  });
}

void ReadRelayClient::FailCalls(const absl::Status& status) {
  unsent_reads_.clear();
  first_call_id_ += calls_.size();
  for (PendingCall& call : std::exchange(calls_, {})) {
    if (call.callback != nullptr) call.callback(status);
  }
}

}  // namespace hexad
