#include "simulation/cluster/fault_injector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/keys.h"
#include "runtime/probe.h"

namespace hexad::simulation {
namespace {

void LogFault(const char* probe, const Machines& machines) {
  std::string names;
  for (const Machine* machine : machines) {
    names += " " + machine->name;
  }
  spdlog::warn("{}:{}", probe, names);
  RecordProbe(probe);
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, ClusterOperator& cluster_operator)
    : cluster_(cluster),
      operator_(cluster_operator),
      simulator_(cluster.GetSimulator()),
      random_(simulator_.GetRandom()),
      max_fault_gap_(random_.DrawChoice<Duration>({200ms, 500ms, 1s})),
      max_fault_duration_(random_.DrawChoice<Duration>({500ms, 1500ms, 3s})) {
  // Each seed omits some faults and stresses others, which reaches states that a uniform mix does not.
  using Self = FaultInjector;
  for (const Fault fault : {&Self::CrashMachines,
                            &Self::CrashMachines,
                            &Self::CrashAllMachines,
                            &Self::CrashAtDiskOperation,
                            &Self::PauseMachines,
                            &Self::IsolateMachines,
                            &Self::BlockLinks,
                            &Self::CutOffWriter,
                            &Self::CutOffNode,
                            &Self::ResetConnections,
                            &Self::TakeSiteDown,
                            &Self::TakeSiteDown,
                            &Self::StallDisk,
                            &Self::FillDisk,
                            &Self::FailSync,
                            &Self::WipeDisks,
                            &Self::RollBackDisk,
                            &Self::CorruptDisk,
                            &Self::DisturbKeyValueStore,
                            &Self::SwitchWriter,
                            &Self::DrainNode,
                            &Self::ReplaceCopy,
                            &Self::VerifyVolume}) {
    faults_.insert(faults_.end(), random_.DrawChoice({0, 0, 1, 4}), fault);
  }
  faults_.push_back(&Self::CrashMachines);
  ChooseVictims();
  simulator_.GetKeyValueStore().SetWriteObserver([this](const metadata::KeyValueTransaction& transaction) {
    if (std::ranges::any_of(transaction.writes, [](const auto& write) {
          return write.key == metadata::kVolumeKey || write.key.starts_with(metadata::kSegmentPrefix);
        })) {
      metadata_changed_.Notify();
    }
  });
}

void FaultInjector::ChooseVictims() {
  if (has_corrupted_disk_) {
    return;
  }
  victim_site_ = SimulatedCluster::GetSiteName(random_.DrawIndex(kSiteCount));
  victim_nodes_.clear();
  Machines other_nodes;
  for (Machine* node : cluster_.GetNodes()) {
    (node->site == victim_site_ ? victim_nodes_ : other_nodes).push_back(node);
    operator_.SetDiskSuspect(*node, false);
  }
  victim_nodes_.push_back(random_.DrawElement(other_nodes));
  rollback_victim_ = &DrawVictim();
  spdlog::info("victims: site {} and {}", victim_site_, victim_nodes_.back()->name);
}

void FaultInjector::InjectFaults(Duration duration) {
  for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time;) {
    // Half of the faults follow a step of recovery or of a membership change, if one occurs.
    const TimePoint fault_time = GetTime() + random_.DrawDuration({}, max_fault_gap_);
    if (random_.DrawBoolean()) {
      metadata_changed_.Wait(GetTime());
      metadata_changed_.Wait(fault_time);
    } else {
      SleepUntil(fault_time);
    }
    const Duration burst_duration = random_.DrawChoice<Duration>({1ms, 5ms, 20ms});
    cluster_.GetWorkload().StartBurst(burst_duration);
    Sleep(random_.DrawDuration({}, burst_duration));
    if (random_.DrawBoolean(0.2)) {
      states_[rollback_victim_->name].snapshot = rollback_victim_->GetDisk().TakeSnapshot();
    }
    do {
      StartFault(random_.DrawElement(faults_));
    } while (random_.DrawBoolean(0.3));
  }
}

void FaultInjector::StartFault(Fault fault) {
  ++active_fault_count_;
  Spawn([this, fault] {
    (this->*fault)();
    --active_fault_count_;
  });
}

void FaultInjector::HoldFault() {
  const Duration duration = random_.DrawDuration({}, random_.DrawBoolean(0.25) ? 20ms : max_fault_duration_);
  if (!is_ending_faults_) {
    faults_ending_.Wait(holds_faults_until_end_ ? kNoDeadline : GetTime() + duration);
  }
}

void FaultInjector::EndFaults() {
  spdlog::warn("ending all faults");
  is_ending_faults_ = true;
  faults_ending_.NotifyAll();
  HEXAD_CHECK(WaitUntil([&] { return active_fault_count_ == 0; }, 1min, 1ms));
  is_ending_faults_ = false;
  holds_faults_until_end_ = false;
}

void FaultInjector::StartSiteOutage() {
  EndFaults();
  holds_faults_until_end_ = true;
  StartFault(&FaultInjector::TakeSiteDown);
  Yield();
}

void FaultInjector::RetireVictimNode() {
  Machine& node = DrawVictim();
  if (std::ranges::count(cluster_.GetNodes(), node.site, &Machine::site) > 2) {
    StopMachines({&node}, StopKind::kPowerLoss);
    operator_.SetDestroyed(node);
  }
}

Machine& FaultInjector::DrawMachine() {
  Machine* writer = cluster_.FindWriter();
  if (writer != nullptr && random_.DrawBoolean(0.2)) {
    return *writer;
  }
  return *random_.DrawElement(random_.DrawBoolean(0.2) ? cluster_.GetServers() : cluster_.GetMachines());
}

Machines FaultInjector::DrawMachines() {
  if (random_.DrawBoolean(0.2)) {
    return cluster_.ListMachinesInSite(DrawMachine().site);
  }
  Machines machines;
  do {
    if (Machine& machine = DrawMachine(); std::ranges::count(machines, &machine) == 0) {
      machines.push_back(&machine);
    }
  } while (random_.DrawBoolean(0.3));
  return machines;
}

Machine& FaultInjector::DrawVictim() {
  return random_.DrawBoolean(0.3) ? *victim_nodes_.back() : *random_.DrawElement(victim_nodes_);
}

FaultInjector::StopKind FaultInjector::DrawStopKind() {
  return random_.DrawChoice(
      {StopKind::kKill, StopKind::kKill, StopKind::kPowerLoss, StopKind::kPowerLoss, StopKind::kShutdown});
}

void FaultInjector::StopMachines(const Machines& machines, StopKind kind) {
  LogFault(kind == StopKind::kKill        ? "fault.kill"
           : kind == StopKind::kPowerLoss ? "fault.power_loss"
                                          : "fault.shutdown",
           machines);
  for (const Machine* machine : machines) {
    ++states_[machine->name].stop_count;
  }
  for (Machine* machine : machines) {
    if (kind == StopKind::kPowerLoss) {
      machine->CutPower();
      continue;
    }
    if (kind == StopKind::kShutdown && std::ranges::count(cluster_.GetNodes(), machine) > 0) {
      cluster_.ShutDownNode(*machine);
    }
    machine->Kill();
  }
}

void FaultInjector::ReleaseMachines(const Machines& machines) {
  for (Machine* machine : machines) {
    --states_[machine->name].stop_count;
    StartIfReleased(*machine);
  }
}

void FaultInjector::StartIfReleased(Machine& machine) {
  if (states_[machine.name].stop_count == 0 && !machine.IsRunning()) {
    spdlog::warn("starting {}", machine.name);
    machine.Restart();
  }
}

void FaultInjector::AllowExit(Machine& node) {
  cluster_.AllowExit(node, [this, &node] { StartIfReleased(node); });
}

void FaultInjector::CrashMachines() {
  const Machines machines = DrawMachines();
  StopMachines(machines, DrawStopKind());
  HoldFault();
  ReleaseMachines(machines);
}

void FaultInjector::CrashAllMachines() {
  const Machines& machines = cluster_.GetMachines();
  StopMachines(machines, StopKind::kPowerLoss);
  RunConcurrently(machines.size(), machines.size(), [&](size_t index) {
    HoldFault();
    ReleaseMachines({machines[index]});
  });
}

// Samples disk operations rather than time, which reaches the short steps of a manifest update. The later crashes
// fall within the node's own recovery.
void FaultInjector::CrashAtDiskOperation() {
  Machine& node = *random_.DrawElement(cluster_.GetNodes());
  MachineState& state = states_[node.name];
  if (std::exchange(state.awaits_disk_operation, true)) {
    return;
  }
  for (int64_t crash_count = random_.DrawInteger(1, 3); crash_count > 0; --crash_count) {
    int64_t remaining_count = random_.DrawInteger(1, 60);
    node.GetDisk().SetOperationObserver([&] {
      if (--remaining_count == 0) {
        RecordProbe("fault.crash_at_disk_operation");
        StopMachines({&node}, random_.DrawChoice({StopKind::kKill, StopKind::kPowerLoss}));
      }
    });
    WaitUntil([&] { return remaining_count <= 0 || is_ending_faults_; }, max_fault_duration_);
    node.GetDisk().SetOperationObserver(nullptr);
    if (remaining_count <= 0) {
      ReleaseMachines({&node});
    }
  }
  state.awaits_disk_operation = false;
}

void FaultInjector::PauseMachines() {
  const Machines machines = DrawMachines();
  LogFault("fault.pause", machines);
  for (Machine* machine : machines) {
    ++states_[machine->name].pause_count;
    machine->Pause();
  }
  HoldFault();
  LogFault("fault.resume", machines);
  for (Machine* machine : machines) {
    if (--states_[machine->name].pause_count == 0) {
      machine->Resume();
    }
  }
}

void FaultInjector::IsolateMachines() {
  const Machines machines = DrawMachines();
  LogFault("fault.isolate", machines);
  cluster_.SetIsolated(machines, true);
  HoldFault();
  LogFault("fault.reconnect", machines);
  cluster_.SetIsolated(machines, false);
}

// Both sides still reach etcd and the remaining machines, and the partition may be one-way.
void FaultInjector::BlockLinks() {
  Machines sources = DrawMachines();
  Machines destinations = cluster_.GetMachines();
  const double spare_probability = random_.DrawChoice({0.0, 0.5, 0.8});
  std::erase_if(destinations, [&](Machine*) { return random_.DrawBoolean(spare_probability); });
  if (random_.DrawBoolean()) {
    std::swap(sources, destinations);
  }
  const bool is_two_way = random_.DrawBoolean();
  LogFault(is_two_way ? "fault.block_two_way" : "fault.block_one_way", sources);
  LogFault("fault.block_destinations", destinations);
  for (const bool is_blocked : {true, false}) {
    cluster_.SetLinksBlocked(sources, destinations, is_blocked);
    cluster_.SetLinksBlocked(destinations, is_two_way ? sources : Machines(), is_blocked);
    if (is_blocked) {
      HoldFault();
    }
  }
  LogFault("fault.unblock", sources);
}

// The writer loses etcd and keeps the storage nodes, so it goes on committing with an outdated membership. If it also
// loses the other servers, it is deposed without being told.
void FaultInjector::CutOffWriter() {
  Machine* writer = cluster_.FindWriter();
  if (writer == nullptr) {
    return;
  }
  const Machines servers = random_.DrawBoolean() ? cluster_.GetServers() : Machines();
  LogFault(servers.empty() ? "fault.writer_loses_etcd" : "fault.writer_loses_etcd_and_servers", {writer});
  simulator_.GetKeyValueStore().BlockHost(*writer);
  cluster_.SetLinksBlocked({writer}, servers, true);
  HoldFault();
  LogFault("fault.reconnect", {writer});
  cluster_.SetLinksBlocked({writer}, servers, false);
  simulator_.GetKeyValueStore().UnblockHost(*writer);
}

// The node keeps its outdated memberships and epoch, and still acknowledges to the writer.
void FaultInjector::CutOffNode() {
  Machine& node = *random_.DrawElement(cluster_.GetNodes());
  LogFault("fault.node_loses_etcd_and_controllers", {&node});
  simulator_.GetKeyValueStore().BlockHost(node);
  cluster_.SetLinksBlocked({&node}, cluster_.GetControllers(), true);
  HoldFault();
  HoldFault();
  LogFault("fault.reconnect", {&node});
  cluster_.SetLinksBlocked({&node}, cluster_.GetControllers(), false);
  simulator_.GetKeyValueStore().UnblockHost(node);
}

void FaultInjector::ResetConnections() {
  Machine& machine = DrawMachine();
  LogFault("fault.reset_connections", {&machine});
  simulator_.GetNetwork().ResetConnections(machine, random_.DrawChoice({0.3, 1.0}));
}

// Lasts long enough for the controller to add extra voters.
void FaultInjector::TakeSiteDown() {
  // Writes are promised only while no data is missing outside the site that is down.
  const bool is_victim = holds_faults_until_end_ || random_.DrawBoolean();
  const Machines machines = cluster_.ListMachinesInSite(is_victim ? victim_site_ : DrawMachine().site);
  const bool is_partition = random_.DrawBoolean(0.4);
  LogFault(is_partition ? "fault.site_partition" : "fault.site_crash", machines);
  is_partition ? cluster_.SetIsolated(machines, true)
               : StopMachines(machines, random_.DrawChoice({StopKind::kKill, StopKind::kPowerLoss}));
  for (int count = 0; count < 3; ++count) {
    HoldFault();
  }
  LogFault("fault.site_return", machines);
  is_partition ? cluster_.SetIsolated(machines, false) : ReleaseMachines(machines);
}

void FaultInjector::StallDisk() {
  Machine& node = *random_.DrawElement(cluster_.GetNodes());
  LogFault("fault.disk_stall", {&node});
  node.GetDisk().Stall(random_.DrawDuration({}, max_fault_duration_));
}

void FaultInjector::FillDisk() {
  Machine& node = *random_.DrawElement(cluster_.GetNodes());
  LogFault("fault.disk_full", {&node});
  AllowExit(node);
  SimulatedDisk& disk = node.GetDisk();
  ++states_[node.name].full_disk_count;
  disk.GetOptions().capacity_bytes = disk.GetUsedBytes() + random_.DrawIndex(8) * kDiskBlockBytes;
  HoldFault();
  if (--states_[node.name].full_disk_count == 0) {
    disk.GetOptions().capacity_bytes = DiskOptions().capacity_bytes;
  }
}

void FaultInjector::FailSync() {
  Machine& node = *random_.DrawElement(cluster_.GetNodes());
  LogFault("fault.failed_sync", {&node});
  AllowExit(node);
  node.GetDisk().SetNextSyncFails(true);
  HoldFault();
  node.GetDisk().SetNextSyncFails(false);
}

void FaultInjector::WipeDisks() {
  const Machines nodes = random_.DrawBoolean(0.25) ? victim_nodes_ : Machines{&DrawVictim()};
  StopMachines(nodes, random_.DrawChoice({StopKind::kKill, StopKind::kPowerLoss}));
  LogFault("fault.wipe", nodes);
  for (Machine* node : nodes) {
    node->GetDisk().Wipe();
  }
  HoldFault();
  ReleaseMachines(nodes);
}

void FaultInjector::RollBackDisk() {
  Machine& node = *rollback_victim_;
  SimulatedDisk::Snapshot snapshot = states_[node.name].snapshot;
  if (snapshot.empty() || random_.DrawBoolean()) {
    // Newer than the position that etcd has, so the node cannot detect the rollback.
    snapshot = node.GetDisk().TakeSnapshot();
    cluster_.GetWorkload().StartBurst(10ms);
    Sleep(random_.DrawDuration({}, 30ms));
  }
  StopMachines({&node}, DrawStopKind());
  LogFault("fault.rollback", {&node});
  operator_.SetDiskSuspect(node, true);
  node.GetDisk().RestoreSnapshot(snapshot);
  HoldFault();
  ReleaseMachines({&node});
}

void FaultInjector::CorruptDisk() {
  // Corruption of the WAL's last entry is indistinguishable from a torn write, and so is a rollback.
  Machine& node = *rollback_victim_;
  has_corrupted_disk_ = true;
  operator_.SetDiskSuspect(node, true);
  AllowExit(node);
  LogFault("fault.corruption", {&node});
  for (int64_t count = random_.DrawInteger(1, 4); count > 0; --count) {
    spdlog::warn("corrupted {}", node.GetDisk().CorruptRandomBlock());
  }
  if (random_.DrawBoolean()) {
    StopMachines({&node}, DrawStopKind());
    ReleaseMachines({&node});
  }
}

void FaultInjector::DisturbKeyValueStore() {
  KeyValueStoreOptions& options = simulator_.GetKeyValueStore().GetOptions();
  ++key_value_store_fault_count_;
  switch (random_.DrawIndex(3)) {
    case 0:
      LogFault("fault.etcd_unavailable", {});
      options.is_available = false;
      break;
    case 1:
      LogFault("fault.etcd_slow", {});
      options.latency.max = random_.DrawChoice<Duration>({50ms, 400ms});
      break;
    default:
      LogFault("fault.etcd_unreliable", {});
      options.lost_reply_probability = random_.DrawChoice({0.1, 0.5});
      options.late_request_probability = random_.DrawChoice({0.1, 0.5});
  }
  HoldFault();
  if (--key_value_store_fault_count_ == 0) {
    LogFault("fault.etcd_restored", {});
    options = cluster_.GetConfiguration().simulator.key_value_store;
  }
}

void FaultInjector::SwitchWriter() {
  Machine& successor = *random_.DrawElement(cluster_.GetServers());
  LogFault("fault.switchover", {&successor});
  operator_.RequestSwitchover(successor);
}

void FaultInjector::DrainNode() {
  Machine& node = *random_.DrawElement(cluster_.GetNodes());
  LogFault("fault.drain", {&node});
  // NotFound until the node has registered.
  cluster_.GetStore().SetNodeDraining(node.name, true, kNoDeadline).IgnoreError();
  HoldFault();
  cluster_.GetStore().SetNodeDraining(node.name, false, kNoDeadline).IgnoreError();
}

// Other faults may keep the check from finishing, but must not make it find damage.
void FaultInjector::VerifyVolume() {
  LogFault("fault.verify", {});
  operator_.VerifyVolume(300ms).IgnoreError();
}

void FaultInjector::ReplaceCopy() {
  const metadata::VolumeView view = cluster_.ReadVolume();
  if (!view.memberships.empty()) {
    const pb::Membership& membership = random_.DrawElement(view.memberships);
    const std::string& node = random_.DrawElement(membership.voters()).node();
    LogFault("fault.replace_copy", {&cluster_.GetMachine(node)});
    // Refused if the site has no spare node, or no controller is active.
    operator_.ReplaceCopy(membership.segment(), node).IgnoreError();
  }
}

}  // namespace hexad::simulation
