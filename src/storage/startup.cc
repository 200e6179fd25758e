#include "storage/startup.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/lost_copies.h"
#include "protocol/cuts.h"
#include "protocol/log_segment.h"
#include "rpc/rpc_client.h"
#include "runtime/authenticator.h"
#include "runtime/backoff.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "storage/copy/manifest.h"
#include "storage/disk_io.h"
#include "storage/etcd_check.h"
#include "storage/retired_files.h"
#include "storage/service/rebuild_service.h"

namespace hexad::storage {
namespace {

constexpr int kMaxRetryDelayFactor = 10;
constexpr int kMaxTimeoutFactor = 4;

template <typename... Arguments>
absl::Status MakeRefusal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(absl::StatusCode::kFailedPrecondition, format, std::forward<Arguments>(arguments)...);
}

// Entering the epoch of `view` would discard what may be the only copy of acknowledged commits.
absl::Status CheckCommitsAreKept(Lsn durable_lsn, const metadata::NodeView& view) {
  if (!view.volume || !IsVoidWithoutConsent(view.volume->volume_epoch(), durable_lsn)) return absl::OkStatus();
  RecordProbe("storage.lost_commits_found");
  return MakeRefusal(
      "acknowledged commits have been lost: this disk records commits up to LSN {}, but the volume was opened at LSN "
      "{} without it, as after a restore of other disks. Keep a copy of the data directory, and empty it",
      durable_lsn, ClampToCuts(view.volume->volume_epoch(), durable_lsn));
}

// One start of a node. Every check that could refuse an intact directory precedes the registration.
class Startup {
 public:
  Startup(Environment& environment, metadata::ClusterStore& cluster_store, const StorageOptions& options,
          std::span<EventLoop* const> load_loops)
      : environment_(environment),
        disk_(environment.GetDisk()),
        cluster_store_(cluster_store),
        options_(options),
        load_loops_(load_loops) {}

  absl::StatusOr<RegisteredStore> Run() {
    HEXAD_RETURN_IF_ERROR(ReadDirectory());
    registration_ = RetryUntilSuccess(
        [&](TimePoint deadline) { return cluster_store_.ReadNodeRegistration(options_.name, deadline); });
    HEXAD_RETURN_IF_ERROR(CheckNameIsFree());
    if (absl::Status status = CheckHostIsCurrent(); !status.ok()) {
      // A former host that restarts in a loop must not overwrite its successor's refusal.
      if (registration_.node && registration_.node->refusal().empty()) ReportRefusal(status);
      return status;
    }
    absl::StatusOr<RegisteredStore> result = RegisterDirectory();
    if (absl::IsFailedPrecondition(result.status())) ReportRefusal(result.status());
    return result;
  }

 private:
  // Calls `request(deadline)` until it succeeds.
  template <typename Request>
  auto RetryUntilSuccess(const Request& request) -> typename std::invoke_result_t<Request, TimePoint>::value_type {
    Backoff backoff(environment_,
                    {options_.metadata_retry_delay, kMaxRetryDelayFactor * options_.metadata_retry_delay});
    Duration timeout = options_.metadata_timeout;
    for (bool is_first = true;; is_first = false) {
      auto result = request(GetTime() + timeout);
      if (result.ok()) return *std::move(result);
      // A handshake ends at the deadline, so a member with a long queue of them would otherwise complete none.
      if (absl::IsDeadlineExceeded(result.status())) {
        timeout = std::min(2 * timeout, kMaxTimeoutFactor * options_.metadata_timeout);
      }
      ExitIfStartIsDenied(environment_, result.status());
      if (is_first) spdlog::warn("waiting for etcd: {}", result.status().ToString());
      backoff.SleepBeforeRetry();
    }
  }

