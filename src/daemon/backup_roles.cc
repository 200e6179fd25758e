#include "daemon/backup_roles.h"

#include "backup/node_service.h"
#include "backup/restore/restore_target.h"
#include "config/backup_files.h"
#include "runtime/host/command_error.h"

namespace hexad {
namespace {

constexpr Duration kFlushTimeout = 5s;
// A shorter delay of the latest point is reported only if the archiver has seen a failure.
constexpr Duration kMaxNormalAge = 5s;

backup::ObjectStore* OpenStore(backup::StoreLocation location, const ProcessDirectory& directory) {
  const Path file = directory.GetStoreCredentialsFile();
  location.credentials_file = std::filesystem::exists(file) ? file.string() : "";
  return GetValueOrThrow(backup::OpenObjectStore(location), "open the backup's store");
}

std::optional<backup::StoreAccess> OpenDestination(const ClusterConfig& config, const ProcessDirectory& directory) {
  if (!config.backup) return std::nullopt;
  return backup::StoreAccess{OpenStore(config.backup->location, directory),
                             ReadBackupKey(directory.GetBackupKeyFile())};
}

backup::StoreAccess OpenSource(const pb::RestoreSpec& spec, const ProcessDirectory& directory) {
  return {OpenStore({spec.url(), spec.endpoint(), spec.region()}, directory),
          GetValueOrThrow(backup::BackupKey::Parse(spec.key_text()), "use " + directory.GetRestoreFile().string())};
}

// Why the latest point is old.
std::string DescribeDelay(const backup::ArchiverStatus& state, bool is_store_slow, const pb::ClusterStatus& status) {
  // While the archiver waits for the store, the rest of `state` is as old as that request.
  if (is_store_slow) return "the store is slow";
  if (!state.problem.empty()) return state.problem;
  if (!status.etcd_error().empty()) return "the archiver cannot read etcd";
  if (!status.write_refusal().empty()) return "the volume takes no commits";
  if (state.latest_time_us != 0 && state.stall_duration < kMaxNormalAge) {
    return "the active archiver is catching up, or the writer's clock is behind this controller's";
  }
  return "no archiver has stored a newer commit yet";
}

}  // namespace

void AddNodeBackupRole(Environment& environment, const ClusterConfig& config, const ProcessDirectory& directory,
                       storage::StorageNode& node) {
  const std::optional<pb::RestoreSpec> spec = ReadRestoreSpec(directory);
  // Also without either, so that a job gets an error that says what the node lacks.
  const auto service =
      std::make_shared<backup::NodeService>(environment, OpenDestination(config, directory),
                                            spec ? std::optional(OpenSource(*spec, directory)) : std::nullopt);
  node.SetExtension(std::bind_front(&backup::NodeService::AddHandlers, service));
}

ControllerBackupRole::ControllerBackupRole(Environment& environment, metadata::ClusterStore& store,
                                           const ClusterConfig& config, const ProcessDirectory& directory,
                                           controller::ControllerOptions& options)
    : environment_(environment) {
  if (const std::optional<pb::RestoreSpec> spec = ReadRestoreSpec(directory)) {
    options.initial_segment_count = spec->segment_count();
    options.restored_volume = {backup::CreateRestoredVolume(*spec), {spec->users().begin(), spec->users().end()}};
    const backup::StoreAccess source = OpenSource(*spec, directory);
    coordinator_.emplace(environment, store, backup::ArchiveStore(*source.store, source.key, spec->archive_directory()),
                         *spec);
  }
  if (const std::optional<backup::StoreAccess> destination = OpenDestination(config, directory)) {
    backup::ArchiverOptions archiver_options = config.backup->archiver;
    archiver_options.name = options.name;
    archiver_options.site = options.site;
    archiver_options.store_url = config.backup->location.url;
    for (const controller::ServerEndpoint& server : options.servers) {
      archiver_options.servers.push_back({server.site, server.address});
    }
    const ProcessList controllers = config.ListProcesses(ProcessKind::kController);
    archiver_options.rank = std::ranges::find(controllers, options.name, &ProcessConfig::name) - controllers.begin();
    archiver_.emplace(environment, store, timed_store_.emplace(*destination->store), destination->key,
                      std::move(archiver_options));
  }
}

void ControllerBackupRole::Start() {
  if (coordinator_) Spawn([this] { coordinator_->Run(); });
  if (archiver_) archiver_->Start();
  is_started_ = true;
}

void ControllerBackupRole::Shutdown() {
  if (archiver_ && is_started_) archiver_->Flush(GetTime() + kFlushTimeout);
}

void ControllerBackupRole::FillStatus(pb::ClusterStatus& status) const {
  const backup::RestoreStatus progress = coordinator_ ? coordinator_->GetStatus() : backup::RestoreStatus();
  if (coordinator_ && (!status.has_volume() || progress.is_backup_unusable)) {
    pb::ClusterStatus::Restore& restore = *status.mutable_restore();
    restore.set_is_running(progress.copy_count > 0 || progress.is_backup_unusable);
    restore.set_filled_copy_count(progress.filled_copy_count);
    restore.set_copy_count(progress.copy_count);
    restore.set_problem(progress.problem);
    restore.set_is_backup_unusable(progress.is_backup_unusable);
  }
  if (!archiver_) return;
  const backup::ArchiverStatus state = archiver_->GetStatus();
  pb::ClusterStatus::Backup& result = *status.mutable_backup();
  result.set_is_enabled(true);
  WallTime latest_time = start_time_;
  if (state.latest_time_us != 0) {
    latest_time = WallTime(state.latest_time_us * 1us);
    result.set_earliest_time(backup::FormatTime(state.earliest_time_us));
    result.set_latest_time(backup::FormatTime(state.latest_time_us));
  }
  // The writer's clock may be ahead of this one.
  const Duration age = std::max<Duration>(environment_.GetClock().GetWallTime() - latest_time, state.stall_duration);
  result.set_age_seconds(std::chrono::duration<double>(age).count());
  result.set_gap_count(state.gap_count);
  result.set_spool_bytes(state.spool_bytes);
  if (state.has_failed || state.is_store_damaged) {
    result.set_problem(state.problem);
  } else if (age > kMaxNormalAge) {
    result.set_problem(DescribeDelay(state, timed_store_->IsSlow(), status));
  }
}

}  // namespace hexad
