#include "metadata/rebuild/rebuild_writer.h"

#include <span>

#include "metadata/cluster_store.h"
#include "metadata/etcd_authorization.h"
#include "metadata/keys.h"
#include "metadata/revocations.h"
#include "protocol/format_version.h"
#include "runtime/fiber.h"

namespace hexad::metadata {
namespace {

// Well below etcd's --max-txn-ops and --max-request-bytes.
constexpr size_t kMaxBatchWriteCount = 2048;

// By key.
std::map<std::string, std::string> ListPreparedValues(const RebuildPlan& plan) {
  std::map<std::string, std::string> values;
  for (const pb::Membership& membership : plan.memberships) {
    values[GetSegmentKey(membership.segment())] = membership.SerializeAsString();
    values[GetMarkerKey(GetGroupPrefix(membership.segment()))];
    for (const std::string& node : ListMemberNodes(membership)) values[GetIndexKey(node, membership.segment())];
  }
  for (const pb::MirroredRecords::Entry& entry : plan.records.entries()) values[entry.key()] = entry.value();
  return values;
}

}  // namespace

absl::Status RebuildWriter::BeginAttempt() {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result,
                         store_.Execute({.reads = {{kVolumeKey}, {kRebuildKey}}}, GetTime() + timeout_));
  if (!result.reads[0].empty()) return absl::AlreadyExistsError("etcd has a volume");
  revision_ = result.reads[1].empty() ? 0 : result.reads[1].front().modified_revision;
  return ApplyWrites({});
}

absl::Status RebuildWriter::ApplyWrites(Writes writes) {
  writes.push_back({kRebuildKey});
  const KeyValueTransaction transaction{.comparisons = {{kRebuildKey, revision_}, {kVolumeKey, 0}},
                                        .writes = std::move(writes)};
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, store_.Execute(transaction, GetTime() + timeout_));
  if (!result.comparisons_held) return absl::AbortedError("another rebuild has changed etcd");
  revision_ = result.revision;
  return absl::OkStatus();
}

absl::Status RebuildWriter::WritePlan(const RebuildPlan& plan, uint64_t term_id) {
  KeyValueTransaction read{.reads = {{kRevocationPrefix, true}, {kSegmentPrefix, true}, {kIndexPrefix, true}},
                           .is_large_scan = true};
  // A new member may not know the revocations, so a user that was created in the empty etcd is not trusted.
  if (plan.records.revision() != 0) read.reads.insert(read.reads.end(), {{kUserPrefix, true}, {kUserChangesKey}});
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult previous, store_.Execute(read, GetTime() + timeout_));
  std::map<std::string, std::string> values = ListPreparedValues(plan);
  // A revocation in the empty etcd is newer than the nodes' records.
  for (const KeyValue& entry : previous.reads[0]) {
    const auto value = values.find(entry.key);
    if (value != values.end() && ParseRevocationTime(value->second) <= ParseRevocationTime(entry.value)) {
      values.erase(value);
    }
  }
  Writes writes;
  for (const std::vector<KeyValue>& entries : std::span(previous.reads).subspan(1)) {
    for (const KeyValue& entry : entries) {
      // A controller has created the initial user, unless the nodes' records replace it.
      if (values.contains(entry.key) || entry.key == kUserPrefix + std::string(kInitialUserName)) continue;
      writes.push_back({.key = entry.key, .is_deletion = true});
    }
  }
  for (const auto& [key, value] : values) writes.push_back({key, value});
  for (auto begin = writes.begin(); begin != writes.end();) {
    const auto end = begin + std::min<ptrdiff_t>(kMaxBatchWriteCount, writes.end() - begin);
    HEXAD_RETURN_IF_ERROR(ApplyWrites({std::exchange(begin, end), end}));
  }

  // It contains every position of the earlier generations.
  pb::MetadataHistory history;
  history.set_pruned_revision(GetBaseRevision(plan.generation));
  EnterTerm(term_id, history);
  pb::Lease lease;
  lease.set_is_released(true);
  writes = {{kFormatKey, std::to_string(kFormatVersion)},
            {kVolumeKey, plan.volume.SerializeAsString()},
            {kLeaseKey, lease.SerializeAsString()},
            {kHistoryKey, history.SerializeAsString()},
            {GetMarkerKey(kNodePrefix)}};
  for (Generation generation = 1; generation <= plan.generation; ++generation) {
    writes.push_back({GetGenerationKey(generation)});
  }
  for (const pb::NodeRecord& node : plan.nodes) writes.push_back({kNodePrefix + node.name(), node.SerializeAsString()});
  return ApplyWrites(std::move(writes));
}

absl::StatusOr<bool> HasRebuildBegun(KeyValueStore& store, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, store.Execute({.reads = {{kRebuildKey}}}, deadline));
  return !result.reads[0].empty();
}

absl::StatusOr<std::optional<Generation>> ReadGeneration(KeyValueStore& store, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result,
                         GenerationStore(store).Execute({.reads = {{kVolumeKey}}}, deadline));
  return result.reads[0].empty() ? std::nullopt : std::optional(GetGeneration(result.revision));
}

}  // namespace hexad::metadata
