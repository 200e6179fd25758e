#include "config/backup_files.h"

#include <algorithm>

#include "runtime/host/command_error.h"
#include "server/scram.h"

namespace hexad {
namespace {

namespace fs = std::filesystem;

void UpdateSecretFile(const Path& file, const std::optional<std::string>& contents) {
  if (contents) {
    WriteFile(file, *contents, kSecretFileMode);
  } else if (fs::exists(file)) {
    RemoveFileDurably(file);
  }
}

std::optional<std::string> ReadStoreCredentials(const ClusterDirectory& cluster) {
  const std::optional<BackupConfig>& backup = cluster.GetConfig().backup;
  if (!backup || backup->location.credentials_file.empty()) return std::nullopt;
  return ReadFile(ResolveCredentialsFile(cluster.GetFile().parent_path(), backup->location).credentials_file);
}

// The backup has only verifiers, and `hexad dsn` needs a password. So the initial user accepts both the one that it had
// and the new cluster's, which does not open the source.
void AddAdminPassword(const std::string& password, pb::RestoreSpec& spec) {
  const auto found = std::ranges::find(*spec.mutable_users(), kInitialUserName, &pb::User::name);
  pb::User& user = found != spec.mutable_users()->end() ? *found : *spec.add_users();
  user.set_name(std::string(kInitialUserName));
  user.set_is_removed(false);
  user.set_scram_verifier(server::AddPassword(user.scram_verifier(), password));
}

}  // namespace

backup::BackupKey ReadBackupKey(const Path& file) {
  return GetValueOrThrow(backup::BackupKey::Parse(ReadFile(file)), "use " + file.string());
}

std::optional<pb::RestoreSpec> ReadRestoreSpec(const ProcessDirectory& directory) {
  const Path file = directory.GetRestoreFile();
  if (!fs::exists(file)) return std::nullopt;
  pb::RestoreSpec spec;
  // The last field is never empty, so a truncated file lacks it.
  if (!spec.ParseFromString(ReadFile(file)) || spec.requested_target().empty()) {
    throw CommandError(
        "{} is damaged. Remove it if the restore has finished, and otherwise restore into a new directory",
        file.string());
  }
  return spec;
}

backup::StoreLocation ResolveCredentialsFile(const Path& cluster_directory, backup::StoreLocation location) {
  if (!location.credentials_file.empty()) {
    location.credentials_file = cluster_directory / location.credentials_file;
  }
  return location;
}

void CheckBackupSecrets(const ClusterDirectory& cluster) {
  ReadRestoreSpec(cluster.GetAdminDirectory());
  if (!cluster.GetConfig().backup) return;
  ReadStoreCredentials(cluster);
  const Path key_file = cluster.GetAdminDirectory().GetBackupKeyFile();
  if (fs::exists(key_file)) {
    ReadBackupKey(key_file);
    return;
  }
  // A new key would replace the last copies of the old one.
  for (const ProcessConfig& process : cluster.GetConfig().processes) {
    if (const Path copy_file = cluster.GetProcessDirectory(process).GetBackupKeyFile(); fs::exists(copy_file)) {
      throw CommandError("{} is missing, and the backup cannot be read without it: copy {} there", key_file.string(),
                         copy_file.string());
    }
  }
}

void CreateBackupKey(const ClusterDirectory& cluster) {
  const Path file = cluster.GetAdminDirectory().GetBackupKeyFile();
  if (cluster.GetConfig().backup && !fs::exists(file))
    WriteFile(file, backup::BackupKey::GenerateText(), kSecretFileMode);
}

void UpdateBackupFiles(const ClusterDirectory& cluster, const ProcessConfig& process) {
  if (process.kind != ProcessKind::kController && process.kind != ProcessKind::kStorage) return;
  const ProcessDirectory admin = cluster.GetAdminDirectory();
  const ProcessDirectory directory = cluster.GetProcessDirectory(process);
  // Without the original, a copy may be the only one.
  if (cluster.GetConfig().backup || fs::exists(admin.GetBackupKeyFile())) {
    UpdateSecretFile(directory.GetBackupKeyFile(),
                     cluster.GetConfig().backup ? std::optional(ReadFile(admin.GetBackupKeyFile())) : std::nullopt);
  }
  UpdateSecretFile(directory.GetStoreCredentialsFile(), ReadStoreCredentials(cluster));
  std::optional<pb::RestoreSpec> spec = ReadRestoreSpec(admin);
  if (spec && process.kind == ProcessKind::kController)
    AddAdminPassword(ReadFirstLine(cluster.GetPasswordFile()), *spec);
  if (spec && process.kind == ProcessKind::kStorage) spec->clear_users();
  UpdateSecretFile(directory.GetRestoreFile(), spec ? std::optional(spec->SerializeAsString()) : std::nullopt);
}

}  // namespace hexad
