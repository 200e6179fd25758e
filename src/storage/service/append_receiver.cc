#include "storage/service/append_receiver.h"

#include <algorithm>

#include "protocol/append_frame.h"
#include "protocol/chunk_stream.h"
#include "protocol/log_segment.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

constexpr Duration kArrivalReportPeriod = 100ms;
constexpr Duration kInheritedChunkPollPeriod = 100ms;

bool IgnoresFence(const CopyStore& store) {
  return IsBugInjected("skip_fence") || (IsBugInjected("log_not_fenced") && store.GetCopies().contains(kLogSegment));
}

// True if a recovery has kept the record at `lsn` in the log segment, so that the new writer distributes it.
bool IsInherited(const pb::VolumeEpoch& volume_epoch, Lsn lsn) {
  return UsesLogSegment(volume_epoch) && lsn > GetLogStartLsn(volume_epoch) && lsn.GetEpoch() < volume_epoch.epoch() &&
         !IsBugInjected("gossip_for_inherited_chunks");
}

// Before VDL reaches such a record, every copy in the cluster would ask all of its peers for a chunk that none has.
void RequestRecordsOnceDistributed(CopyStore& store, Gossip& gossip, std::vector<std::pair<CopyPointer, Lsn>> targets) {
  const EpochState& epochs = store.GetEpochs();
  for (const Epoch epoch = epochs.GetEpoch(); !targets.empty() && epochs.GetEpoch() == epoch;) {
    std::erase_if(targets, [&](const auto& target) {
      const auto& [copy, lsn] = target;
      if (!copy->IsUsable() || copy->chain.GetTail() >= lsn) return true;
      if (lsn > epochs.GetDurableLsn()) return false;
      gossip.RequestRecords(copy, lsn);
      return true;
    });
    Sleep(kInheritedChunkPollPeriod);
  }
}

}  // namespace

AppendReceiver::AppendReceiver(CopyStore& store, const StorageOptions& options, const Materializer& materializer,
                               Gossip& gossip, MembershipFollower& memberships, LogDistributor& distributor,
                               Channel& channel)
    : store_(store),
      options_(options),
      materializer_(materializer),
      gossip_(gossip),
      memberships_(memberships),
      distributor_(distributor),
      channel_(channel),
      ingester_(store, materializer, gossip, memberships) {}

absl::Status AppendReceiver::Serve(const pb::OpenAppendStream& request) {
  epoch_ = request.volume_epoch().epoch();
  store_.GetEpochs().EnterEpoch(request.volume_epoch());
  pb::VolumeRecord volume = store_.GetManifests().GetManifest().stored_metadata().volume();
  volume.set_engine_name(request.engine_name());
  if (volume.volume_id() != 0) store_.StoreVolumeRecord(volume);
  gossip_.ResetIdleTime();
  // The first reply makes the node reachable (I12), which it must not become while its disk is stalled.
  Wal& wal = store_.GetWal();
  if (!wal.WaitUntilDurable(wal.GetAppendPosition(), GetTime() + options_.reply_timeout)) {
    return absl::DeadlineExceededError("a WAL write did not complete within reply_timeout");
  }

  absl::Status receive_status;
  Event receiver_finished;
  Spawn([&] {
    receive_status = ReceiveFrames();
    is_receiving_ = false;
    store_.NotifyChange();
    receiver_finished.Notify();
  });
  const absl::Status send_status = SendReplies();
  channel_.Close();
  receiver_finished.Wait();
  if (subscription_ != nullptr) subscription_->End();
  return send_status.ok() ? receive_status : send_status;
}

absl::Status AppendReceiver::ReceiveFrames() {
  while (true) {
    store_.GetWal().WaitForBufferSpace();
    HEXAD_RETURN_IF_ERROR(WaitForFrame());
    HEXAD_ASSIGN_OR_RETURN(const std::string_view payload, channel_.ReceiveFrame(kNoDeadline));
    ingester_.WaitForOverloadToEnd();
    // Nothing suspends between this check and the append, so a fence cannot come between them (I8).
    if (store_.GetEpochs().GetEpoch() != epoch_ && !IgnoresFence(store_)) {
      RecordProbe("storage.frame_fenced");
      continue;
    }
    HEXAD_RETURN_IF_ERROR(ProcessFrame(payload));
  }
}

