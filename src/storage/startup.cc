#include "storage/startup.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/lost_copies.h"
#include "protocol/cuts.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/copy/manifest.h"

namespace hexad::storage {
namespace {

// Calls `request(deadline)` until it succeeds.
template <typename Request>
auto RetryUntilSuccess(const StorageOptions& options, const Request& request) {
  for (bool is_first = true;; is_first = false) {
    auto result = request(GetTime() + options.metadata_timeout);
    if (result.ok()) return *std::move(result);
    if (is_first) spdlog::warn("waiting for etcd: {}", result.status().ToString());
    Sleep(options.metadata_retry_delay);
  }
}

metadata::NodeView ReadView(metadata::ClusterStore& cluster_store, const StorageOptions& options,
                            metadata::Revision min_revision) {
  return RetryUntilSuccess(options, [&](TimePoint deadline) -> absl::StatusOr<metadata::NodeView> {
    absl::StatusOr<metadata::NodeView> view = cluster_store.ReadNodeView(options.name, deadline);
    if (view.ok() && view->revision < min_revision) return absl::UnavailableError("etcd returned a stale revision");
    return view;
  });
}

absl::Status RefuseDirectory(std::string_view reason) {
  RecordProbe("storage.start_refused");
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "refusing to start, because {}. Check the etcd endpoints and the data directory; to discard the "
                   "data, empty the directory",
                   reason);
}

// Fails if the directory holds data that may be the only remains of a volume that this etcd does not describe.
absl::Status CheckOwnership(const absl::StatusOr<pb::Manifest>& manifest, bool has_page_files, bool is_registered,
                            const metadata::NodeView& view, const StorageOptions& options) {
  if (manifest.ok() && manifest->node() != options.name) {
    return RefuseDirectory(
        fmt::format("the data directory belongs to node {}, not {}", manifest->node(), options.name));
  }
  const bool has_data = manifest.ok() ? manifest->volume_id() != 0 || !manifest->copies().empty()
                                      : has_page_files || absl::IsDataLoss(manifest.status());
  if (has_data && !is_registered) {
    return RefuseDirectory(
        fmt::format("the data directory is in use, but etcd has no record of node {}", options.name));
  }
  const uint64_t volume_id = view.volume ? view.volume->volume_id() : 0;
  if (manifest.ok() && manifest->volume_id() != 0 && manifest->volume_id() != volume_id) {
    return RefuseDirectory(fmt::format("the data directory belongs to volume {:016x}, but etcd describes {:016x}",
                                       manifest->volume_id(), volume_id));
  }
  return absl::OkStatus();
}

// Returns DataLoss if the directory lacks anything that the node is known to have stored.
absl::StatusOr<std::unique_ptr<CopyStore>> RecoverStore(Environment& environment, const StorageOptions& options,
                                                        absl::StatusOr<pb::Manifest> manifest,
                                                        const metadata::NodeRegistration& registration,
                                                        const metadata::NodeView& view) {
  if (!manifest.ok()) return absl::DataLossError(manifest.status().message());
  if (!registration.node || registration.node->incarnation() != manifest->incarnation()) {
    return absl::DataLossError("its incarnation is not the one in etcd");
  }
  HEXAD_RETURN_IF_ERROR(RaiseFormatVersion(environment.GetDisk()));
  auto store = std::make_unique<CopyStore>(environment, options, *std::move(manifest));
  HEXAD_RETURN_IF_ERROR(store->Recover());
  const pb::WalPosition& known = registration.wal_position;
  if (known.incarnation() == store->GetIncarnation() && store->GetWal().GetDurablePosition() < known.position()) {
    RecordProbe("storage.disk_rolled_back");
    return MakeError(absl::StatusCode::kDataLoss, "the WAL ends at position {:#x}, but had reached {:#x}",
                     store->GetWal().GetDurablePosition(), known.position());
  }
  if (view.volume && !CanEnterEpoch(store->GetEpochs().GetEpoch(), view.volume->volume_epoch())) {
    RecordProbe("storage.behind_pruned_cuts");
    return MakeError(absl::StatusCode::kDataLoss, "it is in epoch {}, and the cuts up to epoch {} have been pruned",
                     store->GetEpochs().GetEpoch(), view.volume->volume_epoch().pruned_epoch());
  }
  return store;
}

// Fails if the directory's remains may be the last of a segment, as after a rollback of most disks. `view` must follow
// the registration of the new incarnation, so that nodes which start together cannot all rely on each other.
absl::Status CheckReplaceable(const metadata::NodeView& view, std::string_view damage) {
  for (const pb::Membership& membership : view.memberships) {
    const QuorumRule rule(membership);
    const MemberSet remaining = rule.SelectMembers([&](size_t index) {
      const pb::Copy& copy = rule.GetMembers()[index];
      const auto peer = std::ranges::find(view.peers, copy.node(), &pb::NodeRecord::name);
      return peer != view.peers.end() && !metadata::IsCopyLost(copy, *peer);
    });
    if (!rule.IsReadQuorum(remaining)) {
      return RefuseDirectory(fmt::format("the data directory is damaged ({}), and segment {} has no read quorum left",
                                         damage, membership.segment()));
    }
  }
  return absl::OkStatus();
}

// The manifest goes first and comes back last, so a crash in between leaves a directory that is formatted again.
absl::StatusOr<std::unique_ptr<CopyStore>> FormatStore(Environment& environment, const StorageOptions& options,
                                                       uint64_t incarnation) {
  Disk& disk = environment.GetDisk();
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.ListFiles());
  if (std::ranges::find(names, kManifestFileName) != names.end()) {
    HEXAD_RETURN_IF_ERROR(disk.RemoveFile(std::string(kManifestFileName)));
    HEXAD_RETURN_IF_ERROR(disk.SyncDirectory());
  }
  for (const std::string& name : names) {
    if (name.starts_with(kPageFilePrefix) || ParseWalFileName(name)) HEXAD_RETURN_IF_ERROR(disk.RemoveFile(name));
  }
  Wal::Create(environment, options);
  pb::Manifest manifest;
  manifest.set_node(options.name);
  manifest.set_incarnation(incarnation);
  manifest.set_first_wal_file(kFirstWalFile);
  HEXAD_RETURN_IF_ERROR(WriteManifest(disk, manifest));
  auto store = std::make_unique<CopyStore>(environment, options, std::move(manifest));
  HEXAD_RETURN_IF_ERROR(store->Recover());
  return store;
}

