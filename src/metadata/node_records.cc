// ClusterStore's methods for storage nodes' records and views.
#include <algorithm>
#include <span>

#include "absl/strings/numbers.h"
#include "metadata/cluster_store.h"
#include "metadata/keys.h"
#include "metadata/lost_copies.h"
#include "metadata/utf8.h"
#include "runtime/probe.h"

namespace hexad::metadata {
namespace {

// A node with more segments or peers than this scans the whole prefix, which also bounds a transaction's size.
constexpr size_t kMaxPointReadCount = 1024;

// The reads of ReadNodeView's transaction. Those of memberships follow them.
enum NodeViewRead : size_t { kVolumeRead, kNodeMarkerRead, kIndexRead, kHistoryRead, kFirstMembershipRead };

KeyValueTransaction BuildNodeViewRead(const std::string& node, const std::set<SegmentId>& segments) {
  KeyValueTransaction transaction{
      .reads = {{kVolumeKey}, {GetMarkerKey(kNodePrefix)}, {GetIndexPrefix(node), true}, {kHistoryKey}}};
  if (segments.size() > kMaxPointReadCount) {
    transaction.reads.push_back({kSegmentPrefix, true});
    return transaction;
  }
  for (const SegmentId segment : segments) {
    transaction.reads.push_back({GetSegmentKey(segment)});
  }
  return transaction;
}

absl::StatusOr<std::set<SegmentId>> ParseIndex(const std::vector<KeyValue>& entries) {
  std::set<SegmentId> segments;
  for (const KeyValue& entry : entries) {
    SegmentId segment = 0;
    if (!absl::SimpleAtoi(entry.key.substr(entry.key.rfind('/') + 1), &segment)) {
      return MakeError(absl::StatusCode::kDataLoss, "etcd key {} does not end in a segment id", entry.key);
    }
    segments.insert(segment);
  }
  return segments;
}

// Omits memberships that were read but are not in `segments`.
absl::StatusOr<NodeView> ParseNodeView(const KeyValueResult& result, const std::set<SegmentId>& segments) {
  NodeView view{.revision = result.revision};
  if (!result.reads[kVolumeRead].empty()) {
    HEXAD_RETURN_IF_ERROR(ParseRecord(result.reads[kVolumeRead].front(), view.volume.emplace()));
  }
  HEXAD_RETURN_IF_ERROR(ParseHistory(result.reads[kHistoryRead], view.history));
  for (const std::vector<KeyValue>& entries : std::span(result.reads).subspan(kFirstMembershipRead)) {
    for (const KeyValue& entry : entries) {
      HEXAD_RETURN_IF_ERROR(ParseRecord(entry, view.memberships.emplace_back()));
      if (!segments.contains(view.memberships.back().segment())) {
        view.memberships.pop_back();
      }
    }
  }
  return view;
}

absl::Status CheckRegistered(const std::string& name, const NodeRegistration& registration) {
  if (!registration.node || registration.node->is_removed()) {
    return MakeError(absl::StatusCode::kNotFound, "storage node {} is not registered", name);
  }
  return absl::OkStatus();
}

// For an etcd without a volume. If it has lost one, it does not know which nodes hold copies.
absl::Status CheckClusterIsNew(const std::vector<KeyValue>& rebuild_entries,
                               const std::vector<KeyValue>& node_entries) {
  bool awaits_rebuild = !rebuild_entries.empty();
  for (const KeyValue& entry : node_entries) {
    pb::NodeRecord node;
    HEXAD_RETURN_IF_ERROR(ParseRecord(entry, node));
    awaits_rebuild |= ReportsOldEtcd(node);
  }
  if (!awaits_rebuild) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "etcd has lost the volume, so any node may hold copies. Finish `hexad metadata rebuild` first");
}

// A controller may save one run's position after the next run has checked its disk. If that disk was old, the position
// belongs to a WAL that no longer exists, and would make the disk look damaged even after a writer has verified it. An
// intact disk starts at or above every position of its earlier runs, so for it the result is `saved.position()`.
uint64_t GetRequiredWalPosition(const pb::WalPosition& saved, const pb::RunRecord& run) {
  const auto start = std::ranges::find(run.start_positions(), saved.incarnation(), &pb::WalPosition::incarnation);
  if (start == run.start_positions().end() || saved.run_id() == 0 || saved.run_id() == start->run_id() ||
      saved.position() <= start->position()) {
    return saved.position();
  }
  RecordProbe("metadata.late_wal_position");
  return start->position();
}

}  // namespace

