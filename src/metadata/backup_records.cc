// ClusterStore's records of the backup, and of a restore.
#include "metadata/cluster_store.h"
#include "metadata/keys.h"

namespace hexad::metadata {

absl::StatusOr<pb::BackupHead> ClusterStore::ReadBackupHead(TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute({.reads = {{kBackupHeadKey}}}, deadline));
  pb::BackupHead head;
  HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[0], head).status());
  return head;
}

absl::Status ClusterStore::SaveBackupHead(const pb::BackupHead& head, TimePoint deadline) {
  return Execute({.writes = {{kBackupHeadKey, head.SerializeAsString()}}}, deadline).status();
}

absl::StatusOr<uint64_t> ClusterStore::ReadVolumeId(TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute({.reads = {{kVolumeKey}, {kRestoreKey}}}, deadline));
  pb::VolumeRecord volume;
  pb::RestoreRecord restore;
  HEXAD_ASSIGN_OR_RETURN(const Revision volume_revision, ParseOptionalRecord(result.reads[0], volume));
  HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[1], restore).status());
  return volume_revision != 0 ? volume.volume_id() : restore.volume_id();
}

absl::Status ClusterStore::BeginRestore(uint64_t volume_id, TimePoint deadline) {
  pb::RestoreRecord restore;
  restore.set_volume_id(volume_id);
  return Execute({.comparisons = {{kRestoreKey, 0}, {kVolumeKey, 0}},
                  .writes = {{kRestoreKey, restore.SerializeAsString()}}},
                 deadline)
      .status();
}

}  // namespace hexad::metadata
