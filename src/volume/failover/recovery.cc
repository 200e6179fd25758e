#include "volume/failover/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "protocol/cuts.h"
#include "protocol/log_segment.h"
#include "runtime/backoff.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "volume/failover/claim_throttle.h"
#include "volume/failover/fenced_copies.h"
#include "volume/failover/log_tail.h"
#include "volume/failover/missed_redo.h"
#include "volume/failover/site_silence.h"
#include "volume/failover/tail_analysis.h"
#include "volume/failover/witnesses.h"
#include "volume/replica/redo_backlog.h"

namespace hexad::volume {
namespace {

constexpr BackoffPolicy kRetryPolicy{.initial_delay = 50ms, .max_delay = 400ms};
constexpr size_t kBytesPerYield = size_t{1} << 20;
// How many lease waits the controllers have to start after a power loss, while a voter is missing.
constexpr int kControllerWaitCount = 5;

// What all attempts of a recovery share.
struct RecoveryContext {
  VolumeState& state;
  const pb::VolumeRecord& claim;
  const RedoBacklog& backlog;
  MissedRedo& missed_redo;
  RecoveryMonitor& monitor;
  Witnesses& witnesses;
  // From the highest VDL. The last opened epoch's commit path determines which of the two is used.
  TailAnalysis tail;
  LogTail log_tail;
  // The highest minimum read point or delta end that a node has reported. No cut can lie below it (I5).
  Lsn min_read_point;
  // The reported VDLs and minimum read points, across any cut that they end at.
  std::set<Lsn> transaction_ends;
  // From there. It is read only if the log is incomplete.
  TailAnalysis prefix{Lsn()};
  TailReadPolicy read_policy;
  uint64_t fence_count = 0;
  // The highest commit LSN that a witness has reported.
  Lsn witnessed_lsn;
  bool has_consulted_witnesses = false;
  TimePoint start_time = GetTime();
};

// A prefix of the log that an attempt could open.
struct KeptLog {
  Lsn cut;
  // The end of each segment's last chunk at the cut.
  std::vector<Lsn> segment_lsns;
  // The chunks up to here are known to have write quorums.
  Lsn durable_lsn;
  // The same ends there.
  std::vector<Lsn> durable_segment_lsns;
  // Set if the records above `durable_lsn` are those of the log segment, whose chain ends here.
  std::optional<Lsn> log_end_lsn;
};

// One attempt at finding a cut whose records all have a write quorum. Nothing is published, so after a failure
// another attempt may choose another cut in the same epoch.
class RecoveryAttempt {
 public:
  explicit RecoveryAttempt(RecoveryContext& context)
      : context_(context),
        state_(context.state),
        volume_epoch_(context.claim.volume_epoch()),
        copies_(state_, volume_epoch_, context.monitor, context.read_policy,
                [this](const pb::FenceReply& reply) { AdoptReadPoints(reply); }) {}

  absl::StatusOr<RecoveredLog> Run() {
    const TimePoint start_time = GetTime();
    HEXAD_RETURN_IF_ERROR(copies_.FenceReadQuorums(++context_.fence_count));
    HEXAD_RETURN_IF_ERROR(ConsultWitnesses());
    const TimePoint fence_time = GetTime();
    // Beyond the fault model, the missing records may be on a copy outside the first read quorum.
    absl::StatusOr<KeptLog> kept;
    while (absl::IsDataLoss((kept = ReadCompleteLog()).status())) {
      RecordProbe("recovery.incomplete_log");
      if (!copies_.CollectFences()) return RecoverIntactPrefix(kept.status());
    }
    HEXAD_RETURN_IF_ERROR(kept.status());
    const TimePoint read_time = GetTime();
    HEXAD_RETURN_IF_ERROR(ReplicateKeptLog(*kept));
    spdlog::info("fenced the nodes in {} ms, read the tail in {} ms, and replicated it in {} ms",
                 (fence_time - start_time) / 1ms, (read_time - fence_time) / 1ms, (GetTime() - read_time) / 1ms);
    FetchMissedRedo(kept->durable_segment_lsns);
    if (kept->log_end_lsn.value_or(kept->cut) > kept->durable_lsn) RecordProbe("recovery.kept_tail");
    RecoveredLog log = OpenLog(*std::move(kept));
    PruneOldCuts(log.volume_epoch);
    return log;
  }

