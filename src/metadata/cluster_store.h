#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metadata/key_value_store.h"
#include "metadata/records.pb.h"
#include "protocol/cluster.pb.h"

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
  // Only those modified after `known_revision`; memberships are in segment order.
  std::vector<pb::Membership> memberships;
  std::vector<pb::NodeRecord> nodes;
};

// An atomic snapshot of what one storage node follows. Its size depends only on that node's copies.
struct NodeView {
  Revision revision = 0;
  std::optional<pb::VolumeRecord> volume;
  // Every membership that names the node, in any role and with any incarnation.
  std::vector<pb::Membership> memberships;
  // The other nodes in those memberships.
  std::vector<pb::NodeRecord> peers;
};

struct NodeRegistration {
  std::optional<pb::NodeRecord> node;
  pb::WalPosition wal_position;
};

// Typed cluster state. Thread-safe; every method suspends. A failed comparison is Aborted. After any other error, an
// update may or may not take effect.
class ClusterStore {
 public:
  explicit ClusterStore(KeyValueStore& store) : store_(store) {}

  // Cheap when no membership or node has changed since `known_revision`. Pass 0 to read all of them.
  absl::StatusOr<VolumeView> ReadVolume(Revision known_revision, TimePoint deadline);

  // Writes both records, if the volume record is still at `volume_revision` and, where given, the lease at
  // `lease_revision`. Returns their new revision.
  absl::StatusOr<Revision> UpdateVolume(const pb::VolumeRecord& volume, const pb::Lease& lease,
                                        Revision volume_revision, std::optional<Revision> lease_revision,
                                        TimePoint deadline);
  // Writes the lease, if the volume record is still at `volume_revision`.
  absl::Status UpdateLease(const pb::Lease& lease, Revision volume_revision, TimePoint deadline);
  absl::Status RequestSwitchover(const pb::SwitchoverRequest& request, TimePoint deadline);

  absl::StatusOr<NodeRegistration> ReadNodeRegistration(const std::string& node, TimePoint deadline);
  // On every start of a storage node. Keeps `is_draining`, and clears `is_clean_shutdown` and `is_vouched`. It always
  // writes, so a NodeView with at least the returned revision is not stale, whatever etcd's read path does.
  absl::StatusOr<Revision> RegisterNode(const pb::NodeRecord& node, TimePoint deadline);
  absl::StatusOr<NodeView> ReadNodeView(const std::string& node, TimePoint deadline);
  absl::Status SaveCleanShutdown(const std::string& node, const pb::WalPosition& position, TimePoint deadline);

  // For operators. Each is NotFound unless the node has registered.
  absl::Status SetNodeDraining(const std::string& node, bool is_draining, TimePoint deadline);
  // FailedPrecondition while a membership names the node. A node that starts again registers again.
  absl::Status RemoveNode(const std::string& node, TimePoint deadline);
  // Sets `is_vouched` until the node next registers (I6). If the disk was in fact rolled back, acknowledged commits
  // may be lost.
  absl::Status VouchForDisk(const std::string& node, TimePoint deadline);

  absl::StatusOr<std::vector<pb::User>> ListUsers(TimePoint deadline);
  // Creates the user or replaces it.
  absl::Status SaveUser(const pb::User& user, TimePoint deadline);

 private:
  KeyValueStore& store_;
};

}  // namespace hexad::metadata
