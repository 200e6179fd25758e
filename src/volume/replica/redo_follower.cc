#include "volume/replica/redo_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/chunk.h"
#include "protocol/cuts.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "volume/failover/writer_exit.h"

namespace hexad::volume {
namespace {

constexpr Duration kReportInterval = 10ms;
// Buffers are released after a delivery of more records than this.
constexpr size_t kMaxRetainedRecordCount = size_t{1} << 16;

}  // namespace

bool HasEveryRecord(const pb::VolumeEpoch& volume_epoch, Lsn position, const std::vector<Lsn>& segment_lsns) {
  return !IsVoid(volume_epoch, position) &&
         std::ranges::all_of(segment_lsns, [position](Lsn lsn) { return lsn <= position; });
}

void RedoFollower::Run() {
  absl::Status last_failure;
  while (!is_stopped_) {
    const std::shared_ptr<const ObservedView> view = state_.metadata.GetView();
    const bool is_open = view->volume.has_value() && view->volume->volume_epoch().epoch() != 0 &&
                         GetOpenedLsn(view->volume->volume_epoch()).GetEpoch() == view->volume->volume_epoch().epoch();
    if (is_open && view->volume->writer() != state_.options.name) {
      const absl::Status status = FollowWriter(*view->volume);
      backlog_.Close();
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

absl::Status RedoFollower::FollowWriter(const pb::VolumeRecord& volume) {
  const VolumeOptions& options = state_.options;
  pb::OpenRedoStream request;
  request.set_epoch(volume.volume_epoch().epoch());
  request.set_replica(options.name);
  request.set_position(state_.durable_lsn.GetLsn().GetValue());
  request.set_site(options.site);
  if (options.forwards_redo) request.set_forwarder_address(options.peer_address);
  request.set_accepts_forwarder(options.forwards_redo && !std::exchange(has_forwarder_failed_, false));
  Network& network = state_.environment.GetNetwork();
  HEXAD_ASSIGN_OR_RETURN(const std::unique_ptr<Channel> writer,
                         OpenStream(network, volume.writer_address(), request, GetTime() + options.silence_timeout));
  pb::ReplicaAttachment attachment;
  HEXAD_RETURN_IF_ERROR(writer->ReceiveMessage(attachment, GetTime() + options.silence_timeout));
  is_forwarded_ = !attachment.forwarder_address().empty();
  HEXAD_RETURN_IF_ERROR(Attach(attachment));
  if (!is_forwarded_) return ApplyFrames(*writer, *writer, request.epoch());

  RecordProbe("replica.forwarded");
  pb::OpenForwardedStream forwarder_request;
  forwarder_request.set_position(attachment.position());
  const absl::StatusOr<std::unique_ptr<Channel>> forwarder =
      OpenStream(network, attachment.forwarder_address(), forwarder_request, GetTime() + options.silence_timeout);
  absl::Status status = forwarder.ok() ? ApplyFrames(**forwarder, *writer, request.epoch()) : forwarder.status();
  has_forwarder_failed_ = true;
  return status;
}

absl::Status RedoFollower::ApplyFrames(Channel& source, Channel& writer, Epoch epoch) {
  const Duration timeout = state_.options.silence_timeout;
  Lsn previous_position = state_.durable_lsn.GetLsn();
  for (TimePoint report_time = GetTime();;) {
    if (GetTime() >= report_time) {
      pb::ReplicaReport report;
      report.set_position(state_.durable_lsn.GetLsn().GetValue());
      report.set_previous_position(previous_position.GetValue());
      report.set_oldest_snapshot(listener_.GetOldestSnapshot().GetValue());
      HEXAD_RETURN_IF_ERROR(writer.SendMessage(report, GetTime() + timeout));
      report_time = GetTime() + kReportInterval;
      if (state_.metadata.GetView()->volume->volume_epoch().epoch() != epoch) {
        return absl::AbortedError("it has been deposed");
      }
    }
    HEXAD_ASSIGN_OR_RETURN(const std::string_view payload, source.ReceiveFrame(GetTime() + timeout));
    HEXAD_ASSIGN_OR_RETURN(const AppendFrame frame, ParseAppendFrame(payload));
    previous_position = state_.durable_lsn.GetLsn();
    HEXAD_RETURN_IF_ERROR(ApplyFrame(frame));
  }
}

absl::Status RedoFollower::ForwardRedo(const pb::OpenForwardedStream& request, Channel& channel) {
  // The writer may name a forwarder from a connection that it does not yet know to be dead. Two replicas that forwarded
  // to each other would exchange heartbeats indefinitely.
  if (is_forwarded_) return absl::UnavailableError("this server receives its redo from a forwarder");
  return backlog_.SendRedo(channel, Lsn::FromValue(request.position()));
}

absl::Status RedoFollower::Attach(const pb::ReplicaAttachment& attachment) {
  const std::scoped_lock lock(delivery_mutex_);
  if (is_stopped_) return absl::CancelledError("stopped");
  const Lsn old_position = state_.durable_lsn.GetLsn();
  const Lsn position = Lsn::FromValue(attachment.position());
  if (position < old_position) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "it is at LSN {}, behind {}", position, old_position);
  }
  std::vector<Lsn> segment_lsns(attachment.segment_lsns().size());
  std::ranges::transform(attachment.segment_lsns(), segment_lsns.begin(), &Lsn::FromValue);
  const bool is_contiguous =
      position == old_position ||
      HasEveryRecord(state_.metadata.GetView()->volume->volume_epoch(), old_position, segment_lsns);
  RecordProbe(is_contiguous ? "replica.resumed" : "replica.skipped");
  std::string().swap(incomplete_chunks_);
  state_.segment_positions.SetPositions(std::move(segment_lsns));
  backlog_.Open(position);
  state_.durable_lsn.Raise(position);
  listener_.HandleAttachment(position, is_contiguous);
  if (last_commit_time_.load() == TimePoint()) last_commit_time_ = GetTime();
  spdlog::info("following the writer from LSN {}", position);
  return absl::OkStatus();
}

absl::Status RedoFollower::ApplyFrame(const AppendFrame& frame) {
  const std::scoped_lock lock(delivery_mutex_);
  if (is_stopped_) return absl::CancelledError("stopped");
  const Lsn old_position = state_.durable_lsn.GetLsn();
  std::string_view input = frame.chunks;
  if (frame.durable_lsn <= old_position) {
    incomplete_chunks_.append(input);
    return absl::OkStatus();
  }
  if (!incomplete_chunks_.empty()) input = incomplete_chunks_.append(input);

  records_.clear();
  std::string_view unretained = input;
  Lsn last_chunk_end;
  for (size_t buffer_count = 0; !input.empty();) {
    std::string_view rest = input;
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(rest));
    if (chunk.end > frame.durable_lsn) break;
    // A large transaction is retained in parts that each fit a frame.
    if (chunk.end != last_chunk_end && unretained.size() - input.size() >= state_.options.max_batch_bytes) {
      RetainForForwarding(unretained.substr(0, unretained.size() - input.size()), last_chunk_end, false);
      unretained = input;
    }
    last_chunk_end = chunk.end;
    input = rest;
    // A forwarder's first frame may start before this replica's position.
    if (chunk.end <= old_position) {
      unretained = input;
      continue;
    }
    if (buffer_count == decompression_buffers_.size()) decompression_buffers_.emplace_back();
    HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, decompression_buffers_[buffer_count], records_));
    if (chunk.decompressed_bytes != 0) ++buffer_count;
    state_.segment_positions.RaisePositions(std::span(&chunk, 1), chunk.end);
  }
  if (old_position + records_.size() != frame.durable_lsn) {
    return MakeError(absl::StatusCode::kDataLoss, "{} records do not lead from LSN {} to {}", records_.size(),
                     old_position, frame.durable_lsn);
  }
  RetainForForwarding(unretained.substr(0, unretained.size() - input.size()), frame.durable_lsn, true);
  state_.durable_lsn.Raise(frame.durable_lsn);
  backlog_.NotifyDurability();
  listener_.HandleRedo(records_, frame.durable_lsn);
  last_commit_time_ = GetTime();

  std::string(input).swap(incomplete_chunks_);
  if (records_.size() > kMaxRetainedRecordCount) {
    std::vector<RedoRecord>().swap(records_);
    decompression_buffers_.clear();
  }
  return absl::OkStatus();
}

void RedoFollower::RetainForForwarding(std::string_view chunks, Lsn end, bool ends_transaction) {
  if (!state_.options.forwards_redo) return;
  backlog_.AddBatch(std::make_shared<Batch>(Batch{.end = end,
                                                  .ends_transaction = ends_transaction,
                                                  .record_bytes = chunks.size(),
                                                  .encoded_chunks = std::string(chunks)}),
                    state_.options.replica_backlog_bytes);
}

}  // namespace hexad::volume