  std::set<const Node*> ListFencedNodes() { return copies_.ListFencedNodes(); }

 private:
  void AdoptReadPoints(const pb::FenceReply& reply) {
    const Lsn durable_lsn = Lsn::FromValue(reply.durable_lsn());
    context_.tail.RaiseDurableLsn(durable_lsn);
    // A node that missed an accepted loss of commits has a void one.
    if (!IsVoid(volume_epoch_, durable_lsn)) context_.log_tail.RaiseStartLsn(durable_lsn);
    const Lsn min_read_point = Lsn::FromValue(reply.min_read_point());
    const Lsn stored_lsn = std::max(min_read_point, Lsn::FromValue(reply.delta_end_lsn()));
    context_.min_read_point = std::max(context_.min_read_point, ClampToCuts(volume_epoch_, stored_lsn));
    for (const Lsn lsn : {durable_lsn, min_read_point}) {
      context_.transaction_ends.insert(CrossCuts(volume_epoch_, ClampToCuts(volume_epoch_, lsn)));
    }
  }

  // Beyond the fault model, all unverified copies may be old, and etcd may have been down during their last commits.
  absl::Status ConsultWitnesses() {
    if (context_.has_consulted_witnesses || volume_epoch_.cuts().empty() || copies_.HasVerifiedReadQuorums()) {
      return absl::OkStatus();
    }
    const TimePoint deadline = GetTime() + state_.options.silence_timeout / 2;
    const Witnesses::CommitReport report = context_.witnesses.FetchCommitLsn(volume_epoch_, deadline);
    context_.witnessed_lsn = std::max(context_.witnessed_lsn, report.commit_lsn);
    while (copies_.CollectFences(deadline)) {
    }
    context_.monitor.RecordProgress();
    if (!report.has_controller_majority && !copies_.HasVerifiedReadQuorums() && !copies_.HasReplyOfEveryVoter() &&
        GetTime() < context_.start_time + kControllerWaitCount * state_.options.lease_wait) {
      RecordProbe("recovery.awaiting_controllers");
      return absl::UnavailableError("a majority of the controllers do not answer, and may know of later commits");
    }
    context_.has_consulted_witnesses = true;
    return absl::OkStatus();
  }

  // Every transaction up to here is known to have been committed.
  [[nodiscard]] Lsn GetKnownCommitLsn() const {
    return std::max(
        {Lsn::FromValue(context_.claim.commit_lsn()), context_.tail.GetDurableLsn(), context_.witnessed_lsn});
  }

  // DataLoss if the copies that have answered lack a commit that is known.
  absl::StatusOr<KeptLog> ReadCompleteLog() {
    HEXAD_ASSIGN_OR_RETURN(KeptLog kept, UsesLogSegment(volume_epoch_) && !IsBugInjected("recovery_ignores_log_flag")
                                             ? ReadLogTail()
                                             : ReadDataTails(context_.tail));
    if (kept.cut >= GetKnownCommitLsn() || IsBugInjected("ignore_commit_lsn")) return kept;
    return MakeError(absl::StatusCode::kDataLoss,
                     "there were commits up to LSN {}, but the log of the copies that answer ends at LSN {}",
                     GetKnownCommitLsn(), kept.cut);
  }

  // An analysis takes every record up to its durable LSN for granted. This verifies that.
  [[nodiscard]] absl::Status CheckRecordCount(Lsn durable_lsn, uint64_t record_count) const {
    if (!IsCounted(volume_epoch_, durable_lsn)) return absl::OkStatus();
    const std::optional<uint64_t> expected_count = GetExpectedRecordCount(volume_epoch_, durable_lsn);
    if (record_count == expected_count) return absl::OkStatus();
    if (IsBugInjected("skip_record_count") && record_count < expected_count) return absl::OkStatus();
    return MakeError(absl::StatusCode::kDataLoss,
                     "the log was durable up to LSN {}, but the record count of the copies that answer differs by {} "
                     "there",
                     durable_lsn, static_cast<int64_t>(record_count - expected_count.value_or(0)));
  }

