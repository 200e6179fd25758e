#include "storage/copy/membership_follower.h"

#include <spdlog/spdlog.h>

#include <set>

#include "metadata/history.h"
#include "rpc/channel.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/etcd_check.h"

namespace hexad::storage {

MembershipFollower::MembershipFollower(metadata::ClusterStore& cluster_store, CopyStore& store,
                                       const StorageOptions& options, PeerDirectory& peers, Gossip& gossip,
                                       RetiredFileCollector& retired_files)
    : cluster_store_(cluster_store),
      store_(store),
      options_(options),
      peers_(peers),
      gossip_(gossip),
      retired_files_(retired_files) {}

void MembershipFollower::Start(const metadata::NodeView& view, bool is_disk_verified) {
  InstallView(view, is_disk_verified);
  Spawn([this] {
    while (true) {
      refresh_event_.Wait();
      const metadata::Revision old_revision = revision_;
      Sleep(options_.announcement_timeout);
      if (revision_ == old_revision) {
        const std::scoped_lock lock(refresh_mutex_);
        // The cause of the request will recur if it still matters.
        ReadAndInstallView().IgnoreError();
      }
    }
  });
}

absl::Status MembershipFollower::WaitForRevision(metadata::Revision min_revision) {
  if (revision_ >= min_revision) return absl::OkStatus();
  const TimePoint deadline = GetTime() + options_.metadata_timeout;
  const std::scoped_lock lock(refresh_mutex_);
  // The deadline keeps requests from piling up at the mutex while etcd is down.
  if (revision_ < min_revision && GetTime() < deadline) HEXAD_RETURN_IF_ERROR(ReadAndInstallView());
  if (revision_ >= min_revision) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable, "the node has etcd revision {}, below min_revision {}", revision_,
                   min_revision);
}

absl::Status MembershipFollower::InstallSnapshot(std::string_view encoded) {
  pb::NodeSnapshot snapshot;
  HEXAD_RETURN_IF_ERROR(ParseMessage(encoded, snapshot));
  const std::scoped_lock lock(refresh_mutex_);
  // Another node may have had this address.
  if (snapshot.node() != options_.name || snapshot.revision() <= revision_) return absl::OkStatus();
  RecordProbe("storage.snapshot_installed");
  return CheckAndInstallView({snapshot.revision(),
                              snapshot.volume(),
                              {snapshot.memberships().begin(), snapshot.memberships().end()},
                              {snapshot.peers().begin(), snapshot.peers().end()},
                              snapshot.history()});
}

absl::Status MembershipFollower::ReadAndInstallView() {
  HEXAD_ASSIGN_OR_RETURN(const metadata::NodeView view,
                         cluster_store_.ReadNodeView(options_.name, GetTime() + options_.metadata_timeout));
  return CheckAndInstallView(view);
}

absl::Status MembershipFollower::CheckAndInstallView(const metadata::NodeView& view) {
  const pb::MetadataPosition& position = store_.GetMetadataPosition();
  // RegistrationMonitor may have seen a later change than the installed view has.
  if (view.revision <= revision_ || view.revision < position.revision()) return absl::OkStatus();
  HEXAD_RETURN_IF_ERROR(CheckEtcdState(position, store_.GetEpochs().GetVolumeEpoch(), view));
  // A copy that an earlier view of this process lacked has never acknowledged anything, so it is verified.
  InstallView(view, true);
  return absl::OkStatus();
}

void MembershipFollower::InstallView(const metadata::NodeView& view, bool are_new_copies_verified) {
  if (view.volume) {
    if (!store_.GetManifests().BindToVolume(view.volume->volume_id())) {
      spdlog::error("ignoring etcd revision {}: it describes another volume than the data directory", view.revision);
      return;
    }
    store_.GetEpochs().EnterEpoch(view.volume->volume_epoch());
    store_.StoreVolumeRecord(*view.volume);
  }
  store_.AdvanceMetadataPosition(metadata::GetNewestPosition(view.history));
  peers_.SetPeers(view.peers);

  std::set<SegmentId> segments;
  std::set<uint64_t> member_ids;
  for (const pb::Membership& membership : view.memberships) {
    QuorumRule rule(membership);
    for (const pb::Copy& member : rule.GetMembers()) {
      if (member.node() == options_.name) member_ids.insert(member.id());
    }
    const auto member = std::ranges::find_if(rule.GetMembers(), [&](const pb::Copy& candidate) {
      return candidate.node() == options_.name && candidate.incarnation() == store_.GetIncarnation();
    });
    if (member == rule.GetMembers().end()) {
      store_.StoreLostSegment(membership.segment());
      continue;
    }
    segments.insert(membership.segment());
    store_.StoreMembership(membership, view.revision);
    CopyPointer copy = store_.FindCopy(membership.segment(), member->id());
    if (copy == nullptr) {
      copy = store_.CreateCopy(membership.segment(), member->id(), member->log_only());
      if (are_new_copies_verified) copy->state.MarkVerified();
    }
    const bool is_learner = (rule.GetVoters() & GetMemberBit(member - rule.GetMembers().begin())) == 0;
    copy->state.AssignRole(is_learner);
    copy->membership_epoch = membership.epoch();
    copy->rule = std::move(rule);
    copy->failed_voter_ids.clear();
    for (const pb::Replacement& replacement : membership.replacements()) {
      if (replacement.priority() >= pb::Replacement::REPLACE_FAILED)
        copy->failed_voter_ids.push_back(replacement.copy_id());
    }
  }
  for (const CopyPointer& copy : store_.ListCopies()) {
    if (!segments.contains(copy->segment)) store_.RemoveCopy(copy->segment);
  }
  // A failed voter that is being rebuilt on this node is a member until its successor has replaced it.
  store_.DeleteRemovedCopies(member_ids);
  retired_files_.DeleteUnneededFiles(view.memberships);
  revision_ = view.revision;
  store_.NotifyChange();
  gossip_.RepairIncompleteCopies();
}

}  // namespace hexad::storage
