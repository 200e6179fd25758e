#include "volume/replica/redo_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/chunk.h"
#include "protocol/cuts.h"
#include "protocol/log_segment.h"
#include "protocol/seal_time.h"
#include "runtime/backoff.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "volume/failover/witnesses.h"
#include "volume/failover/writer_exit.h"

namespace hexad::volume {
namespace {

constexpr Duration kMinReportInterval = 10ms;
// How often within `silence_timeout` a replica checks whether part of a frame has arrived.
constexpr int kArrivalCheckCount = 4;
// Buffers are released after a delivery of more records than this.
constexpr size_t kMaxRetainedRecordCount = size_t{1} << 16;

BatchPointer CreateBatch(std::string_view chunks, Lsn end, bool ends_transaction) {
  return std::make_shared<Batch>(Batch{.end = end,
                                       .ends_transaction = ends_transaction,
                                       .record_bytes = chunks.size(),
                                       .encoded_chunks = std::string(chunks)});
}

// Fails with DeadlineExceeded only if no byte arrives for `silence_timeout`, however long the whole frame takes.
absl::StatusOr<std::string_view> ReceiveRedoFrame(Channel& channel, const VolumeOptions& options) {
  for (TimePoint deadline = GetTime() + options.silence_timeout;;) {
    const uint64_t received_bytes = channel.GetLargeFrameBytes();
    absl::StatusOr<std::string_view> payload =
        channel.ReceiveFrame(std::min(deadline, GetTime() + options.silence_timeout / kArrivalCheckCount));
    if (!absl::IsDeadlineExceeded(payload.status())) return payload;
    if (channel.GetLargeFrameBytes() != received_bytes) deadline = GetTime() + options.silence_timeout;
    if (GetTime() >= deadline) return payload;
  }
}

// Fails with Aborted once etcd shows another epoch. Waiting for a silent predecessor could leave this replica behind
// its successor's backlog.
absl::StatusOr<std::unique_ptr<Channel>> ConnectToWriter(VolumeState& state, const std::string& address,
                                                         const pb::OpenRedoStream& request) {
  // Shared with the fiber, which may outlive this function.
  struct Attempt {
    absl::StatusOr<std::unique_ptr<Channel>> channel;
    Event finished;
  };
  const auto attempt = std::make_shared<Attempt>();
  Spawn([attempt, &state, address, request] {
    attempt->channel =
        OpenStream(state.environment.GetNetwork(), address, request, GetTime() + state.options.silence_timeout);
    attempt->finished.Notify();
  });
  while (!attempt->finished.Wait(GetTime() + state.options.metadata_poll_period / 2)) {
    if (state.metadata.GetView()->volume->volume_epoch().epoch() != request.epoch()) {
      return absl::AbortedError("it has been deposed");
    }
  }
  return std::move(attempt->channel);
}

// Returns the frames that follow `attachment` as one range, or none.
absl::StatusOr<std::vector<TailIndex::Range>> ReceiveTail(Channel& channel, const pb::ReplicaAttachment& attachment,
                                                          const VolumeOptions& options) {
  if (attachment.tail_frame_count() == 0) return std::vector<TailIndex::Range>();
  RecordProbe("replica.received_tail");
  std::vector<TailIndex::Range> tail(1);
  std::string buffer;
  std::vector<RedoRecord> records;
  for (uint32_t index = 0; index < attachment.tail_frame_count(); ++index) {
    HEXAD_ASSIGN_OR_RETURN(const std::string_view payload, ReceiveRedoFrame(channel, options));
    Lsn end;
    for (std::string_view input = payload; !input.empty(); records.clear()) {
      HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(input));
      end = chunk.end;
      if (chunk.segment == kLogSegment) HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, buffer, records));
      std::ranges::copy(ListRecordPositions(records), std::back_inserter(tail.front().positions));
    }
    tail.front().batches.push_back(CreateBatch(payload, end, false));
  }
  return tail;
}

}  // namespace

