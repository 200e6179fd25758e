#pragma once

#include "protocol/snapshot_list.h"
#include "storage/copy/copy_set.h"
#include "storage/wal/wal.h"

namespace hexad::storage {

// The node's volume epoch with its cuts, and the read points. It belongs to the main loop.
class EpochState {
 public:
  EpochState(CopySet& copies, Wal& wal, const pb::VolumeProgress& progress);

  [[nodiscard]] Epoch GetEpoch() const { return volume_epoch_.epoch(); }
  [[nodiscard]] const pb::VolumeEpoch& GetVolumeEpoch() const { return volume_epoch_; }
  [[nodiscard]] Lsn GetDurableLsn() const { return durable_lsn_; }
  [[nodiscard]] Lsn GetMinReadPoint() const { return min_read_point_; }
  [[nodiscard]] const PinnedSnapshots& GetPinnedSnapshots() const { return pinned_snapshots_; }
  // True if VDL has advanced within the last five maintenance periods.
  [[nodiscard]] bool IsVolumeCommitting() const;
  [[nodiscard]] pb::VolumeProgress GetProgress() const;
  // The copy's stored pages may advance to this chunk end (I5).
  [[nodiscard]] Lsn GetMaterializableLsn(const SegmentCopy& copy) const;
  // False if a cut voids `lsn`, or the cut that a recovery is about to publish would. No cut can undo a page, a delta
  // file or a base, so a copy would fail if it had one at such an LSN.
  [[nodiscard]] bool CanStore(Lsn lsn) const;

  // Applies the cuts of a newer epoch, and ignores an older one. Call WaitUntilEpochIsDurable before reporting.
  void EnterEpoch(const pb::VolumeEpoch& volume_epoch);
  // The same in memory only, for replay. `volume_epoch` must be newer.
  void ApplyEpoch(const pb::VolumeEpoch& volume_epoch);
  // Suspends if it must. On return the current epoch is durable, and so is every chunk logged before it.
  void WaitUntilEpochIsDurable();
  // Ignores lower points, and points in an epoch whose cuts the node has not applied.
  void AdvanceReadPoints(Lsn durable_lsn, Lsn min_read_point, const PinnedSnapshots& pinned_snapshots = {});
  void AdoptProgress(const pb::VolumeProgress& progress);
  // Takes the storage limit of a FenceRequest or VolumeProgress, unless the node has seen a later fence or epoch. The
  // next manifest saves it.
  template <typename Message>
  void AdoptStorageLimit(const Message& message) {
    if (message.volume_epoch().epoch() != GetEpoch() || message.fence_number() <= fence_number_) return;
    fence_number_ = message.fence_number();
    storage_limit_ = message.has_storage_limit_lsn() ? Lsn::FromValue(message.storage_limit_lsn()) : Lsn::GetMax();
  }

  [[nodiscard]] bool HasUnloggedReadPoints() const { return logged_durable_lsn_ < durable_lsn_; }
  void LogReadPoints();

 private:
  CopySet& copies_;
  Wal& wal_;
  pb::VolumeEpoch volume_epoch_;
  WalPosition epoch_position_ = 0;
  Lsn durable_lsn_;
  TimePoint durable_lsn_time_ = TimePoint::min();
  Lsn min_read_point_;
  PinnedSnapshots pinned_snapshots_;
  Lsn logged_durable_lsn_;
  uint64_t fence_number_ = 0;
  Lsn storage_limit_ = Lsn::GetMax();
};

}  // namespace hexad::storage
