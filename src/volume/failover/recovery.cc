#include "volume/failover/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/cuts.h"
#include "runtime/backoff.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "volume/failover/claim_throttle.h"
#include "volume/failover/missed_redo.h"
#include "volume/failover/node_survey.h"
#include "volume/failover/site_silence.h"
#include "volume/failover/tail_analysis.h"
#include "volume/writer/durability_tracker.h"

namespace hexad::volume {
namespace {

constexpr Duration kMaxTailReadTimeout = 10s;
constexpr size_t kConcurrentTailReadCount = 64;
constexpr Duration kGossipPollInterval = 5ms;
constexpr BackoffPolicy kRetryPolicy{.initial_delay = 50ms, .max_delay = 400ms};
constexpr Duration kLateFenceTimeout = 200ms;

// What an attempt whose tail read stalled passes on to the next.
struct TailReadPolicy {
  // Without progress.
  Duration timeout;
  // The next attempt treats this site as down. Its small replies may arrive and its large ones never, and its copies
  // would then always be chosen as the ones that have the most.
  std::optional<std::string> stalled_site;
};

// What all attempts of a recovery share.
struct RecoveryContext {
  VolumeState& state;
  const pb::VolumeRecord& claim;
  MissedRedo& missed_redo;
  RecoveryMonitor& monitor;
  // From the highest VDL.
  TailAnalysis tail;
  // From the highest minimum read point, below which no cut can lie (I5). It is read only if `tail` is incomplete.
  TailAnalysis prefix{Lsn()};
  TailReadPolicy read_policy;
};

// One attempt at finding a cut whose records all have a write quorum. Nothing is published, so after a failure
// another attempt may choose another cut in the same epoch.
class RecoveryAttempt {
 public:
  // The routes are fixed before any node is asked. A reply that preceded a membership change could otherwise count
  // in a read quorum of the new set, although its copy did not yet hold what the old set had acknowledged.
  explicit RecoveryAttempt(RecoveryContext& context)
      : state_(context.state),
        volume_epoch_(context.claim.volume_epoch()),
        commit_lsn_(Lsn::FromValue(context.claim.commit_lsn())),
        tail_(context.tail),
        prefix_(context.prefix),
        missed_redo_(context.missed_redo),
        monitor_(context.monitor),
        read_policy_(context.read_policy),
        routes_(state_.topology.ListRoutes()),
        fences_(GetTime() + state_.options.silence_timeout) {}

  absl::StatusOr<RecoveredLog> Run() {
    HEXAD_RETURN_IF_ERROR(FenceReadQuorums());
    HEXAD_RETURN_IF_ERROR(ReadTail(tail_));
    // Beyond the fault model, the missing records may be on a copy outside the first read quorum.
    absl::StatusOr<Lsn> cut;
    while (!(cut = FindCompleteCut()).ok()) {
      RecordProbe("recovery.incomplete_log");
      if (!CollectFences()) return RecoverIntactPrefix(cut.status());
      HEXAD_RETURN_IF_ERROR(ReadTail(tail_));
    }
    RecoveredLog log{volume_epoch_, tail_.GetSegmentLsns(*cut)};
    HEXAD_RETURN_IF_ERROR(ReplicateTail(tail_.GetDurableLsn(), log.segment_lsns));
    FetchMissedRedo();
    OpenNextEpoch(*cut, log.segment_lsns, log.volume_epoch);
    if (const size_t max_count = state_.options.max_cut_count;
        std::cmp_greater(log.volume_epoch.cuts_size(), max_count) && HasFencedEveryCopy()) {
      RecordProbe("recovery.pruned_cuts");
      PruneCuts(max_count / 2, log.volume_epoch);
    }
    if (*cut > tail_.GetDurableLsn()) RecordProbe("recovery.kept_tail");
    return log;
  }

 private:
  absl::Status FenceReadQuorums() {
    pb::FenceRequest request;
    *request.mutable_volume_epoch() = volume_epoch_;
    const std::optional<std::string> skipped_site = std::exchange(read_policy_.stalled_site, std::nullopt);
    for (const Node* node : state_.topology.ListNodes()) {
      if (node->site != skipped_site) fences_.StartCall(*node, request);
    }
    return fences_.CollectReadQuorums(routes_, [this](const pb::FenceReply& reply) { return AcceptFence(reply); });
  }

