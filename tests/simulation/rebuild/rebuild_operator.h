#pragma once

#include <optional>

#include "metadata/rebuild/metadata_rebuild.h"
#include "simulation/cluster/simulated_cluster.h"

namespace hexad::simulation {

// Destroys etcd, and runs `hexad metadata rebuild` on a machine of its own. Use it on the test machine's loop, and
// keep it until the simulation ends.
class RebuildOperator {
 public:
  // Also starts a mirror of the records, as each server has.
  explicit RebuildOperator(SimulatedCluster& cluster, const std::string& name_prefix = "");

  void StopMirror() { mirror_machine_.Kill(); }
  // No process reaches etcd from the first call until the second, which replaces it with an empty one.
  void StopEtcd();
  void StartEmptyEtcd();
  // Both.
  void DestroyEtcd();
  static void DestroyMachines(const Machines& machines);

  // Kills a command that is still running.
  void StartRebuild(const Machines& lost_nodes);
  // Waits for its result.
  absl::StatusOr<metadata::RebuildPlan> RunRebuild(const Machines& lost_nodes);

 private:
  SimulatedCluster& cluster_;
  Machine& command_machine_;
  Machine& mirror_machine_;
  std::optional<absl::StatusOr<metadata::RebuildPlan>> result_;
};

}  // namespace hexad::simulation
