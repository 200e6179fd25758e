#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "backup/archiver/archiver.h"
#include "backup/restorable_ranges.h"
#include "backup/restore/restore_target.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/simulated_object_store.h"

namespace hexad::simulation {

// The bytes of each written page, except kReservedPage.
using PageContents = std::map<PageId, std::string>;

backup::BackupKey GetTestKey();
// Periods and sizes for CreateSmallConfiguration, with which a few seconds cover merges, snapshots and collection.
backup::ArchiverOptions CreateSmallArchiverOptions();

// What a restore needs after its source's simulator has ended.
struct ExpectedRestore {
  pb::RestoreSpec spec;
  PageContents pages;
};

// Computes the pages of a restore without a cluster. Suspends.
absl::StatusOr<PageContents> ReplayPages(const backup::Archive& archive, const pb::RestoreSpec& spec);

// A cluster with an archiver in each controller. Its methods are for a fiber of the test machine. Those that check or
// require something abort the simulation otherwise.
class ArchivedCluster {
 public:
  ArchivedCluster(uint64_t seed, ClusterConfiguration configuration, backup::ArchiverOptions options,
                  SimulatedObjectStore& store);

  SimulatedCluster& GetCluster() { return *cluster_; }
  ClusterOperator& GetOperator() { return *operator_; }
  // These apply to controllers that start later.
  void SetRetention(Duration retention) { options_.retention = retention; }
  void SetArchiversEnabled(bool is_enabled) { are_archivers_enabled_ = is_enabled; }
  [[nodiscard]] backup::ArchiverStatus GetStatus(const Machine& controller) const;
  // Null if no running archiver is active.
  Machine* FindActiveArchiver();
  static int64_t GetWallTimeUs();
  [[nodiscard]] uint64_t GetProbeCount(std::string_view name) { return cluster_->GetSimulator().GetProbeCount(name); }

  // Runs `script` on the test machine, and meanwhile samples the writer's durable LSN for CheckRestore.
  void Run(const std::function<void()>& script);
  void RunLoad(Duration duration);
  // Restarts the machine with a wall clock that is wrong by `offset`.
  void SetClockOffset(Machine& machine, Duration offset);
  // Kills the writer once it has acknowledged commits that no other server or archiver has received.
  void FailOverToLaggingReplica();
  // Until the time of the call is restorable, and the store lacks no object. The writer's clock must be right.
  void RequireCurrentBackup();

  // Refreshed, if the store answers.
  backup::Archive OpenArchive();
  PageContents ComputePages(Lsn lsn);
  // Replays every segment without a cluster. The result must be the log's prefix, and cover what was durable at the
  // target's time. Returns the error of a backup that does not give one.
  absl::StatusOr<ExpectedRestore> CheckRestore(const backup::RestoreTarget& target);
  // The same for both ends of each restorable range, and for `count` random times and LSNs. None may fail,
  // unless it has expired or clock skew has made it ambiguous. Nothing may have expired early.
  void CheckRandomRestores(size_t count);

 private:
  void StartArchiver(Environment& environment, metadata::ClusterStore& cluster_store,
                     const controller::ControllerOptions& controller);
  void CheckTime(const pb::Catalog& catalog, int64_t time_us, Lsn lsn);
  // Returns the highest time that a server's wall clock has shown so far.
  int64_t UpdateMaxServerTime();
  void CheckHorizon(const pb::Catalog& catalog);

  backup::ArchiverOptions options_;
  SimulatedObjectStore& store_;
  bool are_archivers_enabled_ = true;
  // SetClockOffset has ever set a nonzero offset.
  bool has_clock_skew_ = false;
  int64_t max_server_time_us_ = 0;
  std::unique_ptr<SimulatedCluster> cluster_;
  std::unique_ptr<ClusterOperator> operator_;
  // Of each controller's latest process.
  std::map<std::string, backup::Archiver*> archivers_;
  struct Sample {
    Lsn durable_lsn;
    // When the reply had arrived.
    int64_t true_time_us = 0;
    int64_t writer_time_us = 0;
    int64_t max_server_time_us = 0;
  };
  std::vector<Sample> samples_;
};

}  // namespace hexad::simulation
