// The files of a damaged or rolled-back data directory. They stay beside the node's new files, under the prefix
// "retired-NUMBER.", until the copies in them have been replaced. Without that prefix they are a data directory again.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/cluster.pb.h"
#include "runtime/environment.h"
#include "storage/repair/peer_directory.h"

namespace hexad::storage {

inline constexpr std::string_view kRetiredFilePrefix = "retired-";

// Durably renames the manifest, the WAL and the page files. Suspends.
absl::Status RetireFiles(Disk& disk);

// Deletes retired files once no membership needs them, or sooner if space is low and the peers have their data. It
// belongs to the main loop, and lives as long as the process.
class RetiredFileCollector {
 public:
  RetiredFileCollector(CopyStore& store, const PeerDirectory& peers) : store_(store), peers_(peers) {}

  // Suspends.
  absl::Status Start();
  // `memberships` are all that name the node, in a current etcd. A page file is deleted if its copy is in none of them,
  // and any other file if none has a copy on an earlier disk of the node. Does not suspend.
  void DeleteUnneededFiles(std::span<const pb::Membership> memberships);
  // The size of the retired files that are left. Shortly after Start it omits those that are not measured yet.
  [[nodiscard]] uint64_t GetFileBytes() const;

 private:
  // Suspends.
  void MeasureFiles();
  // The members of `rule` on earlier disks of the node, except the released ones.
  [[nodiscard]] std::vector<uint64_t> ListNeededCopies(const QuorumRule& rule) const;
  // Releases the copies of each segment whose other voters are known to have every commit. Suspends.
  void ReleaseCopiesForSpace();
  void SelectUnneededFiles();
  void DeleteFiles();

  CopyStore& store_;
  const PeerDirectory& peers_;
  std::vector<pb::Membership> memberships_;
  // Copies whose files are deleted although they are members.
  std::set<uint64_t> released_copy_ids_;
  std::vector<std::string> kept_names_;
  std::map<std::string, uint64_t> file_sizes_;
  // DeleteFiles runs while this is not empty.
  std::vector<std::string> unneeded_names_;
};

}  // namespace hexad::storage