bool IsDiskTrusted(const pb::WalPosition& known, CopyStore& store) {
  return known.incarnation() == store.GetIncarnation() &&
         (known.is_vouched() || (known.is_clean_shutdown() && known.position() == store.GetWal().GetDurablePosition()));
}

}  // namespace

absl::StatusOr<RegisteredStore> RecoverAndRegister(Environment& environment, metadata::ClusterStore& cluster_store,
                                                   const StorageOptions& options) {
  // The previous process may have died between renaming the manifest and syncing the directory.
  HEXAD_RETURN_IF_ERROR(environment.GetDisk().SyncDirectory());
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> names, environment.GetDisk().ListFiles());
  absl::StatusOr<pb::Manifest> manifest = ReadManifest(environment.GetDisk());
  if (!manifest.ok() && !absl::IsNotFound(manifest.status()) && !absl::IsDataLoss(manifest.status())) {
    return manifest.status();
  }
  const metadata::NodeRegistration registration = RetryUntilSuccess(
      options, [&](TimePoint deadline) { return cluster_store.ReadNodeRegistration(options.name, deadline); });
  const bool has_page_files =
      std::ranges::any_of(names, [](const std::string& name) { return name.starts_with(kPageFilePrefix); });
  const metadata::NodeView first_view = ReadView(cluster_store, options, 0);
  HEXAD_RETURN_IF_ERROR(CheckOwnership(manifest, has_page_files, registration.node.has_value(), first_view, options));

  absl::StatusOr<std::unique_ptr<CopyStore>> store =
      RecoverStore(environment, options, manifest, registration, first_view);
  if (!absl::IsDataLoss(store.status())) HEXAD_RETURN_IF_ERROR(store.status());

  pb::NodeRecord node;
  node.set_name(options.name);
  node.set_site(options.site);
  node.set_address(options.address);
  node.set_incarnation(store.ok() ? (*store)->GetIncarnation() : std::max<uint64_t>(environment.DrawRandom(), 1));
  const metadata::Revision revision =
      RetryUntilSuccess(options, [&](TimePoint deadline) { return cluster_store.RegisterNode(node, deadline); });
  metadata::NodeView view = ReadView(cluster_store, options, revision);
  if (!store.ok()) {
    if (has_page_files || !absl::IsNotFound(manifest.status())) {
      HEXAD_RETURN_IF_ERROR(CheckReplaceable(view, GetMessage(store.status())));
    }
    if (registration.node) {
      RecordProbe("storage.disk_discarded");
      spdlog::warn("discarding the data directory, whose copies will be rebuilt: {}", GetMessage(store.status()));
    }
    store = FormatStore(environment, options, node.incarnation());
    HEXAD_RETURN_IF_ERROR(store.status());
  }
  const Epoch known_epoch = view.volume ? view.volume->volume_epoch().epoch() : 0;
  if ((*store)->GetEpochs().GetEpoch() > known_epoch) {
    return RefuseDirectory(fmt::format("the data directory is in epoch {}, but etcd has gone back to epoch {}",
                                       (*store)->GetEpochs().GetEpoch(), known_epoch));
  }
  const bool is_disk_trusted = IsDiskTrusted(registration.wal_position, **store);
  return RegisteredStore{*std::move(store), std::move(view), is_disk_trusted};
}

}  // namespace hexad::storage