absl::Status CheckRegistration(const std::optional<pb::NodeRecord>& previous, const pb::NodeRecord& node) {
  if (!previous || previous->is_readmitted()) {
    return absl::OkStatus();
  }
  if (previous->is_removed()) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "node {} has been removed from the cluster. `hexad node add` adds it again", node.name());
  }
  if (previous->is_log_node() != node.is_log_node()) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "node {} is registered as a {} node. To change its role, drain it, remove it and add it again",
                     node.name(), previous->is_log_node() ? "log" : "data");
  }
  if (previous->incarnation() == node.incarnation() && previous->site() != node.site()) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "node {} is registered in site {}. To move it to site {}, drain it, remove it and add it again",
                     node.name(), previous->site(), node.site());
  }
  return absl::OkStatus();
}

absl::StatusOr<ClusterStore::StoredNode> ClusterStore::ReadNode(const std::string& node, TimePoint deadline) {
  const KeyValueTransaction read{
      .reads = {{kNodePrefix + node}, {kWalPositionPrefix + node}, {kVolumeKey}, {kRunPrefix + node}, {kHistoryKey}}};
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute(read, deadline));
  StoredNode stored;
  HEXAD_RETURN_IF_ERROR(ParseHistory(result.reads.back(), stored.registration.history));
  if (!result.reads[2].empty()) {
    HEXAD_RETURN_IF_ERROR(ParseRecord(result.reads[2].front(), stored.registration.volume.emplace()));
  }
  if (result.reads[0].empty()) {
    return stored;
  }
  pb::NodeRecord& record = stored.registration.node.emplace();
  pb::WalPosition reported;
  HEXAD_ASSIGN_OR_RETURN(stored.revision, ParseOptionalRecord(result.reads[0], record));
  HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[1], reported).status());
  pb::RunRecord run;
  HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[3], run).status());
  pb::WalPosition& position = stored.registration.wal_position;
  position.set_incarnation(record.incarnation());
  if (reported.incarnation() == record.incarnation()) {
    position.set_position(GetRequiredWalPosition(reported, run));
  }
  return stored;
}

absl::StatusOr<Revision> ClusterStore::UpdateNode(
    const std::string& node, TimePoint deadline,
    absl::FunctionRef<absl::Status(NodeRegistration&, KeyValueTransaction&)> edit) {
  // The record of an attempt that etcd may have applied, as when the client has sent it to two members.
  std::optional<std::string> ambiguous_record;
  while (true) {
    HEXAD_ASSIGN_OR_RETURN(StoredNode stored, ReadNode(node, deadline));
    if (stored.registration.node && ambiguous_record == stored.registration.node->SerializeAsString()) {
      return stored.revision;
    }
    KeyValueTransaction transaction{.comparisons = {{kNodePrefix + node, stored.revision}}};
    HEXAD_RETURN_IF_ERROR(edit(stored.registration, transaction));
    transaction.writes.push_back({kNodePrefix + node, stored.registration.node->SerializeAsString()});
    transaction.writes.push_back({GetMarkerKey(kNodePrefix)});
    const absl::StatusOr<KeyValueResult> result = Execute(std::move(transaction), deadline);
    if (result.ok()) {
      return result->revision;
    }
    if (absl::IsUnknown(result.status())) {
      ambiguous_record = stored.registration.node->SerializeAsString();
    } else if (!absl::IsAborted(result.status())) {
      return result.status();
    }
    RecordProbe("metadata.node_update_conflict");
  }
}

absl::StatusOr<NodeRegistration> ClusterStore::ReadNodeRegistration(const std::string& node, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(StoredNode stored, ReadNode(node, deadline));
  return std::move(stored.registration);
}

