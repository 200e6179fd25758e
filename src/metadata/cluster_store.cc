// The format check, and the records of the volume and the controller. Those of nodes are in node_records.cc.
#include "metadata/cluster_store.h"

#include <algorithm>
#include <span>

#include "absl/strings/numbers.h"
#include "metadata/keys.h"
#include "protocol/format_version.h"
#include "protocol/log_segment.h"
#include "runtime/environment.h"
#include "runtime/probe.h"

namespace hexad::metadata {
namespace {

// After this many transactions that each found further changes, ReadVolume scans everything, which always suffices.
constexpr int kMaxIncrementalReadCount = 3;
// Beyond this, one scan is about as cheap as reading the prefixes one by one.
constexpr size_t kMaxChangedPrefixCount = 96;

// Returns the version in the result of reading kFormatKey. A store without the key is new.
absl::StatusOr<uint32_t> ParseFormatVersion(const std::vector<KeyValue>& entries) {
  uint32_t version = kFormatVersion;
  if (!entries.empty() && (!absl::SimpleAtoi(entries.front().value, &version) || !IsReadableFormatVersion(version))) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "etcd holds metadata of format version {}, and this build supports at most version {}; upgrade it",
                     entries.front().value, kFormatVersion);
  }
  return version;
}

absl::Status CheckFormat(const std::vector<KeyValue>& entries) {
  HEXAD_ASSIGN_OR_RETURN(const uint32_t version, ParseFormatVersion(entries));
  if (version == kFormatVersion) return absl::OkStatus();
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "etcd holds metadata of format version {}, and this build needs version {}; stop every process of "
                   "the older release, and start a controller of this one",
                   version, kFormatVersion);
}

// The reads of ReadVolume's transaction. One read per changed prefix follows them.
enum VolumeRead : size_t { kVolumeRead, kLeaseRead, kSwitchoverRead, kHistoryRead, kMarkerRead, kFirstPrefixRead };

KeyValueTransaction BuildVolumeRead(Revision known_revision, const std::set<std::string>& prefixes) {
  KeyValueTransaction transaction{
      .reads = {{kVolumeKey}, {kLeaseKey}, {kSwitchoverKey}, {kHistoryKey}, {kMarkerPrefix, true, known_revision + 1}},
      .is_large_scan = !prefixes.empty()};
  for (const std::string& prefix : prefixes) {
    transaction.reads.push_back({prefix, true, known_revision + 1});
  }
  return transaction;
}

absl::StatusOr<VolumeView> ParseVolumeView(const KeyValueResult& result) {
  VolumeView view{.revision = result.revision};
  if (!result.reads[kVolumeRead].empty()) {
    HEXAD_ASSIGN_OR_RETURN(view.volume_revision, ParseOptionalRecord(result.reads[kVolumeRead], view.volume.emplace()));
  }
  HEXAD_ASSIGN_OR_RETURN(view.lease_revision, ParseOptionalRecord(result.reads[kLeaseRead], view.lease));
  HEXAD_ASSIGN_OR_RETURN(view.switchover_revision, ParseOptionalRecord(result.reads[kSwitchoverRead], view.switchover));
  HEXAD_RETURN_IF_ERROR(ParseHistory(result.reads[kHistoryRead], view.history));
  for (const std::vector<KeyValue>& entries : std::span(result.reads).subspan(kFirstPrefixRead)) {
    for (const KeyValue& entry : entries) {
      HEXAD_RETURN_IF_ERROR(entry.key.starts_with(kNodePrefix) ? ParseRecord(entry, view.nodes.emplace_back())
                                                               : ParseRecord(entry, view.memberships.emplace_back()));
    }
  }
  if (!view.memberships.empty() && view.memberships.back().segment() == kLogSegment) {
    view.log_membership = std::move(view.memberships.back());
    view.memberships.pop_back();
  }
  return view;
}

void AddMembershipWrites(const ControllerUpdate::MembershipUpdate& update, KeyValueTransaction& transaction) {
  const SegmentId segment = update.next.segment();
  transaction.writes.push_back({GetSegmentKey(segment), update.next.SerializeAsString()});
  std::set<std::string> former_nodes = ListMemberNodes(update.previous);
  for (const std::string& node : ListMemberNodes(update.next)) {
    if (former_nodes.erase(node) == 0) {
      transaction.writes.push_back({GetIndexKey(node, segment)});
    }
  }
  for (const std::string& node : former_nodes) {
    transaction.writes.push_back({.key = GetIndexKey(node, segment), .is_deletion = true});
  }
}

}  // namespace

