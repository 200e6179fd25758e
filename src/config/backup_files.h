// The secrets of backup and restore in a cluster's directories. `admin/` has the originals, and each controller and
// storage node a copy. Every function throws CommandError.
#pragma once

#include <optional>

#include "backup/archive.pb.h"
#include "backup/format/backup_key.h"
#include "config/cluster_directory.h"

namespace hexad {

backup::BackupKey ReadBackupKey(const Path& file);
// Empty unless the cluster was created from a backup.
std::optional<pb::RestoreSpec> ReadRestoreSpec(const ProcessDirectory& directory);

// `location`, with the path of its credentials on this host.
backup::StoreLocation ResolveCredentialsFile(const Path& cluster_directory, backup::StoreLocation location);

// Throws if the two functions below would.
void CheckBackupSecrets(const ClusterDirectory& cluster);
// Does nothing if the cluster has no backup, or has its key.
void CreateBackupKey(const ClusterDirectory& cluster);
// Writes the files that the process needs, and removes the others.
void UpdateBackupFiles(const ClusterDirectory& cluster, const ProcessConfig& process);

}  // namespace hexad
