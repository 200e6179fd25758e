// ClusterStore's methods for the hosts of servers, controllers and storage nodes.
#include <algorithm>

#include "metadata/cluster_store.h"
#include "metadata/keys.h"
#include "runtime/certificates.h"

namespace hexad::metadata {
namespace {

bool HasSameHost(const pb::HostRecord::Deployment& left, const pb::HostRecord::Deployment& right) {
  return IsSameHost(left.host(), right.host());
}

// Issue times are compared only for equality, as a new certificate may come from a clock that has been set back.
template <typename Range>
bool ContainsDeployment(const Range& entries, const pb::HostRecord::Deployment& deployment) {
  return std::ranges::any_of(entries, [&](const pb::HostRecord::Deployment& entry) {
    return HasSameHost(entry, deployment) && entry.issue_unix_seconds() == deployment.issue_unix_seconds();
  });
}

// Never true on the current host, so `hexad init` with an outdated cluster file stops no registered process.
bool IsReplaced(const pb::HostRecord& record, const pb::HostRecord::Deployment& deployment) {
  return record.has_current() && !HasSameHost(record.current(), deployment) &&
         (ContainsDeployment(record.replaced(), deployment) || ContainsDeployment(record.unlisted(), deployment));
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

absl::StatusOr<std::optional<std::string>> ClusterStore::RegisterHost(
    const std::string& name, const pb::HostRecord::Deployment& deployment,
    const std::vector<pb::HostRecord::Deployment>& former_deployments, TimePoint deadline) {
  const std::string key = kHostPrefix + name;
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute({.reads = {{key}}}, deadline));
  pb::HostRecord record;
  HEXAD_ASSIGN_OR_RETURN(const Revision revision, ParseOptionalRecord(result.reads[0], record));
  if (IsReplaced(record, deployment)) return record.current().host();
  if (!record.has_current() && ContainsDeployment(record.unlisted(), deployment)) return std::nullopt;
  const std::string previous_value = record.SerializeAsString();
  if (record.has_current() && !HasSameHost(record.current(), deployment)) {
    // This may be a former host that has never registered, and it must not replace its successor.
    if (deployment.issue_unix_seconds() < record.current().issue_unix_seconds() &&
        !ContainsDeployment(former_deployments, record.current())) {
      return std::nullopt;
    }
    auto& replaced = *record.mutable_replaced();
    const auto has_same_host = [&](const auto& entry) { return HasSameHost(entry, deployment); };
    replaced.erase(std::remove_if(replaced.begin(), replaced.end(), has_same_host), replaced.end());
    *replaced.Add() = record.current();
  }
  *record.mutable_current() = deployment;
  for (const pb::HostRecord::Deployment& entry : former_deployments) {
    if (!ContainsDeployment(record.replaced(), entry)) *record.add_replaced() = entry;
  }
  if (const std::string value = record.SerializeAsString(); value != previous_value) {
    HEXAD_RETURN_IF_ERROR(Execute({.comparisons = {{key, revision}}, .writes = {{key, value}}}, deadline).status());
  }
  return std::nullopt;
}

absl::StatusOr<bool> ClusterStore::IsAbandonedTarget(const std::string& name,
                                                     const pb::HostRecord::Deployment& deployment, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute({.reads = {{kHostPrefix + name}}}, deadline));
  pb::HostRecord record;
  HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[0], record).status());
  return ContainsDeployment(record.unlisted(), deployment) && !HasSameHost(record.current(), deployment) &&
         !ContainsDeployment(record.replaced(), deployment);
}

absl::Status ClusterStore::SetUnlistedDeployments(const std::string& name,
                                                  const std::vector<pb::HostRecord::Deployment>& deployments,
                                                  const std::optional<pb::HostRecord::Deployment>& running_deployment,
                                                  TimePoint deadline) {
  const std::string key = kHostPrefix + name;
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute({.reads = {{key}}}, deadline));
  pb::HostRecord record;
  HEXAD_ASSIGN_OR_RETURN(const Revision revision, ParseOptionalRecord(result.reads[0], record));
  const std::string previous_value = record.SerializeAsString();
  record.mutable_unlisted()->Assign(deployments.begin(), deployments.end());
  if (running_deployment && !record.has_current()) *record.mutable_current() = *running_deployment;
  const std::string value = record.SerializeAsString();
  if (value == previous_value) return absl::OkStatus();
  return Execute({.comparisons = {{key, revision}}, .writes = {{key, value}}}, deadline).status();
}

}  // namespace hexad::metadata
