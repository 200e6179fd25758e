// Faults that stop processes or machines.
#include <utility>

#include "runtime/probe.h"
#include "simulation/cluster/faults/faults.h"

namespace hexad::simulation {

namespace {

void BeginPause(FaultContext& context, const Machines& machines, void (Machine::*pause)()) {
  for (Machine* machine : machines) {
    ++context.GetState(*machine).pause_count;
    (machine->*pause)();
  }
}

void EndPause(FaultContext& context, const Machines& machines) {
  LogFault("fault.resume", machines);
  for (Machine* machine : machines) {
    if (--context.GetState(*machine).pause_count == 0) {
      machine->Resume();
    }
  }
}

}  // namespace

void CrashMachines(FaultContext& context) {
  const Machines machines = context.DrawMachines();
  context.StopMachines(machines);
  context.HoldFault();
  context.ReleaseMachines(machines);
}

void CrashAllMachines(FaultContext& context) {
  const Machines& machines = context.cluster.GetMachines();
  LogFault("fault.crash_all", {});
  context.random.DrawBoolean() ? context.StopMachines(machines, StopKind::kPowerLoss) : context.StopMachines(machines);
  context.ReleaseInAnyOrder(machines);
}

// A service manager restarts a node that exits soon after each start.
void CrashRepeatedly(FaultContext& context) {
  const Machines nodes{&context.DrawNode()};
  LogFault("fault.crash_loop", nodes);
  for (int64_t count = context.random.DrawInteger(3, 10); count > 0 && !context.IsEndingFaults(); --count) {
    context.StopMachines(nodes, StopKind::kKill);
    context.HoldFault(context.random.DrawDuration({}, 400ms));
    context.ReleaseMachines(nodes);
    context.HoldFault(context.random.DrawDuration({}, 400ms));
  }
}

// Samples disk operations rather than time, which reaches the short steps of a manifest update. The later crashes
// fall within the node's own recovery.
void CrashAtDiskOperation(FaultContext& context) {
  Machine& node = context.DrawNode();
  FaultContext::MachineState& state = context.GetState(node);
  if (std::exchange(state.awaits_disk_operation, true)) {
    return;
  }
  for (int64_t crash_count = context.random.DrawInteger(1, 3); crash_count > 0; --crash_count) {
    int64_t remaining_count = context.random.DrawInteger(1, 60);
    node.GetDisk().SetOperationObserver([&] {
      if (--remaining_count == 0) {
        RecordProbe("fault.crash_at_disk_operation");
        context.StopMachines({&node}, context.random.DrawChoice({StopKind::kKill, StopKind::kPowerLoss}));
      }
    });
    WaitUntil([&] { return remaining_count <= 0 || context.IsEndingFaults(); }, context.max_fault_duration);
    node.GetDisk().SetOperationObserver(nullptr);
    if (remaining_count <= 0) {
      context.ReleaseMachines({&node});
    }
  }
  state.awaits_disk_operation = false;
}

void PauseMachines(FaultContext& context) {
  const Machines machines = context.DrawMachines();
  LogFault("fault.pause", machines);
  BeginPause(context, machines, &Machine::Pause);
  context.HoldFault();
  EndPause(context, machines);
}

// A suspended writer wakes with a lease that its own clock still calls valid.
void SuspendMachines(FaultContext& context) {
  Machine* writer = context.cluster.FindWriter();
  const Machines machines =
      writer != nullptr && context.random.DrawBoolean() ? Machines{writer} : context.DrawMachines();
  LogFault("fault.stopped_clock", machines);
  BeginPause(context, machines, &Machine::Suspend);
  // They then wake before any message can tell them of a successor.
  const Machines isolated = context.random.DrawBoolean() ? machines : Machines();
  context.cluster.SetIsolated(isolated, true);
  context.HoldFault();
  context.HoldFault(context.random.DrawChoice<Duration>({0s, 1s}));
  EndPause(context, machines);
  context.cluster.GetWorkload().StartBurst(10ms);
  Sleep(10ms);
  context.cluster.SetIsolated(isolated, false);
}

// Without a controller no WAL position is recorded, so every rollback is silent, and nothing is repaired.
void StopControllers(FaultContext& context) {
  const Machines& controllers = context.cluster.GetControllers();
  LogFault("fault.no_controller", {});
  context.StopMachines(controllers);
  context.HoldFault(context.random.DrawChoice<Duration>({1s, 1min}));
  context.ReleaseMachines(controllers);
}

// Lasts long enough for the controller to add extra voters.
void TakeSiteDown(FaultContext& context) {
  const SiteOutage outage(context, context.DrawMachine().site);
  for (int count = 0; count < 3; ++count) {
    context.HoldFault();
  }
}

SiteOutage::SiteOutage(FaultContext& context, const std::string& site)
    : context_(context),
      machines_(context.cluster.ListMachinesInSite(site)),
      is_partition_(context.random.DrawBoolean(0.4)) {
  LogFault(is_partition_ ? "fault.site_partition" : "fault.site_crash", machines_);
  is_partition_ ? context.cluster.SetIsolated(machines_, true)
                : context.StopMachines(machines_, context.random.DrawChoice({StopKind::kKill, StopKind::kPowerLoss}));
}

SiteOutage::~SiteOutage() {
  LogFault("fault.site_return", machines_);
  is_partition_ ? context_.cluster.SetIsolated(machines_, false) : context_.ReleaseMachines(machines_);
}

}  // namespace hexad::simulation
