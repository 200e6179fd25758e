#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "backup/archive.h"
#include "backup/cluster_view.h"
#include "protocol/storage.pb.h"
#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace hexad::backup {

struct RestoreStatus {
  bool is_finished = false;
  // Of the segments' voters.
  size_t filled_copy_count = 0;
  size_t copy_count = 0;
  // The latest failure of a segment that no copy has yet.
  std::string problem;
  // `problem` is in the backup or in the data directories, so the restore fails until that is repaired.
  bool is_backup_unusable = false;
};

// FailedPrecondition, with the remedy, if etcd has another volume than that of `spec`, or another unfinished restore.
// Waits until etcd answers. With `should_claim`, it makes an unused etcd that of this restore. Suspends.
absl::Status CheckRestoreIdentity(metadata::ClusterStore& cluster_store, const pb::RestoreSpec& spec,
                                  bool should_claim);

// Fills the copies of a new cluster from a backup, before its volume exists. One voter of each segment reads the store,
// and the others fetch its pages as in any catch-up. All state is in the copies, so it resumes after any interruption,
// and every controller may run one. The controller creates the volume once the copies have the target. It must live
// until the process ends.
class RestoreCoordinator {
 public:
  RestoreCoordinator(Environment& environment, metadata::ClusterStore& cluster_store, ArchiveStore store,
                     pb::RestoreSpec spec)
      : environment_(environment),
        cluster_store_(cluster_store),
        spec_(std::move(spec)),
        view_(cluster_store),
        archive_(std::move(store)) {}

  // Returns once the volume exists, or CheckRestoreIdentity has failed. The calling loop owns the coordinator.
  void Run();
  // Thread-safe.
  [[nodiscard]] RestoreStatus GetStatus() const;

 private:
  struct Segment {
    // A node that answers has its pages.
    bool is_loaded = false;
    bool is_running = false;
    // Selects the voter. All coordinators choose the same one, until it fails.
    size_t failure_count = 0;
    size_t damage_count = 0;
    TimePoint retry_time;
    absl::Status status;
  };

  void RefreshArchive();
  void RenewPin();
  // Returns the SCLs by copy id. Has the nodes fetch the loaded segments from their peers.
  std::map<uint64_t, uint64_t> PollNodes();
  void StartJob(SegmentId segment, const std::vector<ClusterView::Voter>& voters);
  void RecordResult(SegmentId segment, const absl::Status& status);
  void RunRound();

  Environment& environment_;
  metadata::ClusterStore& cluster_store_;
  const pb::RestoreSpec spec_;
  ClusterView view_;
  Archive archive_;
  absl::Status archive_status_;
  TimePoint next_refresh_time_;
  // Empty without a pin.
  std::string pin_name_;
  int64_t pin_renewal_time_us_ = 0;
  std::vector<Segment> segments_{spec_.segment_count()};
  std::map<std::string, RpcClient> clients_;
  size_t job_count_ = 0;
  std::map<std::string, size_t> job_counts_;
  bool is_finished_ = false;
  Event job_finished_;
  mutable std::mutex status_mutex_;
  RestoreStatus status_;
};

}  // namespace hexad::backup