  // Reads each data segment's chunks above the durable LSN from the copy that has the most, except those that an
  // earlier attempt has read. A log-only copy has no chunks below VDL.
  absl::StatusOr<KeptLog> ReadDataTails(TailAnalysis& tail, bool uses_log_only_copies = true) {
    std::vector<FencedCopies::Source> sources;
    std::vector<ChainPoint> segment_ends;
    for (const RoutePointer& route : copies_.GetRoutes()) {
      segment_ends.push_back(sources.emplace_back(copies_.FindSource(*route, uses_log_only_copies)).end);
    }
    tail.SetSegmentEnds(std::move(segment_ends));
    HEXAD_RETURN_IF_ERROR(copies_.ReadChunks(
        sources, [&](SegmentId segment) { return tail.GetReadLsn(segment); },
        [&](const Chunk& chunk) {
          HEXAD_RETURN_IF_ERROR(tail.AddChunk(chunk));
          context_.missed_redo.AddChunk(chunk);
          return absl::OkStatus();
        }));
    const Lsn durable_lsn = tail.GetDurableLsn();
    HEXAD_RETURN_IF_ERROR(CheckRecordCount(durable_lsn, tail.CountDurableRecords()));
    const Lsn cut = tail.FindCut(volume_epoch_);
    return KeptLog{cut, tail.GetSegmentLsns(cut), durable_lsn, tail.GetSegmentLsns(durable_lsn)};
  }

  // Reads the data segments' chain ends at the start, and the log segment's batches above it. Neither a replica's
  // position nor an opened epoch's start is a VDL here. The result falls short of the last opened epoch unless the log
  // reaches every published cut.
  absl::StatusOr<KeptLog> ReadLogTail() {
    LogTail& tail = context_.log_tail;
    if (IsBugInjected("start_from_replica_position")) tail.RaiseStartLsn(state_.commit_lsn.GetLsn());
    if (IsBugInjected("start_from_opened_epoch")) tail.RaiseStartLsn(GetOpenedLsn(volume_epoch_));
    KeptLog kept{.durable_lsn = tail.GetStartLsn()};
    HEXAD_ASSIGN_OR_RETURN(const std::vector<ChainPoint> points, copies_.ReadChainPoints(kept.durable_lsn));
    uint64_t record_count = 0;
    for (const ChainPoint& point : points) {
      kept.durable_segment_lsns.push_back(point.lsn);
      record_count += point.record_count;
    }
    HEXAD_RETURN_IF_ERROR(CheckRecordCount(kept.durable_lsn, record_count));
    AddRetainedBatches();
    const FencedCopies::Source source = copies_.FindSource(*copies_.GetLogRoute());
    HEXAD_RETURN_IF_ERROR(copies_.ReadChunks(
        {&source, 1}, [&](SegmentId) { return tail.GetReadLsn(); },
        [&](const Chunk& chunk) { return tail.AddBatch(chunk); }));
    const Lsn log_end_lsn = tail.FindChainEnd(source.end.lsn);
    kept.log_end_lsn = log_end_lsn;
    kept.cut = CrossCuts(volume_epoch_, log_end_lsn);
    HEXAD_ASSIGN_OR_RETURN(kept.segment_lsns,
                           tail.ComputeSegmentLsns(kept.durable_segment_lsns, log_end_lsn, volume_epoch_));
    if (IsBugInjected("chain_ends_from_data_copies")) {
      for (const RoutePointer& route : copies_.GetRoutes()) {
        kept.segment_lsns[route->segment] =
            std::min(kept.segment_lsns[route->segment], copies_.FindSource(*route).end.lsn);
      }
    }
    return kept;
  }

  // A replica has only committed batches, which every cut keeps unless their loss is accepted. The log copies alone
  // decide the cut.
  void AddRetainedBatches() {
    if (IsVoid(volume_epoch_, state_.commit_lsn.GetLsn())) return;
    size_t byte_count = 0;
    for (const BatchPointer& batch : context_.backlog.ListBatches(context_.log_tail.GetReadLsn())) {
      if (!context_.log_tail.AddRetainedBatches(batch->encoded_chunks)) return;
      byte_count += batch->encoded_chunks.size();
      if (byte_count < kBytesPerYield) continue;
      byte_count = 0;
      context_.monitor.RecordProgress();
      // The lease is renewed on this loop.
      Yield();
    }
  }

