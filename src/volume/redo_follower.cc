#include "volume/redo_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/chunk.h"
#include "protocol/cuts.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::volume {
namespace {

constexpr Duration kReportInterval = 10ms;
// Buffers are released after a delivery of more records than this.
constexpr size_t kMaxRetainedRecordCount = size_t{1} << 16;

}  // namespace

bool HasEveryRecord(Lsn position, const std::vector<Lsn>& segment_lsns) {
  return std::ranges::all_of(segment_lsns, [position](Lsn lsn) { return lsn <= position; });
}

void RedoFollower::Run() {
  absl::Status last_failure;
  while (!is_stopped_) {
    const std::shared_ptr<const ObservedView> view = state_.metadata.GetView();
    const bool is_open = view->volume.has_value() && view->volume->volume_epoch().epoch() != 0 &&
                         GetOpenedLsn(view->volume->volume_epoch()).GetEpoch() == view->volume->volume_epoch().epoch();
    if (is_open && view->volume->writer() != state_.options.name) {
      const absl::Status status = FollowWriter(*view->volume);
      if (!is_stopped_ && std::exchange(last_failure, status) != status) {
        spdlog::warn("not following writer {}: {}", view->volume->writer(), GetMessage(status));
      }
    }
    state_.metadata.WaitForView(GetTime() + state_.options.metadata_poll_period);
  }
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
  HEXAD_ASSIGN_OR_RETURN(const std::unique_ptr<Channel> channel,
                         OpenStream(state_.environment.GetNetwork(), volume.writer_address(), request,
                                    GetTime() + options.silence_timeout));
  pb::ReplicaAttachment attachment;
  HEXAD_RETURN_IF_ERROR(channel->ReceiveMessage(attachment, GetTime() + options.silence_timeout));
  HEXAD_RETURN_IF_ERROR(Attach(attachment));

  for (TimePoint report_time = GetTime();;) {
    if (GetTime() >= report_time) {
      pb::ReplicaReport report;
      report.set_position(state_.durable_lsn.GetLsn().GetValue());
      report.set_oldest_snapshot(listener_.GetOldestSnapshot().GetValue());
      HEXAD_RETURN_IF_ERROR(channel->SendMessage(report, GetTime() + options.silence_timeout));
      report_time = GetTime() + kReportInterval;
      if (state_.metadata.GetView()->volume->volume_epoch().epoch() != request.epoch()) {
        return absl::AbortedError("it has been deposed");
      }
    }
    HEXAD_ASSIGN_OR_RETURN(const std::string_view payload, channel->ReceiveFrame(GetTime() + options.silence_timeout));
    HEXAD_ASSIGN_OR_RETURN(const AppendFrame frame, ParseAppendFrame(payload));
    HEXAD_RETURN_IF_ERROR(ApplyFrame(frame));
  }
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
  const bool is_contiguous = position == old_position || HasEveryRecord(old_position, segment_lsns);
  RecordProbe(is_contiguous ? "replica.resumed" : "replica.skipped");
  std::string().swap(incomplete_chunks_);
  state_.segment_positions.SetPositions(std::move(segment_lsns));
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
  for (size_t buffer_count = 0; !input.empty();) {
    std::string_view rest = input;
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(rest));
    if (chunk.end > frame.durable_lsn) break;
    input = rest;
    if (buffer_count == decompression_buffers_.size()) decompression_buffers_.emplace_back();
    HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, decompression_buffers_[buffer_count], records_));
    if (chunk.decompressed_bytes != 0) ++buffer_count;
    state_.segment_positions.RaisePositions(std::span(&chunk, 1), chunk.end);
  }
  if (old_position + records_.size() != frame.durable_lsn) {
    return MakeError(absl::StatusCode::kDataLoss, "{} records do not lead from LSN {} to {}", records_.size(),
                     old_position, frame.durable_lsn);
  }
  state_.durable_lsn.Raise(frame.durable_lsn);
  listener_.HandleRedo(records_, frame.durable_lsn);
  last_commit_time_ = GetTime();

  std::string(input).swap(incomplete_chunks_);
  if (records_.size() > kMaxRetainedRecordCount) {
    std::vector<RedoRecord>().swap(records_);
    decompression_buffers_.clear();
  }
  return absl::OkStatus();
}

}  // namespace hexad::volume