absl::StatusOr<Revision> ClusterStore::RegisterNode(const pb::NodeRecord& node, TimePoint deadline) {
  if (node.name().empty() || node.name().find('/') != std::string::npos) {
    return MakeError(absl::StatusCode::kInvalidArgument, "node name \"{}\" is empty or contains '/'", node.name());
  }
  return UpdateNode(node.name(), deadline, [&](NodeRegistration& registration, KeyValueTransaction& transaction) {
    HEXAD_RETURN_IF_ERROR(CheckRegistration(registration.node, node));
    const pb::NodeRecord previous = registration.node.value_or(pb::NodeRecord());
    if (previous.incarnation() != node.incarnation() && registration.wal_position.position() > 0) {
      // The displaced disk may return, and must then still reach this position.
      transaction.writes.push_back(
          {GetFormerDiskKey(node.name(), previous.incarnation()), registration.wal_position.SerializeAsString()});
    }
    registration.node = node;
    registration.node->set_is_draining(previous.is_draining() && !previous.is_removed());
    registration.node->set_is_removed(false);
    return absl::OkStatus();
  });
}

absl::StatusOr<uint64_t> ClusterStore::ReadKnownWalPosition(const std::string& node, uint64_t incarnation,
                                                            TimePoint deadline) {
  const KeyValueTransaction read{
      .reads = {{kRunPrefix + node}, {kWalPositionPrefix + node}, {GetFormerDiskKey(node, incarnation)}}};
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute(read, deadline));
  pb::RunRecord run;
  HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[0], run).status());
  uint64_t known_position = 0;
  for (const std::vector<KeyValue>& entries : std::span(result.reads).subspan(1)) {
    pb::WalPosition position;
    HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(entries, position).status());
    if (position.incarnation() == incarnation) {
      known_position = std::max(known_position, GetRequiredWalPosition(position, run));
    }
  }
  return known_position;
}

absl::Status ClusterStore::SaveRefusal(const std::string& node, std::string_view refusal, bool is_etcd_behind,
                                       TimePoint deadline) {
  // It may quote a path.
  const std::string text = RemoveInvalidUtf8(refusal);
  const auto edit = [&](NodeRegistration& registration, KeyValueTransaction& /*transaction*/) {
    HEXAD_RETURN_IF_ERROR(CheckRegistered(node, registration));
    pb::NodeRecord& record = *registration.node;
    // A node that restarts in a loop must not make every server read all node records each time.
    if (record.refusal() == text) {
      return absl::AlreadyExistsError("the refusal is saved already");
    }
    record.set_refusal(text);
    record.set_is_etcd_behind(!refusal.empty() && (record.is_etcd_behind() || is_etcd_behind));
    return absl::OkStatus();
  };
  const absl::Status status = UpdateNode(node, deadline, edit).status();
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

absl::Status ClusterStore::SetNodeDraining(const std::string& node, bool is_draining, TimePoint deadline) {
  const auto edit = [&](NodeRegistration& registration, KeyValueTransaction& /*transaction*/) {
    HEXAD_RETURN_IF_ERROR(CheckRegistered(node, registration));
    registration.node->set_is_draining(is_draining);
    return absl::OkStatus();
  };
  return UpdateNode(node, deadline, edit).status();
}

absl::Status ClusterStore::DeclareNodeLost(const std::string& node, TimePoint deadline) {
  const auto edit = [&](NodeRegistration& registration, KeyValueTransaction& /*transaction*/) {
    HEXAD_RETURN_IF_ERROR(CheckRegistered(node, registration));
    registration.node->set_is_declared_lost(true);
    return absl::OkStatus();
  };
  return UpdateNode(node, deadline, edit).status();
}

absl::Status ClusterStore::AcceptWalDamage(const std::string& node, TimePoint deadline) {
  const auto edit = [&](NodeRegistration& registration, KeyValueTransaction& /*transaction*/) {
    HEXAD_RETURN_IF_ERROR(CheckRegistered(node, registration));
    registration.node->set_is_wal_damage_accepted(true);
    return absl::OkStatus();
  };
  return UpdateNode(node, deadline, edit).status();
}

absl::Status ClusterStore::RemoveNode(const std::string& node, TimePoint deadline) {
  // A copy that the controller assigns before it has read the removal is replaced like that of any dead node.
  const auto edit = [&](NodeRegistration& registration, KeyValueTransaction& transaction) {
    if (!registration.volume) {
      HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result,
                             Execute({.reads = {{kRebuildKey}, {kNodePrefix, true}}}, deadline));
      HEXAD_RETURN_IF_ERROR(CheckClusterIsNew(result.reads[0], result.reads[1]));
    }
    HEXAD_RETURN_IF_ERROR(CheckRegistered(node, registration));
    HEXAD_ASSIGN_OR_RETURN(const KeyValueResult index,
                           Execute({.reads = {{GetIndexPrefix(node), true}, {kHistoryKey}}}, deadline));
    if (!index.reads[0].empty()) {
      return MakeError(absl::StatusCode::kFailedPrecondition, "node {} holds copies of {} segments; drain it first",
                       node, index.reads[0].size());
    }
    // An urgent repair may use a drained node at any time. Every membership update rewrites the history.
    transaction.comparisons.push_back(
        {kHistoryKey, index.reads[1].empty() ? 0 : index.reads[1].front().modified_revision});
    registration.node->set_is_removed(true);
    return absl::OkStatus();
  };
  return UpdateNode(node, deadline, edit).status();
}