bool HasEveryRecord(const pb::VolumeEpoch& volume_epoch, Lsn position, const std::vector<Lsn>& segment_lsns) {
  return !IsVoid(volume_epoch, position) &&
         std::ranges::all_of(segment_lsns, [position](Lsn lsn) { return lsn <= position; });
}

void RestartIfPositionIsVoid(VolumeState& state, const pb::VolumeEpoch& volume_epoch) {
  const Lsn position = state.commit_lsn.GetLsn();
  if (!IsVoid(volume_epoch, position) || !state.environment.IsAutomaticRestartEnabled()) return;
  RecordProbe("replica.void_position");
  SendLostCommitLsn(state, volume_epoch);
  state.environment.RestartProcess(
      fmt::format("a recovery has discarded LSN {}, which this server has shown", position));
}

void RedoFollower::Run() {
  absl::Status last_failure;
  while (!is_stopped_) {
    const std::shared_ptr<const ObservedView> view = state_.metadata.GetView();
    const bool is_open = view->volume.has_value() && view->volume->volume_epoch().epoch() != 0 &&
                         GetOpenedLsn(view->volume->volume_epoch()).GetEpoch() == view->volume->volume_epoch().epoch();
    if (is_open && view->volume->writer() != state_.options.name) {
      const absl::Status status = FollowWriter(*view->volume);
      if (is_attached_) detachment_time_ = GetTime();
      is_attached_ = false;
      backlog_.NotifyDurability();
      if (!is_stopped_ && std::exchange(last_failure, status) != status) {
        spdlog::warn("not following writer {}: {}", view->volume->writer(), GetMessage(status));
      }
      if (absl::IsUnavailable(status)) CheckForWriterExit(*view->volume);
    }
    state_.metadata.WaitForView(GetTime() + state_.options.metadata_poll_period);
  }
}

// A server that has never attached leaves the claim to those with a cache, or to the preferred one after a cold start.
void RedoFollower::CheckForWriterExit(const pb::VolumeRecord& volume) {
  const Epoch epoch = volume.volume_epoch().epoch();
  if (GetLastCommitTime() == TimePoint() || exited_writer_epoch_ == epoch || !HasWriterExited(state_, volume)) return;
  RecordProbe("replica.saw_writer_exit");
  spdlog::warn("writer {} has exited", volume.writer());
  exited_writer_epoch_ = epoch;
  state_.metadata.RequestRefresh();
}

void RedoFollower::Stop() {
  is_stopped_ = true;
  const std::scoped_lock lock(delivery_mutex_);
}

absl::Status RedoFollower::ApplyTail(std::string_view chunks, const pb::Cut& cut) {
  const Lsn last_lsn = Lsn::FromValue(cut.last_lsn());
  const std::scoped_lock lock(delivery_mutex_);
  std::string().swap(incomplete_chunks_);
  if (!chunks.empty()) {
    HEXAD_RETURN_IF_ERROR(ApplyFrame({.durable_lsn = last_lsn, .chunks = chunks}));
    RecordProbe("recovery.applied_tail");
  }
  return CrossCut(last_lsn, Lsn(cut.opened_epoch(), 0));
}

std::optional<Duration> RedoFollower::GetDetachedDuration() const {
  if (is_attached_ || is_stopped_) return std::nullopt;
  return GetTime() - detachment_time_.load();
}

bool RedoFollower::HasColdCache() const { return GetTime() < cold_cache_deadline_.load(); }

