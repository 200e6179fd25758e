#include "storage/copy/epoch_state.h"

#include <algorithm>

#include "protocol/cuts.h"
#include "protocol/encoding.h"
#include "protocol/log_segment.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/copy/divergence.h"

namespace hexad::storage {
namespace {

// Catching up has no limit while commits stand still. With a shorter gap, it would itself keep them standing still.
constexpr int kCommitGapPeriodCount = 5;

PinnedSnapshots ListPinnedSnapshots(const pb::VolumeProgress& progress) {
  PinnedSnapshots lsns;
  for (const uint64_t lsn : progress.pinned_snapshots()) lsns.push_back(Lsn::FromValue(lsn));
  return lsns;
}

}  // namespace

EpochState::EpochState(CopySet& copies, Wal& wal, const pb::VolumeProgress& progress)
    : copies_(copies),
      wal_(wal),
      volume_epoch_(progress.volume_epoch()),
      durable_lsn_(Lsn::FromValue(progress.durable_lsn())),
      min_read_point_(Lsn::FromValue(progress.min_read_point())),
      pinned_snapshots_(ListPinnedSnapshots(progress)) {
  AdoptStorageLimit(progress);
}

bool EpochState::IsVolumeCommitting() const {
  return durable_lsn_time_ > GetTime() - kCommitGapPeriodCount * copies_.GetOptions().maintenance_period;
}

pb::VolumeProgress EpochState::GetProgress() const {
  pb::VolumeProgress progress;
  *progress.mutable_volume_epoch() = volume_epoch_;
  progress.set_durable_lsn(durable_lsn_.GetValue());
  progress.set_min_read_point(min_read_point_.GetValue());
  for (const Lsn lsn : pinned_snapshots_) progress.add_pinned_snapshots(lsn.GetValue());
  progress.set_fence_number(fence_number_);
  if (storage_limit_ != Lsn::GetMax()) progress.set_storage_limit_lsn(storage_limit_.GetValue());
  return progress;
}

Lsn EpochState::GetMaterializableLsn(const SegmentCopy& copy) const {
  return copy.FindPoint(std::min({copy.chain.GetScl(), min_read_point_, storage_limit_})).lsn;
}

bool EpochState::CanStore(Lsn lsn) const { return lsn <= storage_limit_ && !IsVoid(volume_epoch_, lsn); }

void EpochState::EnterEpoch(const pb::VolumeEpoch& volume_epoch) {
  if (volume_epoch.epoch() <= GetEpoch()) return;
  if (!CanEnterEpoch(GetEpoch(), volume_epoch)) {
    // The next start retires the directory.
    copies_.GetEnvironment().RestartProcess(
        fmt::format("the node is in epoch {}, and the cuts up to epoch {} have been pruned", GetEpoch(),
                    volume_epoch.pruned_epoch()));
  }
  if (IsVoidWithoutConsent(volume_epoch, durable_lsn_)) {
    // The next start refuses the directory, and reports the loss.
    copies_.GetEnvironment().RestartProcess(
        fmt::format("epoch {} lacks acknowledged commits up to LSN {}", volume_epoch.epoch(), durable_lsn_));
  }
  ApplyEpoch(MergeCuts(volume_epoch_, volume_epoch));
  LogReadPoints();
  wal_.Append(WalEntryType::kVolumeEpoch, volume_epoch_.SerializeAsString());
  epoch_position_ = wal_.GetAppendPosition();
}

void EpochState::ApplyEpoch(const pb::VolumeEpoch& volume_epoch) {
  const bool has_missed_loss = GetEpoch() < volume_epoch.data_loss_epoch();
  volume_epoch_ = volume_epoch;
  fence_number_ = 0;
  storage_limit_ = Lsn::GetMax();
  for (const auto& [segment, copy] : copies_.GetCopies()) {
    // It has trimmed log batches that the accepted cut keeps, and that the restored data copies may lack.
    if (has_missed_loss && segment == kLogSegment && copy->IsUsable() && UsesLogSegment(volume_epoch_) &&
        copy->manifest_base.lsn > GetLogStartLsn(volume_epoch_)) {
      copy->manifest_base = {};
      copy->chain = ChunkChain();
    }
    CheckStoredPages(copies_, volume_epoch_, *copy);
    const Lsn old_tail = copy->chain.GetTail();
    copy->chain.RemoveVoidChunks([&](Lsn end) { return IsVoid(volume_epoch_, end); });
    if (copy->chain.GetTail() == old_tail) continue;
    RecordProbe("storage.chain_cut");
    AlignRedoWithChain(*copy);
  }
}

void EpochState::WaitUntilEpochIsDurable() {
  while (wal_.GetDurablePosition() < epoch_position_) wal_.WaitUntilDurable(epoch_position_);
}

void EpochState::AdvanceReadPoints(Lsn durable_lsn, Lsn min_read_point, const PinnedSnapshots& pinned_snapshots) {
  if (durable_lsn.GetEpoch() > GetEpoch()) return;
  // From a node that has missed an accepted loss of commits.
  if (durable_lsn.GetEpoch() < volume_epoch_.data_loss_epoch() && IsVoid(volume_epoch_, durable_lsn)) return;
  if (durable_lsn > durable_lsn_) {
    durable_lsn_ = durable_lsn;
    durable_lsn_time_ = GetTime();
  }
  min_read_point = std::min(min_read_point, durable_lsn);
  if (min_read_point < min_read_point_) return;
  if (std::exchange(min_read_point_, min_read_point) < min_read_point) pinned_snapshots_ = pinned_snapshots;
  std::erase_if(pinned_snapshots_, [&](Lsn lsn) { return std::ranges::count(pinned_snapshots, lsn) == 0; });
}

void EpochState::AdoptProgress(const pb::VolumeProgress& progress) {
  EnterEpoch(progress.volume_epoch());
  AdoptStorageLimit(progress);
  AdvanceReadPoints(Lsn::FromValue(progress.durable_lsn()), Lsn::FromValue(progress.min_read_point()),
                    ListPinnedSnapshots(progress));
}

// Safety does not need these. They keep the tail that recovery reads short after every node has restarted.
void EpochState::LogReadPoints() {
  std::string payload;
  AppendFixed(durable_lsn_, payload);
  AppendFixed(min_read_point_, payload);
  for (const Lsn lsn : pinned_snapshots_) AppendFixed(lsn, payload);
  wal_.Append(WalEntryType::kReadPoints, payload);
  logged_durable_lsn_ = durable_lsn_;
}

}  // namespace hexad::storage