  bool AcceptFence(const pb::FenceReply& reply) {
    tail_.RaiseDurableLsn(Lsn::FromValue(reply.durable_lsn()));
    prefix_.RaiseDurableLsn(ClampToCuts(volume_epoch_, Lsn::FromValue(reply.min_read_point())));
    return true;
  }

  // Suspends until more fence replies have arrived. Returns false if none is pending.
  bool CollectFences() {
    return fences_.CollectReplies([this](const pb::FenceReply& reply) { return AcceptFence(reply); });
  }

  // An analysis takes every record up to its durable LSN for granted. This verifies that.
  [[nodiscard]] absl::Status CheckRecordCount(const TailAnalysis& tail) const {
    const Lsn durable_lsn = tail.GetDurableLsn();
    if (!IsCounted(volume_epoch_, durable_lsn)) return absl::OkStatus();
    const std::optional<uint64_t> expected_count = GetExpectedRecordCount(volume_epoch_, durable_lsn);
    const uint64_t record_count = tail.CountDurableRecords();
    if (record_count == expected_count) return absl::OkStatus();
    if (IsBugInjected("skip_record_count") && record_count < expected_count) return absl::OkStatus();
    return MakeError(absl::StatusCode::kDataLoss,
                     "the log was durable up to LSN {}, but the record count of the copies that answer differs by {} "
                     "there",
                     durable_lsn, static_cast<int64_t>(record_count - expected_count.value_or(0)));
  }

  // DataLoss if the copies that have answered lack a commit that is known.
  [[nodiscard]] absl::StatusOr<Lsn> FindCompleteCut() const {
    HEXAD_RETURN_IF_ERROR(CheckRecordCount(tail_));
    const Lsn cut = tail_.FindCut(volume_epoch_);
    if (cut >= commit_lsn_ || IsBugInjected("ignore_commit_lsn")) return cut;
    return MakeError(absl::StatusCode::kDataLoss,
                     "etcd shows commits up to LSN {}, but the log of the copies that answer ends at LSN {}",
                     commit_lsn_, cut);
  }

  // Reports the loss and returns `cause`, unless an operator has consented to it.
  absl::StatusOr<RecoveredLog> RecoverIntactPrefix(const absl::Status& cause) {
    if (!ReadTail(prefix_, /*uses_log_only_copies=*/false).ok()) return cause;
    pb::DataLoss loss;
    loss.set_opened_epoch(GetOpenedLsn(volume_epoch_).GetEpoch());
    loss.set_known_lsn(std::max(commit_lsn_, tail_.GetDurableLsn()).GetValue());
    const Lsn cut = prefix_.FindCut(volume_epoch_);
    if (CheckRecordCount(prefix_).ok()) loss.set_intact_lsn(cut.GetValue());
    monitor_.RecordDataLoss(loss);
    if (!HasConsent(loss)) return cause;

    RecoveredLog log{volume_epoch_, prefix_.GetSegmentLsns(cut)};
    // No VDL proves a write quorum any longer.
    HEXAD_RETURN_IF_ERROR(ReplicateTail(Lsn(), log.segment_lsns));
    RecordProbe("recovery.accepted_data_loss");
    spdlog::error("discarding the commits after LSN {}, with an operator's consent: {}", cut, GetMessage(cause));
    OpenNextEpoch(cut, log.segment_lsns, log.volume_epoch);
    log.volume_epoch.set_data_loss_epoch(log.volume_epoch.epoch());
    return log;
  }

  [[nodiscard]] bool HasConsent(const pb::DataLoss& loss) const {
    if (!loss.has_intact_lsn()) return false;
    const absl::StatusOr<pb::DataLossConsent> consent =
        state_.store.ReadDataLossConsent(GetTime() + state_.options.lease_wait);
    return consent.ok() && consent->opened_epoch() == loss.opened_epoch() && consent->intact_lsn() <= loss.intact_lsn();
  }

  // A fenced copy has durably applied every earlier cut. Waits briefly for the replies beyond the read quorums.
  bool HasFencedEveryCopy() {
    const TimePoint deadline = GetTime() + kLateFenceTimeout;
    while (fences_.CollectReplies([](const pb::FenceReply&) { return true; }, deadline)) {
    }
    return std::ranges::all_of(routes_, [this](const RoutePointer& route) {
      return std::ranges::all_of(route->rule.GetMembers(),
                                 [this](const pb::Copy& copy) { return fences_.FindStatus(copy) != nullptr; });
    });
  }

