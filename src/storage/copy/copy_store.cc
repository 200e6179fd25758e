#include "storage/copy/copy_store.h"

#include "protocol/encoding.h"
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

absl::Status CopyStore::Recover() {
  const pb::Manifest& manifest = manifests_.GetManifest();
  HEXAD_RETURN_IF_ERROR(manifests_.LoadCopies());
  HEXAD_RETURN_IF_ERROR(
      wal_.Recover(manifest.first_wal_file(), [this](const WalEntry& entry) { return ReplayEntry(entry); }));
  if (wal_.GetDurablePosition() < manifest.wal_position()) {
    return MakeError(absl::StatusCode::kDataLoss, "the WAL ends at position {:#x}, below the manifest's {:#x}",
                     wal_.GetDurablePosition(), manifest.wal_position());
  }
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
      epochs_.AdvanceReadPoints(durable_lsn, min_read_point);
      return absl::OkStatus();
    }
    case WalEntryType::kNewCopy: {
      pb::CopyRecord record;
      if (!ParseMessage(payload, record).ok()) break;
      if (entry.position >= manifests_.GetManifest().wal_position()) InsertCopy(record);
      return absl::OkStatus();
    }
  }
  return MakeError(absl::StatusCode::kDataLoss, "malformed WAL entry at position {:#x}", entry.position);
}

void CopyStore::Start() {
  wal_.Start([this] { AdvanceScls(wal_.GetDurablePosition()); });
}

CopyPointer CopyStore::CreateCopy(SegmentId segment, uint64_t copy_id, bool is_log_only) {
  const pb::CopyRecord record = CreateCopyRecord(segment, copy_id, is_log_only);
  wal_.Append(WalEntryType::kNewCopy, record.SerializeAsString());
  return InsertCopy(record);
}

}  // namespace hexad::storage
