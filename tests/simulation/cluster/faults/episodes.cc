#include "simulation/cluster/faults/episodes.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "protocol/cuts.h"
#include "protocol/log_segment.h"
#include "protocol/quorum.h"
#include "runtime/probe.h"
#include "simulation/cluster/faults/faults.h"

namespace hexad::simulation {
namespace {

metadata::VolumeView ReadVolume(FaultContext& context, const SimulatedKeyValueStore::Snapshot& snapshot) {
  SimulatedKeyValueStore store(context.simulator.GetScheduler(), {});
  store.RestoreSnapshot(snapshot);
  return metadata::ClusterStore(store.GetDirectClient()).ReadVolume(0, kNoDeadline).value();
}

// True if the node has acted on a state of etcd that is newer than `backup`.
bool IsNodeAhead(const pb::NodeStatus& status, const metadata::VolumeView& backup) {
  return status.epoch() > backup.volume->volume_epoch().epoch() ||
         std::ranges::any_of(status.copies(), [&](const pb::CopyStatus& copy) {
           if (copy.segment() == kLogSegment)
             return copy.membership_epoch() > backup.log_membership.value_or(pb::Membership()).epoch();
           return copy.segment() >= backup.memberships.size() ||
                  copy.membership_epoch() > backup.memberships[copy.segment()].epoch();
         });
}

// Otherwise the cluster could legitimately continue from the backup, and the current etcd would be the outdated one.
bool IsBackupDetectablyOld(const NodeStatuses& statuses, const metadata::VolumeView& backup) {
  if (!backup.volume) {
    return false;
  }
  return std::ranges::none_of(backup.memberships, [&](const pb::Membership& membership) {
    const QuorumRule rule(membership);
    return rule.IsReadQuorum(rule.SelectMembers([&](size_t index) {
      const auto status = statuses.find(rule.GetMembers()[index].node());
      return status == statuses.end() || !IsNodeAhead(status->second, backup);
    }));
  });
}

// Commits, with snapshots of every disk at several times. Nodes lag and writers change, so that the snapshots differ.
void TakeDifferingSnapshots(FaultContext& context) {
  Random& random = context.random;
  for (Machine* node : context.cluster.GetNodes()) {
    context.GetState(*node).snapshots.clear();
  }
  for (int64_t count = random.DrawInteger(2, 5); count > 0; --count) {
    const Machines lagging = random.DrawBoolean() ? context.DrawNodes() : Machines();
    context.cluster.SetIsolated(lagging, true);
    context.TakeSnapshots();
    context.cluster.GetWorkload().StartBurst(20ms);
    Sleep(random.DrawDuration(2ms, random.DrawChoice<Duration>({20ms, 20ms, 400ms})));
    context.cluster.SetIsolated(lagging, false);
    if (Machine* writer = context.cluster.FindWriter(); writer != nullptr && random.DrawBoolean(0.1)) {
      context.StopMachines({writer});
      context.ReleaseMachines({writer});
      Sleep(1s);
    }
  }
}

}  // namespace

void RequireCommitWithSiteDown(FaultContext& context) {
  std::vector<std::string> sites;
  for (size_t index = 0; index < kSiteCount; ++index) {
    // P1 and P2 cover a site and one more node.
    const std::string site = SimulatedCluster::GetSiteName(index);
    if (context.budget.IsAllowed(context.cluster.ListNodesInSite(site), Damage::kLost)) {
      sites.push_back(site);
    }
  }
  if (sites.empty() || !context.cluster.ReadVolume().volume) {
    return;
  }
  const std::string site = context.random.DrawElement(sites);
  const Machines nodes = context.cluster.ListNodesInSite(site);
  const SiteOutage outage(context, site);
  bool is_destroyed = false;
  context.cluster_operator.RequireCommit(ClusterOperator::kProgressTimeout, [&] {
    // A writer verifies every copy by itself, even while it cannot commit.
    if (!is_destroyed && context.cluster.FindWriter() == nullptr &&
        context.cluster_operator.IsWaitingForUnverifiedCopies()) {
      is_destroyed = true;
      HEXAD_CHECK(context.budget.BeginFault(nodes, Damage::kLost));
      context.StopMachines(nodes, StopKind::kPowerLoss);
      LogFault("fault.awaited_site_destroyed", nodes);
      std::ranges::for_each(nodes, [](Machine* node) { node->GetDisk().Wipe(); });
      context.cluster_operator.DeclareLost(nodes);
    }
  });
  Sleep(context.random.DrawDuration({}, 1500ms));
  if (is_destroyed) {
    context.budget.EndFault(nodes);
    context.ReleaseMachines(nodes);
  }
}

void RequireRelocationWithSiteDown(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  Machine& node = context.DrawNode();
  const std::string site = context.DrawSite();
  // Extra full copies could occupy every other node.
  const controller::RepairOptions& options = cluster.GetConfiguration().controller.repair;
  if (site == node.site || !cluster.HasSpareNode(node) || !options.extra_voters_are_log_only) {
    return;
  }
  context.cluster_operator.RequireRedundancy();
  context.cluster_operator.RequireCommit();
  context.budget.ReleaseRepairedNodes();
  if (context.budget.HasDamage()) {
    return;
  }
  const SiteOutage outage(context, site);
  Sleep(context.random.DrawDuration({}, 2s));
  const bool is_crash_loop = context.random.DrawBoolean();
  LogFault(is_crash_loop ? "fault.crash_loop_in_outage" : "fault.disk_low_in_outage", {&node});
  DiskOptions& disk = node.GetDisk().GetOptions();
  if (!is_crash_loop)
    disk.foreign_bytes = disk.capacity_bytes -
                         cluster.GetConfiguration().storage.disk_reserve_bytes / 16 * context.random.DrawInteger(5, 15);
  context.cluster_operator.RequireCondition([&] {
    if (is_crash_loop) {
      context.StopMachines({&node}, StopKind::kKill);
      Sleep(context.random.DrawDuration({}, 400ms));
      context.ReleaseMachines({&node});
      Sleep(context.random.DrawDuration({}, 400ms));
    }
    const bool has_full_voter =
        std::ranges::any_of(ListUsedMemberships(cluster.ReadVolume()), [&](const auto& membership) {
          return std::ranges::any_of(membership.voters(), [&](const pb::Copy& voter) {
            return voter.node() == node.name && (!voter.log_only() || membership.segment() == kLogSegment);
          });
        });
    return has_full_voter ? absl::UnavailableError("the impaired node still has a full voter") : absl::OkStatus();
  });
  context.cluster_operator.RequireCommit();
  disk.foreign_bytes = 0;
}

void RequireBothCommitPaths(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  ClusterOperator& cluster_operator = context.cluster_operator;
  if (cluster.GetLogNodes().empty()) return;
  for (const bool uses_log_segment : {false, true}) {
    LogFault(uses_log_segment ? "fault.log_segment_starts" : "fault.log_segment_ends", {});
    const auto check_commit_path = [&] {
      for (const Machine* node : cluster.GetLogNodes()) {
        cluster.GetStore().SetNodeDraining(node->name, !uses_log_segment, kNoDeadline).IgnoreError();
      }
      const metadata::VolumeView view = cluster.ReadVolume();
      const bool has_voters = view.log_membership && !view.log_membership->voters().empty();
      const bool has_changed = view.volume && UsesLogSegment(view.volume->volume_epoch()) == uses_log_segment &&
                               has_voters == uses_log_segment;
      return has_changed ? absl::OkStatus() : absl::UnavailableError("the commit path has not changed");
    };
    cluster_operator.RequireCondition(check_commit_path, ClusterOperator::kProgressTimeout, [&] {
      cluster.GetWorkload().StartBurst(20ms);
      SwitchWriter(context);
    });
    cluster_operator.RequireCommit();
  }
}

void StartMostNodesOnEmptyDirectories(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  // An empty directory uses up a fault for as long as it is there, so it would hide an old disk from the quorum rule.
  if (context.budget.HasDamage() || cluster.FindWriter() == nullptr) {
    return;
  }
  Machines nodes = cluster.GetNodes();
  for (Machine* spared : context.random.DrawBoolean(0.8) ? context.DrawNodes() : Machines()) {
    std::erase(nodes, spared);
  }
  context.StopMachines(cluster.GetMachines());
  Sleep(cluster.GetConfiguration().simulator.key_value_store.max_late_delay);
  // A new segment would be placed on the temporary directories, and be lost with them.
  const metadata::VolumeView view = cluster.ReadVolume();
  if (view.lease.requested_segment_count() <= view.memberships.size()) {
    LogFault("fault.most_directories_empty", {});
    HEXAD_CHECK(context.budget.BeginFault(nodes, Damage::kNone));
    Machines others = cluster.GetMachines();
    std::erase_if(others, [&](Machine* machine) { return std::ranges::count(nodes, machine) > 0; });
    context.ReleaseMachines(others);
    RunOnEmptyDirectories(context, nodes, [&] { Sleep(context.random.DrawDuration(100ms, 2s)); });
    context.budget.EndFault(nodes);
    context.ReleaseInAnyOrder(nodes);
  } else {
    context.ReleaseMachines(cluster.GetMachines());
  }
}

void StartOnOlderKeyValueStore(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  SimulatedKeyValueStore& store = context.simulator.GetKeyValueStore();
  const NodeStatuses statuses = context.cluster_operator.FetchNodeStatuses();
  // The newest is the hardest to detect.
  const auto backups = std::views::reverse(context.key_value_store_snapshots);
  const auto backup = std::ranges::find_if(backups, [&](const SimulatedKeyValueStore::Snapshot& snapshot) {
    return IsBackupDetectablyOld(statuses, ReadVolume(context, snapshot));
  });
  if (backup == backups.end() || context.budget.HasLatentDamage(cluster.GetNodes())) {
    return;
  }
  if (ReadVolume(context, *backup).volume_revision == cluster.ReadVolume().volume_revision) {
    RecordProbe("fault.older_etcd_in_same_epoch");
  }
  // The reservation keeps the budget from judging repairs by the backup.
  HEXAD_CHECK(context.budget.BeginFault(cluster.GetNodes(), Damage::kNone));
  context.StopMachines(cluster.GetMachines());
  LogFault("fault.older_etcd", {});
  const SimulatedKeyValueStore::Snapshot current = store.TakeSnapshot();
  store.RestoreSnapshot(*backup);
  // A node that accepts the backup may refuse the current etcd for a time, so this is never undone.
  context.AllowExit(cluster.GetNodes());
  context.ReleaseMachines(cluster.GetMachines());
  Sleep(context.random.DrawDuration(100ms, 4s));
  context.StopMachines(cluster.GetMachines());
  LogFault("fault.current_etcd_returns", {});
  store.RestoreSnapshot(current);
  context.budget.EndFault(cluster.GetNodes());
  context.ReleaseInAnyOrder(cluster.GetMachines());
}

void RetireNode(FaultContext& context) {
  Machine& node = context.DrawNode();
  if (context.cluster.HasSpareNode(node) && context.budget.BeginFault({&node}, Damage::kLost)) {
    context.StopMachines({&node}, StopKind::kPowerLoss);
    LogFault("fault.retire", {&node});
    node.GetDisk().Wipe();
    context.cluster_operator.SetDestroyed(node);
  }
}

void ExceedFaultModel(FaultContext& context) {
  SimulatedCluster& cluster = context.cluster;
  Random& random = context.random;
  // Controllers record the WAL positions, and so reveal most rollbacks.
  const Machines controllers = random.DrawBoolean(0.8) ? cluster.GetControllers() : Machines();
  context.StopMachines(controllers);
  TakeDifferingSnapshots(context);
  context.StopMachines(cluster.GetMachines(), StopKind::kPowerLoss);
  context.ReleaseMachines(controllers);
  LogFault("beyond.started", {});
  cluster.GetWorkload().AllowLostSuffix();
  context.AllowExit(cluster.GetNodes());
  const double rollback_probability = random.DrawChoice({0.6, 0.85, 1.0});
  Machines late_machines;
  Machines early_machines = cluster.GetServers();
  for (Machine* node : cluster.GetNodes()) {
    const auto& snapshots = context.GetState(*node).snapshots;
    const bool is_old = !snapshots.empty() && random.DrawBoolean(rollback_probability);
    if (is_old) {
      node->GetDisk().RestoreSnapshot(random.DrawBoolean(0.05) ? SimulatedDisk::Snapshot()
                                                               : random.DrawElement(snapshots));
      LogFault("beyond.rollback", {node});
    }
    (random.DrawBoolean(is_old ? 0.05 : 0.5) ? late_machines : early_machines).push_back(node);
  }

  const WorkloadCounters& counters = cluster.GetWorkload().GetCounters();
  const auto count_reads = [&] { return std::reduce(counters.read_counts.begin(), counters.read_counts.end()); };
  const uint64_t read_count = count_reads();
  const metadata::VolumeView view = cluster.ReadVolume();
  context.ReleaseMachines(early_machines);
  Sleep(1500ms);
  const std::optional<pb::DataLoss> loss = context.cluster_operator.FindDataLoss();
  const bool is_loss_accepted = loss && loss->has_intact_lsn() && random.DrawBoolean(0.8);
  if (is_loss_accepted) {
    context.cluster_operator.AcceptDataLoss(*loss);
    Sleep(1s);
  }
  // The late nodes may hold pages beyond the point at which the volume has opened.
  context.ReleaseMachines(late_machines);
  context.ReleaseMachines(cluster.GetControllers());
  Sleep(500ms);
  // Empties the caches.
  context.StopMachines(cluster.GetServers());
  context.ReleaseMachines(cluster.GetServers());
  Sleep(1500ms);
  const Lsn required_lsn = Lsn::FromValue(is_loss_accepted ? loss->intact_lsn() : view.lease.commit_lsn());
  HEXAD_CHECK(!IsVoid(cluster.ReadVolume().volume->volume_epoch(), required_lsn),
              "lost commit: a recovery has discarded LSN {} without consent", required_lsn);
  RecordProbe(count_reads() > read_count ? "beyond.opened" : "beyond.stopped");
}

}  // namespace hexad::simulation