  // Reads each segment's chunks above the durable LSN from the copy that has the most, except those that an earlier
  // attempt has read. A log-only copy has no chunks below VDL.
  absl::Status ReadTail(TailAnalysis& tail, bool uses_log_only_copies = true) {
    const std::vector<Node*> nodes = state_.topology.ListNodes();
    std::vector<pb::ReadTailRequest> requests(nodes.size());
    std::vector<ChainPoint> segment_ends;
    for (const RoutePointer& route : routes_) {
      pb::ReadTailRequest::Range range;
      ChainPoint& end = segment_ends.emplace_back();
      const Node* source = nullptr;
      for (size_t index = 0; index < route->nodes.size(); ++index) {
        const pb::Copy& copy = route->rule.GetMembers()[index];
        const pb::CopyStatus* status = uses_log_only_copies || !copy.log_only() ? fences_.FindStatus(copy) : nullptr;
        if (status == nullptr || !HasKnownScl(status->state()) || status->scl() <= range.last_lsn()) continue;
        source = route->nodes[index];
        range.set_segment(route->segment);
        range.set_copy_id(status->copy_id());
        range.set_last_lsn(status->scl());
        end = {Lsn::FromValue(status->scl()), status->record_count()};
      }
      if (end.lsn > tail.GetDurableLsn()) *requests[source->index].add_ranges() = range;
    }
    tail.SetSegmentEnds(std::move(segment_ends));
    absl::Status status;
    RunConcurrently(nodes.size(), kConcurrentTailReadCount, [&](size_t index) {
      if (read_policy_.stalled_site == nodes[index]->site) return;
      const absl::Status node_status = ReadRanges(*nodes[index], requests[index], tail);
      if (absl::IsDeadlineExceeded(node_status)) read_policy_.stalled_site = nodes[index]->site;
      status.Update(node_status);
    });
    if (read_policy_.stalled_site) read_policy_.timeout = std::min(2 * read_policy_.timeout, kMaxTailReadTimeout);
    // DataLoss is reserved for an incomplete log.
    return status.ok() ? status
                       : MakeError(absl::StatusCode::kUnavailable, "cannot read the tail: {}", GetMessage(status));
  }

  absl::Status ReadRanges(const Node& node, pb::ReadTailRequest ranges, TailAnalysis& tail) {
    const auto record_progress = [&monitor = monitor_, &loop = *EventLoop::GetCurrent()] {
      loop.Post([&monitor] { monitor.RecordProgress(); });
    };
    ranges.set_epoch(volume_epoch_.epoch());
    for (pb::ReadTailRequest::Range& range : *ranges.mutable_ranges()) {
      range.set_after_lsn(tail.GetReadLsn(range.segment()).GetValue());
    }
    const auto call = [&](const pb::ReadTailRequest& request) {
      return node.GetClient()->CallWithProgressTimeout<pb::ReadTailReply>(request, read_policy_.timeout,
                                                                          record_progress);
    };
    return ReadTailRanges(node, std::move(ranges), call, [&](const Chunk& chunk) {
      HEXAD_RETURN_IF_ERROR(tail.AddChunk(chunk));
      missed_redo_.AddChunk(chunk);
      monitor_.RecordProgress();
      return absl::OkStatus();
    });
  }

  // ReadTail has supplied the chunks above the durable LSN.
  void FetchMissedRedo() {
    const absl::Status status =
        missed_redo_.FetchChunks(volume_epoch_, routes_, fences_, tail_.GetSegmentLsns(tail_.GetDurableLsn()),
                                 state_.options.silence_timeout, monitor_);
    if (status.ok()) return;
    RecordProbe("recovery.missed_redo_unavailable");
    spdlog::warn("cannot catch up: {}", GetMessage(status));
  }