absl::Status RedoFollower::FollowWriter(const pb::VolumeRecord& volume) {
  const VolumeOptions& options = state_.options;
  pb::OpenRedoStream request;
  request.set_epoch(volume.volume_epoch().epoch());
  request.set_replica(options.name);
  request.set_position(state_.commit_lsn.GetLsn().GetValue());
  request.set_site(options.site);
  if (options.forwards_redo) request.set_forwarder_address(options.peer_address);
  request.set_accepts_source(options.forwards_redo);
  const auto attachment = std::make_shared<Attachment>();
  HEXAD_ASSIGN_OR_RETURN(attachment->writer, ConnectToWriter(state_, volume.writer_address(), request));
  pb::ReplicaAttachment reply;
  HEXAD_RETURN_IF_ERROR(attachment->writer->ReceiveMessage(reply, GetTime() + options.silence_timeout));
  HEXAD_ASSIGN_OR_RETURN(std::vector<TailIndex::Range> tail, ReceiveTail(*attachment->writer, reply, options));
  HEXAD_RETURN_IF_ERROR(Attach(reply, std::move(tail)));
  attachment->prefetcher = std::make_shared<LogPrefetcher>(
      state_, request.epoch(), [&wakeup = attachment->reporter_wakeup] { wakeup.Notify(); });
  RunConcurrently(2, 2, [&](size_t index) {
    attachment->Fail(index == 0 ? SendReports(*attachment, request.epoch()) : ReceiveFromWriter(attachment));
  });
  // A forwarder's frame may still be being applied.
  const std::scoped_lock lock(delivery_mutex_);
  return attachment->status;
}

void RedoFollower::Attachment::Fail(const absl::Status& cause) {
  status.Update(cause);
  writer->Close();
  LeaveForwarder();
  prefetcher->Stop();
  reporter_wakeup.Notify();
}

void RedoFollower::Attachment::LeaveForwarder() {
  ++source_number;
  if (forwarder != nullptr) std::exchange(forwarder, nullptr)->Close();
}

// Reports continue while no frame arrives, because they are how the writer learns that this replica is starved.
absl::Status RedoFollower::SendReports(Attachment& attachment, Epoch epoch) {
  const VolumeOptions& options = state_.options;
  while (attachment.status.ok()) {
    const TimePoint now = GetTime();
    const Lsn position = state_.commit_lsn.GetLsn();
    const Lsn previous_position = std::exchange(attachment.previous_position, Lsn());
    pb::ReplicaReport report;
    report.set_position(position.GetValue());
    report.set_previous_position((previous_position == Lsn() ? position : previous_position).GetValue());
    const SnapshotList snapshots = listener_.ListSnapshots();
    report.set_snapshot_bound(snapshots.bound.GetValue());
    for (const Lsn lsn : snapshots.lsns) report.add_snapshots(lsn.GetValue());
    report.set_is_busy(std::exchange(attachment.apply_duration, {}) > (now - attachment.report_time) / 2);
    report.set_is_receiving_transaction(now - attachment.incomplete_frame_time <= options.max_forwarding_lag);
    attachment.report_time = now;
    HEXAD_RETURN_IF_ERROR(attachment.writer->SendMessage(report, now + options.silence_timeout));
    if (state_.metadata.GetView()->volume->volume_epoch().epoch() != epoch) {
      return absl::AbortedError("it has been deposed");
    }
    HEXAD_RETURN_IF_ERROR(ReportPrefetchedRanges(attachment, now + options.max_forwarding_lag / 2));
  }
  return attachment.status;
}

absl::Status RedoFollower::ReportPrefetchedRanges(Attachment& attachment, TimePoint deadline) const {
  while (attachment.status.ok() && !std::exchange(attachment.is_report_due, false) && GetTime() < deadline) {
    const pb::PrefetchedRange& range = attachment.prefetcher->GetRange();
    if (std::exchange(attachment.reported_prefetch_end, range.end_lsn()) == range.end_lsn()) {
      attachment.reporter_wakeup.Wait(deadline);
      continue;
    }
    pb::ReplicaReport report;
    *report.mutable_prefetched_range() = range;
    HEXAD_RETURN_IF_ERROR(attachment.writer->SendMessage(report, GetTime() + state_.options.silence_timeout));
  }
  return absl::OkStatus();
}