  metadata::NodeView ReadView(metadata::Revision min_revision) {
    return RetryUntilSuccess([&](TimePoint deadline) -> absl::StatusOr<metadata::NodeView> {
      absl::StatusOr<metadata::NodeView> view = cluster_store_.ReadNodeView(options_.name, deadline);
      if (view.ok() && !view->volume && registration_.volume) environment_.RestartProcess("etcd has lost the volume");
      if (view.ok() && view->revision < min_revision) return absl::UnavailableError("etcd returned a stale revision");
      return view;
    });
  }

  absl::Status ReadDirectory() {
    // The previous process may have died between renaming the manifest and syncing the directory.
    HEXAD_RETURN_IF_ERROR(disk_.SyncDirectory());
    HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk_.ListFiles());
    manifest_ = ReadManifest(disk_);
    if (!absl::IsNotFound(manifest_.status()) && !absl::IsDataLoss(manifest_.status())) {
      HEXAD_RETURN_IF_ERROR(manifest_.status());
    }
    // The first WAL file alone is what an interrupted FormatStore leaves.
    is_empty_ = std::ranges::none_of(names, [](const std::string& name) {
      return name == kManifestFileName || IsCopyFileName(name) ||
             ParseWalFileName(name).value_or(kFirstWalFile) != kFirstWalFile;
    });
    return absl::OkStatus();
  }

  // A process that is silent may be gone for good, so it is displaced. If it returns, RegistrationMonitor restarts it.
  absl::Status CheckNameIsFree() {
    if (!registration_.node) return absl::OkStatus();
    const pb::NodeRecord& record = *registration_.node;
    RpcClient client(environment_.GetNetwork(), *EventLoop::GetCurrent(), record.address());
    const auto reply = client.Call<pb::NodeStatus>(pb::NodeStatusRequest(), GetTime() + options_.comparison_timeout);
    if (!reply.ok() || reply->incarnation() != record.incarnation()) return absl::OkStatus();
    RecordProbe("storage.name_in_use");
    return MakeRefusal("another process of node {} is running at {}", options_.name, record.address());
  }

  // Otherwise a former host would displace its successor whenever that restarts.
  absl::Status CheckHostIsCurrent() {
    Authenticator* authenticator = environment_.GetNetwork().GetAuthenticator();
    if (options_.host.empty() || authenticator == nullptr) return absl::OkStatus();
    pb::HostRecord::Deployment deployment;
    deployment.set_host(options_.host);
    deployment.set_issue_unix_seconds(authenticator->GetOwnHolder().issue_unix_seconds);
    const std::optional<std::string> successor_host = RetryUntilSuccess(
        [&](TimePoint deadline) { return cluster_store_.FindSuccessorHost(options_.name, deployment, deadline); });
    if (!successor_host) return absl::OkStatus();
    // ClearFormerHostRefusals (daemon/admin/status_report.cc) parses this message up to the first host.
    return MakeRefusal(
        "node {0} has moved from host {1} to {2}. Disable its unit on {1}. To move it back, change its host in the "
        "cluster file, run `hexad init`, and copy its directory with the new credentials.pem",
        options_.name, options_.host, *successor_host);
  }

  // Fails if this etcd does not describe the directory.
  absl::Status CheckOwnership(const metadata::NodeView& view) const {
    constexpr std::string_view kAdvice = "Check the node's directory and its etcd members";
    if (manifest_.ok() && manifest_->node() != options_.name) {
      return MakeRefusal("the data directory belongs to node {}, not {}. {}", manifest_->node(), options_.name,
                         kAdvice);
    }
    const bool has_data = manifest_.ok() ? manifest_->volume_id() != 0 || !manifest_->copies().empty() : !is_empty_;
    if (has_data && !registration_.node) {
      return MakeRefusal("the data directory is in use, but etcd has no record of node {}. {}", options_.name, kAdvice);
    }
    if (!manifest_.ok()) return absl::OkStatus();
    const uint64_t volume_id = view.volume ? view.volume->volume_id() : 0;
    if (manifest_->volume_id() != 0 && manifest_->volume_id() != volume_id) {
      return MakeRefusal("the data directory belongs to volume {:016x}, but etcd describes {:016x}. {}",
                         manifest_->volume_id(), volume_id, kAdvice);
    }
    for (const pb::Membership& membership : view.memberships) {
      const QuorumRule rule(membership);
      for (const pb::Copy& copy : rule.GetMembers()) {
        if (copy.incarnation() != manifest_->incarnation() || copy.site() == options_.site) continue;
        return MakeRefusal("the data directory holds copies for site {}, not {}. Correct the node's site", copy.site(),
                           options_.site);
      }
    }
    return absl::OkStatus();
  }