absl::Status AppendReceiver::WaitForFrame() {
  TimePoint report_time = kNoDeadline;
  while (!channel_.HasBufferedFrame()) {
    HEXAD_RETURN_IF_ERROR(channel_.ReceiveBytes(kNoDeadline));
    if (channel_.HasBufferedFrame()) break;
    const TimePoint now = GetTime();
    report_time = std::min(report_time, now + kArrivalReportPeriod);
    // A node whose disk is stalled must stay silent (I12).
    if (now < report_time || !pending_frames_.empty()) continue;
    report_time = now + kArrivalReportPeriod;
    is_frame_arriving_ = true;
    store_.NotifyChange();
  }
  return absl::OkStatus();
}

absl::Status AppendReceiver::ProcessFrame(std::string_view payload) {
  const Wal& wal = store_.GetWal();
  const TimePoint receive_time = GetTime();
  const WalPosition old_position = wal.GetAppendPosition();
  HEXAD_RETURN_IF_ERROR(ConsumeControlHeader(payload)        ? ProcessTargets(payload)
                        : ConsumeDistributionHeader(payload) ? ProcessDistributionControl(payload)
                                                             : ProcessChunks(payload));
  const WalPosition position = wal.GetAppendPosition();
  pending_frames_.push_back({position, position == old_position ? std::nullopt : std::optional(receive_time)});
  if (position == wal.GetDurablePosition()) store_.NotifyChange();
  return absl::OkStatus();
}

// The stream is from an open writer in the node's epoch, which the caller has checked.
absl::Status AppendReceiver::ProcessTargets(std::string_view payload) {
  pb::VerificationTargets targets;
  HEXAD_RETURN_IF_ERROR(ParseMessage(payload, targets));
  std::vector<std::pair<CopyPointer, Lsn>> inherited_targets;
  for (const pb::VerificationTargets::Target& target : targets.targets()) {
    const CopyPointer copy = store_.FindCopy(target.segment(), target.copy_id());
    if (copy == nullptr || !copy->IsUsable()) continue;
    const Lsn pgcl = Lsn::FromValue(target.pgcl());
    // A writer with an older membership may yet commit a record that step 4 of a change has counted this copy for.
    if (copy->membership_epoch <= target.membership_epoch()) copy->state.AddTarget(pgcl);
    // A copy that has missed only the tail of an idle segment has no hole to notice.
    if (copy->segment != kLogSegment && IsInherited(store_.GetEpochs().GetVolumeEpoch(), pgcl)) {
      inherited_targets.emplace_back(copy, pgcl);
    } else {
      gossip_.RequestRecords(copy, pgcl);
    }
  }
  if (!inherited_targets.empty()) {
    Spawn([&store = store_, &gossip = gossip_, targets = std::move(inherited_targets)] {
      RequestRecordsOnceDistributed(store, gossip, targets);
    });
  }
  store_.AdvanceScls(store_.GetWal().GetDurablePosition());
  return absl::OkStatus();
}

absl::Status AppendReceiver::ProcessChunks(std::string_view payload) {
  HEXAD_ASSIGN_OR_RETURN(const AppendFrame frame, ParseAppendFrame(payload));
  store_.GetEpochs().AdvanceReadPoints(frame.durable_lsn, frame.min_read_point, frame.pinned_snapshots);
  distributor_.GetForwarder().ForwardBatches(epoch_, LogForwarder::Sender::kWriter, frame.chunks);
  distributor_.AddLogBatches(frame.chunks);
  return ingester_.IngestChunks(frame.chunks);
}