absl::Status RedoFollower::ReceiveFromWriter(const std::shared_ptr<Attachment>& attachment) {
  while (true) {
    HEXAD_ASSIGN_OR_RETURN(std::string_view payload, ReceiveRedoFrame(*attachment->writer, state_.options));
    if (!ConsumeControlHeader(payload)) {
      HEXAD_RETURN_IF_ERROR(HandleFrame(*attachment, attachment->source_number, payload));
      continue;
    }
    pb::RedoSource source;
    HEXAD_RETURN_IF_ERROR(ParseMessage(payload, source));
    if (!is_stopped_) {
      backlog_.SetDistributedLsn(source.distributed_lsn() == 0 ? Lsn::GetMax()
                                                               : Lsn::FromValue(source.distributed_lsn()));
    }
    if (attachment->status.ok()) attachment->prefetcher->SetSource(source.prefetch_source());
    if (source.forwarder_address() == attachment->forwarder_address) continue;
    const std::scoped_lock lock(delivery_mutex_);
    HEXAD_RETURN_IF_ERROR(attachment->status);
    attachment->LeaveForwarder();
    attachment->forwarder_address = source.forwarder_address();
    std::string().swap(incomplete_chunks_);
    spdlog::info("receiving redo from {}",
                 source.forwarder_address().empty() ? "the writer" : source.forwarder_address());
    if (source.forwarder_address().empty()) continue;
    RecordProbe("replica.forwarded");
    Spawn(
        [this, attachment, source_number = attachment->source_number] { FollowForwarder(*attachment, source_number); });
  }
}

// A failure is not reported: if it lasts while there is redo, the writer sees the lag and names another source.
void RedoFollower::FollowForwarder(Attachment& attachment, uint64_t source_number) {
  const VolumeOptions& options = state_.options;
  Backoff backoff(state_.environment,
                  {.initial_delay = options.max_forwarding_lag / 8, .max_delay = options.silence_timeout});
  for (; attachment.source_number == source_number; backoff.SleepBeforeRetry()) {
    pb::OpenForwardedStream request;
    request.set_position(state_.commit_lsn.GetLsn().GetValue());
    const std::string address = attachment.forwarder_address;
    const absl::StatusOr<std::unique_ptr<Channel>> channel =
        OpenStream(state_.environment.GetNetwork(), address, request, GetTime() + options.silence_timeout);
    if (channel.ok() && attachment.source_number == source_number)
      ReceiveFromForwarder(attachment, source_number, **channel);
  }
}

void RedoFollower::ReceiveFromForwarder(Attachment& attachment, uint64_t source_number, Channel& channel) {
  attachment.forwarder = &channel;
  // The stream repeats the part of a transaction that the previous one delivered.
  std::string().swap(incomplete_chunks_);
  while (attachment.source_number == source_number) {
    const absl::StatusOr<std::string_view> payload = ReceiveRedoFrame(channel, state_.options);
    if (!payload.ok()) break;
    if (const absl::Status status = HandleFrame(attachment, source_number, *payload); !status.ok())
      attachment.Fail(status);
  }
  if (attachment.forwarder == &channel) attachment.forwarder = nullptr;
}

absl::Status RedoFollower::HandleFrame(Attachment& attachment, uint64_t source_number, std::string_view payload) {
  HEXAD_ASSIGN_OR_RETURN(AppendFrame frame, ParseAppendFrame(payload));
  const std::scoped_lock lock(delivery_mutex_);
  if (is_stopped_) return absl::CancelledError("stopped");
  if (attachment.source_number != source_number) return absl::OkStatus();
  if (!attachment.status.ok()) return attachment.status;
  const TimePoint start_time = GetTime();
  const Lsn old_position = state_.commit_lsn.GetLsn();
  HEXAD_ASSIGN_OR_RETURN(frame.chunks, attachment.prefetcher->ResolveReferences(frame.chunks));
  HEXAD_RETURN_IF_ERROR(ApplyFrame(frame));
  // At an epoch's start, that field may be a cut instead.
  if (frame.durable_lsn.GetCounter() != 0) state_.tail_index.RaiseReadableLsn(frame.min_read_point);
  const TimePoint now = GetTime();
  attachment.apply_duration += now - start_time;
  if (!frame.chunks.empty() && !incomplete_chunks_.empty()) attachment.incomplete_frame_time = now;
  if (now - attachment.report_time >= kMinReportInterval) {
    attachment.previous_position = old_position;
    attachment.is_report_due = true;
    attachment.reporter_wakeup.Notify();
    // A stream that always has a further frame would otherwise delay the report indefinitely.
    Yield();
  }
  return absl::OkStatus();
}

