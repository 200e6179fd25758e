#include "volume/writer/log_writer.h"

#include <algorithm>

#include "protocol/cuts.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/polling_hints.h"
#include "runtime/probe.h"

namespace hexad::volume {

LogWriter::LogWriter(VolumeState& state, const RecoveredLog& log, SiteSilence inherited_silence,
                     LeadershipRounds& rounds, Callbacks callbacks)
    : state_(state),
      rounds_(rounds),
      callbacks_(std::move(callbacks)),
      context_{.state = state,
               .volume_epoch = log.volume_epoch,
               .inherited_silence = std::move(inherited_silence),
               .fenced_nodes = log.fenced_nodes,
               .get_frame_header = [this](TimePoint restart_time) { return GetFrameHeader(restart_time); },
               .handle_health_change = [this] { health_changed_.Notify(); },
               .handle_fence = callbacks_.handle_fence},
      buffer_(state.environment.GetClock(), GetOpenedLsn(log.volume_epoch), state.options.max_batch_bytes,
              /*announces_splits=*/UsesLogSegment(log.volume_epoch), &state.commit_latencies.batch),
      pacer_(state.options, UsesLogSegment(log.volume_epoch)),
      admission_(state.options, buffer_, UsesLogSegment(log.volume_epoch)),
      distributor_(UsesLogSegment(log.volume_epoch) ? std::make_unique<Distributor>(context_, admission_) : nullptr),
      data_(context_, IsBugInjected("data_target_is_pgcl") && distributor_ ? log.start_segment_lsns : log.segment_lsns,
            distributor_ ? distributor_->GetReplicatorCallbacks() : GetCommitCallbacks()),
      sealed_lsn_(GetOpenedLsn(log.volume_epoch)),
      complete_lsn_(GetOpenedLsn(log.volume_epoch)) {
  std::vector<RoutePointer> routes = state.topology.ListRoutes();
  EventLoop* sealer_loop = state.topology.GetNetworkLoops().front();
  if (distributor_ == nullptr) {
    encoder_ = std::make_unique<DataBatchEncoder>(log.segment_lsns);
  } else {
    sealer_loop = state.log_loops.front();
    // Every commit passes these twice, so they should not wait for a session loop's time slice to end.
    for (EventLoop* loop : state.log_loops) state.environment.ShortenTimeSlice(*loop);
    encoder_ = std::make_unique<LogBatchEncoder>(state.options, log.log_end_lsn, log.segment_lsns);
    log_ =
        std::make_unique<LogReplicator>(context_, *sealer_loop, log.log_end_lsn, log.log_batches, GetCommitCallbacks());
    replicators_.push_back(log_.get());
    routes.push_back(state.topology.GetLogRoute());
    HEXAD_CHECK(routes.back() != nullptr, "the log segment is in use, but has no voters");
    for (const BatchPointer& batch : log.log_batches) {
      admission_.AddBatch(*batch, /*is_inherited=*/true);
      distributor_->AddLogBatch(batch);
    }
    // Commits need not wait until what this server knew to be readable as a replica has been distributed again.
    admission_.CompleteBatches(WriteAdmission::kReadable, state.tail_index.GetReadableLsn(state.commit_lsn.GetLsn()));
  }
  if (IsBugInjected("inherited_batch_completes_round") && !log.log_batches.empty()) {
    Spawn(state.distribution_loop, [this, end = log.log_end_lsn] {
      while (GetDurableLsn() < end) Sleep(100us);
      rounds_.CompleteRound(rounds_.BeginRound());
    });
  }
  AdoptRoutes(std::move(routes));
  if (distributor_ != nullptr) distributor_->Start(data_, [this](Lsn end) { log_->ReleaseBatches(end); });
  Spawn(*sealer_loop, [this] { RunSealer(); });
}

void LogWriter::AdoptRoutes(std::vector<RoutePointer> routes) {
  const bool has_change = !routes.empty();
  if (has_change && routes.back()->segment == kLogSegment) {
    if (log_ != nullptr) log_->AdoptLogRoute(routes.back());
    routes.pop_back();
  }
  data_.AdoptRoutes(routes);
  if (!routes.empty()) segment_count_ = std::max(GetSegmentCount(), routes.back()->segment + 1);
  if (has_change) health_changed_.Notify();
}

Lsn LogWriter::Append(const RedoTransaction& transaction) {
  const Lsn first_lsn = buffer_.Append(transaction);
  admission_.HandleAppend();
  return first_lsn;
}

void LogWriter::StopStreams() { std::ranges::for_each(replicators_, &ChunkReplicator::StopStreams); }

// A batch is sealed as soon as a record is waiting, unless the previous batch was too recent. So an idle volume adds
// no delay, and a busy one sends batches that grow with the load.
void LogWriter::RunSealer() {
  TimePoint last_seal_time = TimePoint::min();
  size_t last_message_count = 0;
  bool is_backlogged = false;
  while (true) {
    if (!buffer_.WaitForRecords(encoder_->GetNextBatchDeadline())) {
      // It bypasses admission, since backpressure waits for the mark that it carries.
      RecordProbe("volume.empty_mark");
      buffer_.Append(GetEmptyCommit());
    }
    const Duration interval = pacer_.WaitForWindow(last_message_count);
    if (is_backlogged) {
      Yield();
    } else if (GetTime() < last_seal_time + interval) {
      SleepUntil(last_seal_time + interval);
    }
    last_seal_time = GetTime();
    const BatchPointer batch = buffer_.SealBatch(*encoder_);
    is_backlogged = buffer_.HasUnsealedRecords();
    pacer_.AddBatch(*batch, rounds_.BeginRound());
    sealed_lsn_ = batch->end;
    admission_.AddBatch(*batch);
    if (IsBugInjected("replica_above_vdl")) callbacks_.handle_complete_batch(batch);
    if (IsBugInjected("replica_above_vdl")) callbacks_.handle_commit();
    if (distributor_ && IsBugInjected("distribute_before_mark_quorum")) distributor_->AddLogBatch(batch);
    last_message_count = replicators_.back()->SendBatch(batch);
    if (pacer_.IsLatencyBound()) StartPollingOnCommitLoops();
  }
}

void LogWriter::StartPollingOnCommitLoops() {
  RecordProbe("volume.latency_bound_batch");
  using Loops = std::span<EventLoop* const>;
  for (EventLoop* loop : log_ != nullptr ? Loops(state_.log_loops) : Loops(state_.topology.GetNetworkLoops())) {
    loop->Post([this] { ExpectCommit(); });
  }
}

void LogWriter::ExpectCommit() const {
  if (pacer_.IsLatencyBound()) ExpectWork(GetTime() + kMaxPolledInterval);
}

Lsn LogWriter::GetDurableLsn() const {
  const bool is_commit_lsn = distributor_ == nullptr || IsBugInjected("trim_at_commit_lsn");
  return is_commit_lsn ? state_.commit_lsn.GetLsn() : distributor_->GetDurableLsn();
}

bool LogWriter::WaitForDistribution(TimePoint deadline) {
  // The empty commit of a mark may follow the last transaction.
  while (CrossCuts(context_.volume_epoch, GetDurableLsn()) < GetLastLsn()) {
    if (GetTime() >= deadline) return false;
    Sleep(state_.options.mark_interval);
  }
  return true;
}

void LogWriter::SetMinReadPoint(Lsn lsn, PinnedSnapshots pinned_snapshots) {
  const std::scoped_lock lock(read_point_mutex_);
  pinned_snapshots_ = std::move(pinned_snapshots);
  has_pinned_snapshots_ = !pinned_snapshots_.empty();
  min_read_point_ = lsn;
}

// If every disk has been restored, the read points would make the nodes store or trim the restored log's last chunks,
// which need not end a transaction. No prefix could be opened then. So a restarted node gets no read point until every
// data segment has been found intact since.
AppendFrame LogWriter::GetFrameHeader(TimePoint restart_time) {
  if (restart_time > intact_time_.load()) {
    RecordProbe("volume.read_points_withheld");
    needs_intact_time_ = true;
    return {};
  }
  // In this order, so that the minimum read point has its pinned snapshots, and is at most the durable LSN.
  AppendFrame header{.min_read_point = min_read_point_};
  if (has_pinned_snapshots_) {
    const std::scoped_lock lock(read_point_mutex_);
    header.min_read_point = min_read_point_;
    header.pinned_snapshots = pinned_snapshots_;
  }
  header.durable_lsn = GetDurableLsn();
  return header;
}

ChunkReplicator::Callbacks LogWriter::GetCommitCallbacks() {
  return {.handle_complete_batch = [this](const BatchPointer& batch) { HandleCompleteBatch(batch); },
          .handle_progress = [this] { PublishCommits(); }};
}

void LogWriter::HandleCompleteBatch(const BatchPointer& batch) {
  if (distributor_ == nullptr) {
    state_.segment_positions.RaisePositions(batch->chunks, batch->end);
    admission_.CompleteBatches(WriteAdmission::kReadable, batch->end);
  } else {
    state_.tail_index.AddRange({.batches = {batch}});
    if (!IsBugInjected("distribute_before_mark_quorum")) distributor_->AddLogBatch(batch);
  }
  if (!IsBugInjected("replica_above_vdl")) callbacks_.handle_complete_batch(batch);
  state_.commit_latencies.quorum.RecordLatency(GetTime() - batch->seal_time, batch->transaction_count);
  complete_lsn_ = batch->end;
  if (batch->ends_transaction || (IsBugInjected("commit_inside_transaction") && distributor_))
    complete_transaction_lsn_ = batch->end;
  complete_round_ = pacer_.CompleteBatch(*batch);
}

void LogWriter::PublishCommits() {
  const uint64_t round = complete_round_;
  state_.commit_lsn.Raise(complete_transaction_lsn_);
  rounds_.CompleteRound(round);
  callbacks_.handle_commit();
}

Availability LogWriter::MonitorNodes(Duration period) {
  health_changed_.Wait(GetTime() + period);
  const TimePoint now = GetTime();
  if (needs_intact_time_.exchange(false)) intact_time_ = std::max(intact_time_.load(), data_.FindIntactTime());
  if (log_ != nullptr && state_.options.uses_distributors) data_.SelectDistributors(log_->ListPrimaries());
  ReplicationState replication;
  for (ChunkReplicator* replicator : replicators_) {
    replicator->ResendIfStuck();
    replicator->CollectState(replication);
  }
  Availability availability =
      EvaluateAvailability(replication.routes, replication.unusable_members, replication.health,
                           now - state_.options.extended_silence_timeout, distributor_ ? &outage_history_ : nullptr);
  // A node that counts as answering may have been silent for almost `silence_timeout`.
  if (!replication.routes.empty()) {
    for (const Node* node : replication.routes.front()->nodes) {
      availability.site_silence.RecordSilence(node->site, now - state_.options.silence_timeout);
    }
  }
  if (distributor_ != nullptr) data_.SetSiteDown(availability.is_site_down);
  admission_.UpdateAvailability(availability, complete_lsn_.load() > state_.commit_lsn.GetLsn());
  return availability;
}

void LogWriter::FillStatus(pb::ServerStatus& status) {
  // In this order, so that the difference is never negative.
  const uint64_t complete_bytes = pacer_.GetCompleteBytes();
  status.set_undurable_bytes(buffer_.GetAppendedBytes() - complete_bytes);
  status.set_complete_lsn(complete_lsn_.load().GetValue());
  status.set_last_lsn(GetLastLsn().GetValue());
  status.set_min_read_point(min_read_point_.load().GetValue());
  status.set_transaction_count(buffer_.GetTransactionCount());
  status.set_record_count(GetLastLsn().GetCounter());
  status.set_distributed_lsn(GetDistributedLsn().GetValue());
  if (log_ != nullptr) *status.mutable_log_position() = log_->GetLogPosition();
  admission_.FillStatus(status);
  pacer_.FillStatus(status);
  for (const ChunkReplicator* replicator : replicators_) replicator->FillStatus(status);
}

}  // namespace hexad::volume