  absl::Status CheckEtcd(const pb::Manifest& manifest, const pb::VolumeEpoch& volume_epoch,
                         const metadata::NodeView& view) {
    absl::Status status = CheckEtcdIsCurrent(manifest.metadata_position(), volume_epoch, view);
    is_etcd_behind_ = !status.ok();
    return status;
  }

  // Without a MetadataPosition, the copies that `view` would delete are the only evidence of an old etcd in this epoch.
  absl::Status CheckCopiesAreKnown(const CopyStore& store, const metadata::NodeView& view) {
    if (store.GetMetadataPosition().revision() != 0) return absl::OkStatus();
    std::optional<metadata::VolumeView> volume;
    for (const auto& [segment, copy] : store.GetCopies()) {
      if (std::ranges::count(view.memberships, segment, &pb::Membership::segment) > 0) continue;
      if (!volume)
        volume = RetryUntilSuccess([&](TimePoint deadline) { return cluster_store_.ReadVolume(0, deadline); });
      const absl::Status status = CheckCopyIsKnown(segment, copy->id, volume->memberships);
      is_etcd_behind_ = !status.ok();
      HEXAD_RETURN_IF_ERROR(status);
    }
    return absl::OkStatus();
  }

  void PrepareSalvage(const metadata::NodeView& view) {
    RecordProbe("storage.salvage");
    spdlog::warn("salvaging the data directory, as --accept-data-loss requested: damaged WAL groups are skipped");
    RunMarker(environment_.GetBootMemory()).Clear();
    // A skipped group may have held a cut, without which the later chunks would not continue their chains.
    pb::VolumeEpoch& volume_epoch = *manifest_->mutable_progress()->mutable_volume_epoch();
    if (view.volume && CanEnterEpoch(volume_epoch.epoch(), view.volume->volume_epoch())) {
      volume_epoch = MergeCuts(volume_epoch, view.volume->volume_epoch());
    }
  }

  // Returns DataLoss if the directory lacks anything that its incarnation is known to have stored.
  absl::StatusOr<std::unique_ptr<CopyStore>> RecoverStore(const metadata::NodeView& view) {
    if (!manifest_.ok()) return absl::DataLossError(manifest_.status().message());
    HEXAD_RETURN_IF_ERROR(CheckEtcd(*manifest_, manifest_->progress().volume_epoch(), view));
    const WalPosition known_position = RetryUntilSuccess([&](TimePoint deadline) {
      return cluster_store_.ReadKnownWalPosition(options_.name, manifest_->incarnation(), deadline);
    });
    HEXAD_RETURN_IF_ERROR(RetryWhileDiskIsFull([&] { return RaiseFormatVersion(disk_); }));
    if (manifest_->is_salvage_requested()) PrepareSalvage(view);
    auto store = std::make_unique<CopyStore>(environment_, options_, *manifest_);
    const WalPosition marker_position = store->GetRunMarker().GetMinWalPosition(manifest_->incarnation());
    const absl::Status status = store->Recover(std::max(known_position, marker_position), load_loops_);
    const WalPosition wal_end = store->GetWal().GetDurablePosition();
    is_only_behind_marker_ =
        wal_end >= std::max(known_position, manifest_->wal_position()) && wal_end < marker_position;
    // The WAL is newer than the manifest. Even part of it can show that etcd is too old to judge the directory.
    const pb::VolumeEpoch& volume_epoch = store->GetEpochs().GetVolumeEpoch();
    HEXAD_RETURN_IF_ERROR(CheckEtcd(store->GetManifests().GetManifest(), volume_epoch, view));
    HEXAD_RETURN_IF_ERROR(CheckCopiesAreKnown(*store, view));
    HEXAD_RETURN_IF_ERROR(CheckCommitsAreKept(store->GetEpochs().GetDurableLsn(), view));
    HEXAD_RETURN_IF_ERROR(status);
    if (view.volume && !CanEnterEpoch(volume_epoch.epoch(), view.volume->volume_epoch())) {
      RecordProbe("storage.behind_pruned_cuts");
      return MakeError(absl::StatusCode::kDataLoss, "it is in epoch {}, and the cuts up to epoch {} have been pruned",
                       volume_epoch.epoch(), view.volume->volume_epoch().pruned_epoch());
    }
    return store;
  }

