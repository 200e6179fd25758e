#pragma once

#include "metadata/cluster_store.h"
#include "storage/copy/copy_store.h"
#include "storage/repair/gossip.h"
#include "storage/repair/peer_directory.h"
#include "storage/retired_files.h"

namespace hexad::storage {

// Creates and deletes the node's copies as etcd says. It installs whole states of etcd in the order of their
// revisions, whether it has read them or the controller has. It refuses a state of an etcd that has lost committed
// writes. It belongs to the main loop.
class MembershipFollower {
 public:
  MembershipFollower(metadata::ClusterStore& cluster_store, CopyStore& store, const StorageOptions& options,
                     PeerDirectory& peers, Gossip& gossip, RetiredFileCollector& retired_files);

  // Installs a view that was read after this process registered. `is_disk_verified` says that the disk has lost
  // nothing, so a copy that it lacks has never acknowledged anything. Suspends.
  void Start(const metadata::NodeView& view, bool is_disk_verified);

  // Suspends until the installed view has at least this revision.
  absl::Status WaitForRevision(metadata::Revision min_revision);
  // Installs an encoded pb::NodeSnapshot, unless it is older than the installed view or for another node. Suspends.
  absl::Status InstallSnapshot(std::string_view encoded);
  // Has etcd read after `announcement_timeout`, unless a newer view arrives first. Does not suspend.
  void RequestRefresh() { refresh_event_.Notify(); }
  [[nodiscard]] metadata::Revision GetRevision() const { return revision_; }

 private:
  absl::Status ReadAndInstallView();
  absl::Status CheckAndInstallView(const metadata::NodeView& view);
  void InstallView(const metadata::NodeView& view, bool are_new_copies_verified);

  metadata::ClusterStore& cluster_store_;
  CopyStore& store_;
  const StorageOptions& options_;
  PeerDirectory& peers_;
  Gossip& gossip_;
  RetiredFileCollector& retired_files_;
  metadata::Revision revision_ = 0;
  FiberMutex refresh_mutex_;
  Event refresh_event_;
};

}  // namespace hexad::storage