absl::Status AppendReceiver::ProcessDistributionControl(std::string_view payload) {
  pb::DistributionControl control;
  HEXAD_RETURN_IF_ERROR(ParseMessage(payload, control));
  if (control.released_lsn() != 0) distributor_.ReleaseBatches(Lsn::FromValue(control.released_lsn()));
  if (control.subscription_id() == 0) return absl::OkStatus();
  if (subscription_ != nullptr) std::exchange(subscription_, nullptr)->End();
  if (control.distributor_name().empty()) return absl::OkStatus();
  subscription_ = std::make_shared<ChunkSubscription>(store_, ingester_, distributor_, epoch_, std::move(control));
  subscription_->Start();
  return absl::OkStatus();
}

absl::Status AppendReceiver::SendReplies() {
  pb::AppendReply reply;
  for (bool is_first = true; is_receiving_;) {
    store_.GetEpochs().WaitUntilEpochIsDurable();
    reply.Clear();
    if (is_first) {
      reply.set_node_name(options_.name);
      reply.set_incarnation(store_.GetIncarnation());
    }
    if (!BuildReply(reply) && !is_first) {
      if (is_receiving_) store_.WaitForChange();
      continue;
    }
    if (const Duration delay = materializer_.GetAcknowledgementDelay(); delay > 0ns && !is_first) {
      RecordProbe("storage.acknowledgement_delayed");
      Sleep(delay);
    }
    is_first = false;
    HEXAD_RETURN_IF_ERROR(channel_.SendMessage(reply, GetTime() + options_.reply_timeout));
    if (reply.epoch() != epoch_) break;
  }
  return absl::OkStatus();
}

bool AppendReceiver::BuildReply(pb::AppendReply& reply) {
  reply.set_epoch(IgnoresFence(store_) ? epoch_ : store_.GetEpochs().GetEpoch());
  if (reply.epoch() != epoch_) return true;

  const uint64_t old_frame_count = frame_count_;
  while (!pending_frames_.empty() && pending_frames_.front().position <= store_.GetWal().GetDurablePosition()) {
    if (const std::optional<TimePoint> receive_time = pending_frames_.front().receive_time) {
      store_.GetAppendLatencies().RecordLatency(GetTime() - *receive_time);
    }
    pending_frames_.pop_front();
    ++frame_count_;
  }
  reply.set_frame_count(frame_count_);
  reply.set_is_frame_arriving(std::exchange(is_frame_arriving_, false));
  reply.set_held_percent(materializer_.GetHeldPercent());
  reply.set_requests_pin(materializer_.ShouldRequestPin());
  reply.set_space_level(store_.GetDiskSpace().GetLevel());
  if (const std::optional<uint64_t> byte_count = store_.GetDiskSpace().GetRedoSpaceBytes())
    reply.set_redo_space_bytes(*byte_count);
  if (const pb::HeldSpaceLevels& levels = materializer_.GetHeldSpaceLevels(); levels.projected() != levels.released()) {
    *reply.mutable_held_space_levels() = levels;
  }

  reported_copies_.resize(store_.GetCopies().size());
  auto reported = reported_copies_.begin();
  for (const auto& [segment, copy] : store_.GetCopies()) {
    const CopySummary summary{copy->id, copy->membership_epoch, copy->chain.GetScl(), copy->state.GetReportedState()};
    if (std::exchange(*reported++, summary) != summary) copy->GetStatus(*reply.add_copies());
    if (IsBugInjected("log_acknowledges_past_hole") && segment == kLogSegment && copy->chain.GetHoleEnd()) {
      pb::CopyStatus& status = *reply.add_copies();
      copy->GetStatus(status);
      status.set_scl((*copy->chain.GetHoleEnd() + 1000).GetValue());
    }
    if (copy->state.NeedsTarget()) reply.set_needs_targets(true);
  }
  if (subscription_ != nullptr) {
    const metadata::Revision revision = memberships_.GetRevision();
    if (std::exchange(subscribed_revision_, revision) != revision) subscription_->RefreshSegments();
    if (subscription_->FillReply(reply)) return true;
  }
  return frame_count_ > old_frame_count || !reply.copies().empty() || reply.is_frame_arriving();
}

}  // namespace hexad::storage
