#include "storage/copy/copy_store.h"

#include <algorithm>

#include "metadata/generation_store.h"
#include "protocol/encoding.h"
#include "protocol/log_segment.h"
#include "rpc/channel.h"

namespace hexad::storage {

CopyStore::CopyStore(Environment& environment, const StorageOptions& options, pb::Manifest manifest)
    : CopySet(environment, options),
      file_remover_(environment, options),
      wal_(environment, options, manifest.incarnation(), file_remover_),
      epochs_(*this, wal_, manifest.progress()),
      indexer_(*this, epochs_),
      chunk_log_(*this, wal_, epochs_, indexer_),
      manifests_(std::move(manifest), *this, wal_, file_remover_, epochs_, indexer_, chunk_log_) {}

absl::Status CopyStore::Replay(WalPosition known_position, std::span<EventLoop* const> load_loops) {
  const pb::Manifest& manifest = manifests_.GetManifest();
  manifests_.LoadCopies(load_loops);
  const auto replay_entry = [this](const WalEntry& entry) { return ReplayEntry(entry); };
  if (manifest.is_salvage_requested()) {
    return wal_.Replay(manifest.first_wal_file(), /*known_position=*/0, replay_entry,
                       {.first_needed_position = UINT64_MAX});
  }
  return wal_.Replay(manifest.first_wal_file(), std::max(known_position, manifest.wal_position()), replay_entry,
                     manifests_.GetUnneededWal());
}

absl::Status CopyStore::Recover(WalPosition known_position, std::span<EventLoop* const> load_loops) {
  HEXAD_RETURN_IF_ERROR(Replay(known_position, load_loops));
  if (wal_.HasDamagedTail()) HEXAD_RETURN_IF_ERROR(manifests_.SaveDamagedTail());
  wal_.FinishRecovery();
  // Only now is it known that the manifest is not an old one.
  HEXAD_RETURN_IF_ERROR(manifests_.RemoveUnusedPageFiles());
  AdvanceScls(wal_.GetDurablePosition());
  return absl::OkStatus();
}

absl::Status CopyStore::ReplayEntry(const WalEntry& entry) {
  std::string_view payload = entry.payload;
  switch (entry.type) {
    case WalEntryType::kChunk:
      if (!chunk_log_.ReplayChunk(entry).ok()) break;
      return absl::OkStatus();
    case WalEntryType::kVolumeEpoch: {
      pb::VolumeEpoch volume_epoch;
      if (!ParseMessage(payload, volume_epoch).ok()) break;
      if (volume_epoch.epoch() > epochs_.GetEpoch()) epochs_.ApplyEpoch(volume_epoch);
      return absl::OkStatus();
    }
    case WalEntryType::kReadPoints: {
      Lsn durable_lsn;
      Lsn min_read_point;
      if (!ConsumeFixed(payload, durable_lsn) || !ConsumeFixed(payload, min_read_point)) break;
      PinnedSnapshots pinned_snapshots;
      for (Lsn lsn; ConsumeFixed(payload, lsn);) pinned_snapshots.push_back(lsn);
      epochs_.AdvanceReadPoints(durable_lsn, min_read_point, pinned_snapshots);
      return absl::OkStatus();
    }
    case WalEntryType::kNewCopy: {
      pb::CopyRecord record;
      if (!ParseMessage(payload, record).ok()) break;
      if (entry.position >= manifests_.GetManifest().wal_position()) InsertCopy(record);
      return absl::OkStatus();
    }
    case WalEntryType::kRunId: {
      uint64_t run_id = 0;
      if (!ConsumeFixed(payload, run_id)) break;
      // Release 0.2.0 has run since the manifest was saved. Every tolerated gap precedes this entry.
      if (payload.empty() && entry.position >= manifests_.GetManifest().wal_position()) {
        if (!wal_.GetSkippedGaps().empty() && !manifests_.GetManifest().is_salvage_requested()) {
          const WalGap& gap = wal_.GetSkippedGaps().front();
          return MakeError(absl::StatusCode::kDataLoss,
                           "the WAL is damaged between positions {:#x} and {:#x}, whose chunks release 0.2.0 may have "
                           "acknowledged",
                           gap.begin, gap.end);
        }
        manifests_.InvalidateUnneededWal();
      }
      // Before any damage that a start tolerates, the manifest has the latest one, whose group may have been skipped.
      const UnneededWal unneeded = manifests_.GetUnneededWal();
      if (entry.position >= unneeded.first_needed_position &&
          (unneeded.gaps.empty() || entry.position >= unneeded.gaps.back().end)) {
        manifests_.SetRunId(run_id);
      }
      return absl::OkStatus();
    }
    case WalEntryType::kMetadataPosition: {
      pb::MetadataPosition position;
      if (!ParseMessage(payload, position).ok()) break;
      manifests_.AdvanceMetadataPosition(position);
      return absl::OkStatus();
    }
    case WalEntryType::kStoredMetadata: {
      pb::StoredMetadata changes;
      if (!ParseMessage(payload, changes).ok()) break;
      if (entry.position >= manifests_.GetManifest().wal_position()) manifests_.MergeStoredMetadata(changes);
      return absl::OkStatus();
    }
  }
  // The group's checksum is right, so this is not damage.
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "the WAL entry of type {} at position {:#x} has a format that this program does not support",
                   static_cast<int>(entry.type), entry.position);
}