  // Has the copies gossip until the kept tail has a write quorum, counted as for any write (I10). Gives up once no
  // copy advances, because the only copy of a kept record may have died, and then the cut must move.
  absl::Status ReplicateTail(Lsn durable_lsn, const std::vector<Lsn>& segment_lsns) {
    std::vector<RoutePointer> pending;
    for (const RoutePointer& route : routes_) {
      if (segment_lsns[route->segment] > durable_lsn) pending.push_back(route);
    }
    const auto drop_replicated = [&](const auto& survey) {
      std::erase_if(pending, [&](const RoutePointer& route) {
        return route->rule.IsWriteQuorum(survey.SelectMembers(*route, [&](const pb::CopyStatus& status) {
          return HasKnownScl(status.state()) && status.membership_epoch() <= route->membership_epoch &&
                 Lsn::FromValue(status.scl()) >= segment_lsns[route->segment];
        }));
      });
    };
    drop_replicated(fences_);
    TimePoint deadline = GetTime() + state_.options.silence_timeout;
    const auto accept_reply = [this](const pb::NodeStatus& reply) { return reply.epoch() == volume_epoch_.epoch(); };
    // Each round waits a little longer for replies, so that neither a silent node nor a slow network stops it.
    for (Duration round_time = kGossipPollInterval; !pending.empty();
         round_time = std::min(round_time + round_time / 2, state_.options.silence_timeout / 2)) {
      if (GetTime() > deadline) {
        return MakeError(absl::StatusCode::kUnavailable, "the tail of segment {} has no write quorum",
                         pending.front()->segment);
      }
      // Copies that have installed a newer membership never count in this attempt, however long others advance.
      for (const RoutePointer& route : pending) {
        if (state_.topology.FindRoute(route->segment)->membership_epoch == route->membership_epoch) continue;
        RecordProbe("recovery.membership_replaced");
        return MakeError(absl::StatusCode::kUnavailable, "the membership of segment {} has changed", route->segment);
      }
      RecordProbe("recovery.replicate_tail");
      const TimePoint round_end = GetTime() + round_time;
      NodeSurvey<pb::NodeStatus> survey(round_end);
      RequestGossip(state_.topology, pending, segment_lsns, survey);
      while (!pending.empty() && survey.CollectReplies(accept_reply)) drop_replicated(survey);
      for (const RoutePointer& route : pending) {
        if (!IsTailSpreading(*route, segment_lsns[route->segment], survey)) continue;
        deadline = GetTime() + state_.options.silence_timeout;
        monitor_.RecordProgress();
      }
      if (!pending.empty()) SleepUntil(round_end);
    }
    return absl::OkStatus();
  }

  // True if a copy still holds the segment up to `end`, and another has received more since the last survey.
  bool IsTailSpreading(const Route& route, Lsn end, const NodeSurvey<pb::NodeStatus>& survey) {
    bool has_holder = false;
    bool has_progress = false;
    for (const pb::Copy& member : route.rule.GetMembers()) {
      const pb::CopyStatus* status = survey.FindStatus(member);
      if (status == nullptr) continue;
      has_holder |= HasKnownScl(status->state()) && Lsn::FromValue(status->scl()) >= end;
      const uint64_t count = status->fetch_progress_count();
      has_progress |=
          std::exchange(fetch_progress_counts_.try_emplace(member.id(), count).first->second, count) < count;
    }
    return has_holder && has_progress;
  }

  VolumeState& state_;
  const pb::VolumeEpoch& volume_epoch_;
  const Lsn commit_lsn_;
  TailAnalysis& tail_;
  TailAnalysis& prefix_;
  MissedRedo& missed_redo_;
  RecoveryMonitor& monitor_;
  TailReadPolicy& read_policy_;
  const std::vector<RoutePointer> routes_;
  NodeSurvey<pb::FenceReply> fences_;
  // By copy id.
  absl::flat_hash_map<uint64_t, uint64_t> fetch_progress_counts_;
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

}  // namespace

RecoveredLog RecoverLog(VolumeState& state, const pb::VolumeRecord& claim, MissedRedo& missed_redo,
                        RecoveryMonitor& monitor, const std::atomic<bool>& is_deposed) {
  // The position that this server reached as a replica is a VDL too, and its cache depends on it.
  const Lsn durable_lsn = std::max(GetOpenedLsn(claim.volume_epoch()), state.commit_lsn.GetLsn());
  RecoveryContext context{.state = state,
                          .claim = claim,
                          .missed_redo = missed_redo,
                          .monitor = monitor,
                          .tail = TailAnalysis(durable_lsn),
                          .read_policy = {.timeout = state.options.silence_timeout}};
  Backoff backoff(state.environment, kRetryPolicy);
  monitor.Start();
  while (true) {
    if (is_deposed) SleepUntil(kNoDeadline);
    absl::StatusOr<RecoveredLog> log = RecoveryAttempt(context).Run();
    if (log.ok()) {
      PublishCut(state, claim, log->volume_epoch);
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
