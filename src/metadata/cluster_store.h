#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "metadata/generation_store.h"
#include "metadata/key_value_store.h"
#include "metadata/records.pb.h"
#include "protocol/cluster.pb.h"
#include "protocol/page.h"

namespace hexad {
class Environment;
}  // namespace hexad

namespace hexad::metadata {

// An atomic snapshot of what servers and controllers follow.
struct VolumeView {
  Revision revision = 0;
  // Absent until the controller has created the volume.
  std::optional<pb::VolumeRecord> volume;
  Revision volume_revision = 0;
  pb::Lease lease;
  Revision lease_revision = 0;
  pb::SwitchoverRequest switchover;
  Revision switchover_revision = 0;
  // Only those modified after `known_revision`; memberships are in segment order.
  std::vector<pb::Membership> memberships;
  std::vector<pb::NodeRecord> nodes;
  // That of kLogSegment, which `memberships` omits. One without voters means that there is no log segment any more.
  std::optional<pb::Membership> log_membership;
  pb::MetadataHistory history;
};

// An atomic snapshot of what one storage node follows. Its size depends only on that node's copies.
struct NodeView {
  Revision revision = 0;
  std::optional<pb::VolumeRecord> volume;
  // Every membership that names the node, in any role and with any incarnation.
  std::vector<pb::Membership> memberships;
  // The other nodes in those memberships, by name, as of `revision` or later.
  std::vector<pb::NodeRecord> peers;
  pb::MetadataHistory history;
};

struct NodeRegistration {
  std::optional<pb::NodeRecord> node;
  pb::WalPosition wal_position;
  std::optional<pb::VolumeRecord> volume;
  pb::MetadataHistory history;
};

struct RegisteredRun {
  // Both are 0 before the node's first run.
  uint64_t run_id = 0;
  Revision revision = 0;
  // See RunRecord.start_positions.
  std::vector<pb::WalPosition> start_positions;
};

// An atomic snapshot of what a backup stores of the users.
struct UserView {
  std::vector<pb::User> users;
  pb::UserChanges changes;
};

struct ControllerView {
  pb::ControllerRecord controller;
  // 0 before the first election.
  Revision controller_revision = 0;
  // The revision of the format version if that is older than kFormatVersion, and otherwise 0.
  Revision older_format_revision = 0;
};

// Every update by a controller compares and rewrites the controller record. Updates therefore form one chain: each
// applies only to the exact memberships that its author has seen, however many controllers consider themselves active.
struct ControllerUpdate {
  struct MembershipUpdate {
    // Empty for a new segment.
    pb::Membership previous;
    pb::Membership next;
  };

  pb::ControllerRecord controller;
  Revision controller_revision = 0;
  // Where given, the volume record must be at this revision too; 0 requires that there is none.
  std::optional<Revision> volume_revision;
  std::optional<pb::VolumeRecord> new_volume;
  // Only with `new_volume`. They replace the users of the same names.
  std::vector<pb::User> new_users;
  std::vector<MembershipUpdate> memberships;
  std::map<std::string, pb::WalPosition> wal_positions;
  // Give it with `memberships`. The update becomes the newest change of its last term.
  std::optional<pb::MetadataHistory> history;
};

// The nodes that hold the membership's copies, in any role.
std::set<std::string> ListMemberNodes(const pb::Membership& membership);

// Returns FailedPrecondition if RegisterNode would refuse `node`, given the `previous` record of that name.
absl::Status CheckRegistration(const std::optional<pb::NodeRecord>& previous, const pb::NodeRecord& node);

// Typed cluster state. Thread-safe; every method suspends. A failed comparison is Aborted. After any other error, an
// update may or may not take effect. If the store has another format version, every method is FailedPrecondition and
// writes nothing, except that ReadController and RaiseFormatVersion accept an older one.
class ClusterStore {
 public:
  explicit ClusterStore(KeyValueStore& store) : store_(store) {}

  // A rebuild of etcd may reuse membership epochs that a process has seen. After this call, the first method that finds
  // one restarts the process or, without automatic restarts, every method fails from then on. Does not suspend.
  void RestartAfterRebuild(Environment& environment);

