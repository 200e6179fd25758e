#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "protocol/server.pb.h"
#include "volume/failover/leadership_rounds.h"
#include "volume/failover/recovery.h"
#include "volume/writer/batch_pacer.h"
#include "volume/writer/distributor.h"
#include "volume/writer/log_replicator.h"

namespace hexad::volume {

// The write path of one open epoch: seals batches, replicates them, and raises the commit LSN. Thread-safe.
//
//   without the log segment   RedoBuffer -> DataReplicator -> commit
//   with it                   RedoBuffer -> LogReplicator -> commit -> Distributor -> DataReplicator -> VDL
class LogWriter {
 public:
  struct Callbacks {
    // Gets each batch once it has its commit quorums, in order, before the commit LSN covers it. Must be brief.
    std::function<void(const BatchPointer&)> handle_complete_batch;
    // The commit LSN has risen.
    std::function<void()> handle_commit;
    // A node is in a newer epoch.
    std::function<void(const Node&)> handle_fence;
  };

  // Adopts the topology's routes. It distributes `log.log_batches` again. Each batch that it
  // seals is one of the `rounds`. A node's silence continues from `inherited_silence` until the node answers.
  LogWriter(VolumeState& state, const RecoveredLog& log, SiteSilence inherited_silence, LeadershipRounds& rounds,
            Callbacks callbacks);

  // Adopts the topology's new nodes and the given routes. Calls never overlap.
  void AdoptRoutes(std::vector<RoutePointer> routes);

  [[nodiscard]] WriteAdmission& GetAdmission() { return admission_; }
  // As in Volume, but it does not validate `transaction`.
  Lsn Append(const RedoTransaction& transaction);
  [[nodiscard]] uint32_t GetSegmentCount() const { return segment_count_.load(std::memory_order_acquire); }

  // Permanently disconnects from the nodes. AdoptRoutes must not follow.
  void StopStreams();
  // At most GetDurableLsn.
  void SetMinReadPoint(Lsn lsn, PinnedSnapshots pinned_snapshots);

  // Reevaluates availability, and resends chunks that are stuck. Call it from one fiber, in a loop: it first
  // suspends for up to `period`, or until a node's health changes.
  Availability MonitorNodes(Duration period);

  [[nodiscard]] Lsn GetLastLsn() const { return buffer_.GetLastLsn(); }
  // VDL.
  [[nodiscard]] Lsn GetDurableLsn() const;
  // The same, or Lsn() without the log segment.
  [[nodiscard]] Lsn GetDistributedLsn() const { return distributor_ == nullptr ? Lsn() : GetDurableLsn(); }
  [[nodiscard]] std::vector<const Node*> ListPrefetchSources() const {
    return log_ == nullptr ? std::vector<const Node*>() : log_->ListPrefetchSources();
  }
  // Suspends until the log segment holds nothing above VDL. Returns false at `deadline`. Call after StopAdmission.
  bool WaitForDistribution(TimePoint deadline);
  [[nodiscard]] bool HasUnsealedRecords() const { return sealed_lsn_.load() < GetLastLsn(); }
  [[nodiscard]] MemberSet GetMembersAt(const Route& route, Lsn lsn) const { return data_.GetMembersAt(route, lsn); }
  // The highest AppendReply.held_percent of any reachable data node, or 100 with Availability::needs_held_space.
  [[nodiscard]] uint32_t GetHeldPercent() const { return admission_.NeedsHeldSpace() ? 100 : data_.GetHeldPercent(); }
  [[nodiscard]] bool IsPinRequested() const { return data_.IsPinRequested(); }
  // The current loop is about to wait for a commit. It polls meanwhile if the load is latency-bound.
  void ExpectCommit() const;
  void FillStatus(pb::ServerStatus& status);

 private:
  [[noreturn]] void RunSealer();
  void StartPollingOnCommitLoops();
  AppendFrame GetFrameHeader(TimePoint restart_time);
  // Those of the replicator whose quorums commit.
  ChunkReplicator::Callbacks GetCommitCallbacks();
  void HandleCompleteBatch(const BatchPointer& batch);
  void PublishCommits();

  VolumeState& state_;
  LeadershipRounds& rounds_;
  const Callbacks callbacks_;
  const ChunkReplicator::Context context_;
  RedoBuffer buffer_;
  BatchPacer pacer_;
  WriteAdmission admission_;
  // This and `log_` are null without the log segment.
  const std::unique_ptr<Distributor> distributor_;
  DataReplicator data_;
  std::unique_ptr<LogReplicator> log_;
  // The last of them commits.
  std::vector<ChunkReplicator*> replicators_{&data_};
  std::unique_ptr<BatchEncoder> encoder_;
  Event health_changed_;
  // An idle stream notices a failure up to a heartbeat later than a busy one. Only MonitorNodes uses this.
  OutageHistory outage_history_{3 * state_.options.heartbeat_period};

  alignas(64) std::atomic<uint32_t> segment_count_ = 0;
  std::atomic<Lsn> min_read_point_;
  // Saves frames the lock, which makes `pinned_snapshots_` consistent with `min_read_point_`.
  std::atomic<bool> has_pinned_snapshots_ = false;
  mutable std::mutex read_point_mutex_;
  PinnedSnapshots pinned_snapshots_;
  // The last result of `data_.FindIntactTime`, and whether a stream waits for a later one.
  std::atomic<TimePoint> intact_time_ = TimePoint::min();
  std::atomic<bool> needs_intact_time_ = false;
  alignas(64) std::atomic<Lsn> sealed_lsn_;
  // The end of the last batch that has its commit quorums, of the last such that ends a transaction, and the former's
  // round.
  std::atomic<Lsn> complete_lsn_;
  std::atomic<Lsn> complete_transaction_lsn_;
  std::atomic<uint64_t> complete_round_ = 0;
};

}  // namespace hexad::volume
