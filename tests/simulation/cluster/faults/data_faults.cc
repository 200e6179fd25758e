// Faults that destroy synced data, within the FaultBudget.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "protocol/quorum.h"
#include "runtime/probe.h"
#include "simulation/cluster/faults/faults.h"
#include "storage/deltas/delta_file.h"
#include "storage/wal/wal_format.h"

namespace hexad::simulation {
namespace {

// Of the group's own position, in the header of a WAL group.
constexpr size_t kGroupPositionOffset = 8;

// Makes the newest synced WAL group look like a torn write.
void DamageLastWalGroup(Machine& node) {
  const SimulatedDisk::Snapshot snapshot = node.GetDisk().TakeSnapshot();
  for (const auto& [name, image] : std::views::reverse(snapshot)) {
    const std::optional<storage::WalFileNumber> file = storage::ParseWalFileName(name);
    for (auto entry = image.blocks.rbegin(); file && entry != image.blocks.rend(); ++entry) {
      const uint64_t offset = entry->first * kDiskBlockBytes;
      const storage::WalPosition position = storage::MakeWalPosition(*file, offset);
      if (entry->second && std::memcmp(entry->second->data() + kGroupPositionOffset, &position, sizeof position) == 0) {
        // The process may have renamed the file without syncing the directory.
        node.GetDisk().RestoreSnapshot(snapshot);
        node.GetDisk().CorruptByte(name, offset + storage::kWalGroupHeaderBytes);
        return;
      }
    }
  }
}

// Leaves what a lost or misdirected write, or a removal, would leave of one delta file.
void DamageDeltaFile(Random& random, Machine& node) {
  const SimulatedDisk::Snapshot snapshot = node.GetDisk().TakeSnapshot();
  std::vector<std::string> names;
  for (const auto& [name, size] : node.GetDisk().GetFileSizes()) {
    if (name.starts_with(storage::kDeltaFilePrefix) && snapshot.contains(name)) names.push_back(name);
  }
  if (names.empty()) return;
  const std::string name = random.DrawElement(names);
  LogFault("fault.damaged_delta_file", {&node});
  switch (random.DrawIndex(3)) {
    case 0:
      return node.GetDisk().LoseFile(name);
    case 1:
      return node.GetDisk().ReplaceContents(name, {});
    default:
      return node.GetDisk().ReplaceContents(name, snapshot.at(random.DrawElement(names)));
  }
}

// Sometimes the operator tells the cluster, and sometimes it finds out when the nodes return.
void DestroyDisks(FaultContext& context, const Machines& nodes) {
  if (nodes.empty()) {
    return;
  }
  LogFault("fault.wipe", nodes);
  for (Machine* node : nodes) {
    node->GetDisk().Wipe();
  }
  if (context.random.DrawBoolean(0.3)) {
    context.cluster_operator.DeclareLost(nodes);
  }
}

Machines Concatenate(std::initializer_list<Machines> lists) {
  Machines machines;
  for (const Machines& list : lists) {
    machines.insert(machines.end(), list.begin(), list.end());
  }
  return machines;
}

// The roles of one segment's full voters in HideCommitsBehindOldDisks.
struct HidingRoles {
  // They miss the commits.
  Machines lagging;
  // They acknowledge the commits, and lose them.
  Machines old;
  Machines lost;
  // They keep the commits, and return last.
  Machines holders;
};

// Requires that the volume exists. The roles are whole sites in one case of three.
HidingRoles DrawHidingRoles(FaultContext& context) {
  Random& random = context.random;
  const metadata::VolumeView view = context.cluster.ReadVolume();
  const std::vector<pb::Membership> memberships = ListUsedMemberships(view);
  const bool hides_log = memberships.size() > view.memberships.size() && random.DrawBoolean();
  Machines voters;
  for (const pb::Copy& voter : (hides_log ? memberships.back() : random.DrawElement(view.memberships)).voters()) {
    voters.push_back(&context.cluster.GetMachine(voter.node()));
  }
  random.Shuffle(voters);
  HidingRoles roles;
  const auto take_voters = [&](size_t count) {
    Machines taken(voters.end() - static_cast<ptrdiff_t>(count), voters.end());
    voters.resize(voters.size() - count);
    return taken;
  };
  const auto take_site = [&] {
    const std::string site = voters.front()->site;
    std::erase_if(voters, [&](const Machine* voter) { return voter->site == site; });
    return context.cluster.ListNodesInSite(site);
  };
  if (random.DrawIndex(3) == 0) {
    roles.lagging = take_site();
    roles.old = take_site();
    roles.lost = take_voters(random.DrawChoice({0, 0, 1}));
  } else {
    // With log-only voters, more nodes can lag.
    roles.lagging = take_voters(voters.size() > 6 && random.DrawBoolean() ? 4 : 2);
    roles.old = take_voters(random.DrawChoice({1, 2, 2, 2}));
    roles.lost = take_voters(random.DrawChoice<size_t>({0, 3 - roles.old.size()}));
  }
  roles.holders = voters;
  return roles;
}

}  // namespace

void WipeDisks(FaultContext& context) {
  const Machines nodes = context.DrawNodes();
  if (context.budget.BeginFault(nodes, Damage::kLost)) {
    context.StopMachines(nodes);
    DestroyDisks(context, nodes);
    context.ReleaseInAnyOrder(nodes);
    context.budget.EndFault(nodes);
  }
}

// As with a missing mount. Whatever the nodes store meanwhile is lost when their own directories come back.
void StartOnEmptyDirectories(FaultContext& context) {
  const Machines nodes = context.DrawNodes();
  if (context.budget.BeginFault(nodes, Damage::kLost)) {
    context.StopMachines(nodes);
    RunOnEmptyDirectories(context, nodes, [&] { context.HoldFault(); });
    context.budget.EndFault(nodes);
    context.ReleaseMachines(nodes);
  }
}

void RunOnEmptyDirectories(FaultContext& context, const Machines& nodes, const std::function<void()>& wait) {
  LogFault("fault.empty_directory", nodes);
  const std::vector<pb::NodeRecord> earlier_records = context.cluster.ReadVolume().nodes;
  std::vector<SimulatedDisk::Snapshot> directories;
  for (Machine* node : nodes) {
    directories.push_back(node->GetDisk().TakeSnapshot());
    node->GetDisk().Wipe();
  }
  context.ReleaseMachines(nodes);
  wait();
  context.StopMachines(nodes);
  LogFault("fault.directory_returns", nodes);
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index]->GetDisk().RestoreSnapshot(directories[index]);
  }
  for (const pb::NodeRecord& record : context.cluster.ReadVolume().nodes) {
    if (std::ranges::count(nodes, record.name(), &Machine::name) > 0 &&
        std::ranges::count(earlier_records, record.incarnation(), &pb::NodeRecord::incarnation) == 0) {
      context.budget.RecordDestroyedDirectory(record.incarnation());
    }
  }
}

