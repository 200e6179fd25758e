#include "volume/writer/append_stream.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/chunk.h"
#include "protocol/chunk_stream.h"
#include "rpc/authorization.h"
#include "runtime/backoff.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::volume {
namespace {

// Further chunks wait in the queue and share a frame, so a slower node gets fewer and larger frames.
constexpr size_t kMaxUnansweredFrameCount = 8;
// A log node forwards a frame before its sync, so its subscribers should not wait for its disk.
constexpr size_t kMaxUnansweredLogFrameCount = 32;
constexpr size_t kTargetFrameBytes = size_t{1} << 20;
// A direct connection tries to return to the relay after this many silence timeouts.
constexpr int kRelayRetryTimeoutCount = 2;

// The longest prefix of whole chunks that ends at or just after `target_bytes`.
std::string_view GetFramePrefix(std::string_view chunks, size_t target_bytes) {
  if (chunks.size() <= target_bytes) return chunks;
  std::string_view rest = chunks;
  while (chunks.size() - rest.size() < target_bytes) HEXAD_CHECK(ConsumeChunk(rest).ok());
  return chunks.substr(0, chunks.size() - rest.size());
}

// A connection's first reply lists every copy of the node.
bool IsNodeVerified(const pb::AppendReply& first_reply) {
  const auto is_ready = [](const pb::CopyStatus& status) { return status.state() == pb::COPY_READY; };
  return !first_reply.copies().empty() && std::ranges::all_of(first_reply.copies(), is_ready);
}

}  // namespace

AppendStream::AppendStream(Network& network, EventLoop& loop, const Node& node, const pb::VolumeEpoch& volume_epoch,
                           const VolumeOptions& options, TimePoint silent_since, Semaphore& connection_attempts,
                           RelayGroup& relay_group, Owner& owner)
    : network_(network),
      loop_(loop),
      node_(node),
      options_(options),
      connection_attempts_(connection_attempts),
      relay_group_(relay_group),
      owner_(owner),
      max_unanswered_frame_count_(node.IsLogNode() ? kMaxUnansweredLogFrameCount : kMaxUnansweredFrameCount),
      // A log node forwards only whole frames.
      target_frame_bytes_(node.IsLogNode() ? options.max_batch_bytes / 4 : kTargetFrameBytes),
      silent_since_(silent_since) {
  *request_.mutable_volume_epoch() = volume_epoch;
  request_.set_engine_name(options.engine_name);
  Spawn(loop, [this] { Run(); });
  Spawn(loop, [this] { ReplaceDirectConnections(); });
}

// A relay then gets its group's frames in one message, and can return their replies in one.
void AppendStream::SetSchedule(Duration frame_interval) {
  schedule_ = FrameSchedule(frame_interval, node_.relay_group_index);
  heartbeat_schedule_ = FrameSchedule(options_.heartbeat_period, node_.relay_group_index);
}

void AppendStream::QueueChunk(std::string_view chunk) {
  if (resend_lsn_) return;
  if (queue_.size() - queue_offset_ > options_.max_queue_bytes + extra_queue_bytes_) {
    RecordProbe("volume.queue_overflow");
    DiscardQueue();
    return;
  }
  const bool was_empty = queue_.empty();
  queue_.append(chunk);
  if (queue_.size() >= GetMaxWaitingBytes(options_)) {
    queue_send_time_ = TimePoint::min();
  } else if (was_empty) {
    const TimePoint now = GetTime();
    queue_send_time_ = schedule_.GetNextTime(now);
    if (queue_send_time_ > now) RecordProbe("volume.scheduled_frame");
  } else {
    return;
  }
  if (std::exchange(is_sender_idle_, false)) sender_wakeup_.NotifyOne();
}

void AppendStream::ResendIfIdle() {
  if (queue_.empty() && !resend_lsn_ && answered_frame_count_ >= last_chunk_frame_number_) Resend();
}

void AppendStream::Resend() {
  DiscardQueue();
  sender_wakeup_.NotifyOne();
}

void AppendStream::SendControl(const pb::DistributionControl& control) {
  if (!unsent_control_) unsent_control_.emplace();
  sender_wakeup_.NotifyOne();
  if (control.subscription_id() == 0) return unsent_control_->set_released_lsn(control.released_lsn());
  const uint64_t released_lsn = unsent_control_->released_lsn();
  unsent_control_ = control;
  unsent_control_->set_released_lsn(released_lsn);
  const std::scoped_lock lock(report_mutex_);
  report_ = {.id = control.subscription_id()};
}

