#include "volume/failover/writer_term.h"

#include <spdlog/spdlog.h>

#include "protocol/cuts.h"
#include "protocol/held_redo.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "volume/failover/missed_redo.h"
#include "volume/writer/read_point.h"

namespace hexad::volume {
namespace {

// In a switchover, how long admitted transactions get to append, and how long they then get to become durable.
constexpr Duration kAppendGracePeriod = 10ms;
constexpr Duration kDrainTimeout = 300ms;
// How long a switchover that ends the use of the log segment then waits for VDL, which no commit waits for.
constexpr Duration kDistributionTimeout = 3s;
// The term ends while this many LSNs are left in the epoch.
constexpr uint64_t kReservedLsnCount = uint64_t{1} << 36;

}  // namespace

WriterTerm::WriterTerm(VolumeState& state, VolumeListener& listener, RedoBacklog& backlog, EventLoop& peer_loop,
                       pb::VolumeRecord claim, std::function<void()> handle_switchover)
    : state_(state),
      listener_(listener),
      backlog_(backlog),
      loop_(*EventLoop::GetCurrent()),
      peer_loop_(peer_loop),
      claim_(std::move(claim)),
      handle_switchover_(std::move(handle_switchover)),
      lease_(state, claim_.writer_token(), [this] { StartSwitchoverRead(); }),
      recovery_monitor_(state.options, claim_.volume_epoch(),
                        [this](bool is_blocked) { lease_.SetWriteBlocked(is_blocked); }) {}

void WriterTerm::Run(RedoFollower& follower) {
  const TimePoint start_time = GetTime();
  spdlog::info("recovering the volume in epoch {}", claim_.volume_epoch().epoch());
  auto missed_redo = std::make_unique<MissedRedo>(state_.commit_lsn.GetLsn());
  RecoveredLog log = RecoverLog(state_, claim_, backlog_, *missed_redo, recovery_monitor_, witnesses_, is_deposed_);
  spdlog::info("opened epoch {} at the cut {} after {} ms", log.volume_epoch.epoch(),
               Lsn::FromValue(log.volume_epoch.cuts().rbegin()->last_lsn()), (GetTime() - start_time) / 1ms);
  RestartIfPositionIsVoid(state_, log.volume_epoch);
  bool is_contiguous = false;
  RunOnLoop(peer_loop_, [&] {
    missed_redo->AddLogBatches(log.log_batches);
    ApplyMissedRedo(log, *missed_redo, follower);
    missed_redo.reset();
    is_contiguous = HasEveryRecord(log.volume_epoch, state_.commit_lsn.GetLsn(), log.segment_lsns);
    PrepareTailIndex(log.volume_epoch, log.log_batches, is_contiguous);
    backlog_.SetDistributedLsn(Lsn::GetMax());
    backlog_.SetIsNeeded(backlog_.ContinueAt(GetOpenedLsn(log.volume_epoch)));
  });
  // Depose has not stopped a log that opens after it.
  if (is_deposed_) SleepUntil(kNoDeadline);
  const bool is_empty = std::ranges::all_of(log.segment_lsns, [](Lsn lsn) { return lsn == Lsn(); });
  OpenLog(log);
  log.log_batches.clear();
  SuperviseWrites(is_contiguous, is_empty);
}

// Only a published cut makes the tail durable, so no reader sees it earlier.
void WriterTerm::ApplyMissedRedo(const RecoveredLog& log, MissedRedo& missed_redo, RedoFollower& follower) {
  const std::scoped_lock lock(listener_mutex_);
  const Lsn position = state_.commit_lsn.GetLsn();
  state_.segment_positions.MergePositions(log.volume_epoch,
                                          UsesLogSegment(log.volume_epoch) ? log.start_segment_lsns : log.segment_lsns);
  if (position == Lsn() || is_deposed_) return;
  for (const pb::Cut& cut : log.volume_epoch.cuts()) {
    if (cut.opened_epoch() <= position.GetEpoch()) continue;
    const absl::Status status = follower.ApplyTail(missed_redo.TakeChunks(Lsn::FromValue(cut.last_lsn())), cut);
    if (!status.ok()) return spdlog::warn("cannot catch up: {}", GetMessage(status));
  }
  RecordProbe("recovery.caught_up");
}

void WriterTerm::PrepareTailIndex(const pb::VolumeEpoch& volume_epoch, std::span<const BatchPointer> kept_batches,
                                  bool is_contiguous) {
  const Lsn readable_lsn = UsesLogSegment(volume_epoch) ? GetLogStartLsn(volume_epoch) : GetOpenedLsn(volume_epoch);
  // The index then has every kept batch that its own positions do not cover.
  if (is_contiguous) return state_.tail_index.RaiseReadableLsn(readable_lsn);
  std::vector<TailIndex::Range> ranges;
  for (const BatchPointer& batch : kept_batches) ranges.push_back({.batches = {batch}});
  state_.tail_index.ReplaceRanges(readable_lsn, std::move(ranges));
}

void WriterTerm::OpenLog(const RecoveredLog& log) {
  state_.commit_lsn.Raise(GetOpenedLsn(log.volume_epoch));
  publisher_ = std::make_unique<RedoPublisher>(
      state_, backlog_,
      RedoPublisher::Callbacks{.get_distributed_lsn = [this] { return log_writer_->GetDistributedLsn(); },
                               .list_prefetch_sources = [this] { return log_writer_->ListPrefetchSources(); }});
  const auto handle_fence = [this](const Node& node) { Depose(fmt::format("{} is in a newer epoch", node.name)); };
  rounds_ = std::make_unique<LeadershipRounds>(
      state_, claim_.writer_token(), log.volume_epoch.epoch(),
      LeadershipRounds::Callbacks{.has_unsealed_records = [this] { return log_writer_->HasUnsealedRecords(); },
                                  .handle_fence = handle_fence});
  log_writer_ = std::make_unique<LogWriter>(
      state_, log, lease_.GetSiteSilence(), *rounds_,
      LogWriter::Callbacks{.handle_complete_batch = [this](const BatchPointer& batch) { backlog_.AddBatch(batch); },
                           .handle_commit = [this] { backlog_.NotifyDurability(); },
                           .handle_fence = handle_fence});
  published_log_writer_ = log_writer_.get();
  lease_.RequestRenewal();
}

void WriterTerm::SuperviseWrites(bool is_contiguous, bool is_empty) {
  const VolumeOptions& options = state_.options;
  const Duration period = options.heartbeat_period / 2;
  // Clients arrive with the promotion, and would be refused if the streams were not connected yet.
  const TimePoint connect_deadline = GetTime() + options.silence_timeout;
  while (!log_writer_->MonitorNodes(period).blocked_segments.empty() && GetTime() < connect_deadline) {
  }
  Spawn([this, is_contiguous, is_empty] {
    {
      const std::scoped_lock lock(listener_mutex_);
      if (is_deposed_) return;
      if (!is_contiguous && !is_empty) spdlog::warn("promoting with an empty cache");
      RunOnLoop(peer_loop_, [&] { listener_.HandlePromotion(state_.commit_lsn.GetLsn(), is_contiguous); });
    }
    is_promoted_ = true;
    spdlog::info("promoted to the writer");
    // Replicas of the previous writer must attach before their snapshots are known. An empty volume has no version to
    // keep for them, and the wait would keep its initial load from being materialized.
    const TimePoint promotion_time = GetTime();
    if (!is_empty) Sleep(state_.options.replica_grace_period);
    AdvanceReadPoint(promotion_time + (is_contiguous && !is_empty ? state_.options.silent_replica_timeout : 0ns));
  });

  bool was_blocked = false;
  Duration isolation_duration{};
  while (true) {
    const TimePoint start_time = GetTime();
    const Availability availability = log_writer_->MonitorNodes(period);
    if (is_stopped_) SleepUntil(kNoDeadline);
    const bool is_blocked = availability.IsBlocked();
    if (std::exchange(was_blocked, is_blocked) != is_blocked) {
      RecordProbe("volume.write_refusal_changed");
      spdlog::warn("{}", is_blocked ? availability.DescribeRefusal() : "writes are accepted again");
    }
    lease_.SetWriteBlocked(availability.ShouldYield());
    lease_.SetSiteSilence(availability.site_silence);
    lease_.SetLikelySuccessor(publisher_->SelectLikelySuccessor());
    // The commit LSN in etcd is at least two renewals old.
    if (!lease_.IsValid(options.lease_duration - 2 * options.lease_renewal_period)) witnesses_.StartSavingCommitLsn();
    // Tells the replicas that this writer is alive, although its lease is not being renewed.
    if (!lease_.IsValid(options.lease_duration / 2) && is_promoted_ &&
        log_writer_->GetLastLsn() == state_.commit_lsn.GetLsn()) {
      AppendEmptyCommit();
    }
    // Cut off from etcd and from storage, it cannot learn of its successor, and its clients must go and look.
    // Each check counts as one period at most, because a jump of the clock itself times out the append streams.
    const bool is_isolated = !lease_.IsValid() && availability.is_isolated;
    isolation_duration = is_isolated ? isolation_duration + std::min<Duration>(GetTime() - start_time, period) : 0ns;
    if (isolation_duration > options.lease_wait / 2) Depose("neither etcd nor a read quorum is reachable");
    if (log_writer_->GetLastLsn().GetCounter() > Lsn::kMaxCounter - kReservedLsnCount) StartSwitchover("");
  }
}

void WriterTerm::AdvanceReadPoint(TimePoint attachment_deadline) {
  const VolumeOptions& options = state_.options;
  ReadPoint read_point(options.max_snapshot_age);
  while (!is_stopped_) {
    const Lsn durable_lsn = log_writer_->GetDurableLsn();
    const uint32_t held_percent = log_writer_->GetHeldPercent();
    SnapshotList snapshots = listener_.ListSnapshots();
    publisher_->AddSnapshots(held_percent, snapshots);
    snapshots.LowerBound(verifications_.GetOldestSnapshot());
    if (GetTime() < attachment_deadline && held_percent <= kLongSnapshotHeldPercent) snapshots.LowerBound(Lsn());
    const Lsn lsn = read_point.Advance(GetTime(), durable_lsn, snapshots, held_percent, log_writer_->IsPinRequested());
    log_writer_->SetMinReadPoint(lsn, read_point.ListPinnedSnapshots());
    Sleep(options.heartbeat_period / 2);
  }
}

void WriterTerm::HandleView(const metadata::VolumeView& view) {
  if (!view.volume.has_value() || view.volume->writer_token() != claim_.writer_token()) {
    Depose("etcd names another writer");
    return;
  }
  const std::vector<RoutePointer> changed_routes = state_.topology.ApplyView(view);
  if (LogWriter* log_writer = GetLogWriter()) log_writer->AdoptRoutes(changed_routes);
  HandleSwitchoverRequest(view.switchover, view.volume->volume_epoch().epoch());
}

void WriterTerm::StartSwitchoverRead() {
  if (std::exchange(is_reading_switchover_, true)) return;
  Spawn([this] {
    RecordProbe("volume.switchover_read");
    const absl::StatusOr<pb::SwitchoverRequest> request =
        state_.store.ReadSwitchover(GetTime() + state_.options.lease_wait);
    // Unless the term is deposed, the latest view names this writer, so its epoch is one of this term.
    if (request.ok() && !is_deposed_) {
      HandleSwitchoverRequest(*request, state_.metadata.GetView()->volume->volume_epoch().epoch());
    }
    is_reading_switchover_ = false;
  });
}

void WriterTerm::HandleSwitchoverRequest(const pb::SwitchoverRequest& request, Epoch epoch) {
  if (request.is_accepted() && request.epoch() == epoch && request.successor() != state_.options.name) {
    StartSwitchover(request.successor());
  }
}

void WriterTerm::StartSwitchover(const std::string& successor) {
  if (is_stopped_ || std::exchange(is_switching_over_, true)) return;
  RecordProbe("volume.switchover");
  handle_switchover_();
  Spawn([this, successor] {
    if (log_writer_ != nullptr) {
      log_writer_->GetAdmission().StopAdmission("writes are refused: this server is handing over to another writer");
      Sleep(kAppendGracePeriod);
      state_.commit_lsn.WaitFor(log_writer_->GetLastLsn(), GetTime() + kDrainTimeout).IgnoreError();
      // The successor can stop using the log segment only if the nodes have heard that it is empty.
      if (UsesLogSegment(state_.metadata.GetView()->volume->volume_epoch()) && !state_.topology.ShouldUseLogSegment() &&
          log_writer_->WaitForDistribution(GetTime() + kDistributionTimeout)) {
        Sleep(2 * state_.options.heartbeat_period);
      }
    }
    lease_.Release(successor);
    Depose(fmt::format("a switchover to {:?} was requested", successor));
  });
}

void WriterTerm::Depose(std::string reason) {
  if (is_deposed_.exchange(true)) return;
  RecordProbe("volume.deposed");
  lease_.Revoke();
  if (LogWriter* log_writer = GetLogWriter()) {
    log_writer->GetAdmission().StopAdmission("writes are refused: this server is no longer the writer");
    rounds_->Abort();
  }
  state_.commit_lsn.Abort();
  Spawn(loop_, [this, reason = std::move(reason)] {
    const std::scoped_lock lock(listener_mutex_);
    listener_.HandleDeposition();
    if (const auto view = state_.metadata.GetView(); view->volume)
      SendLostCommitLsn(state_, view->volume->volume_epoch());
    const std::string message = "no longer the writer: " + reason;
    if (state_.environment.IsAutomaticRestartEnabled()) state_.environment.RestartProcess(message);
    spdlog::warn("{}", message);
    Stop();
  });
}

void WriterTerm::Stop() {
  is_stopped_ = true;
  is_promoted_ = false;
  if (LogWriter* log_writer = published_log_writer_.exchange(nullptr)) {
    log_writer->StopStreams();
    publisher_->StopStreams();
  }
}

void WriterTerm::AppendEmptyCommit() {
  if (!log_writer_->GetAdmission().AdmitWrite(GetTime()).ok()) return;
  RecordProbe("volume.empty_commit");
  log_writer_->Append(GetEmptyCommit());
}

absl::Status WriterTerm::ConfirmLeadership(TimePoint deadline) { return rounds_->ConfirmLeadership(deadline); }

absl::Status WriterTerm::ServeReplica(const pb::OpenRedoStream& request, Channel& channel) {
  if (!is_promoted_ || request.epoch() != claim_.volume_epoch().epoch() + 1) {
    return MakeError(absl::StatusCode::kUnavailable, "this server is not the writer of epoch {}", request.epoch());
  }
  // A replica that restarts must not attach to a deposed writer, whose VDL may be below what it has already shown.
  HEXAD_RETURN_IF_ERROR(ConfirmLeadership(GetTime() + state_.options.silence_timeout));
  return publisher_->ServeReplica(request, channel);
}

absl::Status WriterTerm::Verify(const pb::VerifyRequest& request, pb::VerifyReply& reply,
                                const std::atomic<bool>& is_disconnected) {
  if (!is_promoted_) return absl::UnavailableError("this server is still recovering the volume");
  return verifications_.HandleRequest(request, reply, is_disconnected);
}

void WriterTerm::FillStatus(pb::ServerStatus& status) {
  status.set_role(is_deposed_    ? pb::ServerStatus::DEPOSED
                  : is_promoted_ ? pb::ServerStatus::WRITER
                                 : pb::ServerStatus::RECOVERING);
  recovery_monitor_.FillStatus(status);
  status.set_has_lease(lease_.IsValid());
  if (LogWriter* log_writer = GetLogWriter()) {
    log_writer->FillStatus(status);
    publisher_->FillStatus(status);
  }
}

}  // namespace hexad::volume