void RollBackDisks(FaultContext& context) {
  const Machines nodes = context.DrawNodes();
  if (context.random.DrawBoolean()) {
    // Newer than the positions that etcd has, so that only a marker can reveal the rollback.
    context.TakeSnapshots();
    context.cluster.GetWorkload().StartBurst(10ms);
    Sleep(context.random.DrawDuration({}, 30ms));
  }
  if (!context.budget.BeginFault(nodes, Damage::kOld)) {
    return;
  }
  context.StopMachines(nodes);
  LogFault("fault.rollback", nodes);
  const bool restores_newest = context.random.DrawBoolean(0.7);
  for (Machine* node : nodes) {
    if (const auto& snapshots = context.GetState(*node).snapshots; !snapshots.empty()) {
      node->GetDisk().RestoreSnapshot(restores_newest ? snapshots.back() : context.random.DrawElement(snapshots));
    }
  }
  context.ReleaseInAnyOrder(nodes);
  context.budget.EndFault(nodes);
}

void DamageLastWalGroups(FaultContext& context) {
  const Machines nodes = context.DrawNodes();
  if (context.budget.BeginFault(nodes, Damage::kOld)) {
    context.StopMachines(nodes);
    LogFault("fault.damaged_last_group", nodes);
    std::ranges::for_each(nodes, [](Machine* node) { DamageLastWalGroup(*node); });
    context.ReleaseInAnyOrder(nodes);
    context.budget.EndFault(nodes);
  }
}

void CorruptDisk(FaultContext& context) {
  Machine& node = context.DrawNode();
  // Latent damage is never released, so a second node would leave no budget for old disks.
  if ((context.budget.HasLatentDamage(context.cluster.GetNodes()) && !context.budget.HasLatentDamage({&node})) ||
      !context.budget.BeginFault({&node}, Damage::kLatent)) {
    return;
  }
  context.AllowExit({&node});
  LogFault("fault.corruption", {&node});
  for (int64_t count = context.random.DrawInteger(1, 4); count > 0; --count) {
    spdlog::warn("corrupted {}", node.GetDisk().CorruptRandomBlock());
  }
  DamageDeltaFile(context.random, node);
  context.budget.EndFault({&node});
  if (context.random.DrawBoolean()) {
    context.StopMachines({&node});
    context.ReleaseMachines({&node});
  }
}

// Reads or writes keep failing, also across restarts, until the disks are repaired or replaced.
void FailDisks(FaultContext& context) {
  Random& random = context.random;
  const Machines nodes = context.DrawNodes();
  if (!context.budget.BeginFault(nodes, Damage::kLost)) {
    return;
  }
  LogFault("fault.lasting_io_error", nodes);
  context.AllowExit(nodes);
  for (Machine* node : nodes) {
    IoErrors errors{.name_prefix = random.DrawChoice<std::string>({"", "delta-", "pages-", "wal-"})};
    (random.DrawBoolean(0.7) ? errors.read_probability : errors.write_probability) = random.DrawChoice({0.3, 0.9, 1.0});
    node->GetDisk().SetIoErrors(errors);
  }
  if (random.DrawBoolean(0.3)) {
    context.StopMachines(nodes);
    context.ReleaseMachines(nodes);
  }
  context.HoldFault();
  context.StopMachines(nodes);
  context.ForbidExit(nodes);
  LogFault("fault.io_errors_end", nodes);
  for (Machine* node : nodes) {
    node->GetDisk().SetIoErrors({});
  }
  DestroyDisks(context, random.DrawBoolean(0.3) ? nodes : Machines());
  context.budget.EndFault(nodes);
  context.ReleaseMachines(nodes);
}

