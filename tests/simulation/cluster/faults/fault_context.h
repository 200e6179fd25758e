#pragma once

#include <map>
#include <string>
#include <vector>

#include "runtime/synchronization.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/faults/fault_budget.h"
#include "simulation/cluster/simulated_cluster.h"

namespace hexad::simulation {

class FaultContext;
// Runs in its own fiber, and undoes itself before it returns, except that destroyed data stays destroyed.
using Fault = void (*)(FaultContext&);

enum class StopKind { kKill, kPowerLoss, kShutdown };

// Logs the fault, and counts it under `probe`.
void LogFault(const char* probe, const Machines& machines);

// What overlapping faults share: their lifetimes, the fault budget, and the counts that let faults on one machine
// nest. Use it on the test machine's loop.
class FaultContext {
 public:
  struct MachineState {
    int stop_count = 0;
    int pause_count = 0;
    int full_disk_count = 0;
    int exit_allowance_count = 0;
    bool awaits_disk_operation = false;
    // Earlier contents of the disk.
    std::vector<SimulatedDisk::Snapshot> snapshots;
  };

  FaultContext(SimulatedCluster& simulated_cluster, ClusterOperator& simulated_operator);

  void StartFault(Fault fault);
  // These suspend for a random time or for `duration`, but only until EndFaults.
  void HoldFault();
  void HoldFault(Duration duration);
  // Ends every fault, and suspends until the machines run again.
  void EndFaults();
  [[nodiscard]] bool IsEndingFaults() const { return is_ending_faults_; }

  // These prefer the writer and the other servers.
  Machine& DrawMachine();
  Machines DrawMachines();
  Machine& DrawNode() { return *random.DrawElement(cluster.GetNodes()); }
  const std::string& DrawSite() { return DrawNode().site; }
  // One node, two, or those of one site.
  Machines DrawNodes();
  StopKind DrawStopKind();

  // A machine starts again once every stop has been released. A shutdown suspends.
  void StopMachines(const Machines& machines, StopKind kind);
  // Stops all of them in one way, or each in its own.
  void StopMachines(const Machines& machines);
  void ReleaseMachines(const Machines& machines);
  // Suspends while each machine is held for its own random time.
  void ReleaseInAnyOrder(const Machines& machines);

  // Until as many calls of ForbidExit, the processes may exit, and are then started again as by a service manager.
  void AllowExit(const Machines& machines);
  void ForbidExit(const Machines& machines);

  // Keeps the contents of the disks and of etcd, for later faults to restore.
  void TakeSnapshots();
  MachineState& GetState(const Machine& machine) { return states_[machine.name]; }

  SimulatedCluster& cluster;
  ClusterOperator& cluster_operator;
  Simulator& simulator;
  Random& random;
  FaultBudget budget;
  const Duration max_fault_duration;
  int key_value_store_fault_count = 0;
  std::vector<SimulatedKeyValueStore::Snapshot> key_value_store_snapshots;

 private:
  void StartIfReleased(Machine& machine);

  std::map<std::string, MachineState> states_;
  int active_fault_count_ = 0;
  bool is_ending_faults_ = false;
  ConditionVariable faults_ending_;
};

}  // namespace hexad::simulation