  // The cost is proportional to what has changed since `known_revision`. Pass 0 to read everything.
  // OutOfRange if etcd is below `known_revision`. To follow the changes, use VolumeReader.
  absl::StatusOr<VolumeView> ReadVolume(Revision known_revision, TimePoint deadline);

  // Writes both records, if the volume record is still at `volume_revision` and, where given, the lease at
  // `lease_revision`. Returns their new revision.
  absl::StatusOr<Revision> UpdateVolume(const pb::VolumeRecord& volume, const pb::Lease& lease,
                                        Revision volume_revision, std::optional<Revision> lease_revision,
                                        TimePoint deadline);
  // Writes the lease, if the volume record is still at `volume_revision`.
  absl::Status UpdateLease(const pb::Lease& lease, Revision volume_revision, TimePoint deadline);
  absl::Status RequestSwitchover(const pb::SwitchoverRequest& request, TimePoint deadline);
  // Writes `answer`, if the request is still at `switchover_revision`.
  absl::Status AnswerSwitchover(const pb::SwitchoverRequest& answer, Revision switchover_revision, TimePoint deadline);
  absl::StatusOr<pb::SwitchoverRequest> ReadSwitchover(TimePoint deadline);
  // For operators. Replaces any earlier consent.
  absl::Status SaveDataLossConsent(const pb::DataLossConsent& consent, TimePoint deadline);
  // Its `opened_epoch` is 0 if there is none.
  absl::StatusOr<pb::DataLossConsent> ReadDataLossConsent(TimePoint deadline);

  absl::StatusOr<NodeRegistration> ReadNodeRegistration(const std::string& node, TimePoint deadline);
  // On every start of a storage node. Keeps `is_draining`. It always writes, so a NodeView with at least the returned
  // revision is not stale, whatever etcd's read path does.
  absl::StatusOr<Revision> RegisterNode(const pb::NodeRecord& node, TimePoint deadline);
  // The highest WAL position that the disk is known to have reached, whether or not it is the registered one.
  absl::StatusOr<uint64_t> ReadKnownWalPosition(const std::string& node, uint64_t incarnation, TimePoint deadline);
  // Sets the fields of NodeRecord with these names; an empty `refusal` clears both. NotFound unless the node has
  // registered.
  absl::Status SaveRefusal(const std::string& node, std::string_view refusal, bool is_etcd_behind, TimePoint deadline);
  absl::StatusOr<NodeView> ReadNodeView(const std::string& node, TimePoint deadline);
  absl::StatusOr<RegisteredRun> ReadRun(const std::string& node, TimePoint deadline);
  // Registers the run of `start_position`, whose disk has reached ReadKnownWalPosition. Aborted unless `previous` is
  // still the node's run.
  absl::Status ReplaceRun(const std::string& node, const RegisteredRun& previous, const pb::WalPosition& start_position,
                          TimePoint deadline);

  // Returns the current host of process `name` if it is another one, and `deployment` is replaced or unlisted.
  absl::StatusOr<std::optional<std::string>> FindSuccessorHost(const std::string& name,
                                                               const pb::HostRecord::Deployment& deployment,
                                                               TimePoint deadline);
  // Returns the same. Without a successor it makes `deployment` current and `former_deployments` replaced, unless
  // `deployment` is unlisted, or another host is current with a newer certificate that is not in `former_deployments`.
  absl::StatusOr<std::optional<std::string>> RegisterHost(
      const std::string& name, const pb::HostRecord::Deployment& deployment,
      const std::vector<pb::HostRecord::Deployment>& former_deployments, TimePoint deadline);
  // True if `deployment` is unlisted, but is not on the current host and has not been replaced.
  absl::StatusOr<bool> IsAbandonedTarget(const std::string& name, const pb::HostRecord::Deployment& deployment,
                                         TimePoint deadline);
  // Sets HostRecord.unlisted, and makes `running_deployment` current if no deployment is. Aborted if the record changes
  // concurrently.
  absl::Status SetUnlistedDeployments(const std::string& name,
                                      const std::vector<pb::HostRecord::Deployment>& deployments,
                                      const std::optional<pb::HostRecord::Deployment>& running_deployment,
                                      TimePoint deadline);