  // Leaves a damaged directory as it is while its copies cannot be rebuilt, as after a rollback of most disks. `view`
  // must follow the registration of the new incarnation, so that nodes which start together cannot rely on each other.
  absl::Status CheckReplaceable(const metadata::NodeView& view, std::string_view damage) const {
    constexpr std::string_view kMarkerAdvice =
        ". Only the node's restart marker shows that the WAL was longer. If the whole cluster has been restored from "
        "one "
        "backup, reboot its hosts or remove their markers, which gives up every commit since that backup";
    constexpr std::string_view kSalvageAdvice =
        ". If too few of those are intact, `hexad node check-disk --accept-data-loss` salvages this one, which can "
        "lose "
        "commits";
    for (const pb::Membership& membership : view.memberships) {
      // An unused log segment holds no commit.
      if (membership.segment() == kLogSegment && view.volume && !UsesLogSegment(view.volume->volume_epoch())) continue;
      const QuorumRule rule(membership);
      const MemberSet remaining = rule.SelectMembers([&](size_t index) {
        const pb::Copy& copy = rule.GetMembers()[index];
        const auto peer = std::ranges::find(view.peers, copy.node(), &pb::NodeRecord::name);
        return peer != view.peers.end() && !metadata::IsCopyLost(copy, *peer);
      });
      if (!rule.IsReadQuorum(remaining)) {
        return MakeRefusal(
            "the data directory is damaged ({}), and segment {} has no read quorum left. Keep it, and "
            "start the other nodes on their own directories{}",
            damage, membership.segment(),
            is_only_behind_marker_ ? kMarkerAdvice
            : manifest_.ok()       ? kSalvageAdvice
                                   : "");
      }
    }
    return absl::OkStatus();
  }

  // The manifest comes last, so a crash before it leaves a directory that is formatted again.
  absl::StatusOr<std::unique_ptr<CopyStore>> FormatStore(uint64_t incarnation) {
    HEXAD_RETURN_IF_ERROR(RetireFiles(disk_));
    Wal::Create(environment_, options_);
    pb::Manifest manifest;
    manifest.set_node(options_.name);
    manifest.set_incarnation(incarnation);
    manifest.set_first_wal_file(kFirstWalFile);
    HEXAD_RETURN_IF_ERROR(RetryWhileDiskIsFull([&] { return WriteManifest(disk_, manifest); }));
    auto store = std::make_unique<CopyStore>(environment_, options_, std::move(manifest));
    HEXAD_RETURN_IF_ERROR(store->Recover(/*known_position=*/0));
    return store;
  }