absl::Status RedoFollower::ForwardRedo(const pb::OpenForwardedStream& request, Channel& channel) {
  ++forwarded_stream_count_;
  // The writer has paced the frames already.
  absl::Status status = backlog_.SendRedo(channel, Lsn::FromValue(request.position()), Duration::zero(),
                                          [this] { return !IsAttached(); });
  --forwarded_stream_count_;
  return status;
}

absl::Status RedoFollower::Attach(const pb::ReplicaAttachment& attachment, std::vector<TailIndex::Range> tail) {
  const std::scoped_lock lock(delivery_mutex_);
  if (is_stopped_) return absl::CancelledError("stopped");
  const Lsn old_position = state_.commit_lsn.GetLsn();
  const Lsn position = Lsn::FromValue(attachment.position());
  if (position < old_position) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "it is at LSN {}, behind {}", position, old_position);
  }
  std::vector<Lsn> segment_lsns(attachment.segment_lsns().size());
  std::ranges::transform(attachment.segment_lsns(), segment_lsns.begin(), &Lsn::FromValue);
  const std::shared_ptr<const ObservedView> view = state_.metadata.GetView();
  RestartIfPositionIsVoid(state_, view->volume->volume_epoch());
  const bool has_tail_records =
      tail.empty() || tail.back().batches.back()->end <= old_position || IsBugInjected("contiguous_below_log_end");
  const bool is_contiguous =
      position == old_position ||
      (has_tail_records && HasEveryRecord(view->volume->volume_epoch(), old_position, segment_lsns));
  RecordProbe(is_contiguous ? "replica.resumed" : "replica.skipped");
  if (!is_contiguous && old_position != Lsn()) {
    spdlog::warn("dropping the cache: the writer no longer has the redo after LSN {}", old_position);
    cold_cache_deadline_ = GetTime() + kMaxBacklogAge;
  }
  std::string().swap(incomplete_chunks_);
  state_.segment_positions.MergePositions(view->volume->volume_epoch(), segment_lsns);
  if (position != old_position) {
    state_.tail_index.ReplaceRanges(Lsn::FromValue(attachment.readable_lsn()), std::move(tail));
  }
  backlog_.ContinueAt(position);
  state_.commit_lsn.Raise(position);
  listener_.HandleAttachment(position, is_contiguous);
  if (last_commit_time_.load() == TimePoint()) last_commit_time_ = GetTime();
  is_attached_ = true;
  spdlog::info("following the writer from LSN {}", position);
  return absl::OkStatus();
}

