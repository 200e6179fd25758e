// etcd is lost in the middle of the simulator's faults, with as many disks as the fault model still allows. The
// workload checks that no acknowledged commit is lost. HEXAD_REBUILD_SEEDS="FIRST COUNT" selects other seeds.
#include <gtest/gtest.h>

#include <cstdlib>

#include "metadata/history.h"
#include "simulation/cluster/faults/fault_schedule.h"
#include "simulation/cluster/faults/faults.h"
#include "simulation/rebuild/rebuild_operator.h"
#include "simulation/seed_range.h"

namespace hexad::simulation {
namespace {

// Returns just after a change of the volume record or of a membership, if there is one, so that few nodes have seen it.
void WaitForMetadataChange(FaultContext& context) {
  const auto get_revisions = [&] {
    const metadata::VolumeView view = context.cluster.ReadVolume();
    return std::pair(view.volume_revision, metadata::GetNewestPosition(view.history).revision());
  };
  for (int64_t count = context.random.DrawInteger(0, 4); count > 0; --count) {
    const auto revisions = get_revisions();
    WaitUntil([&] { return get_revisions() != revisions; }, 500ms, 500us);
  }
}

// Returns the nodes that stay down.
Machines DestroyDisks(FaultContext& context) {
  Random& random = context.random;
  Machines absent_nodes;
  for (int attempt_count = 0; attempt_count < 4; ++attempt_count) {
    const Machines nodes = attempt_count == 0 && random.DrawBoolean()
                               ? context.cluster.ListNodesInSite(context.DrawSite())
                               : Machines{&context.DrawNode()};
    const std::vector<SimulatedDisk::Snapshot>& snapshots = context.GetState(*nodes[0]).snapshots;
    const bool is_rollback = nodes.size() == 1 && !snapshots.empty() && random.DrawBoolean();
    if (context.budget.HasLatentDamage(nodes) ||
        !context.budget.BeginFault(nodes, is_rollback ? Damage::kOld : Damage::kLost)) {
      continue;
    }
    context.StopMachines(nodes, StopKind::kPowerLoss);
    if (is_rollback) {
      LogFault("fault.rollback_before_rebuild", nodes);
      nodes[0]->GetDisk().RestoreSnapshot(random.DrawElement(snapshots));
    } else {
      RebuildOperator::DestroyMachines(nodes);
    }
    if (is_rollback || random.DrawBoolean()) {
      context.ReleaseMachines(nodes);
    } else {
      absent_nodes.insert(absent_nodes.end(), nodes.begin(), nodes.end());
    }
  }
  return absent_nodes;
}

void RebuildWithInterruptions(FaultContext& context, RebuildOperator& rebuild_operator, const Machines& absent_nodes) {
  Random& random = context.random;
  KeyValueStoreOptions& store_options = context.simulator.GetKeyValueStore().GetOptions();
  const KeyValueStoreOptions original_options = store_options;
  store_options.lost_reply_probability = random.DrawChoice({0.0, 0.2});
  store_options.late_request_probability = random.DrawChoice({0.0, 0.1});
  for (int64_t count = random.DrawInteger(0, 3); count > 0; --count) {
    rebuild_operator.StartRebuild(absent_nodes);
    Sleep(random.DrawDuration({}, random.DrawChoice<Duration>({20ms, 600ms})));
    const Machines machines = random.DrawBoolean(0.2) ? context.cluster.GetMachines() : Machines{&context.DrawNode()};
    context.StopMachines(machines);
    context.ReleaseMachines(machines);
  }
  store_options = original_options;
  absl::Status status = rebuild_operator.RunRebuild(absent_nodes).status();
  if (absl::IsUnavailable(status)) {
    // A node whose manifest is corrupt refuses to start.
    Machines lost_nodes = absent_nodes;
    std::ranges::copy_if(context.cluster.GetNodes(), std::back_inserter(lost_nodes),
                         [&](Machine* node) { return context.budget.HasLatentDamage({node}); });
    status = rebuild_operator.RunRebuild(lost_nodes).status();
  }
  HEXAD_CHECK(status.ok() || absl::IsAlreadyExists(status), "{}", GetMessage(status));
}

class RebuildUnderFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(RebuildUnderFaults, LosesNoCommit) {
  Random random(GetParam());
  SimulatedCluster cluster(random.DrawBits(), DrawConfiguration(random));
  ClusterOperator cluster_operator(cluster);
  RebuildOperator rebuild_operator(cluster);
  FaultContext context(cluster, cluster_operator);
  FaultSchedule schedule(context);
  cluster.GetSimulator().RunFiber([&](Environment&) {
    cluster_operator.RequireCommit();
    schedule.InjectFaults(random.DrawDuration({}, 3s));
    if (random.DrawBoolean(0.7)) context.StartFault(random.DrawBoolean() ? ReplaceCopy : DrainNode);
    WaitForMetadataChange(context);
    rebuild_operator.StopEtcd();
    if (random.DrawBoolean()) {
      context.StopMachines(cluster.GetControllers(), StopKind::kKill);
      context.ReleaseMachines(cluster.GetControllers());
    }
    cluster.GetWorkload().StartBurst(20ms);
    Sleep(random.DrawDuration({}, 100ms));
    context.EndFaults();
    const Machines absent_nodes = DestroyDisks(context);
    // A start that reads both etcds is refused.
    context.AllowExit(cluster.GetNodes());
    rebuild_operator.StartEmptyEtcd();
    RebuildWithInterruptions(context, rebuild_operator, absent_nodes);
    // The absent nodes return with empty disks, as there may be no other nodes for their copies.
    Sleep(random.DrawDuration({}, 2s));
    context.ReleaseMachines(absent_nodes);
    cluster_operator.RequireConvergence();
    for (const char* probe : {"recovery.incomplete_log", "storage.copy_diverged", "storage.page_invalid"}) {
      EXPECT_EQ(cluster.GetSimulator().GetProbeCount(probe), 0) << probe;
    }
  });
  if (std::getenv("HEXAD_REBUILD_SEEDS") == nullptr) return;
  for (const auto& [name, count] : cluster.GetSimulator().GetProbeCounts()) {
    if (name.starts_with("rebuild.")) fmt::print("probe {} {}\n", name, count);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RebuildUnderFaults, testing::ValuesIn(ListSeeds("HEXAD_REBUILD_SEEDS", 20)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace hexad::simulation