  absl::StatusOr<RegisteredStore> RegisterDirectory() {
    const metadata::NodeView first_view = ReadView(0);
    if (!first_view.volume && manifest_.ok() && manifest_->volume_id() != 0 && manifest_->node() == options_.name) {
      return WaitForRebuild(environment_, cluster_store_, options_, *manifest_);
    }
    HEXAD_RETURN_IF_ERROR(CheckOwnership(first_view));
    absl::StatusOr<std::unique_ptr<CopyStore>> store = RecoverStore(first_view);
    // The old writer has brought a disk that never belonged to the volume into its epoch.
    if (is_etcd_behind_ && !first_view.volume)
      return WaitForRebuild(environment_, cluster_store_, options_, *manifest_);
    if (!absl::IsDataLoss(store.status())) HEXAD_RETURN_IF_ERROR(store.status());

    pb::NodeRecord node;
    node.set_name(options_.name);
    node.set_site(options_.site);
    node.set_is_log_node(options_.is_log_node);
    node.set_address(options_.address);
    node.set_incarnation(store.ok() ? (*store)->GetIncarnation() : std::max<uint64_t>(environment_.DrawRandom(), 1));
    if (IsBugInjected("count_empty_disk") && registration_.node)
      node.set_incarnation(registration_.node->incarnation());
    HEXAD_RETURN_IF_ERROR(metadata::CheckRegistration(registration_.node, node));
    if (store.ok() && registration_.node && metadata::IsDiskLost(node.incarnation(), *registration_.node)) {
      RecordProbe("storage.lost_disk_returned");
      spdlog::warn("the data directory was counted as lost, and is intact: its copies that are still members return");
    }
    const metadata::Revision revision =
        RetryUntilSuccess([&](TimePoint deadline) { return cluster_store_.RegisterNode(node, deadline); });
    metadata::NodeView view = ReadView(revision);
    if (!store.ok()) {
      if (!is_empty_) {
        HEXAD_RETURN_IF_ERROR(CheckReplaceable(view, GetMessage(store.status())));
        RecordProbe("storage.disk_retired");
        spdlog::warn("the data directory is damaged ({}). Its files stay as {}* until their copies have been replaced",
                     GetMessage(store.status()), kRetiredFilePrefix);
      } else if (registration_.node) {
        RecordProbe("storage.disk_discarded");
        spdlog::warn(
            "the data directory is empty, so the copies on the node's previous disk count as lost. That disk "
            "stays usable until they have been replaced");
      }
      HEXAD_ASSIGN_OR_RETURN(store, FormatStore(node.incarnation()));
    }
    HEXAD_RETURN_IF_ERROR(
        CheckEtcd((*store)->GetManifests().GetManifest(), (*store)->GetEpochs().GetVolumeEpoch(), view));
    return RegisteredStore{*std::move(store), std::move(view)};
  }

  // For `hexad status`, and to stop the controllers and servers that use an old etcd.
  void ReportRefusal(const absl::Status& status) {
    if (!registration_.node || registration_.node->is_removed()) return;
    RetryUntilSuccess([&](TimePoint deadline) -> absl::StatusOr<bool> {
      const absl::Status result =
          cluster_store_.SaveRefusal(options_.name, GetMessage(status), is_etcd_behind_, deadline);
      if (!absl::IsNotFound(result)) HEXAD_RETURN_IF_ERROR(result);
      return true;
    });
  }

  Environment& environment_;
  Disk& disk_;
  metadata::ClusterStore& cluster_store_;
  const StorageOptions& options_;
  const std::span<EventLoop* const> load_loops_;
  absl::StatusOr<pb::Manifest> manifest_;
  // The directory has no files of a store, except perhaps retired ones.
  bool is_empty_ = false;
  metadata::NodeRegistration registration_;
  bool is_etcd_behind_ = false;
  // The intact part of the WAL reaches every recorded position but the marker's.
  bool is_only_behind_marker_ = false;
};

}  // namespace

absl::StatusOr<RegisteredStore> RecoverAndRegister(Environment& environment, metadata::ClusterStore& cluster_store,
                                                   const StorageOptions& options,
                                                   std::span<EventLoop* const> load_loops) {
  absl::StatusOr<RegisteredStore> result = Startup(environment, cluster_store, options, load_loops).Run();
  if (!absl::IsFailedPrecondition(result.status())) return result;
  RecordProbe("storage.start_refused");
  return MakeRefusal("refusing to start, because {}", GetMessage(result.status()));
}

}  // namespace hexad::storage