// The worst case of the fault model, which independent faults would seldom form. Commits reach four copies, up to
// three of which then lose them. Every copy that lacks the commits starts long before those that have them.
void HideCommitsBehindOldDisks(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  Random& random = context.random;
  if (cluster.FindWriter() == nullptr) {
    return;
  }
  HidingRoles roles = DrawHidingRoles(context);
  const bool had_damage = context.budget.HasDamage();
  if (!context.budget.BeginFault(roles.old, Damage::kOld)) {
    return;
  }
  if (!context.budget.BeginFault(roles.lost, Damage::kLost)) {
    roles.holders = Concatenate({roles.holders, std::exchange(roles.lost, {})});
  }
  const Machines controllers = random.DrawBoolean(0.4) ? cluster.GetControllers() : Machines();
  context.StopMachines(controllers);
  LogFault("fault.hide_commits.lagging", roles.lagging);
  const bool is_partition = random.DrawBoolean();
  is_partition ? cluster.SetIsolated(roles.lagging, true) : context.StopMachines(roles.lagging);
  if (random.DrawBoolean(0.2)) {
    context.HoldFault();
  }

  std::vector<SimulatedDisk::Snapshot> snapshots;
  for (Machine* node : roles.old) {
    snapshots.push_back(node->GetDisk().TakeSnapshot());
  }
  if (random.DrawBoolean(0.2)) {
    // The snapshots are then of an earlier run.
    context.StopMachines(roles.old);
    context.ReleaseMachines(roles.old);
    context.HoldFault(300ms);
  }
  const WorkloadCounters& counters = cluster.GetWorkload().GetCounters();
  const Duration start_time = context.simulator.GetTime();
  const auto has_new_commit = [&] { return counters.last_commit_start_time >= start_time; };
  const bool damages_last_groups = random.DrawBoolean(0.25);
  cluster.GetWorkload().StartBurst(damages_last_groups ? 1ms : 20ms);
  WaitUntil([&] { return has_new_commit() || context.IsEndingFaults(); }, 300ms, damages_last_groups ? 200us : 10ms);

  // A surviving writer must not verify the old disks. Otherwise recovery must not trust them.
  const Machines servers = random.DrawBoolean(0.75) ? cluster.GetServers() : Machines();
  context.StopMachines(Concatenate({servers, roles.holders, roles.lost, roles.old}));
  LogFault(damages_last_groups ? "fault.damaged_last_group" : "fault.rollback", roles.old);
  for (size_t index = 0; index < roles.old.size(); ++index) {
    damages_last_groups ? DamageLastWalGroup(*roles.old[index])
                        : roles.old[index]->GetDisk().RestoreSnapshot(snapshots[index]);
  }
  DestroyDisks(context, roles.lost);
  // Beyond the fault model, but the damage is visible. A later rollback would remove that evidence.
  if (damages_last_groups && !is_partition && !had_damage && roles.old.size() == kMaxSilentFaultCount) {
    RecordProbe("hidden_commit.holders_declared_lost");
    // A node that detects its loss by a recorded position refuses to start until the holders have returned.
    context.AllowExit(roles.old);
    context.budget.ChargeDeclaredLoss(roles.holders);
    context.cluster_operator.DeclareLost(roles.holders);
  }
  if (has_new_commit()) {
    RecordProbe(servers.empty() ? "hidden_commit.with_writer" : "hidden_commit.without_writer");
  }

  if (is_partition) {
    cluster.SetIsolated(roles.lagging, false);
  }
  Machines first = Concatenate({is_partition ? Machines() : roles.lagging, roles.old, roles.lost, servers});
  random.Shuffle(first);
  for (Machine* machine : first) {
    context.HoldFault(random.DrawDuration({}, 50ms));
    context.ReleaseMachines({machine});
  }
  context.budget.EndFault(Concatenate({roles.old, roles.lost}));
  context.HoldFault(random.DrawDuration(500ms, 2s));
  if (random.DrawBoolean(0.3)) {
    // A second restart must not launder the old disks, and neither must a verification that has happened meanwhile.
    const Machines restarted = Concatenate({roles.old, cluster.GetServers()});
    context.StopMachines(restarted, random.DrawChoice({StopKind::kKill, StopKind::kShutdown}));
    context.ReleaseMachines(restarted);
    context.HoldFault(1s);
  }
  context.ReleaseInAnyOrder(Concatenate({roles.holders, controllers}));
}

}  // namespace hexad::simulation
