#include "simulation/cluster/random_scenario.h"

#include <algorithm>
#include <numeric>

#include "runtime/check.h"
#include "simulation/cluster/faults/episodes.h"
#include "simulation/cluster/faults/fault_schedule.h"

namespace hexad::simulation {
namespace {

// Once the cluster has recovered, no transaction may get an error that only a fault explains.
void RunLoadWithoutFaults(Workload& workload) {
  workload.GetErrorChecker().SetFaultsActive(false);
  workload.StartBurst(20ms);
  Sleep(300ms);
  workload.GetErrorChecker().SetFaultsActive(true);
}

void RunFaultRounds(FaultContext& context, FaultSchedule& schedule, FaultModel fault_model) {
  Random& random = context.random;
  ClusterOperator& cluster_operator = context.cluster_operator;
  Spawn([&context] {
    while (true) {
      Sleep(100ms);
      context.budget.ReleaseRepairedNodes();
    }
  });
  // The other seeds also disturb the creation of the volume.
  if (random.DrawBoolean(0.85)) {
    cluster_operator.RequireCommit();
    context.cluster.GetWorkload().StartBurst(20ms);
  }
  const int64_t max_round_count = fault_model == FaultModel::kBeyond ? 0 : 2;
  for (int64_t round_count = std::min(random.DrawInteger(1, 2), max_round_count); round_count > 0; --round_count) {
    schedule.InjectFaults(random.DrawDuration(1s, 4s));
    cluster_operator.CheckMemoryBounds();
    context.EndFaults();
    if (random.DrawBoolean(0.15)) {
      RequireBothCommitPaths(context);
    }
    if (random.DrawBoolean(0.4)) {
      RequireCommitWithSiteDown(context);
    }
    if (random.DrawBoolean(0.15)) {
      cluster_operator.RequireRedundancy();
      cluster_operator.RequireCommit();
      context.budget.ReleaseRepairedNodes();
      random.DrawBoolean() ? StartMostNodesOnEmptyDirectories(context) : StartOnOlderKeyValueStore(context);
    } else if (round_count > 1 && random.DrawBoolean()) {
      cluster_operator.RequireRedundancy();
    }
  }
  if (fault_model != FaultModel::kBeyond && random.DrawBoolean(0.15)) {
    RequireRelocationWithSiteDown(context);
  }
  if (random.DrawBoolean(0.1)) {
    RetireNode(context);
  }
  cluster_operator.RequireNoPendingSwitchover();
  cluster_operator.RequireConvergence();
  RunLoadWithoutFaults(context.cluster.GetWorkload());
  // These are the defences beyond the fault model. Within it, they would hide a loss of data behind a wait.
  for (const char* probe : {"recovery.incomplete_log", "replica.unresolved_batch_reference", "storage.copy_diverged",
                            "storage.page_invalid"}) {
    HEXAD_CHECK(context.simulator.GetProbeCount(probe) == 0, "probe {} ran within the fault model", probe);
  }
  if (fault_model == FaultModel::kBeyond || random.DrawBoolean(0.1)) {
    ExceedFaultModel(context);
  }
}

}  // namespace

ScenarioResult RunRandomScenario(uint64_t seed, FaultModel fault_model, bool is_verbose) {
  Random random(seed);
  ClusterConfiguration configuration = DrawConfiguration(random);
  configuration.simulator.is_verbose = is_verbose;
  SimulatedCluster cluster(random.DrawBits(), configuration);
  ClusterOperator cluster_operator(cluster);
  Simulator& simulator = cluster.GetSimulator();
  FaultContext context(cluster, cluster_operator);
  FaultSchedule schedule(context);
  simulator.RunFiber([&](Environment&) { RunFaultRounds(context, schedule, fault_model); });

  ScenarioResult result{simulator.GetScheduler().GetTraceHash(), simulator.GetProbeCounts()};
  const WorkloadCounters& counters = cluster.GetWorkload().GetCounters();
  result.counts["total.commits"] = counters.acknowledged_count;
  result.counts["total.reads"] = std::reduce(counters.read_counts.begin(), counters.read_counts.end());
  result.counts["total.events"] = simulator.GetScheduler().GetEventCount();
  result.counts["total.virtual_ms"] = simulator.GetTime() / 1ms;
  return result;
}

}  // namespace hexad::simulation