  // For operators. Each is NotFound unless the node has registered.
  absl::Status SetNodeDraining(const std::string& node, bool is_draining, TimePoint deadline);
  // Makes the node's copies lost until it next registers.
  absl::Status DeclareNodeLost(const std::string& node, TimePoint deadline);
  // Gives up the commits that the damaged WAL tail of the running node may have held.
  absl::Status AcceptWalDamage(const std::string& node, TimePoint deadline);
  // FailedPrecondition while a membership names the node. The node cannot register again until ReadmitNode.
  absl::Status RemoveNode(const std::string& node, TimePoint deadline);
  // NotFound unless the node has been removed.
  absl::Status ReadmitNode(const std::string& node, TimePoint deadline);

  absl::StatusOr<ControllerView> ReadController(TimePoint deadline);
  // Locks older releases out of etcd, provided that no controller has updated it since `view` was read.
  absl::Status RaiseFormatVersion(const ControllerView& view, TimePoint deadline);
  // Returns the controller record's new revision.
  absl::StatusOr<Revision> ApplyControllerUpdate(const ControllerUpdate& update, TimePoint deadline);

  // Includes a tombstone, so the result is empty only in a new cluster. Unavailable while etcd has no volume: it may
  // then have lost the users and their tombstones.
  absl::StatusOr<std::vector<pb::User>> ListUsers(TimePoint deadline);
  // The same, with their newest changes.
  absl::StatusOr<UserView> ReadUsers(TimePoint deadline);
  // For operators. As ListUsers, but also before a new cluster has its volume. This and the methods that change a user
  // are Unavailable during a restore or a rebuild.
  absl::StatusOr<std::vector<pb::User>> ListEditableUsers(TimePoint deadline);
  // For controllers, which may not read users. Does nothing if kInitialUserName exists or has been removed.
  absl::Status CreateInitialUser(const std::string& scram_verifier, TimePoint deadline);
  // AlreadyExists if there is a user of that name.
  absl::Status CreateUser(const pb::User& user, TimePoint deadline);
  // Replaces the user with the same name and id. NotFound if there is none.
  absl::Status SaveUser(const pb::User& user, TimePoint deadline);
  // NotFound if there is no user of that name.
  absl::Status RemoveUser(const std::string& name, TimePoint deadline);

  // Empty if there is none.
  absl::StatusOr<pb::BackupHead> ReadBackupHead(TimePoint deadline);
  absl::Status SaveBackupHead(const pb::BackupHead& head, TimePoint deadline);
  // That of the volume or, before that exists, of BeginRestore. 0 without either.
  absl::StatusOr<uint64_t> ReadVolumeId(TimePoint deadline);
  // Aborted if there is a volume, or if a restore has begun.
  absl::Status BeginRestore(uint64_t volume_id, TimePoint deadline);

 private:
  // What the last ReadNodeView found, so that the next one usually takes one transaction.
  struct NodeViewCache {
    std::set<SegmentId> segments;
    // The revision of the node records' change marker, at or before which `peers` were read.
    Revision nodes_revision = 0;
    std::map<std::string, pb::NodeRecord> peers;
  };
  struct StoredNode {
    NodeRegistration registration;
    Revision revision = 0;
  };

  // Adds the format check. Aborted unless the comparisons held.
  absl::StatusOr<KeyValueResult> Execute(KeyValueTransaction transaction, TimePoint deadline);
  absl::StatusOr<StoredNode> ReadNode(const std::string& node, TimePoint deadline);
  // Applies the writes that `edit` adds, and the node record as `edit` leaves it, provided the record is unchanged
  // since `edit` saw it. Retries otherwise.
  absl::StatusOr<Revision> UpdateNode(const std::string& node, TimePoint deadline,
                                      absl::FunctionRef<absl::Status(NodeRegistration&, KeyValueTransaction&)> edit);
  // Stores the user as `edit` leaves it, provided it is unchanged since `edit` saw it. Retries otherwise.
  absl::Status UpdateUser(const std::string& name, TimePoint deadline,
                          absl::FunctionRef<absl::Status(std::optional<pb::User>&)> edit);
  absl::Status ReadPeers(const std::string& node, NodeViewCache& cache, NodeView& view, TimePoint deadline);

  GenerationStore store_;
  std::atomic<Revision> format_revision_ = 0;
  std::mutex cache_mutex_;
  NodeViewCache node_view_cache_;
};

}  // namespace hexad::metadata
