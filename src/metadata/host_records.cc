// ClusterStore's methods for the hosts of servers, controllers and storage nodes.
#include <algorithm>

#include "absl/strings/match.h"
#include "metadata/cluster_store.h"
#include "metadata/keys.h"

namespace hexad::metadata {
namespace {

// A certificate matches its host in any case.
bool HasSameHost(const pb::HostRecord::Deployment& left, const pb::HostRecord::Deployment& right) {
  return absl::EqualsIgnoreCase(left.host(), right.host());
}

// Issue times are compared only for equality, as a new certificate may come from a clock that has been set back.
bool IsReplaced(const pb::HostRecord& record, const pb::HostRecord::Deployment& deployment) {
  return std::ranges::any_of(record.replaced(), [&](const pb::HostRecord::Deployment& entry) {
    return HasSameHost(entry, deployment) && entry.issue_unix_seconds() == deployment.issue_unix_seconds();
  });
}

}  // namespace

absl::StatusOr<std::optional<std::string>> ClusterStore::FindSuccessorHost(const std::string& name,
                                                                           const pb::HostRecord::Deployment& deployment,
                                                                           TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute({.reads = {{kHostPrefix + name}}}, deadline));
  pb::HostRecord record;
  HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[0], record).status());
  if (!IsReplaced(record, deployment)) return std::nullopt;
  return record.current().host();
}

absl::StatusOr<std::optional<std::string>> ClusterStore::RegisterHost(const std::string& name,
                                                                      const pb::HostRecord::Deployment& deployment,
                                                                      TimePoint deadline) {
  const std::string key = kHostPrefix + name;
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute({.reads = {{key}}}, deadline));
  pb::HostRecord record;
  HEXAD_ASSIGN_OR_RETURN(const Revision revision, ParseOptionalRecord(result.reads[0], record));
  if (HasSameHost(record.current(), deployment)) {
    if (record.current().issue_unix_seconds() == deployment.issue_unix_seconds()) return std::nullopt;
  } else if (record.has_current()) {
    if (IsReplaced(record, deployment)) return record.current().host();
    // This may be a former host that has never registered, and it must not replace its successor.
    if (deployment.issue_unix_seconds() < record.current().issue_unix_seconds()) return std::nullopt;
    auto& replaced = *record.mutable_replaced();
    const auto has_same_host = [&](const auto& entry) { return HasSameHost(entry, deployment); };
    replaced.erase(std::remove_if(replaced.begin(), replaced.end(), has_same_host), replaced.end());
    *replaced.Add() = record.current();
  }
  *record.mutable_current() = deployment;
  HEXAD_RETURN_IF_ERROR(
      Execute({.comparisons = {{key, revision}}, .writes = {{key, record.SerializeAsString()}}}, deadline).status());
  return std::nullopt;
}

}  // namespace hexad::metadata
