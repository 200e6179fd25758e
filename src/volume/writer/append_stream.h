#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <string>

#include "protocol/append_frame.h"
#include "protocol/distribution.pb.h"
#include "protocol/frame_schedule.h"
#include "protocol/storage.pb.h"
#include "runtime/synchronization.h"
#include "volume/topology.h"
#include "volume/volume_options.h"
#include "volume/writer/relay_group.h"

namespace hexad::volume {

// What the writer knows of a node's liveness.
struct NodeHealth {
  // kNoDeadline while the node answers in time; otherwise since when it has not. TimePoint::min() once its connection
  // is refused or reset, which no timeout excuses.
  TimePoint silent_since = kNoDeadline;
  // 0 until the node has answered.
  uint64_t incarnation = 0;
  uint32_t held_percent = 0;
  pb::SpaceLevel space_level = pb::SPACE_SUFFICIENT;
  // As in HeldSpaceLevels.
  pb::SpaceLevel projected_space_level = pb::SPACE_SUFFICIENT;
  pb::SpaceLevel released_space_level = pb::SPACE_SUFFICIENT;
  // As in AppendReply.
  uint64_t redo_space_bytes = UINT64_MAX;
};

// A node's chunks of this size do not wait for its turn.
inline size_t GetMaxWaitingBytes(const VolumeOptions& options) {
  return std::min(FrameSchedule::kMaxWaitingBytes, options.max_queue_bytes / 4);
}

// The state of a node's latest subscription, as in pb::AppendReply. It also ends with the connection.
struct SubscriptionReport {
  // The writer may resend the chunks up to here. A distributor is about to deliver the later ones.
  [[nodiscard]] Lsn GetResendLimit() const {
    return has_ended || delivered_lsn == Lsn() ? Lsn::GetMax() : delivered_lsn;
  }

  uint64_t id = 0;
  Lsn delivered_lsn;
  bool has_ended = false;
};

// Carries all of one node's chunks, and its acknowledgements. It reconnects until Stop.
//
// Its queue is bounded. When the node is unreachable or too slow, the queue is discarded; the chunks that still lack
// a quorum are sent again later, and the node fetches the others from its peers.
//
// It goes through its group's relay if there is one. Only the node's own silence, or a failed direct connection, makes
// the node unreachable, so a relay's failure changes no node's health.
class AppendStream {
 public:
  // Called on the stream's loop.
  class Owner {
   public:
    virtual ~Owner() = default;
    // The durable points for a frame that is about to be sent. The node may have started on an old disk just before
    // `restart_time`.
    virtual AppendFrame GetFrameHeader(TimePoint restart_time) = 0;
    // Appends the chunks above `after_lsn` that the node needs. Returns an LSN if they continue above it.
    virtual std::optional<Lsn> CollectMissingChunks(const Node& node, Lsn after_lsn, std::string& output) = 0;
    virtual pb::VerificationTargets ListVerificationTargets(const Node& node) = 0;
    virtual void HandleReply(const Node& node, const pb::AppendReply& reply) = 0;
    // A connection that has delivered replies has ended. The next one is used only afterwards (I6).
    virtual void HandleDisconnection(const Node& node) = 0;
    virtual void HandleHealthChange() = 0;
    // The node has entered a newer epoch.
    virtual void HandleFence(const Node& node) = 0;
  };

  // Starts on `loop`, which is that of `relay_group`. `silent_since` is the node's NodeHealth::silent_since before the
  // first attempt. Each direct attempt holds one unit of `connection_attempts`.
  AppendStream(Network& network, EventLoop& loop, const Node& node, const pb::VolumeEpoch& volume_epoch,
               const VolumeOptions& options, TimePoint silent_since, Semaphore& connection_attempts,
               RelayGroup& relay_group, Owner& owner);

  // These eight only on the stream's loop.
  void SetSchedule(Duration frame_interval);
  void QueueChunk(std::string_view chunk);
  // Lets the queue hold `byte_count` more, until it is next empty.
  void RaiseQueueLimit(size_t byte_count) { extra_queue_bytes_ += byte_count; }
  // Sends the missing chunks again if the node has processed everything, and so must have discarded them.
  void ResendIfIdle();
  // Replaces the queue with the missing chunks.
  void Resend();
  // Replaces the release, or the subscription, of any that has not been sent yet.
  void SendControl(const pb::DistributionControl& control);
  // Sends a frame now, even without a chunk, so that the node answers.
  void SendHeartbeat();
  void Stop();