std::set<std::string> ListMemberNodes(const pb::Membership& membership) {
  std::set<std::string> nodes;
  for (const auto* copies : {&membership.voters(), &membership.next_voters(), &membership.learners()}) {
    for (const pb::Copy& copy : *copies) {
      nodes.insert(copy.node());
    }
  }
  return nodes;
}

void ClusterStore::RestartAfterRebuild(Environment& environment) {
  store_.SetRebuildHandler([&environment] {
    if (environment.IsAutomaticRestartEnabled()) environment.RestartProcess("etcd has been rebuilt");
  });
}

absl::StatusOr<KeyValueResult> ClusterStore::Execute(KeyValueTransaction transaction, TimePoint deadline) {
  const bool has_writes = !transaction.writes.empty();
  transaction.reads.push_back({kFormatKey});
  if (has_writes) {
    transaction.comparisons.push_back({kFormatKey, format_revision_.load()});
  }
  while (true) {
    HEXAD_ASSIGN_OR_RETURN(KeyValueResult result, store_.Execute(transaction, deadline));
    const std::vector<KeyValue> format = std::move(result.reads.back());
    result.reads.pop_back();
    HEXAD_RETURN_IF_ERROR(CheckFormat(format));
    const Revision format_revision = format.empty() ? 0 : format.front().modified_revision;
    format_revision_ = format_revision;
    if (result.comparisons_held) {
      return result;
    }
    if (!has_writes || transaction.comparisons.back().modified_revision == format_revision) {
      return MakeError(absl::StatusCode::kAborted, "etcd key {} or another compared key was modified concurrently",
                       transaction.comparisons.front().key);
    }
    transaction.comparisons.back().modified_revision = format_revision;
  }
}

absl::StatusOr<VolumeView> ClusterStore::ReadVolume(Revision known_revision, TimePoint deadline) {
  std::set<std::string> prefixes;
  for (int read_count = 0;; ++read_count) {
    const bool is_scan =
        known_revision == 0 || read_count == kMaxIncrementalReadCount || prefixes.size() > kMaxChangedPrefixCount;
    if (is_scan) {
      prefixes = {kNodePrefix, kSegmentPrefix};
    }
    HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute(BuildVolumeRead(known_revision, prefixes), deadline));
    if (result.revision < known_revision) {
      RecordProbe("metadata.stale_read");
      return MakeError(absl::StatusCode::kOutOfRange,
                       "etcd returned revision {}, which is below known_revision {}. If etcd was restored from a "
                       "backup, restart every process",
                       result.revision, known_revision);
    }
    // The snapshot is atomic only if this same transaction read every prefix whose marker it saw changed.
    const size_t read_prefix_count = prefixes.size();
    for (const KeyValue& marker : result.reads[kMarkerRead]) {
      prefixes.insert(GetMarkedPrefix(marker.key));
    }
    if (is_scan || prefixes.size() == read_prefix_count) {
      return ParseVolumeView(result);
    }
  }
}

absl::StatusOr<Revision> ClusterStore::UpdateVolume(const pb::VolumeRecord& volume, const pb::Lease& lease,
                                                    Revision volume_revision, std::optional<Revision> lease_revision,
                                                    TimePoint deadline) {
  KeyValueTransaction transaction{
      .comparisons = {{kVolumeKey, volume_revision}},
      .writes = {{kVolumeKey, volume.SerializeAsString()}, {kLeaseKey, lease.SerializeAsString()}}};
  if (lease_revision) {
    transaction.comparisons.push_back({kLeaseKey, *lease_revision});
  }
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute(std::move(transaction), deadline));
  return result.revision;
}

absl::Status ClusterStore::UpdateLease(const pb::Lease& lease, Revision volume_revision, TimePoint deadline) {
  return Execute({.comparisons = {{kVolumeKey, volume_revision}}, .writes = {{kLeaseKey, lease.SerializeAsString()}}},
                 deadline)
      .status();
}

