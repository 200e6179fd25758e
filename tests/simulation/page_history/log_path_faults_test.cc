// The worst faults of the fault model while commits exist only in the log segment. The workload checks that no
// acknowledged commit is lost. HEXAD_PAGE_HISTORY_SEEDS="FIRST COUNT" selects other seeds.
#include <gtest/gtest.h>

#include "simulation/cluster/scripted_scenario.h"
#include "simulation/seed_range.h"

namespace hexad::simulation {
namespace {

class LogPathFaultsTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterConfiguration CreateConfiguration() {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.node_counts.fill(4);
    configuration.log_nodes_per_site = 3;
    configuration.server_count = 3;
    if (GetParam() % 2 == 0) configuration.volume.min_forwarded_log_rate = 0;
    return configuration;
  }

  void RunScript(const std::function<void()>& script) {
    scenario.GetSimulator().RunFiber([&](Environment&) {
      scenario.WaitForWriter();
      scenario.GetOperator().RequireRedundancy();
      scenario.RunLoad(random.DrawDuration(200ms, 400ms));
      script();
      Scenario::StartStoppedMachines(scenario.GetMachines());
      scenario.GetOperator().RequireConvergence();
      EXPECT_EQ(scenario.GetSimulator().GetProbeCount("storage.copy_diverged"), 0);
    });
  }

  Machine& DrawLogNode(const std::string& site) {
    return scenario.GetMachine(fmt::format("log-{}{}", site, random.DrawIndex(3)));
  }

  Scenario scenario{GetParam(), CreateConfiguration()};
  Random random{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Seeds, LogPathFaultsTest, testing::ValuesIn(ListSeeds("HEXAD_PAGE_HISTORY_SEEDS", 2)),
                         testing::PrintToStringParamName());

// I12 accepts writes for a moment, in case the rest of site c is about to fail too.
TEST_P(LogPathFaultsTest, ThreeDataCopiesAreDestroyedAfterCommitsWithoutTheirQuorum) {
  RunScript([&] {
    Scenario::CutPower(scenario.GetControllers());
    Machines nodes = scenario.ListVoterNodes("c");
    nodes.push_back(scenario.ListVoterNodes("b").front());
    nodes.back()->Pause();
    scenario.RunLoad(random.DrawDuration({}, 1s));
    Scenario::CutPower({nodes[0], nodes[1]});
    scenario.RunLoad(random.DrawDuration({}, 700ms));
    if (random.DrawBoolean()) {
      // The detection of silence, that moment, and the writer's next evaluation.
      const volume::VolumeOptions& options = scenario.GetConfiguration().volume;
      Sleep(options.silence_timeout + 3 * options.heartbeat_period + options.heartbeat_period / 2);
      scenario.ExpectNoCommit(500ms);
    }
    Scenario::CutPower(scenario.GetMachines());
    for (Machine* node : nodes) node->GetDisk().Wipe();
  });
}

TEST_P(LogPathFaultsTest, SiteAndLogNodeAreDestroyedWhileVdlStandsStill) {
  RunScript([&] {
    Machines lost_machines = scenario.ListMachinesInSite("c");
    Scenario::CutPower(lost_machines);
    scenario.ListVoterNodes("b").front()->Pause();
    scenario.RunLoad(random.DrawDuration(500ms, 1500ms));
    lost_machines.push_back(&DrawLogNode("a"));
    Scenario::CutPower(scenario.GetMachines());
    for (Machine* machine : lost_machines) machine->GetDisk().Wipe();
  });
}

// The log nodes of the old writer's site hold marks without a quorum, and still reach the data nodes of that site.
TEST_P(LogPathFaultsTest, OldWriterKeepsItsSiteAndOneMoreLogNode) {
  RunScript([&] {
    for (int round = 0; round < 2; ++round) {
      Machine& writer = scenario.WaitForWriter();
      Machines side = scenario.ListMachinesInSite(writer.site);
      side.push_back(&DrawLogNode(writer.site == "a" ? "b" : "a"));
      scenario.StartBurst();
      scenario.SetIsolated(side, true);
      scenario.RunLoad(random.DrawDuration({}, 400ms));
      scenario.SetIsolated(side, false);
      side.pop_back();
      scenario.SetIsolated(side, true);
      scenario.WaitForWriter(&writer);
      scenario.StartBurst();
      scenario.SetIsolated(side, false);
      scenario.GetOperator().RequireRedundancy();
    }
  });
}

// With forwarding, subscribers have synced batches that their sources have not. Site c has none of them.
TEST_P(LogPathFaultsTest, SlowLogDisksLosePowerWithTheWriter) {
  RunScript([&] {
    for (int round = 0; round < 3; ++round) {
      Machines machines = {&scenario.WaitForWriter(), &DrawLogNode("a"), &DrawLogNode("b")};
      std::vector<LatencyModel> latencies;
      for (Machine* machine : machines) {
        latencies.push_back(std::exchange(machine->GetDisk().GetOptions().sync_latency, {20ms, 80ms}));
      }
      const Machines site_nodes = scenario.GetMachines({"log-c0", "log-c1", "log-c2"});
      scenario.SetIsolated(site_nodes, true);
      scenario.RunLoad(random.DrawDuration(100ms, 1500ms));
      Scenario::CutPower(machines);
      scenario.SetIsolated(site_nodes, false);
      for (size_t index = 0; index < machines.size(); ++index) {
        machines[index]->GetDisk().GetOptions().sync_latency = latencies[index];
      }
      Scenario::StartStoppedMachines(machines);
      scenario.GetOperator().RequireRedundancy();
    }
  });
}

// Only the distributors' chunk streams fail, without a reset.
TEST_P(LogPathFaultsTest, CommitsAndFailoversNeedNoChunkStream) {
  RunScript([&] {
    Machines data_nodes = scenario.GetNodes();
    std::erase_if(data_nodes, [](const Machine* node) { return SimulatedCluster::IsLogNode(*node); });
    scenario.SetLinksBlocked(scenario.GetLogNodes(), data_nodes, true);
    scenario.RunLoad(random.DrawDuration({}, 3s));
    scenario.WaitForWriter().Restart();
    scenario.RunLoad(4s);
    scenario.GetOperator().RequireConvergence();
    scenario.SetLinksBlocked(scenario.GetLogNodes(), data_nodes, false);
  });
}

}  // namespace
}  // namespace hexad::simulation