  // The longest prefix that the data copies hold, from the last batch end at or below the minimum read point.
  absl::StatusOr<KeptLog> ReadDataPrefix() {
    const Lsn min_read_point = context_.min_read_point;
    Lsn start_lsn = min_read_point;
    if (UsesLogSegment(volume_epoch_)) {
      // The minimum read point may lie within a distribution batch.
      HEXAD_ASSIGN_OR_RETURN(const std::vector<ChainPoint> points,
                             copies_.ReadChainPoints(min_read_point, /*uses_log_only_copies=*/false));
      start_lsn = Lsn(min_read_point.GetEpoch(), 0);
      for (const ChainPoint& point : points) start_lsn = std::max(start_lsn, point.lsn);
    }
    context_.prefix.RaiseDurableLsn(start_lsn);
    HEXAD_ASSIGN_OR_RETURN(KeptLog kept, ReadDataTails(context_.prefix, /*uses_log_only_copies=*/false));
    // That batch may begin within a transaction.
    if (kept.cut < min_read_point) return absl::DataLossError("the log ends below the minimum read point");
    // A delta file may end within a transaction, and the analysis has seen no record up to its start.
    if (kept.cut == kept.durable_lsn && kept.cut.GetCounter() != 0 && !context_.transaction_ends.contains(kept.cut)) {
      RecordProbe("recovery.delta_end_without_transaction_end");
      return absl::DataLossError("the log ends with a delta file, which may end within a transaction");
    }
    // No VDL proves a write quorum any longer.
    kept.durable_lsn = Lsn();
    return kept;
  }

  // Reports the loss and returns `cause`, unless an operator has consented to it.
  absl::StatusOr<RecoveredLog> RecoverIntactPrefix(const absl::Status& cause) {
    absl::StatusOr<KeptLog> kept = ReadDataPrefix();
    if (absl::IsUnavailable(kept.status())) return cause;
    if (UsesLogSegment(volume_epoch_)) {
      absl::StatusOr<KeptLog> logged = ReadLogTail();
      if (absl::IsUnavailable(logged.status())) return cause;
      if (logged.ok() && (!kept.ok() || logged->cut > kept->cut)) kept = std::move(logged);
    }
    pb::DataLoss loss;
    loss.set_opened_epoch(GetOpenedLsn(volume_epoch_).GetEpoch());
    loss.set_known_lsn(GetKnownCommitLsn().GetValue());
    if (kept.ok()) loss.set_intact_lsn(kept->cut.GetValue());
    context_.monitor.RecordDataLoss(loss);
    if (!HasConsent(loss)) return cause;

    HEXAD_RETURN_IF_ERROR(ReplicateKeptLog(*kept));
    HEXAD_RETURN_IF_ERROR(LimitStorage(kept->cut));
    if (kept->log_end_lsn && context_.log_tail.GetStartLsn() > kept->durable_lsn) {
      return absl::UnavailableError("a log node with a higher VDL has returned, and its peers trim the kept log");
    }
    RecordProbe("recovery.accepted_data_loss");
    spdlog::error("discarding the commits after LSN {}, with an operator's consent: {}", kept->cut, GetMessage(cause));
    RecoveredLog log = OpenLog(*std::move(kept));
    log.volume_epoch.set_data_loss_epoch(log.volume_epoch.epoch());
    return log;
  }

  // A missing node may return at any time. Its peers would fetch its pages, and a cut below those would fail them all.
  // After OK, a read quorum of every segment has nothing stored above `cut`, and keeps it so until the next fence.
  absl::Status LimitStorage(Lsn cut) {
    FencedCopies copies(state_, volume_epoch_, context_.monitor, context_.read_policy,
                        [this](const pb::FenceReply& reply) { AdoptReadPoints(reply); });
    HEXAD_RETURN_IF_ERROR(copies.FenceReadQuorums(++context_.fence_count, cut));
    if (context_.min_read_point <= cut) return absl::OkStatus();
    RecordProbe("recovery.missing_disk_returned");
    return MakeError(absl::StatusCode::kUnavailable, "a node with pages beyond LSN {} has returned", cut);
  }

  [[nodiscard]] bool HasConsent(const pb::DataLoss& loss) const {
    if (!loss.has_intact_lsn()) return false;
    const absl::StatusOr<pb::DataLossConsent> consent =
        state_.store.ReadDataLossConsent(GetTime() + state_.options.lease_wait);
    return consent.ok() && consent->opened_epoch() == loss.opened_epoch() && consent->intact_lsn() <= loss.intact_lsn();
  }

