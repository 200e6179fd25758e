#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <set>

#include "volume/failover/lease_keeper.h"
#include "volume/failover/witnesses.h"
#include "volume/reader/verification_service.h"
#include "volume/replica/redo_follower.h"
#include "volume/replica/redo_publisher.h"
#include "volume/volume.h"
#include "volume/writer/log_writer.h"

namespace hexad::volume {

// A server's time as the writer, from winning the election to its deposition. That restarts the process if
// Environment::IsAutomaticRestartEnabled, and otherwise stops the term's work.
// Constructed and run on the loop that polls etcd; the const methods and the request handlers are thread-safe.
class WriterTerm {
 public:
  // `claim` is the record that won the election. Work that grows with the redo or the cache runs on `peer_loop`, the
  // follower's, so that it cannot delay the lease. `handle_switchover` runs before a switchover stops admission.
  WriterTerm(VolumeState& state, VolumeListener& listener, RedoBacklog& backlog, EventLoop& peer_loop,
             pb::VolumeRecord claim, std::function<void()> handle_switchover);

  // Recovers the volume, brings the stopped `follower` to the end of the log, promotes the listener, and then
  // supervises the term.
  [[noreturn]] void Run(RedoFollower& follower);

  // Gets every later view from etcd, and adopts it or ends the term (I10).
  void HandleView(const metadata::VolumeView& view);

  // Null until recovery has finished, and again once the term has stopped.
  [[nodiscard]] LogWriter* GetLogWriter() const { return published_log_writer_.load(std::memory_order_acquire); }
  [[nodiscard]] LeaseKeeper& GetLease() { return lease_; }

  // Only once GetLogWriter is not null.
  absl::Status ConfirmLeadership(TimePoint deadline);
  absl::Status ServeReplica(const pb::OpenRedoStream& request, Channel& channel);
  absl::Status Verify(const pb::VerifyRequest& request, pb::VerifyReply& reply,
                      const std::atomic<bool>& is_disconnected);
  void FillStatus(pb::ServerStatus& status);
  [[nodiscard]] bool IsServing() const { return is_promoted_ && !is_deposed_; }
  // Appends a transaction that changes no engine page, unless writes are refused.
  void AppendEmptyCommit();

 private:
  // Stops at the first cut that `missed_redo` does not lead to.
  void ApplyMissedRedo(const RecoveredLog& log, MissedRedo& missed_redo, RedoFollower& follower);
  void PrepareTailIndex(const pb::VolumeEpoch& volume_epoch, std::span<const BatchPointer> kept_batches,
                        bool is_contiguous);
  void OpenLog(const RecoveredLog& log);
  [[noreturn]] void SuperviseWrites(bool is_contiguous, bool is_empty);
  // Until `attachment_deadline`, replicas that have not attached yet hold it back, like silent ones.
  void AdvanceReadPoint(TimePoint attachment_deadline);
  // Reads the switchover request alone, in the background. A path that drops large packets passes that and the lease's
  // renewals, but no view with changed memberships.
  void StartSwitchoverRead();
  // `epoch` is that of a volume record that names this writer.
  void HandleSwitchoverRequest(const pb::SwitchoverRequest& request, Epoch epoch);
  void StartSwitchover(const std::string& successor);
  // Thread-safe, and does not suspend.
  void Depose(std::string reason);
  // For a process that outlives its deposition.
  void Stop();

  VolumeState& state_;
  VolumeListener& listener_;
  RedoBacklog& backlog_;
  EventLoop& loop_;
  EventLoop& peer_loop_;
  const pb::VolumeRecord claim_;
  const std::function<void()> handle_switchover_;
  LeaseKeeper lease_;
  RecoveryMonitor recovery_monitor_;
  Witnesses witnesses_{state_, claim_.volume_id()};
  std::unique_ptr<RedoPublisher> publisher_;
  std::unique_ptr<LeadershipRounds> rounds_;
  std::unique_ptr<LogWriter> log_writer_;
  std::atomic<LogWriter*> published_log_writer_ = nullptr;
  // Keeps the calls to the listener from overlapping.
  FiberMutex listener_mutex_;
  bool is_reading_switchover_ = false;
  bool is_switching_over_ = false;
  bool is_stopped_ = false;
  std::atomic<bool> is_promoted_ = false;
  std::atomic<bool> is_deposed_ = false;
  VerificationService verifications_{state_, listener_, peer_loop_};
};

}  // namespace hexad::volume