void AppendStream::SendHeartbeat() {
  heartbeat_time_ = TimePoint::min();
  sender_wakeup_.NotifyOne();
}

SubscriptionReport AppendStream::GetSubscriptionReport() const {
  const std::scoped_lock lock(report_mutex_);
  return report_;
}

void AppendStream::UpdateSubscriptionReport() {
  const std::scoped_lock lock(report_mutex_);
  if (reply_.subscription_id() != report_.id) return;
  report_.delivered_lsn = Lsn::FromValue(reply_.delivered_lsn());
  report_.has_ended = reply_.has_subscription_ended();
}

void AppendStream::Stop() {
  is_stopped_ = true;
  sender_wakeup_.NotifyOne();
}

void AppendStream::DiscardQueue() {
  std::string().swap(queue_);
  queue_offset_ = extra_queue_bytes_ = 0;
  queue_send_time_ = TimePoint::min();
  resend_lsn_ = Lsn();
}

void AppendStream::MarkReachable() {
  if (std::exchange(has_logged_failure_, false)) spdlog::info("storage node {} is reachable", node_.name);
  if (silence_timer_) loop_.CancelTimer(*std::exchange(silence_timer_, std::nullopt));
  silent_since_ = kNoDeadline;
  owner_.HandleHealthChange();
}

void AppendStream::MarkUnreachable(TimePoint silent_since, const absl::Status& cause) {
  if (is_stopped_) return;
  const bool is_first_refusal = silent_since == TimePoint::min() && silent_since_.load() != TimePoint::min();
  if (!std::exchange(has_logged_failure_, true) || is_first_refusal) {
    spdlog::warn("storage node {} is unreachable: {}", node_.name, GetMessage(cause));
  }
  held_percent_ = 0;
  requests_pin_ = false;
  if (silent_since >= silent_since_.load()) return;
  silent_since_ = silent_since;
  owner_.HandleHealthChange();
}

void AppendStream::Run() {
  // The limit is low, because a commit may be waiting for this node.
  Backoff backoff(GetTime().time_since_epoch().count(),
                  {.initial_delay = options_.heartbeat_period / 8, .max_delay = options_.heartbeat_period});
  while (!is_stopped_) {
    last_answer_time_ = GetTime();
    if (relay_group_.IsEnabled()) RunRelayedConnections();
    const absl::Status status = RunDirectConnection();
    if (status.ok()) continue;
    if (silent_since_.load() == kNoDeadline) backoff.Reset();
    MarkUnreachable(absl::IsDeadlineExceeded(status) ? last_answer_time_ : TimePoint::min(), status);
    backoff.SleepBeforeRetry();
  }
}

// Follows the group from one relay to the next. Returns when there is none, or the node does not answer through it.
void AppendStream::RunRelayedConnections() {
  StartSilenceTimer();
  while (!is_stopped_) {
    absl::StatusOr<std::unique_ptr<Channel>> channel =
        relayed_channel_ != nullptr ? std::move(relayed_channel_) : OpenRelayedChannel();
    if (!channel.ok()) return;
    RecordProbe("volume.relayed_connection");
    is_relayed_ = true;
    const absl::Status status = RunConnection(**channel, GetTime() + options_.silence_timeout);
    is_relayed_ = false;
    StartSilenceTimer();
    if (!absl::IsAborted(status)) return;
  }
}

void AppendStream::StartSilenceTimer() {
  if (silence_timer_) return;
  silence_timer_ = loop_.StartTimer(last_answer_time_ + options_.silence_timeout, [this, since = last_answer_time_] {
    MarkUnreachable(since, absl::DeadlineExceededError("it did not answer within silence_timeout"));
  });
}

absl::StatusOr<std::unique_ptr<Channel>> AppendStream::OpenRelayedChannel() {
  HEXAD_ASSIGN_OR_RETURN(std::unique_ptr<Stream> stream, relay_group_.Connect(node_, options_.silence_timeout));
  return OpenStream(std::move(stream),
                    DelegateAppendStream(network_, request_, relay_group_.GetRelayName(), node_.name),
                    GetTime() + options_.silence_timeout);
}

absl::Status AppendStream::RunDirectConnection() {
  connection_attempts_.Acquire();
  const TimePoint deadline = GetTime() + options_.silence_timeout;
  auto connection = OpenStream(network_, node_.GetClient()->GetAddress(), request_, deadline);
  connection_attempts_.Release();
  HEXAD_ASSIGN_OR_RETURN(const std::unique_ptr<Channel> channel, std::move(connection));
  direct_channel_ = channel.get();
  const absl::Status status = RunConnection(*channel, deadline);
  direct_channel_ = nullptr;
  return relayed_channel_ != nullptr ? absl::OkStatus() : status;
}

