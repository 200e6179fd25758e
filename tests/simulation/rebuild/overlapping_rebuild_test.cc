// Rebuilds that overlap with each other, or with a change of voters. The workload checks that no
// acknowledged commit is lost. HEXAD_REBUILD_SEEDS="FIRST COUNT" selects other seeds.
#include <gtest/gtest.h>

#include "simulation/cluster/scripted_scenario.h"
#include "simulation/rebuild/rebuild_operator.h"
#include "simulation/seed_range.h"

namespace hexad::simulation {
namespace {

// Even seeds use the log segment.
class OverlappingRebuildTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterConfiguration CreateConfiguration() {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.node_counts.fill(4);
    configuration.log_nodes_per_site = GetParam() % 2 == 0 ? 3 : 0;
    configuration.server_count = 3;
    return configuration;
  }

  void RunScript(const std::function<void()>& script) {
    scenario.GetSimulator().RunFiber([&](Environment&) {
      scenario.WaitForWriter();
      scenario.RunLoad(50ms);
      scenario.GetOperator().RequireRedundancy();
      script();
      Scenario::StartStoppedMachines(scenario.GetMachines());
      scenario.GetOperator().RequireConvergence();
    });
  }

  Machines ListNodesOutsideSite(const std::string& site) {
    Machines nodes = scenario.GetNodes();
    std::erase_if(nodes, [&](const Machine* node) { return node->site == site; });
    return nodes;
  }

  Scenario scenario{GetParam(), CreateConfiguration()};
  RebuildOperator rebuild_operator{scenario};
  Random random{GetParam()};
  SimulatedKeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore();
};

INSTANTIATE_TEST_SUITE_P(Seeds, OverlappingRebuildTest, testing::ValuesIn(ListSeeds("HEXAD_REBUILD_SEEDS", 2)),
                         testing::PrintToStringParamName());

TEST_P(OverlappingRebuildTest, EtcdIsLostDuringASiteOutageWithOneMoreDisk) {
  RunScript([&] {
    Machines lost_nodes = scenario.ListNodesInSite("c");
    RebuildOperator::DestroyMachines(scenario.ListMachinesInSite("c"));
    scenario.RunLoad(random.DrawDuration({}, 1500ms));
    Machines remaining_nodes = ListNodesOutsideSite("c");
    lost_nodes.push_back(random.DrawElement(remaining_nodes));
    Scenario::CutPower(scenario.GetMachines());
    RebuildOperator::DestroyMachines(lost_nodes);
    rebuild_operator.DestroyEtcd();
    for (Machine* machine : scenario.GetMachines()) {
      if (machine->site != "c" && machine != lost_nodes.back()) machine->Restart();
    }
    ASSERT_EQ(rebuild_operator.RunRebuild(lost_nodes).status(), absl::OkStatus());
    scenario.GetOperator().RequireCommit();
  });
}

// The second loss comes before the controller has removed the voters that the first rebuild added.
TEST_P(OverlappingRebuildTest, RebuiltEtcdIsLostAtOnceWithASite) {
  RunScript([&] {
    scenario.GetOperator().ReplaceCopy(0, scenario.GetFirstVoter("b").node()).IgnoreError();
    scenario.RunLoad(random.DrawDuration({}, 300ms));
    rebuild_operator.DestroyEtcd();
    ASSERT_EQ(rebuild_operator.RunRebuild({}).status(), absl::OkStatus());
    scenario.RunLoad(random.DrawDuration({}, 400ms));
    Scenario::CutPower(scenario.GetMachines());
    RebuildOperator::DestroyMachines(scenario.ListMachinesInSite("c"));
    rebuild_operator.DestroyEtcd();
    Scenario::StartStoppedMachines(scenario.ListMachinesInSite("a"));
    Scenario::StartStoppedMachines(scenario.ListMachinesInSite("b"));
    ASSERT_EQ(rebuild_operator.RunRebuild(scenario.ListNodesInSite("c")).status(), absl::OkStatus());
    scenario.GetOperator().RequireCommit();
  });
}

// The operator starts the command again while the first one still runs.
TEST_P(OverlappingRebuildTest, TwoCommandsOverlap) {
  RebuildOperator second_operator(scenario, "second-");
  RunScript([&] {
    rebuild_operator.DestroyEtcd();
    const bool has_slow_node = random.DrawBoolean();
    rebuild_operator.StartRebuild({});
    Sleep(random.DrawDuration({}, 250ms));
    if (has_slow_node) scenario.GetNodes().front()->Restart();
    const absl::Status status = second_operator.RunRebuild({}).status();
    Sleep(6s);
    ASSERT_TRUE(scenario.ReadVolume().volume) << status;
    scenario.GetOperator().RequireCommit();
  });
}

}  // namespace
}  // namespace hexad::simulation
