#include "simulation/cluster/random_scenario.h"

#include <numeric>

#include "simulation/cluster/fault_injector.h"

namespace hexad::simulation {
namespace {

void RunFaultRounds(SimulatedCluster& cluster, ClusterOperator& cluster_operator, FaultInjector& injector) {
  Random& random = cluster.GetSimulator().GetRandom();
  // The other seeds also disturb the creation of the volume.
  if (random.DrawBoolean(0.85)) {
    cluster_operator.RequireCommit();
    cluster.GetWorkload().StartBurst(20ms);
  }
  for (int64_t round_count = random.DrawInteger(1, 2); round_count > 0; --round_count) {
    injector.InjectFaults(random.DrawDuration(1s, 4s));
    cluster_operator.CheckMemoryBounds();
    if (cluster.ReadVolume().volume && random.DrawBoolean(0.4)) {
      // P2: with one site down, writes continue.
      injector.StartSiteOutage();
      cluster_operator.RequireCommit();
      Sleep(random.DrawDuration({}, 1500ms));
    }
    injector.EndFaults();
    if (round_count > 1 && random.DrawBoolean()) {
      cluster_operator.RequireRedundancy();
      injector.ChooseVictims();
    }
  }
  if (random.DrawBoolean(0.1)) {
    injector.RetireVictimNode();
  }
  cluster_operator.RequireConvergence();
}

}  // namespace

ScenarioResult RunRandomScenario(uint64_t seed, bool is_verbose) {
  Random random(seed);
  ClusterConfiguration configuration = DrawConfiguration(random);
  configuration.simulator.is_verbose = is_verbose;
  SimulatedCluster cluster(random.DrawBits(), configuration);
  ClusterOperator cluster_operator(cluster);
  FaultInjector injector(cluster, cluster_operator);
  Simulator& simulator = cluster.GetSimulator();
  simulator.RunFiber([&](Environment&) { RunFaultRounds(cluster, cluster_operator, injector); });

  ScenarioResult result{simulator.GetScheduler().GetTraceHash(), simulator.GetProbeCounts()};
  const WorkloadCounters& counters = cluster.GetWorkload().GetCounters();
  result.counts["total.commits"] = counters.acknowledged_count;
  result.counts["total.reads"] = std::reduce(counters.read_counts.begin(), counters.read_counts.end());
  result.counts["total.events"] = simulator.GetScheduler().GetEventCount();
  result.counts["total.virtual_ms"] = simulator.GetTime() / 1ms;
  return result;
}

}  // namespace hexad::simulation