// The direct connection is closed only once the relayed one is open, as the relay may be unable to reach the node.
void AppendStream::ReplaceDirectConnections() {
  while (!is_stopped_) {
    Sleep(kRelayRetryTimeoutCount * options_.silence_timeout);
    if (direct_channel_ == nullptr || !relay_group_.IsEnabled()) continue;
    absl::StatusOr<std::unique_ptr<Channel>> channel = OpenRelayedChannel();
    if (!channel.ok() || direct_channel_ == nullptr) continue;
    RecordProbe("volume.returned_to_relay");
    relayed_channel_ = *std::move(channel);
    direct_channel_->Close();
  }
}

absl::Status AppendStream::RunConnection(Channel& channel, TimePoint first_reply_deadline) {
  send_times_.clear();
  answered_frame_count_ = last_chunk_frame_number_ = 0;
  first_redo_frame_number_ = UINT64_MAX;
  HEXAD_RETURN_IF_ERROR(ReceiveReply(channel, first_reply_deadline));
  incarnation_ = reply_.incarnation();
  if (!IsNodeVerified(reply_)) restart_time_ = GetReplyTime();
  last_answer_time_ = GetTime();
  if (!has_timed_out_) MarkReachable();

  is_connected_ = true;
  Event sender_finished;
  Spawn([&] {
    SendFrames(channel);
    sender_finished.Notify();
  });
  const absl::Status status = ReceiveReplies(channel);
  has_timed_out_ |= absl::IsDeadlineExceeded(status);
  owner_.HandleDisconnection(node_);
  is_connected_ = false;
  channel.Close();
  sender_wakeup_.NotifyOne();
  sender_finished.Wait();
  DiscardQueue();
  const std::scoped_lock lock(report_mutex_);
  report_.has_ended = !unsent_control_ || unsent_control_->subscription_id() == 0;
  return status;
}

absl::Status AppendStream::ReceiveReplies(Channel& channel) {
  while (true) {
    // The node is silent once it has neither answered nor received part of an outstanding frame for a whole timeout.
    if (!send_times_.empty()) last_answer_time_ = std::max(last_answer_time_, send_times_.front());
    const bool is_answer_due = !send_times_.empty();
    const absl::Status status =
        ReceiveReply(channel, (is_answer_due ? last_answer_time_ : GetTime()) + options_.silence_timeout);
    if (!status.ok() && (is_answer_due || !absl::IsDeadlineExceeded(status))) return status;
  }
}

absl::Status AppendStream::ReceiveReply(Channel& channel, TimePoint deadline) {
  HEXAD_RETURN_IF_ERROR(channel.ReceiveMessage(reply_, deadline));
  if (const Epoch epoch = request_.volume_epoch().epoch(); reply_.epoch() != epoch) {
    if (reply_.epoch() > epoch) owner_.HandleFence(node_);
    return MakeError(absl::StatusCode::kFailedPrecondition, "it is in epoch {}", reply_.epoch());
  }
  if (!reply_.node_name().empty() && reply_.node_name() != node_.name) {
    RecordProbe("volume.other_node_answered");
    return MakeError(absl::StatusCode::kUnavailable, "node {} answers at its address", reply_.node_name());
  }
  if (reply_.frame_count() - answered_frame_count_ > send_times_.size()) {
    return MakeError(absl::StatusCode::kInvalidArgument, "it reported frame_count {}, which was not sent",
                     reply_.frame_count());
  }
  if (reply_.subscription_id() != 0) UpdateSubscriptionReport();
  if (reply_.frame_count() > answered_frame_count_) {
    answered_frame_time_ = send_times_[reply_.frame_count() - answered_frame_count_ - 1];
    if (send_times_.size() >= max_unanswered_frame_count_) sender_wakeup_.NotifyOne();
    for (; answered_frame_count_ < reply_.frame_count(); ++answered_frame_count_) send_times_.pop_front();
    last_answer_time_ = GetTime();
    if (answered_frame_count_ >= first_redo_frame_number_ && std::exchange(has_timed_out_, false)) MarkReachable();
  }
  if (reply_.is_frame_arriving()) {
    last_answer_time_ = GetTime();
    if (answered_frame_count_ + 1 >= first_redo_frame_number_ && std::exchange(has_timed_out_, false)) MarkReachable();
  }
  held_percent_.store(reply_.held_percent(), std::memory_order_relaxed);
  requests_pin_.store(reply_.requests_pin(), std::memory_order_relaxed);
  const bool has_levels = reply_.has_held_space_levels();
  projected_space_level_.store(has_levels ? reply_.held_space_levels().projected() : reply_.space_level(),
                               std::memory_order_relaxed);
  released_space_level_.store(has_levels ? reply_.held_space_levels().released() : reply_.space_level(),
                              std::memory_order_relaxed);
  redo_space_bytes_.store(reply_.has_redo_space_bytes() ? reply_.redo_space_bytes() : UINT64_MAX,
                          std::memory_order_relaxed);
  if (reply_.space_level() != space_level_.load(std::memory_order_relaxed)) {
    space_level_ = reply_.space_level();
    owner_.HandleHealthChange();
  }
  owner_.HandleReply(node_, reply_);
  reply_time_.store(GetTime(), std::memory_order_relaxed);
  return absl::OkStatus();
}

