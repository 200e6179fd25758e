#pragma once

#include "backup/restore/restore_coordinator.h"
#include "simulation/backup/archived_cluster.h"

namespace hexad::simulation {

// A new cluster that restores a backup, with a coordinator in each controller. It has no server until RequirePages.
// Its methods are as those of ArchivedCluster.
class RestoredCluster {
 public:
  RestoredCluster(uint64_t seed, ClusterConfiguration configuration, SimulatedObjectStore& store,
                  ExpectedRestore expected);

  SimulatedCluster& GetCluster() { return *cluster_; }
  void Run(const std::function<void()>& script);
  [[nodiscard]] backup::RestoreStatus GetStatus(const Machine& controller) const;

  // Waits for the volume, and opens it. It must have exactly the expected pages on six equal copies, and take commits.
  void RequirePages();

 private:
  const ExpectedRestore expected_;
  std::unique_ptr<SimulatedCluster> cluster_;
  // Of each controller's latest process.
  std::map<std::string, backup::RestoreCoordinator*> coordinators_;
};

}  // namespace hexad::simulation
