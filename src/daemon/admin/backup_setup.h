// What `hexad init` and `hexad local up` do for a backup and a restore. Every function throws CommandError.
#pragma once

#include <optional>
#include <string>

#include "backup/archive.pb.h"
#include "backup/store/store_location.h"
#include "config/cluster_directory.h"
#include "controller/controller.pb.h"

namespace hexad {

// The flags of a restore. There is none if `url` is empty.
struct RestoreRequest {
  std::string url;
  std::string key_file;
  std::optional<std::string> time;
  std::optional<std::string> lsn;
};

// Creates the directory of a file:// URL. The running cluster never does, so that it notices a missing mount.
void CreateStoreDirectory(const std::string& url);
// Throws unless the store can be listed.
void CheckStore(const backup::StoreLocation& location);

// Resolves the request against the store, which `settings` helps to reach, and changes nothing. Returns nothing if
// there is no request, or if the cluster in `cluster_directory` was created by the same one.
std::optional<pb::RestoreSpec> PrepareRestore(const Path& cluster_directory, const RestoreRequest& request,
                                              backup::StoreLocation settings);
// Makes the cluster a restored one. It has not been initialized yet.
void SaveRestore(const Path& cluster_directory, const pb::RestoreSpec& spec);

// For `hexad status`. Each is one line.
std::string DescribeBackup(const pb::ClusterStatus::Backup& backup);
std::string DescribeRestore(const pb::ClusterStatus::Restore& restore);

}  // namespace hexad
