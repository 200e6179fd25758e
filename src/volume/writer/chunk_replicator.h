#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "protocol/server.pb.h"
#include "volume/failover/site_silence.h"
#include "volume/volume_state.h"
#include "volume/writer/append_stream.h"
#include "volume/writer/durability_tracker.h"

namespace hexad::volume {

// The memberships and the nodes' states at one moment, for EvaluateAvailability.
struct ReplicationState {
  std::vector<RoutePointer> routes;
  // One for each route.
  std::vector<MemberSet> unusable_members;
  // Indexed by Node::index.
  std::vector<NodeHealth> health;
};

// Keeps append streams to the nodes of some segments, and turns their acknowledgements into complete batches. A
// subclass decides which node gets which chunk. Thread-safe.
class ChunkReplicator : protected AppendStream::Owner {
 public:
  // What all replicators of an epoch share.
  struct Context {
    VolumeState& state;
    pb::VolumeEpoch volume_epoch;
    // A node's silence continues from here until the node answers.
    SiteSilence inherited_silence;
    // These have answered the recovery, so commits need not wait until their streams are connected.
    std::set<const Node*> fenced_nodes;
    // As in AppendStream::Owner.
    std::function<AppendFrame(TimePoint restart_time)> get_frame_header;
    std::function<void()> handle_health_change;
    // A node is in a newer epoch.
    std::function<void(const Node&)> handle_fence;
  };
  // The first two get each batch in order, under the replicator's lock, and must be brief.
  struct Callbacks {
    // Optional. See DurabilityTracker::TakeReadableBatch.
    std::function<void(const BatchPointer&)> handle_readable_batch;
    std::function<void(const BatchPointer&)> handle_complete_batch;
    // Optional. Follows one or more calls of the second, without the lock.
    std::function<void()> handle_progress;
  };

  // Batches come in order, from one fiber. Returns the number of messages: one for each relay, and for each directly
  // connected node, that the batch goes to.
  virtual size_t SendBatch(const BatchPointer& batch) = 0;
  // Has idle nodes sent the chunks again that they lack, if the oldest batch is overdue.
  void ResendIfStuck();
  // Permanently disconnects from the nodes. No route may be adopted afterwards.
  void StopStreams();

  // The latest time since which, for every segment, a node that holds all of it up to PGCL has replied.
  [[nodiscard]] TimePoint FindIntactTime() const;
  void CollectState(ReplicationState& state) const;
  // The highest AppendReply.held_percent of any reachable node.
  [[nodiscard]] uint32_t GetHeldPercent() const;
  // True if any reachable node has set AppendReply.requests_pin.
  [[nodiscard]] bool IsPinRequested() const;
  // Adds to the counts of what was sent.
  void FillStatus(pb::ServerStatus& status) const;

 protected:
  ChunkReplicator(const Context& context, DurabilityTracker tracker, Callbacks callbacks)
      : context_(context), tracker_(std::move(tracker)), callbacks_(std::move(callbacks)) {}

  // These need `mutex_`.
  [[nodiscard]] AppendStream* FindStream(const Node& node) const {
    return node.index < streams_.size() ? streams_[node.index].get() : nullptr;
  }
  // Call before the first AdoptRoute that names `node`.
  AppendStream& AddStream(const Node& node, EventLoop& loop, RelayGroup& relay_group);
  void AdoptRoute(const RoutePointer& route);
  void AdvanceReadableBatches(TimePoint now);
  // Passes on the batches that have become readable or complete.
  void AdvanceBatches(std::unique_lock<std::mutex> lock);
  // Called once `tracker_` has counted a reply.
  virtual void HandleAcknowledgement() {}

  const Context& context_;
  alignas(64) mutable std::mutex mutex_;
  DurabilityTracker tracker_;
  bool is_stopped_ = false;
  // How long a chunk may wait for its stream's turn.
  Duration frame_interval_{};

 private:
  AppendFrame GetFrameHeader(TimePoint restart_time) override { return context_.get_frame_header(restart_time); }
  pb::VerificationTargets ListVerificationTargets(const Node& node) override;
  void HandleReply(const Node& node, const pb::AppendReply& reply) override;
  void HandleDisconnection(const Node& node) override;
  void HandleHealthChange() override { context_.handle_health_change(); }
  void HandleFence(const Node& node) override { context_.handle_fence(node); }

  const Callbacks callbacks_;
  // By DurabilityTracker::GetIndex.
  std::vector<RoutePointer> routes_;
  std::map<std::string, Semaphore> connection_attempts_by_site_;
  // Indexed by Node::index. Null for another replicator's node.
  std::vector<std::unique_ptr<AppendStream>> streams_;
  TimePoint last_resend_time_;
  TimePoint last_full_resend_time_;
};

}  // namespace hexad::volume
