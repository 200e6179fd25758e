#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "protocol/server.pb.h"
#include "volume/failover/leadership_rounds.h"
#include "volume/failover/recovery.h"
#include "volume/latency_window.h"
#include "volume/volume_state.h"
#include "volume/writer/append_stream.h"
#include "volume/writer/availability.h"
#include "volume/writer/durability_tracker.h"
#include "volume/writer/redo_buffer.h"

namespace hexad::volume {

// The write path of one open epoch: seals batches, sends their chunks to every copy, and raises VDL. Thread-safe.
class LogWriter final : private AppendStream::Owner {
 public:
  struct Callbacks {
    // Gets each batch once it is at or below VCL, in order, before VDL covers it. Must be brief.
    std::function<void(const BatchPointer&)> handle_complete_batch;
    // VDL has risen.
    std::function<void()> handle_durability;
    // A node is in a newer epoch.
    std::function<void(const Node&)> handle_fence;
  };

  // Each batch is one of the `rounds`. A node's silence continues from `inherited_silence` until the node answers.
  LogWriter(VolumeState& state, RecoveredLog log, SiteSilence inherited_silence, LeadershipRounds& rounds,
            Callbacks callbacks);

  // Adopts the topology's new nodes and the given routes. Calls never overlap, and the first passes every route.
  void AdoptRoutes(const std::vector<RoutePointer>& routes);

  // As in Volume, but Append does not validate `transaction`.
  absl::Status CheckWriteAvailability();
  absl::Status CheckSpace();
  absl::Status AdmitWrite(TimePoint deadline);
  Lsn Append(const RedoTransaction& transaction);
  [[nodiscard]] uint32_t GetSegmentCount() const { return segment_count_.load(std::memory_order_acquire); }

  // Refuses all later writes with `reason`.
  void StopAdmission(std::string reason);
  // Permanently disconnects from the nodes. AdoptRoutes must not follow.
  void StopStreams();
  void SetMinReadPoint(Lsn lsn) { min_read_point_ = lsn; }

  // Reevaluates availability, and resends chunks if VCL is stuck. Call it from one fiber, in a loop: it first
  // suspends for up to `period`, or until a node's health changes.
  Availability MonitorNodes(Duration period);

  [[nodiscard]] Lsn GetLastLsn() const { return buffer_.GetLastLsn(); }
  [[nodiscard]] bool HasUnsealedRecords() const { return sealed_lsn_.load() < GetLastLsn(); }
  [[nodiscard]] MemberSet GetMembersAt(const Route& route, Lsn lsn) const;
  // The highest AppendReply.held_percent of any reachable node, or 100 with Availability::needs_held_space.
  [[nodiscard]] uint32_t GetHeldPercent() const;
  void FillStatus(pb::ServerStatus& status);

 private:
  // Requires `mutex_`.
  [[nodiscard]] absl::Status GetRefusal() const;
  struct Delivery {
    AppendStream* stream;
    std::string_view chunk;
  };
  struct Destination {
    const Node* node;
    AppendStream* stream;
    // The end of the last batch that had a chunk for it.
    Lsn dispatched_lsn;
  };

  // The least time between a batch that took `message_count` messages and the next. Needs `mutex_`.
  [[nodiscard]] Duration ComputeBatchInterval(size_t message_count) const;
  [[noreturn]] void RunSealer();
  // Returns the number of messages: one for each relay, and for each directly connected node, that the batch goes to.
  size_t DispatchBatch(const BatchPointer& batch);
  void AdvanceDurablePoints(std::unique_lock<std::mutex> lock);
  void ResendIfStuck(TimePoint now);
  [[nodiscard]] uint64_t GetUndurableBytes() const;

  AppendFrame GetFrameHeader() override;
  void CollectMissingChunks(const Node& node, std::string& output) override;
  pb::VerificationTargets ListVerificationTargets(const Node& node) override;
  void HandleReply(const Node& node, const pb::AppendReply& reply) override;
  void HandleDisconnection(const Node& node) override;
  void HandleHealthChange() override { health_changed_.Notify(); }
  void HandleFence(const Node& node) override { callbacks_.handle_fence(node); }

  VolumeState& state_;
  const pb::VolumeEpoch volume_epoch_;
  const SiteSilence inherited_silence_;
  LeadershipRounds& rounds_;
  const Callbacks callbacks_;
  RedoBuffer buffer_;
  Event health_changed_;

  // Read by every commit and seldom written.
  alignas(64) std::atomic<bool> is_admitting_freely_ = false;
  std::atomic<bool> is_refusing_ = false;
  std::atomic<bool> is_refusing_growth_ = false;
  std::atomic<uint32_t> segment_count_ = 0;
  std::atomic<Lsn> min_read_point_;

  // Guards what divides a batch among the nodes, so that acknowledgements do not wait for that. It precedes `mutex_`.
  alignas(64) std::mutex dispatch_mutex_;
  // Node::index of each segment's members.
  std::vector<absl::InlinedVector<uint32_t, 6>> segment_node_indexes_;
  // Indexed by Node::index.
  std::vector<Destination> destinations_;
  // For each relay group, the end of the last batch that had a chunk for it.
  std::vector<Lsn> relayed_lsns_;

  alignas(64) mutable std::mutex mutex_;
  DurabilityTracker tracker_;
  std::vector<RoutePointer> routes_;
  std::map<std::string, Semaphore> connection_attempts_by_site_;
  // Indexed by Node::relay_group_index.
  std::deque<RelayGroup> relay_groups_;
  // Indexed by Node::index.
  std::vector<std::unique_ptr<AppendStream>> streams_;
  // The round of each batch in `tracker_`.
  std::deque<uint64_t> batch_rounds_;
  // Also read without the lock.
  std::atomic<Lsn> sealed_lsn_;
  Lsn complete_lsn_;
  // Sums of Batch::record_bytes.
  uint64_t sealed_bytes_ = 0;
  // Also read without the lock.
  std::atomic<uint64_t> complete_bytes_ = 0;
  ConditionVariable window_opened_;
  ConditionVariable admission_changed_;
  Availability availability_;
  std::string stop_reason_;
  Duration smoothed_latency_{};
  // Rises slowly and falls at once, so that one stall does not delay the batches after it.
  Duration sustained_latency_{};
  LatencyWindow commit_latencies_;
  TimePoint last_completion_time_;
  TimePoint last_resend_time_;
};

}  // namespace hexad::volume
