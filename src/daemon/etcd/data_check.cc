#include "daemon/etcd/data_check.h"

#include <ranges>

#include "daemon/etcd/database_file.h"
#include "daemon/etcd/raft_log.h"
#include "daemon/etcd/raft_records.pb.h"
#include "protocol/checksum.h"
#include "runtime/check.h"
#include "runtime/host/command_error.h"

namespace hexad {
namespace {

namespace fs = std::filesystem;

// Later versions may start without a snapshot file.
constexpr int kLastSnapshotFileMinorVersion = 6;

bool IsValidSnapshotFile(const Path& path) {
  pb::etcd::SnapshotFile file;
  return fs::exists(path) && file.ParseFromString(ReadFile(path)) && !file.data().empty() &&
         file.checksum() == ComputeChecksum(file.data(), 0);
}

// The index of the snapshot after which etcd replays `log`, or 0 if there is none.
uint64_t FindSnapshotIndex(const Path& snapshot_directory, const RaftLog& log) {
  const auto snapshots = log.ListCommittedSnapshots();
  for (const auto& [term, index] : std::views::reverse(snapshots)) {
    if (IsValidSnapshotFile(snapshot_directory / fmt::format("{:016x}-{:016x}.snap", term, index))) return index;
  }
  return 0;
}

}  // namespace

absl::Status CheckEtcdData(const Path& data_directory, int minor_version) {
  RaftLog log(data_directory);
  HEXAD_RETURN_IF_ERROR(log.ReadAllRecords());
  const Path snapshot_directory = data_directory / "member" / "snap";
  const uint64_t snapshot_index = FindSnapshotIndex(snapshot_directory, log);
  if (minor_version <= kLastSnapshotFileMinorVersion && snapshot_index < log.GetLastMissingIndex()) {
    return MakeError(absl::StatusCode::kDataLoss, "entry {} is neither in the log nor in a valid snapshot file in {}",
                     log.GetLastMissingIndex(), snapshot_directory.string());
  }
  const Path database_path = snapshot_directory / "db";
  HEXAD_ASSIGN_OR_RETURN(const uint64_t applied_index, ReadEtcdAppliedIndex(database_path));
  // etcd completes the interrupted installation of a leader's snapshot from the .snap.db file.
  if (applied_index < snapshot_index &&
      !fs::exists(snapshot_directory / fmt::format("{:016x}.snap.db", snapshot_index))) {
    return MakeError(absl::StatusCode::kDataLoss, "{} is missing or stale: applied_index={} is below snapshot_index={}",
                     database_path.string(), applied_index, snapshot_index);
  }
  return absl::OkStatus();
}

}  // namespace hexad
