#include "simulation/cluster/faults/fault_context.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/probe.h"

namespace hexad::simulation {

void LogFault(const char* probe, const Machines& machines) {
  std::string names;
  for (const Machine* machine : machines) {
    names += " " + machine->name;
  }
  spdlog::warn("{}:{}", probe, names);
  RecordProbe(probe);
}

FaultContext::FaultContext(SimulatedCluster& simulated_cluster, ClusterOperator& simulated_operator)
    : cluster(simulated_cluster),
      cluster_operator(simulated_operator),
      simulator(cluster.GetSimulator()),
      random(simulator.GetRandom()),
      budget(cluster, cluster_operator),
      max_fault_duration(random.DrawChoice<Duration>({500ms, 1500ms, 3s})) {}

void FaultContext::StartFault(Fault fault) {
  ++active_fault_count_;
  Spawn([this, fault] {
    fault(*this);
    --active_fault_count_;
  });
}

void FaultContext::HoldFault() {
  HoldFault(random.DrawDuration({}, random.DrawBoolean(0.25) ? 20ms : max_fault_duration));
}

void FaultContext::HoldFault(Duration duration) {
  if (!is_ending_faults_) {
    faults_ending_.Wait(GetTime() + duration);
  }
}

void FaultContext::EndFaults() {
  spdlog::warn("ending all faults");
  is_ending_faults_ = true;
  faults_ending_.NotifyAll();
  HEXAD_CHECK(WaitUntil([&] { return active_fault_count_ == 0; }, 1min, 1ms));
  is_ending_faults_ = false;
}

Machine& FaultContext::DrawMachine() {
  Machine* writer = cluster.FindWriter();
  if (writer != nullptr && random.DrawBoolean(0.2)) {
    return *writer;
  }
  return *random.DrawElement(random.DrawBoolean(0.2) ? cluster.GetServers() : cluster.GetMachines());
}

Machines FaultContext::DrawMachines() {
  if (random.DrawBoolean(0.2)) {
    return cluster.ListMachinesInSite(DrawMachine().site);
  }
  Machines machines;
  do {
    if (Machine& machine = DrawMachine(); std::ranges::count(machines, &machine) == 0) {
      machines.push_back(&machine);
    }
  } while (random.DrawBoolean(0.3));
  return machines;
}

Machines FaultContext::DrawNodes() {
  if (random.DrawBoolean(0.25)) {
    return cluster.ListNodesInSite(DrawSite());
  }
  Machines nodes = cluster.GetNodes();
  random.Shuffle(nodes);
  nodes.resize(random.DrawChoice({1, 1, 2}));
  return nodes;
}

StopKind FaultContext::DrawStopKind() {
  return random.DrawChoice(
      {StopKind::kKill, StopKind::kKill, StopKind::kPowerLoss, StopKind::kPowerLoss, StopKind::kShutdown});
}

void FaultContext::StopMachines(const Machines& machines, StopKind kind) {
  if (machines.empty()) {
    return;
  }
  LogFault(kind == StopKind::kKill        ? "fault.kill"
           : kind == StopKind::kPowerLoss ? "fault.power_loss"
                                          : "fault.shutdown",
           machines);
  for (const Machine* machine : machines) {
    ++GetState(*machine).stop_count;
  }
  for (Machine* machine : machines) {
    if (kind == StopKind::kPowerLoss) {
      machine->CutPower();
      continue;
    }
    if (kind == StopKind::kShutdown && std::ranges::count(cluster.GetNodes(), machine) > 0) {
      cluster.ShutDownNode(*machine);
    }
    machine->Kill();
  }
}

void FaultContext::StopMachines(const Machines& machines) {
  if (random.DrawBoolean(0.7)) {
    StopMachines(machines, DrawStopKind());
    return;
  }
  for (Machine* machine : machines) {
    StopMachines({machine}, random.DrawChoice({StopKind::kKill, StopKind::kPowerLoss}));
  }
}

void FaultContext::ReleaseMachines(const Machines& machines) {
  for (Machine* machine : machines) {
    --GetState(*machine).stop_count;
    StartIfReleased(*machine);
  }
}

void FaultContext::ReleaseInAnyOrder(const Machines& machines) {
  RunConcurrently(machines.size(), machines.size(), [&](size_t index) {
    HoldFault();
    ReleaseMachines({machines[index]});
  });
}

void FaultContext::StartIfReleased(Machine& machine) {
  if (GetState(machine).stop_count == 0 && !machine.IsRunning()) {
    spdlog::warn("starting {}", machine.name);
    machine.Restart();
  }
}

void FaultContext::AllowExit(const Machines& machines) {
  for (Machine* machine : machines) {
    ++GetState(*machine).exit_allowance_count;
    cluster.AllowExit(*machine, [this, machine] { StartIfReleased(*machine); });
  }
}

void FaultContext::ForbidExit(const Machines& machines) {
  for (const Machine* machine : machines) {
    if (--GetState(*machine).exit_allowance_count == 0) {
      cluster.ForbidExit(*machine);
    }
  }
}

void FaultContext::TakeSnapshots() {
  for (Machine* node : cluster.GetNodes()) {
    // A reserved node may have another node's directory.
    if (!budget.IsReserved(*node)) {
      GetState(*node).snapshots.push_back(node->GetDisk().TakeSnapshot());
    }
  }
  key_value_store_snapshots.push_back(simulator.GetKeyValueStore().TakeSnapshot());
}

}  // namespace hexad::simulation
