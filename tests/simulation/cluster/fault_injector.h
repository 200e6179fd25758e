#pragma once

#include <map>
#include <string>
#include <vector>

#include "runtime/synchronization.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/simulated_cluster.h"

namespace hexad::simulation {

// Injects random, overlapping faults from the test machine.
//
// Faults that end (crashes, pauses, partitions) may hit any number of machines at once. Faults that destroy data hit
// only the *victims*, one site and one more node, which is what P1 covers. The victims change only when every segment
// has six ready copies again.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, ClusterOperator& cluster_operator);

  // Suspends for `duration`. The faults may outlast the call.
  void InjectFaults(Duration duration);
  // Ends every fault, and suspends until the machines run again. Destroyed data stays destroyed.
  void EndFaults();
  // Takes the victim site down, with no other fault, until EndFaults.
  void StartSiteOutage();
  // Powers off a victim node permanently, if its site has enough others.
  void RetireVictimNode();
  // Call only when CheckRedundancy has passed since the last fault.
  void ChooseVictims();

 private:
  using Fault = void (FaultInjector::*)();
  enum class StopKind { kKill, kPowerLoss, kShutdown };

  struct MachineState {
    int stop_count = 0;
    int pause_count = 0;
    int full_disk_count = 0;
    bool awaits_disk_operation = false;
    SimulatedDisk::Snapshot snapshot;
  };

  void StartFault(Fault fault);
  // Suspends for a random time, or until EndFaults.
  void HoldFault();
  Machine& DrawMachine();
  Machines DrawMachines();
  Machine& DrawVictim();
  StopKind DrawStopKind();
  void StopMachines(const Machines& machines, StopKind kind);
  void ReleaseMachines(const Machines& machines);
  void StartIfReleased(Machine& machine);
  void AllowExit(Machine& node);

  // Each of these runs in its own fiber, and undoes itself before it returns.
  void CrashMachines();
  void CrashAllMachines();
  void CrashAtDiskOperation();
  void PauseMachines();
  void IsolateMachines();
  void BlockLinks();
  void CutOffWriter();
  void CutOffNode();
  void ResetConnections();
  void TakeSiteDown();
  void StallDisk();
  void FillDisk();
  void FailSync();
  void WipeDisks();
  void RollBackDisk();
  void CorruptDisk();
  void DisturbKeyValueStore();
  void SwitchWriter();
  void DrainNode();
  void ReplaceCopy();
  void VerifyVolume();

  SimulatedCluster& cluster_;
  ClusterOperator& operator_;
  Simulator& simulator_;
  Random& random_;
  // This seed's subset of the faults, with repetitions as weights.
  std::vector<Fault> faults_;
  Duration max_fault_gap_;
  Duration max_fault_duration_;
  std::map<std::string, MachineState> states_;

  std::string victim_site_;
  Machines victim_nodes_;
  // I6 covers one undetected rollback at a time.
  Machine* rollback_victim_ = nullptr;
  // Corruption may stay latent, so the victims no longer change.
  bool has_corrupted_disk_ = false;

  int active_fault_count_ = 0;
  int key_value_store_fault_count_ = 0;
  bool is_ending_faults_ = false;
  bool holds_faults_until_end_ = false;
  ConditionVariable faults_ending_;
  Event metadata_changed_;
};

}  // namespace hexad::simulation