absl::Status ClusterStore::ReadmitNode(const std::string& node, TimePoint deadline) {
  const auto edit = [&](NodeRegistration& registration, KeyValueTransaction& /*transaction*/) {
    if (!registration.node || !registration.node->is_removed()) {
      return MakeError(absl::StatusCode::kNotFound, "storage node {} has not been removed", node);
    }
    registration.node->set_is_readmitted(true);
    return absl::OkStatus();
  };
  return UpdateNode(node, deadline, edit).status();
}

absl::StatusOr<NodeView> ClusterStore::ReadNodeView(const std::string& node, TimePoint deadline) {
  NodeViewCache cache;
  {
    const std::scoped_lock lock(cache_mutex_);
    cache = node_view_cache_;
  }
  // The snapshot is atomic only if one transaction read both the index and every membership in it.
  KeyValueResult result;
  for (bool is_complete = false; !is_complete;) {
    HEXAD_ASSIGN_OR_RETURN(result, Execute(BuildNodeViewRead(node, cache.segments), deadline));
    HEXAD_ASSIGN_OR_RETURN(std::set<SegmentId> segments, ParseIndex(result.reads[kIndexRead]));
    is_complete = cache.segments.size() > kMaxPointReadCount || std::ranges::includes(cache.segments, segments);
    cache.segments = std::move(segments);
  }
  HEXAD_ASSIGN_OR_RETURN(NodeView view, ParseNodeView(result, cache.segments));

  const std::vector<KeyValue>& marker = result.reads[kNodeMarkerRead];
  if (const Revision revision = marker.empty() ? 0 : marker.front().modified_revision;
      revision != cache.nodes_revision) {
    cache.nodes_revision = revision;
    cache.peers.clear();
  }
  HEXAD_RETURN_IF_ERROR(ReadPeers(node, cache, view, deadline));

  const std::scoped_lock lock(cache_mutex_);
  node_view_cache_ = std::move(cache);
  return view;
}

absl::Status ClusterStore::ReadPeers(const std::string& node, NodeViewCache& cache, NodeView& view,
                                     TimePoint deadline) {
  std::set<std::string> names;
  for (const pb::Membership& membership : view.memberships) {
    names.merge(ListMemberNodes(membership));
  }
  names.erase(node);

  KeyValueTransaction transaction;
  for (const std::string& name : names) {
    if (!cache.peers.contains(name)) {
      transaction.reads.push_back({kNodePrefix + name});
    }
  }
  if (transaction.reads.size() > kMaxPointReadCount) {
    transaction.reads = {{kNodePrefix, true}};
  }
  if (!transaction.reads.empty()) {
    HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result, Execute(std::move(transaction), deadline));
    if (result.revision < view.revision) {
      return MakeError(absl::StatusCode::kUnavailable, "etcd returned revision {} after revision {}", result.revision,
                       view.revision);
    }
    for (const std::vector<KeyValue>& entries : result.reads) {
      for (const KeyValue& entry : entries) {
        pb::NodeRecord record;
        HEXAD_RETURN_IF_ERROR(ParseRecord(entry, record));
        cache.peers[record.name()] = record;
      }
    }
  }
  std::erase_if(cache.peers, [&](const auto& peer) { return !names.contains(peer.first); });
  for (const auto& [name, record] : cache.peers) {
    view.peers.push_back(record);
  }
  return absl::OkStatus();
}

}  // namespace hexad::metadata