void AppendStream::SendFrames(Channel& channel) {
  heartbeat_time_ = GetTime();
  QueueTargetsFrame(channel);
  while (is_connected_) {
    if (is_stopped_) return channel.Close();
    if (send_times_.size() >= max_unanswered_frame_count_) {
      sender_wakeup_.Wait();
      continue;
    }
    if (reply_.needs_targets() && GetTime() - targets_time_ >= options_.heartbeat_period) {
      QueueTargetsFrame(channel);
      // The next frame flushes it.
      heartbeat_time_ = targets_time_;
    }
    if (unsent_control_) {
      QueueControlFrame(channel);
      heartbeat_time_ = send_times_.back();
    }
    if (resend_lsn_ && queue_.empty()) resend_lsn_ = owner_.CollectMissingChunks(node_, *resend_lsn_, queue_);
    const TimePoint send_time = queue_.empty() ? heartbeat_time_ : std::min(heartbeat_time_, queue_send_time_);
    if (GetTime() < send_time) {
      is_sender_idle_ = true;
      sender_wakeup_.Wait(send_time);
      is_sender_idle_ = false;
      continue;
    }
    const bool is_aligned = queue_.empty() && heartbeat_schedule_ && IsRelayed();
    QueueFrame(channel);
    heartbeat_time_ = is_aligned ? heartbeat_schedule_->GetNextTime(send_times_.back() + 1ns)
                                 : send_times_.back() + options_.heartbeat_period;
    if (!channel.Flush(kNoDeadline).ok()) {
      channel.Close();
      return;
    }
  }
}

void AppendStream::QueueTargetsFrame(Channel& channel) {
  std::string& output = channel.BeginFrame();
  AppendControlHeader(output);
  owner_.ListVerificationTargets(node_).AppendToString(&output);
  channel.EndFrame();
  send_times_.push_back(targets_time_ = GetTime());
}

void AppendStream::QueueControlFrame(Channel& channel) {
  std::string& output = channel.BeginFrame();
  AppendDistributionHeader(output);
  std::exchange(unsent_control_, std::nullopt).value_or(pb::DistributionControl()).AppendToString(&output);
  channel.EndFrame();
  send_times_.push_back(GetTime());
}

void AppendStream::QueueFrame(Channel& channel) {
  const std::string_view chunks = GetFramePrefix(std::string_view(queue_).substr(queue_offset_), target_frame_bytes_);
  const AppendFrame header = owner_.GetFrameHeader(restart_time_);
  std::string& output = channel.BeginFrame();
  AppendFrameHeader(header.durable_lsn, header.min_read_point, output, header.pinned_snapshots);
  output.append(chunks);
  channel.EndFrame();
  queue_offset_ += chunks.size();
  if (queue_offset_ >= queue_.size() / 2) queue_.erase(0, std::exchange(queue_offset_, 0));
  if (queue_.empty()) extra_queue_bytes_ = 0;
  send_times_.push_back(GetTime());
  const uint64_t frame_number = answered_frame_count_ + send_times_.size();
  first_redo_frame_number_ = std::min(first_redo_frame_number_, frame_number);
  if (!chunks.empty()) last_chunk_frame_number_ = frame_number;
  sent_bytes_.fetch_add(channel.GetQueuedBytes(), std::memory_order_relaxed);
  sent_frame_count_.fetch_add(1, std::memory_order_relaxed);
}

}  // namespace hexad::volume
