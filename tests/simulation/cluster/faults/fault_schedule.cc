#include "simulation/cluster/faults/fault_schedule.h"

#include <algorithm>
#include <array>

#include "metadata/keys.h"
#include "simulation/cluster/faults/faults.h"

namespace hexad::simulation {
namespace {

constexpr auto kFaults = std::to_array<Fault>({CrashMachines,
                                               CrashMachines,
                                               CrashAllMachines,
                                               CrashAtDiskOperation,
                                               PauseMachines,
                                               SuspendMachines,
                                               StopControllers,
                                               TakeSiteDown,
                                               TakeSiteDown,
                                               IsolateMachines,
                                               BlockLinks,
                                               CutOffWriter,
                                               CutOffNode,
                                               ResetConnections,
                                               DisturbKeyValueStore,
                                               StallDisk,
                                               FillDisk,
                                               FailSync,
                                               SwapDirectories,
                                               WipeDisks,
                                               StartOnEmptyDirectories,
                                               RollBackDisks,
                                               DamageLastWalGroups,
                                               CorruptDisk,
                                               HideCommitsBehindOldDisks,
                                               SwitchWriter,
                                               DrainNode,
                                               ChangeCommitPath,
                                               ReplaceCopy,
                                               VerifyVolume,
                                               FailReadsOnce,
                                               FailDisks,
                                               CrashRepeatedly,
                                               ShrinkFreeSpace,
                                               BlockCatchUp});

}  // namespace

FaultSchedule::FaultSchedule(FaultContext& context)
    : context_(context), max_fault_gap_(context.random.DrawChoice<Duration>({200ms, 500ms, 1s})) {
  for (const Fault fault : kFaults) {
    faults_.insert(faults_.end(), context.random.DrawChoice({0, 0, 1, 4}), fault);
  }
  faults_.push_back(CrashMachines);
  context.simulator.GetKeyValueStore().SetWriteObserver([this](const metadata::KeyValueTransaction& transaction) {
    if (std::ranges::any_of(transaction.writes, [](const auto& write) {
          return write.key == metadata::kVolumeKey || write.key.starts_with(metadata::kSegmentPrefix);
        })) {
      metadata_changed_.Notify();
    }
  });
}

void FaultSchedule::InjectFaults(Duration duration) {
  Random& random = context_.random;
  context_.TakeSnapshots();
  // It needs commits, which other faults often prevent.
  if (random.DrawBoolean(0.35)) {
    context_.StartFault(HideCommitsBehindOldDisks);
    Sleep(random.DrawDuration({}, 1s));
  }
  for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time;) {
    // Half of the faults follow a step of recovery or of a membership change, if one occurs.
    const TimePoint fault_time = GetTime() + random.DrawDuration({}, max_fault_gap_);
    if (random.DrawBoolean()) {
      metadata_changed_.Wait(GetTime());
      metadata_changed_.Wait(fault_time);
    } else {
      SleepUntil(fault_time);
    }
    const Duration burst_duration = random.DrawChoice<Duration>({1ms, 5ms, 20ms});
    context_.cluster.GetWorkload().StartBurst(burst_duration);
    Sleep(random.DrawDuration({}, burst_duration));
    if (random.DrawBoolean(0.2)) {
      context_.TakeSnapshots();
    }
    do {
      context_.StartFault(random.DrawElement(faults_));
    } while (random.DrawBoolean(0.3));
  }
}

}  // namespace hexad::simulation
