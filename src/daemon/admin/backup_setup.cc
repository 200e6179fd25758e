#include "daemon/admin/backup_setup.h"

#include <random>

#include "backup/restore/restore_target.h"
#include "config/backup_files.h"
#include "runtime/host/command_error.h"
#include "runtime/system/file_descriptor.h"

namespace hexad {
namespace {

namespace fs = std::filesystem;

void RunInFiber(Task body) { GetValueOrThrow(CreateSystemEnvironment({}), "start")->RunFiber(std::move(body)); }

backup::RestoreTarget ParseTarget(const RestoreRequest& request) {
  const backup::RestoreTarget target{request.time ? backup::ParseTime(*request.time) : std::nullopt,
                                     request.lsn ? backup::ParseLsn(*request.lsn) : std::nullopt};
  if (request.time && !target.time_us) {
    throw CommandError("--to-time: expected RFC 3339 with an offset, such as 2030-01-31T17:05:00Z, got {:?}",
                       *request.time);
  }
  if (request.lsn && !target.lsn) {
    throw CommandError("--to-lsn: expected an LSN as `hexad status` shows it, such as 4/1024, got {:?}", *request.lsn);
  }
  return target;
}

std::string FormatTarget(const RestoreRequest& request) {
  return request.time ? "--to-time " + *request.time : request.lsn ? "--to-lsn " + *request.lsn : "the latest point";
}

std::string DescribePoint(const pb::LogPoint& point) {
  return point.time_us() != 0 ? backup::FormatTime(point.time_us()) : "a commit of unknown time";
}

// Removes the last component of `url`, and returns it, if that names one volume's backup.
std::string SplitArchiveDirectory(std::string& url) {
  while (url.ends_with('/')) url.pop_back();
  const size_t slash = url.rfind('/');
  std::string name = url.substr(slash + 1) + '/';
  if (slash == std::string::npos || !backup::IsArchiveDirectory(name)) return "";
  url.resize(slash);
  return name;
}

}  // namespace

void CreateStoreDirectory(const std::string& url) {
  const backup::StoreUrl parsed = GetValueOrThrow(backup::ParseStoreUrl(url), "use the backup's URL");
  if (!parsed.bucket.empty()) return;
  fs::path path;
  for (const fs::path& component : fs::path(parsed.path)) {
    path /= component;
    std::error_code error;
    // The store syncs only the directories from its root on.
    if (fs::create_directory(path, error))
      ThrowIfError(SyncDirectoryAt(path.parent_path()), "create the backup's directory");
    if (error) throw CommandError("cannot create the backup's directory {}: {}", parsed.path, error.message());
  }
}

void CheckStore(const backup::StoreLocation& location) {
  backup::ObjectStore* store = GetValueOrThrow(backup::OpenObjectStore(location), "open the backup's store");
  RunInFiber([store] { ThrowIfError(store->ListObjects("").status(), "use the backup's store"); });
}

std::optional<pb::RestoreSpec> PrepareRestore(const Path& cluster_directory, const RestoreRequest& request,
                                              backup::StoreLocation settings) {
  if (request.url.empty()) return std::nullopt;
  const backup::RestoreTarget target = ParseTarget(request);
  const backup::BackupKey key = ReadBackupKey(request.key_file);
  settings.url = request.url;
  const std::string directory = SplitArchiveDirectory(settings.url);
  const ProcessDirectory admin{cluster_directory / kOperatorName};
  if (fs::exists(admin.GetCaFile())) {
    const std::optional<pb::RestoreSpec> saved = ReadRestoreSpec(admin);
    if (saved && saved->url() == settings.url && saved->requested_target() == FormatTarget(request) &&
        backup::IsArchiveOfKey(saved->archive_directory(), key) &&
        (directory.empty() || directory == saved->archive_directory())) {
      fmt::print(stderr, "This cluster is already the restore to {}.\n", DescribePoint(saved->target()));
      return std::nullopt;
    }
    throw CommandError(
        "--restore-from: {} already holds a cluster. A restore creates a new one, so use another directory",
        cluster_directory.string());
  }
  settings = backup::ApplyAwsVariables(std::move(settings));
  backup::ObjectStore* store = GetValueOrThrow(backup::OpenObjectStore(settings), "use --restore-from");
  pb::RestoreSpec spec;
  RunInFiber([&] {
    backup::Archive archive(GetValueOrThrow(backup::FindArchive(*store, key, directory), "restore"));
    spec = GetValueOrThrow(backup::ResolveRestore(archive, target), "restore");
  });
  spec.set_url(settings.url);
  spec.set_endpoint(settings.endpoint);
  spec.set_region(settings.region);
  spec.set_key_text(ReadFile(request.key_file));
  spec.set_requested_target(FormatTarget(request));
  std::random_device random;
  spec.set_volume_id((uint64_t{random()} << 32) | random() | 1);
  return spec;
}

void SaveRestore(const Path& cluster_directory, const pb::RestoreSpec& spec) {
  const ProcessDirectory admin{cluster_directory / kOperatorName};
  fs::create_directories(admin.path);
  WriteFile(admin.GetRestoreFile(), spec.SerializeAsString(), kSecretFileMode);
  fmt::print("Restoring {} segments to {}, which is LSN {}.\n", spec.segment_count(), DescribePoint(spec.target()),
             Lsn::FromValue(spec.target().lsn()));
  std::fflush(stdout);
}

std::string DescribeBackup(const pb::ClusterStatus::Backup& backup) {
  if (!backup.is_enabled()) return "none";
  std::string text = backup.latest_time().empty()
                         ? "no restorable point yet"
                         : fmt::format("restorable up to {}, {:.1f} s ago", backup.latest_time(), backup.age_seconds());
  if (backup.gap_count() > 0) text += fmt::format("; {} gap{}", backup.gap_count(), backup.gap_count() == 1 ? "" : "s");
  return backup.problem().empty() ? text : fmt::format("{}; BEHIND: {}", text, backup.problem());
}

std::string DescribeRestore(const pb::ClusterStatus::Restore& restore) {
  if (restore.copy_count() == 0) return "the restore cannot begin: " + restore.problem();
  return fmt::format("the restore has filled {} of {} copies{}{}", restore.filled_copy_count(), restore.copy_count(),
                     restore.problem().empty() ? "" : ", and retries ", restore.problem());
}

}  // namespace hexad