  // These are thread-safe.
  [[nodiscard]] EventLoop& GetLoop() const { return loop_; }
  [[nodiscard]] NodeHealth GetHealth() const {
    return {silent_since_,          incarnation_,          held_percent_,    space_level_,
            projected_space_level_, released_space_level_, redo_space_bytes_};
  }
  [[nodiscard]] bool IsPinRequested() const { return requests_pin_; }
  // When the owner last finished handling a reply.
  [[nodiscard]] TimePoint GetReplyTime() const { return reply_time_.load(std::memory_order_relaxed); }
  // When the last frame that the node has answered was sent.
  [[nodiscard]] TimePoint GetAnsweredFrameTime() const { return answered_frame_time_; }
  [[nodiscard]] SubscriptionReport GetSubscriptionReport() const;
  uint64_t CreateSubscriptionId() { return ++last_subscription_id_; }
  [[nodiscard]] bool IsConnected() const { return is_connected_; }
  [[nodiscard]] bool IsRelayed() const { return is_relayed_.load(std::memory_order_relaxed); }
  [[nodiscard]] uint64_t GetSentBytes() const { return sent_bytes_; }
  [[nodiscard]] uint64_t GetSentFrameCount() const { return sent_frame_count_; }

 private:
  void Run();
  void RunRelayedConnections();
  // Returns OK if it has been replaced by `relayed_channel_`.
  absl::Status RunDirectConnection();
  absl::StatusOr<std::unique_ptr<Channel>> OpenRelayedChannel();
  void ReplaceDirectConnections();
  absl::Status RunConnection(Channel& channel, TimePoint first_reply_deadline);
  absl::Status ReceiveReply(Channel& channel, TimePoint deadline);
  absl::Status ReceiveReplies(Channel& channel);
  void SendFrames(Channel& channel);
  void QueueFrame(Channel& channel);
  void QueueTargetsFrame(Channel& channel);
  void QueueControlFrame(Channel& channel);
  void UpdateSubscriptionReport();
  void DiscardQueue();
  void StartSilenceTimer();
  void MarkReachable();
  void MarkUnreachable(TimePoint silent_since, const absl::Status& cause);

  Network& network_;
  EventLoop& loop_;
  const Node& node_;
  pb::OpenAppendStream request_;
  const VolumeOptions& options_;
  Semaphore& connection_attempts_;
  RelayGroup& relay_group_;
  Owner& owner_;
  const size_t max_unanswered_frame_count_;
  const size_t target_frame_bytes_;

  Channel* direct_channel_ = nullptr;
  // Open, and about to replace `direct_channel_`.
  std::unique_ptr<Channel> relayed_channel_;
  // Bounds the time for which a node stays reachable while relays and then a direct connection are tried.
  std::optional<EventLoop::TimerId> silence_timer_;
  bool has_logged_failure_ = false;
  // A frame went unanswered. A new connection proves little then, as its first messages are small, so the node stays
  // unreachable until it answers, or is receiving, the first redo frame, which carries any chunk that still lacks a
  // quorum.
  bool has_timed_out_ = false;
  uint64_t first_redo_frame_number_ = 0;
  bool is_stopped_ = false;
  // While set, QueueChunk does nothing: the owner will supply every chunk above this LSN that matters.
  std::optional<Lsn> resend_lsn_ = Lsn();
  // When this connection last carried the verification targets.
  TimePoint targets_time_;
  // The unsent chunks are queue_[queue_offset_...].
  std::string queue_;
  size_t queue_offset_ = 0;
  size_t extra_queue_bytes_ = 0;
  FrameSchedule schedule_;
  std::optional<FrameSchedule> heartbeat_schedule_;
  // When the next frame is due, even if the queue is empty.
  TimePoint heartbeat_time_;
  // When the queue is due, unless it is empty.
  TimePoint queue_send_time_ = TimePoint::min();
  ConditionVariable sender_wakeup_;
  bool is_sender_idle_ = false;
  // When each unanswered frame was sent.
  std::deque<TimePoint> send_times_;
  uint64_t answered_frame_count_ = 0;
  // Heartbeats do not count: one may be in flight at every ResendIfIdle, because both have the same period.
  uint64_t last_chunk_frame_number_ = 0;
  TimePoint last_answer_time_;
  // When a connection's first reply last failed to show that the node is verified (I6).
  TimePoint restart_time_ = TimePoint::min();
  pb::AppendReply reply_;
  std::optional<pb::DistributionControl> unsent_control_;

  mutable std::mutex report_mutex_;
  SubscriptionReport report_;
  std::atomic<TimePoint> answered_frame_time_ = TimePoint::min();
  std::atomic<TimePoint> reply_time_ = TimePoint::min();
  std::atomic<TimePoint> silent_since_;
  std::atomic<uint64_t> last_subscription_id_ = 0;
  std::atomic<bool> is_connected_ = false;
  std::atomic<bool> is_relayed_ = false;
  std::atomic<uint64_t> incarnation_ = 0;
  std::atomic<uint32_t> held_percent_ = 0;
  std::atomic<bool> requests_pin_ = false;
  std::atomic<pb::SpaceLevel> space_level_ = pb::SPACE_SUFFICIENT;
  std::atomic<pb::SpaceLevel> projected_space_level_ = pb::SPACE_SUFFICIENT;
  std::atomic<pb::SpaceLevel> released_space_level_ = pb::SPACE_SUFFICIENT;
  std::atomic<uint64_t> redo_space_bytes_ = UINT64_MAX;
  std::atomic<uint64_t> sent_bytes_ = 0;
  std::atomic<uint64_t> sent_frame_count_ = 0;
};

}  // namespace hexad::volume