absl::Status ClusterStore::RequestSwitchover(const pb::SwitchoverRequest& request, TimePoint deadline) {
  return Execute({.writes = {{kSwitchoverKey, request.SerializeAsString()}}}, deadline).status();
}

absl::Status ClusterStore::AnswerSwitchover(const pb::SwitchoverRequest& answer, Revision switchover_revision,
                                            TimePoint deadline) {
  return Execute({.comparisons = {{kSwitchoverKey, switchover_revision}},
                  .writes = {{kSwitchoverKey, answer.SerializeAsString()}}},
                 deadline)
      .status();
}

absl::StatusOr<pb::SwitchoverRequest> ClusterStore::ReadSwitchover(TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute({.reads = {{kSwitchoverKey}}}, deadline));
  pb::SwitchoverRequest request;
  HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[0], request).status());
  return request;
}

absl::Status ClusterStore::SaveDataLossConsent(const pb::DataLossConsent& consent, TimePoint deadline) {
  return Execute({.writes = {{kDataLossConsentKey, consent.SerializeAsString()}}}, deadline).status();
}

absl::StatusOr<pb::DataLossConsent> ClusterStore::ReadDataLossConsent(TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute({.reads = {{kDataLossConsentKey}}}, deadline));
  pb::DataLossConsent consent;
  HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[0], consent).status());
  return consent;
}

absl::StatusOr<ControllerView> ClusterStore::ReadController(TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result,
                         store_.Execute({.reads = {{kControllerKey}, {kFormatKey}}}, deadline));
  ControllerView view;
  HEXAD_ASSIGN_OR_RETURN(const uint32_t format_version, ParseFormatVersion(result.reads[1]));
  if (format_version < kFormatVersion) view.older_format_revision = result.reads[1].front().modified_revision;
  HEXAD_ASSIGN_OR_RETURN(view.controller_revision, ParseOptionalRecord(result.reads[0], view.controller));
  return view;
}

absl::Status ClusterStore::RaiseFormatVersion(const ControllerView& view, TimePoint deadline) {
  const KeyValueTransaction transaction{
      .comparisons = {{kControllerKey, view.controller_revision}, {kFormatKey, view.older_format_revision}},
      .writes = {{kFormatKey, std::to_string(kFormatVersion)}}};
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, store_.Execute(transaction, deadline));
  return result.comparisons_held ? absl::OkStatus() : absl::AbortedError("another controller has updated etcd");
}

absl::StatusOr<Revision> ClusterStore::ApplyControllerUpdate(const ControllerUpdate& update, TimePoint deadline) {
  KeyValueTransaction transaction{.comparisons = {{kControllerKey, update.controller_revision}},
                                  .writes = {{kControllerKey, update.controller.SerializeAsString()}}};
  if (update.controller_revision == 0) {
    transaction.writes.push_back({kFormatKey, std::to_string(kFormatVersion)});
  }
  if (update.volume_revision) {
    transaction.comparisons.push_back({kVolumeKey, *update.volume_revision});
    // An etcd that awaits its rebuild is not that of a new cluster.
    if (*update.volume_revision == 0) transaction.comparisons.push_back({kRebuildKey, 0});
  }
  if (update.new_volume) {
    HEXAD_CHECK(update.volume_revision == 0, "new_volume requires volume_revision 0");
    transaction.writes.push_back({kVolumeKey, update.new_volume->SerializeAsString()});
    for (const pb::User& user : update.new_users) {
      transaction.writes.push_back({kUserPrefix + user.name(), user.SerializeAsString()});
    }
  }
  if (update.history) {
    transaction.writes.push_back({kHistoryKey, update.history->SerializeAsString()});
  }
  std::set<std::string> group_prefixes;
  for (const ControllerUpdate::MembershipUpdate& membership : update.memberships) {
    AddMembershipWrites(membership, transaction);
    group_prefixes.insert(GetGroupPrefix(membership.next.segment()));
  }
  for (const std::string& prefix : group_prefixes) {
    transaction.writes.push_back({GetMarkerKey(prefix)});
  }
  for (const auto& [node, position] : update.wal_positions) {
    transaction.writes.push_back({kWalPositionPrefix + node, position.SerializeAsString()});
  }
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute(std::move(transaction), deadline));
  return result.revision;
}

}  // namespace hexad::metadata