  // No data chunk of a log segment's tail may be sent before the cut is published: until then another recovery may
  // close its distribution batch elsewhere.
  absl::Status ReplicateKeptLog(const KeptLog& kept) {
    std::vector<KeptChainEnd> ends;
    if (!kept.log_end_lsn) {
      for (const RoutePointer& route : copies_.GetRoutes()) ends.push_back({route, kept.segment_lsns[route->segment]});
    } else if (!IsBugInjected("publish_before_log_quorum")) {
      ends.push_back({copies_.GetLogRoute(), *kept.log_end_lsn});
    }
    std::erase_if(ends, [&](const KeptChainEnd& end) { return end.lsn <= kept.durable_lsn; });
    return copies_.ReplicateTail(std::move(ends));
  }

  // The chunks or log batches above the durable LSN have been read already.
  void FetchMissedRedo(std::span<const Lsn> durable_segment_lsns) {
    const absl::Status status =
        context_.missed_redo.FetchChunks(volume_epoch_, copies_.GetRoutes(), copies_.GetFences(), durable_segment_lsns,
                                         state_.options.silence_timeout, context_.monitor);
    if (status.ok()) return;
    RecordProbe("recovery.missed_redo_unavailable");
    spdlog::warn("cannot catch up: {}", GetMessage(status));
  }

  // Without a read quorum of the log segment, no later recovery could clear the flag, and no voter could be replaced.
  bool ShouldUseLogSegment() {
    if (!state_.topology.ShouldUseLogSegment()) return false;
    if (UsesLogSegment(volume_epoch_) || copies_.ReachesLogQuorums()) return true;
    RecordProbe("recovery.log_nodes_unreachable");
    spdlog::warn("committing without the log segment until the next switchover: too few log nodes answer");
    return false;
  }

  // Adds the cut, and chooses the commit path of the epoch that it opens.
  RecoveredLog OpenLog(KeptLog kept) {
    RecoveredLog log{.volume_epoch = volume_epoch_, .segment_lsns = std::move(kept.segment_lsns)};
    OpenNextEpoch(kept.cut, log.segment_lsns, log.volume_epoch);
    log.volume_epoch.mutable_cuts()->rbegin()->set_id(context_.claim.writer_token());
    // Only a writer that uses the log segment can distribute it.
    const bool has_log_tail = kept.log_end_lsn > kept.durable_lsn && !IsBugInjected("clear_log_flag_with_tail");
    if (!has_log_tail && !ShouldUseLogSegment()) {
      if (UsesLogSegment(volume_epoch_)) RecordProbe("recovery.log_flag_cleared");
      return log;
    }
    Lsn start_lsn = GetOpenedLsn(log.volume_epoch);
    if (kept.log_end_lsn) {
      RecordProbe(has_log_tail ? "recovery.kept_log_tail" : "recovery.empty_log_tail");
      start_lsn = kept.durable_lsn;
      log.start_segment_lsns = std::move(kept.durable_segment_lsns);
      log.log_batches = context_.log_tail.TakeBatches(*kept.log_end_lsn);
    } else {
      RecordProbe("recovery.log_flag_set");
      log.start_segment_lsns = log.segment_lsns;
    }
    log.log_end_lsn = kept.log_end_lsn.value_or(start_lsn);
    pb::Cut& cut = *log.volume_epoch.mutable_cuts()->rbegin();
    cut.set_uses_log_segment(true);
    cut.set_log_start_lsn(start_lsn.GetValue());
    return log;
  }

  void PruneOldCuts(pb::VolumeEpoch& volume_epoch) {
    const size_t cut_count = volume_epoch.cuts_size();
    size_t kept_count = state_.options.max_cut_count / 2;
    if (UsesLogSegment(volume_epoch)) {
      // They give the record count at the start, and end distribution batches.
      const auto is_needed = [start_epoch = GetLogStartLsn(volume_epoch).GetEpoch()](const pb::Cut& cut) {
        return cut.opened_epoch() >= start_epoch;
      };
      kept_count = std::max<size_t>(kept_count, std::ranges::count_if(volume_epoch.cuts(), is_needed));
    }
    if (cut_count <= std::max(state_.options.max_cut_count, kept_count) || !copies_.HasFencedEveryCopy()) return;
    RecordProbe("recovery.pruned_cuts");
    PruneCuts(kept_count, volume_epoch);
  }

