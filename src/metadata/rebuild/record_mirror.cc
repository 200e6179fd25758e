#include "metadata/rebuild/record_mirror.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <memory>

#include "metadata/cluster_store.h"
#include "metadata/keys.h"
#include "metadata/rebuild.pb.h"
#include "metadata/utf8.h"
#include "protocol/site_votes.h"
#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace hexad::metadata {
namespace {

// Far more than may be lost, and few enough that each new segment of a large volume costs little.
constexpr size_t kMirrorCountPerSite = 8;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryDelay = 200ms;

// Its requests in flight share its ownership.
class RecordMirror : public std::enable_shared_from_this<RecordMirror> {
 public:
  RecordMirror(Network& network, KeyValueStore& store) : network_(network), store_(store), cluster_store_(store) {}

  absl::Status RunRound() {
    HEXAD_RETURN_IF_ERROR(ReadTopology());
    HEXAD_RETURN_IF_ERROR(ReadRecords());
    StartSending();
    return absl::OkStatus();
  }

  // To the nodes that lack the records of the last round.
  void StartSending() {
    for (Node* node : ListMirrors()) {
      if (node->confirmed_revision != records_.revision() && !std::exchange(node->is_sending, true)) {
        Spawn([self = shared_from_this(), node] { self->SendRecords(*node); });
      }
    }
  }

  void WaitForConfirmation(TimePoint deadline) { node_confirmed_.Wait(deadline); }

  bool HasTriedEveryNode() { return std::ranges::all_of(ListMirrors(), &Node::has_ended_request); }

  // OK if enough nodes have the records of the last round.
  absl::Status CheckConfirmations() {
    SiteVotes votes;
    std::vector<std::string> missing_names;
    for (const Node* node : ListMirrors()) {
      if (node->confirmed_revision == records_.revision()) {
        votes.AddDisk(node->record.site());
      } else {
        missing_names.push_back(node->record.name());
      }
    }
    if (votes.IsWriteQuorum() || (missing_names.empty() && votes.GetVoteCount() > 0)) return absl::OkStatus();
    return MakeError(absl::StatusCode::kUnavailable,
                     "it must be on four storage nodes, counting at most two in a site, and is on {}. These have not "
                     "stored it: {}. Start them or declare them lost, and repeat the command",
                     votes.GetVoteCount(), fmt::join(missing_names, ", "));
  }

 private:
  struct Node {
    pb::NodeRecord record;
    Revision confirmed_revision = 0;
    bool is_sending = false;
    bool has_ended_request = false;
  };

  std::vector<Node*> ListMirrors() {
    std::vector<Node*> mirrors;
    std::map<std::string, size_t> site_counts;
    for (auto& [name, node] : nodes_) {
      const pb::NodeRecord& record = node.record;
      if (!record.is_removed() && !record.is_declared_lost() && ++site_counts[record.site()] <= kMirrorCountPerSite) {
        mirrors.push_back(&node);
      }
    }
    return mirrors;
  }

  absl::Status ReadTopology() {
    HEXAD_ASSIGN_OR_RETURN(const VolumeView view, cluster_store_.ReadVolume(revision_, GetTime() + kRequestTimeout));
    revision_ = view.revision;
    if (!view.memberships.empty()) segment_count_ = std::max(segment_count_, view.memberships.back().segment() + 1);
    for (const pb::NodeRecord& record : view.nodes) {
      Node& node = nodes_[record.name()];
      // It may have started on another disk.
      node.confirmed_revision = 0;
      node.record = record;
    }
    return absl::OkStatus();
  }

  absl::Status ReadRecords() {
    HEXAD_ASSIGN_OR_RETURN(
        const KeyValueResult result,
        store_.Execute({.reads = {{kVolumeKey}, {kUserPrefix, true}, {kUserChangesKey}, {kRevocationPrefix, true}}},
                       GetTime() + kRequestTimeout));
    pb::VolumeRecord volume;
    HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[0], volume).status());
    // An etcd that awaits its rebuild has no users either.
    if (volume.volume_id() == 0)
      return absl::NotFoundError("etcd has no volume: the cluster is new, or awaits `hexad metadata rebuild`");
    pb::MirroredRecords records;
    records.set_volume_id(volume.volume_id());
    records.set_revision(records_.revision());
    records.set_segment_count(segment_count_);
    for (const std::vector<KeyValue>& entries : std::span(result.reads).subspan(1)) {
      for (const KeyValue& stored : entries) {
        if (!IsValidUtf8(stored.key)) continue;
        pb::MirroredRecords::Entry& entry = *records.add_entries();
        entry.set_key(stored.key);
        entry.set_value(stored.value);
      }
    }
    if (records.SerializeAsString() == records_.SerializeAsString()) return absl::OkStatus();
    records_ = std::move(records);
    records_.set_revision(result.revision);
    return absl::OkStatus();
  }

  void SendRecords(Node& node) {
    const Revision revision = records_.revision();
    const uint64_t incarnation = node.record.incarnation();
    RpcClient client(network_, *EventLoop::GetCurrent(), node.record.address());
    const bool is_stored = client.Call<pb::MirroredRecordsReply>(records_, GetTime() + kRequestTimeout).ok();
    node.has_ended_request = true;
    if (is_stored) {
      if (node.record.incarnation() == incarnation) node.confirmed_revision = revision;
      node_confirmed_.Notify();
    } else {
      Sleep(kRequestTimeout);
    }
    node.is_sending = false;
  }

  Network& network_;
  GenerationStore store_;
  ClusterStore cluster_store_;
  // Of the last ReadTopology.
  Revision revision_ = 0;
  uint32_t segment_count_ = 0;
  // By name. None is ever erased.
  std::map<std::string, Node> nodes_;
  pb::MirroredRecords records_;
  Event node_confirmed_;
};

}  // namespace

void MirrorRecordsForever(Network& network, KeyValueStore& store, Duration period) {
  const auto mirror = std::make_shared<RecordMirror>(network, store);
  while (true) {
    // Other components report an etcd that is unavailable.
    mirror->RunRound().IgnoreError();
    Sleep(period);
  }
}

absl::Status MirrorRecords(Network& network, KeyValueStore& store, Duration retry_duration) {
  const auto mirror = std::make_shared<RecordMirror>(network, store);
  const TimePoint deadline = GetTime() + retry_duration;
  for (absl::Status status; !(status = mirror->RunRound()).ok(); Sleep(kRetryDelay)) {
    if (absl::IsNotFound(status) || GetTime() >= deadline) return status;
  }
  for (absl::Status status; !(status = mirror->CheckConfirmations()).ok(); mirror->StartSending()) {
    if (GetTime() >= deadline && mirror->HasTriedEveryNode()) return status;
    mirror->WaitForConfirmation(GetTime() + kRetryDelay);
  }
  return absl::OkStatus();
}

}  // namespace hexad::metadata