absl::Status RedoFollower::ApplyFrame(const AppendFrame& frame) {
  const Lsn old_position = state_.commit_lsn.GetLsn();
  std::string_view input = frame.chunks;
  if (frame.durable_lsn <= old_position) {
    incomplete_chunks_.append(input);
    return absl::OkStatus();
  }
  if (frame.durable_lsn.GetCounter() == 0) return CrossCut(frame.min_read_point, frame.durable_lsn);
  if (!incomplete_chunks_.empty()) input = incomplete_chunks_.append(input);

  records_.clear();
  std::vector<BatchPointer> batches;
  std::string_view unretained = input;
  Lsn last_chunk_end;
  // Of the last log batch, or else `old_position`.
  Lsn log_end = old_position;
  for (size_t buffer_count = 0; !input.empty();) {
    std::string_view rest = input;
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(rest));
    if (chunk.end > frame.durable_lsn) break;
    // A large transaction is retained in parts that each fit a frame.
    if (chunk.end != last_chunk_end && unretained.size() - input.size() >= state_.options.max_batch_bytes) {
      batches.push_back(CreateBatch(unretained.substr(0, unretained.size() - input.size()), last_chunk_end, false));
      unretained = input;
    }
    last_chunk_end = chunk.end;
    input = rest;
    // A source's first frame may start before this replica's position.
    if (chunk.end <= old_position) {
      unretained = input;
      continue;
    }
    if (chunk.segment == kSealTimeSegment) continue;
    if (buffer_count == decompression_buffers_.size()) decompression_buffers_.emplace_back();
    const auto first_index = std::ssize(records_);
    HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, decompression_buffers_[buffer_count], records_));
    if (chunk.decompressed_bytes != 0) ++buffer_count;
    if (chunk.segment == kLogSegment) {
      log_end = chunk.end;
      continue;
    }
    // A successor catches up from the data segments, whose chunks span log batches.
    if (chunk.first <= log_end) {
      RecordProbe("replica.skipped_part_of_chunk");
      const auto first = records_.begin() + first_index;
      records_.erase(first, std::ranges::upper_bound(first, records_.end(), log_end, {}, &RedoRecord::lsn));
    }
    state_.segment_positions.RaisePositions(std::span(&chunk, 1), chunk.end);
  }
  if (old_position + records_.size() != frame.durable_lsn) {
    return MakeError(absl::StatusCode::kDataLoss, "{} records do not lead from LSN {} to {}", records_.size(),
                     old_position, frame.durable_lsn);
  }
  batches.push_back(CreateBatch(unretained.substr(0, unretained.size() - input.size()), frame.durable_lsn, true));
  for (const BatchPointer& batch : batches) backlog_.AddBatch(batch);
  if (log_end != old_position) {
    state_.tail_index.AddRange({{batches.begin(), batches.end()}, ListRecordPositions(records_)});
  }
  state_.commit_lsn.Raise(frame.durable_lsn);
  backlog_.NotifyDurability();
  // The frame is forwarded first, so that each hop adds no time for applying it to the lag.
  if (forwarded_stream_count_ > 0) Yield();
  if (IsBugInjected("skip_missed_redo") && is_stopped_) records_.clear();
  listener_.HandleRedo(records_, frame.durable_lsn);
  last_commit_time_ = GetTime();

  std::string(input).swap(incomplete_chunks_);
  if (records_.size() > kMaxRetainedRecordCount) {
    std::vector<RedoRecord>().swap(records_);
    decompression_buffers_.clear();
  }
  return absl::OkStatus();
}

absl::Status RedoFollower::CrossCut(Lsn cut, Lsn opened_lsn) {
  if (const Lsn position = state_.commit_lsn.GetLsn(); position != cut) {
    return MakeError(absl::StatusCode::kDataLoss, "epoch {} follows LSN {}, and this server is at {}",
                     opened_lsn.GetEpoch(), cut, position);
  }
  RecordProbe("replica.crossed_cut");
  std::string().swap(incomplete_chunks_);
  RecordCrossedCut(cut, opened_lsn.GetEpoch());
  backlog_.AddCut(opened_lsn);
  state_.commit_lsn.Raise(opened_lsn);
  backlog_.NotifyDurability();
  listener_.HandleRedo({}, opened_lsn);
  return absl::OkStatus();
}

void RedoFollower::RecordCrossedCut(Lsn last_lsn, Epoch opened_epoch) {
  const std::scoped_lock lock(crossed_cuts_mutex_);
  pb::Cut& cut = *crossed_cuts_.add_cuts();
  cut.set_opened_epoch(opened_epoch);
  cut.set_last_lsn(last_lsn.GetValue());
  if (std::cmp_greater(crossed_cuts_.cuts_size(), state_.options.max_cut_count)) {
    crossed_cuts_.mutable_cuts()->DeleteSubrange(0, 1);
  }
}

bool RedoFollower::IsVoidByCrossedCut(Lsn lsn) const {
  const std::scoped_lock lock(crossed_cuts_mutex_);
  return IsVoid(crossed_cuts_, lsn);
}

}  // namespace hexad::volume