void CopyStore::Start() {
  wal_.Start([this] {
    run_marker_.AdvancePosition(wal_.GetDurablePosition());
    AdvanceScls(wal_.GetDurablePosition());
  });
  manifests_.ProtectReplayedChunks();
}

void CopyStore::SaveRunId(uint64_t run_id) {
  std::string payload;
  AppendFixed(run_id, payload);
  // Marks a run that maintains `first_needed_wal_position`. Release 0.2.0 ignores the byte.
  AppendFixed(uint8_t{1}, payload);
  wal_.Append(WalEntryType::kRunId, payload);
  manifests_.SetRunId(run_id);
  wal_.WaitUntilDurable(wal_.GetAppendPosition());
}

void CopyStore::AdvanceMetadataPosition(const pb::MetadataPosition& position) {
  if (manifests_.AdvanceMetadataPosition(position)) {
    wal_.Append(WalEntryType::kMetadataPosition, position.SerializeAsString());
  }
}

void CopyStore::LogStoredMetadata(const pb::StoredMetadata& changes) {
  wal_.Append(WalEntryType::kStoredMetadata, changes.SerializeAsString());
  manifests_.MergeStoredMetadata(changes);
}

void CopyStore::StoreVolumeRecord(const pb::VolumeRecord& volume) {
  const pb::VolumeRecord& previous = manifests_.GetManifest().stored_metadata().volume();
  // Only the engine's name changes, once.
  if (volume.volume_id() != manifests_.GetManifest().volume_id() ||
      (previous.volume_id() == volume.volume_id() &&
       (!previous.engine_name().empty() || volume.engine_name().empty()))) {
    return;
  }
  pb::StoredMetadata changes;
  pb::VolumeRecord& stored = *changes.mutable_volume();
  stored.set_volume_id(volume.volume_id());
  stored.set_pages_per_segment(volume.pages_per_segment());
  stored.set_stripe_width(volume.stripe_width());
  stored.set_engine_name(volume.engine_name());
  LogStoredMetadata(changes);
}

void CopyStore::StoreLostSegment(SegmentId segment) {
  if (segment == kLogSegment || segment < manifests_.GetManifest().stored_metadata().lost_segment_count()) return;
  pb::StoredMetadata changes;
  changes.set_lost_segment_count(segment + 1);
  LogStoredMetadata(changes);
}

void CopyStore::StoreMembership(const pb::Membership& membership, int64_t revision) {
  const pb::StoredMembership* previous = manifests_.FindStoredMembership(membership.segment());
  if (previous != nullptr && previous->membership().epoch() == membership.epoch() &&
      metadata::GetGeneration(previous->revision()) == metadata::GetGeneration(revision)) {
    return;
  }
  pb::StoredMetadata changes;
  pb::StoredMembership& stored = *changes.add_memberships();
  *stored.mutable_membership() = membership;
  stored.set_revision(revision);
  LogStoredMetadata(changes);
}

CopyPointer CopyStore::CreateCopy(SegmentId segment, uint64_t copy_id, bool is_log_only) {
  const pb::CopyRecord record = CreateCopyRecord(segment, copy_id, is_log_only);
  wal_.Append(WalEntryType::kNewCopy, record.SerializeAsString());
  return InsertCopy(record);
}

}  // namespace hexad::storage
