// The files of a damaged or rolled-back data directory. They stay beside the node's new files, under the prefix
// "retired-NUMBER.", until the copies in them have been replaced. Without that prefix they are a data directory again.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/cluster.pb.h"
#include "runtime/environment.h"
#include "storage/storage_options.h"

namespace hexad::storage {

inline constexpr std::string_view kRetiredFilePrefix = "retired-";

// Durably renames the manifest, the WAL and the page files. Suspends.
absl::Status RetireFiles(Disk& disk);

// Deletes retired files once no membership needs them. It belongs to the main loop, and lives as long as the process.
class RetiredFileCollector {
 public:
  RetiredFileCollector(Environment& environment, const StorageOptions& options, uint64_t incarnation)
      : environment_(environment), options_(options), incarnation_(incarnation) {}

  // Suspends.
  absl::Status ListFiles();
  // `memberships` are all that name the node, in a current etcd. A page file is deleted if its copy is in none of them,
  // and any other file if none has a copy on an earlier disk of the node. Does not suspend.
  void DeleteUnneededFiles(std::span<const pb::Membership> memberships);

 private:
  void DeleteFiles();

  Environment& environment_;
  const StorageOptions& options_;
  const uint64_t incarnation_;
  std::vector<std::string> kept_names_;
  // DeleteFiles runs while this is not empty.
  std::vector<std::string> unneeded_names_;
};

}  // namespace hexad::storage
