// The faults that overlap. Each is a Fault (fault_context.h).
#pragma once

#include <functional>
#include <string>

#include "simulation/cluster/faults/fault_context.h"

namespace hexad::simulation {

// process_faults.cc. These may hit any number of machines.
void CrashMachines(FaultContext& context);
void CrashAllMachines(FaultContext& context);
void CrashRepeatedly(FaultContext& context);
void CrashAtDiskOperation(FaultContext& context);
void PauseMachines(FaultContext& context);
void SuspendMachines(FaultContext& context);
void StopControllers(FaultContext& context);
void TakeSiteDown(FaultContext& context);

// Crashes or partitions a site for as long as it exists.
class SiteOutage {
 public:
  SiteOutage(FaultContext& context, const std::string& site);
  SiteOutage(const SiteOutage&) = delete;
  SiteOutage& operator=(const SiteOutage&) = delete;
  ~SiteOutage();

 private:
  FaultContext& context_;
  Machines machines_;
  bool is_partition_;
};

// network_faults.cc
void IsolateMachines(FaultContext& context);
void BlockLinks(FaultContext& context);
void CutOffWriter(FaultContext& context);
void CutOffNode(FaultContext& context);
void BlockCatchUp(FaultContext& context);
void ResetConnections(FaultContext& context);
void DisturbKeyValueStore(FaultContext& context);

// disk_faults.cc. These destroy no synced data.
void StallDisk(FaultContext& context);
void FillDisk(FaultContext& context);
void ShrinkFreeSpace(FaultContext& context);
void FailSync(FaultContext& context);
void FailReadsOnce(FaultContext& context);
void SwapDirectories(FaultContext& context);

// data_faults.cc. These destroy data, and do nothing unless the FaultBudget allows it.
void WipeDisks(FaultContext& context);
void StartOnEmptyDirectories(FaultContext& context);
void RollBackDisks(FaultContext& context);
void DamageLastWalGroups(FaultContext& context);
void CorruptDisk(FaultContext& context);
void FailDisks(FaultContext& context);
void HideCommitsBehindOldDisks(FaultContext& context);

// Runs the stopped `nodes` on empty directories during `wait`. Returns with them stopped, and their directories back.
void RunOnEmptyDirectories(FaultContext& context, const Machines& nodes, const std::function<void()>& wait);

// operator_faults.cc
void SwitchWriter(FaultContext& context);
void DrainNode(FaultContext& context);
void ChangeCommitPath(FaultContext& context);
void ReplaceCopy(FaultContext& context);
void VerifyVolume(FaultContext& context);

}  // namespace hexad::simulation