  RecoveryContext& context_;
  VolumeState& state_;
  const pb::VolumeEpoch& volume_epoch_;
  FencedCopies copies_;
};

// Every retry writes the same record, so a lost reply or a late write is harmless.
void PublishCut(VolumeState& state, pb::VolumeRecord record, const pb::VolumeEpoch& opened_epoch) {
  *record.mutable_volume_epoch() = opened_epoch;
  std::shared_ptr<const ObservedView> view = state.metadata.GetView();
  while (view->volume->writer_token() != record.writer_token() ||
         view->volume->volume_epoch().epoch() != opened_epoch.epoch()) {
    const TimePoint deadline = GetTime() + state.options.lease_wait;
    absl::StatusOr<metadata::Revision> revision = absl::AbortedError("deposed");
    if (view->volume->writer_token() == record.writer_token()) {
      pb::Lease lease;
      lease.set_short_term_count(view->lease.short_term_count());
      SetLeaseWriteTime(state, lease);
      SiteSilence(view->lease, view->lease_seen_time).AddToLease(GetTime(), lease);
      revision = state.store.UpdateVolume(record, lease, view->volume_revision, std::nullopt, deadline);
    }
    view = revision.ok() ? state.metadata.WaitForRevision(*revision, kNoDeadline)
                         : state.metadata.WaitForView(kNoDeadline);
  }
}

// A read shows which commits the cut has discarded, so none may precede this. A rebuild of etcd that lacked the cut
// would keep them.
void SaveCutOnWitnesses(RecoveryContext& context, const pb::VolumeEpoch& opened_epoch,
                        const std::atomic<bool>& is_deposed) {
  context.monitor.RecordProgress();
  Backoff backoff(context.state.environment, kRetryPolicy);
  for (absl::Status status; !(status = context.witnesses.SaveCut(opened_epoch)).ok(); backoff.SleepBeforeRetry()) {
    if (is_deposed) SleepUntil(kNoDeadline);
    RecordProbe("recovery.awaiting_cut_witnesses");
    context.monitor.RecordFailure(status);
  }
}

}  // namespace

RecoveredLog RecoverLog(VolumeState& state, const pb::VolumeRecord& claim, const RedoBacklog& backlog,
                        MissedRedo& missed_redo, RecoveryMonitor& monitor, Witnesses& witnesses,
                        const std::atomic<bool>& is_deposed) {
  // Without the log segment, the position that this server reached as a replica is a VDL too.
  const Lsn durable_lsn = std::max(GetOpenedLsn(claim.volume_epoch()), state.commit_lsn.GetLsn());
  RecoveryContext context{
      .state = state,
      .claim = claim,
      .backlog = backlog,
      .missed_redo = missed_redo,
      .monitor = monitor,
      .witnesses = witnesses,
      .tail = TailAnalysis(durable_lsn),
      .log_tail = LogTail(UsesLogSegment(claim.volume_epoch()) ? GetLogStartLsn(claim.volume_epoch()) : Lsn()),
      .read_policy = {.timeout = state.options.silence_timeout}};
  Backoff backoff(state.environment, kRetryPolicy);
  monitor.Start();
  while (true) {
    if (is_deposed) SleepUntil(kNoDeadline);
    RecoveryAttempt attempt(context);
    absl::StatusOr<RecoveredLog> log = attempt.Run();
    if (log.ok()) {
      PublishCut(state, claim, log->volume_epoch);
      SaveCutOnWitnesses(context, log->volume_epoch, is_deposed);
      // Only now, because the recovery has waited for no more than a read quorum of them.
      if (UsesLogSegment(log->volume_epoch)) log->fenced_nodes = attempt.ListFencedNodes();
      monitor.Stop();
      return *std::move(log);
    }
    RecordProbe("recovery.retry");
    monitor.RecordFailure(log.status());
    backoff.SleepBeforeRetry();
    // A lost disk may have returned, so each attempt counts the lost copies again (I6).
    state.metadata.RequestRefresh();
    state.metadata.WaitForView(kNoDeadline);
  }
}

}  // namespace hexad::volume
