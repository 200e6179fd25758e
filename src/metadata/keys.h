// The layout of the cluster's state in etcd. Internal to this layer.
//
//   /hexad/format                          kFormatVersion, in decimal
//   /hexad/volume                          VolumeRecord
//   /hexad/lease                           Lease
//   /hexad/switchover                      SwitchoverRequest
//   /hexad/data_loss_consent               DataLossConsent
//   /hexad/controller                      ControllerRecord
//   /hexad/history                         MetadataHistory; rewritten with every change of a membership
//   /hexad/segments/GROUP/SEGMENT          Membership
//   /hexad/nodes/NODE                      NodeRecord
//   /hexad/node_segments/NODE/SEGMENT      empty; exists while the segment's membership names the node
//   /hexad/wal_positions/NODE              WalPosition, saved by the controller
//   /hexad/runs/NODE                       RunRecord
//   /hexad/former_disks/NODE/INCARNATION   WalPosition, of a disk that another has displaced
//   /hexad/hosts/NAME                      HostRecord, of a server, controller or storage node
//   /hexad/users/USER                      User
//   /hexad/user_changes                    UserChanges; rewritten with every change of a user by an operator
//   /hexad/backup_head                     BackupHead
//   /hexad/restore                         RestoreRecord
//   /hexad/revocations/NAME                the Unix time up to which NAME's certificates are revoked, in decimal
//   /hexad/etcd_members/NAME               EtcdMemberRecord; see daemon/etcd/member_records.h
//   /hexad/generations/GENERATION          empty; one for each rebuild (generation_store.h)
//   /hexad/rebuild                         empty; rewritten by every transaction of a rebuild
//   /hexad/changes/segments/GROUP/         empty; a change marker
//   /hexad/changes/nodes/                  empty; a change marker
//
// etcd_authorization.cc lists who may write each key.
//
// etcd applies min_mod_revision only after loading every key of a range, so polling a large prefix is expensive even
// when nothing has changed. A write under a marked prefix therefore also rewrites its marker, and pollers scan those.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <vector>

#include "metadata/history.h"
#include "metadata/key_value_store.h"
#include "protocol/page.h"
#include "runtime/check.h"

namespace hexad::metadata {

inline constexpr SegmentId kSegmentsPerGroup = 32;

inline constexpr std::string_view kRootPrefix = "/hexad/";
inline constexpr const char* kFormatKey = "/hexad/format";
inline constexpr const char* kVolumeKey = "/hexad/volume";
inline constexpr const char* kLeaseKey = "/hexad/lease";
inline constexpr const char* kSwitchoverKey = "/hexad/switchover";
inline constexpr const char* kDataLossConsentKey = "/hexad/data_loss_consent";
inline constexpr const char* kControllerKey = "/hexad/controller";
inline constexpr const char* kHistoryKey = "/hexad/history";
inline constexpr const char* kSegmentPrefix = "/hexad/segments/";
inline constexpr const char* kNodePrefix = "/hexad/nodes/";
inline constexpr const char* kWalPositionPrefix = "/hexad/wal_positions/";
inline constexpr const char* kRunPrefix = "/hexad/runs/";
inline constexpr const char* kHostPrefix = "/hexad/hosts/";
inline constexpr const char* kUserPrefix = "/hexad/users/";
inline constexpr const char* kUserChangesKey = "/hexad/user_changes";
inline constexpr const char* kBackupHeadKey = "/hexad/backup_head";
inline constexpr const char* kRestoreKey = "/hexad/restore";
inline constexpr const char* kIndexPrefix = "/hexad/node_segments/";
inline constexpr const char* kFormerDiskPrefix = "/hexad/former_disks/";
inline constexpr const char* kRevocationPrefix = "/hexad/revocations/";
inline constexpr const char* kMarkerPrefix = "/hexad/changes/";
inline constexpr const char* kGenerationPrefix = "/hexad/generations/";
inline constexpr const char* kRebuildKey = "/hexad/rebuild";

inline std::string GetGenerationKey(uint32_t generation) { return fmt::format("{}{}", kGenerationPrefix, generation); }

inline std::string GetGroupPrefix(SegmentId segment) {
  return fmt::format("{}{:09}/", kSegmentPrefix, segment / kSegmentsPerGroup);
}

inline std::string GetSegmentKey(SegmentId segment) {
  return fmt::format("{}{:010}", GetGroupPrefix(segment), segment);
}

inline std::string GetIndexPrefix(std::string_view node) { return fmt::format("{}{}/", kIndexPrefix, node); }

inline std::string GetIndexKey(std::string_view node, SegmentId segment) {
  return fmt::format("{}{:010}", GetIndexPrefix(node), segment);
}

inline std::string GetFormerDiskKey(std::string_view node, uint64_t incarnation) {
  return fmt::format("{}{}/{:016x}", kFormerDiskPrefix, node, incarnation);
}

inline std::string GetMarkerKey(std::string_view marked_prefix) {
  return fmt::format("{}{}", kMarkerPrefix, marked_prefix.substr(kRootPrefix.size()));
}

inline std::string GetMarkedPrefix(std::string_view marker_key) {
  return fmt::format("{}{}", kRootPrefix, marker_key.substr(std::string_view(kMarkerPrefix).size()));
}

template <typename Record>
absl::Status ParseRecord(const KeyValue& entry, Record& record) {
  if (!record.ParseFromString(entry.value)) {
    return MakeError(absl::StatusCode::kDataLoss, "etcd key {} does not hold a {}", entry.key, record.GetTypeName());
  }
  return absl::OkStatus();
}

// Parses the result of reading one key. Returns the key's revision, or 0 if it is absent.
template <typename Record>
absl::StatusOr<Revision> ParseOptionalRecord(const std::vector<KeyValue>& entries, Record& record) {
  if (entries.empty()) {
    return 0;
  }
  HEXAD_RETURN_IF_ERROR(ParseRecord(entries.front(), record));
  return entries.front().modified_revision;
}

// Parses the result of reading kHistoryKey.
inline absl::Status ParseHistory(const std::vector<KeyValue>& entries, pb::MetadataHistory& history) {
  HEXAD_ASSIGN_OR_RETURN(const Revision revision, ParseOptionalRecord(entries, history));
  SetNewestRevision(revision, history);
  return absl::OkStatus();
}

}  // namespace hexad::metadata
