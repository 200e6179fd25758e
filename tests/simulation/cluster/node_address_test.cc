// A node is not reachable merely because another node answers at its address.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

TEST(NodeAddressTest, DeadNodeIsReplacedWhileAnotherListensOnItsAddress) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(3);
  RunScenario(configuration, [](Scenario& scenario) {
    Machine& dead_node = *scenario.ListVoterNodes("a").front();
    Machine& new_node = scenario.GetMachine(dead_node.name == "a0" ? "a1" : "a0");
    dead_node.Kill();
    scenario.SetNodeAddress(new_node, Scenario::GetAddress(dead_node));
    new_node.Restart();
    EXPECT_TRUE(WaitUntil([&] { return std::ranges::count(scenario.ListVoterNodes("a"), &dead_node) == 0; }, 5s));
    scenario.SetNodeAddress(dead_node, Scenario::GetAddress(new_node));
  });
}

class SwappedAddressTest : public testing::TestWithParam<bool> {};

TEST_P(SwappedAddressTest, WriterFollowsNodesToTheirNewAddresses) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.server_count = 1;
  if (GetParam()) configuration.volume.min_relayed_node_count = 0;
  RunScenario(configuration, [](Scenario& scenario) {
    for (const char* site : {"a", "b", "c"}) {
      const Machines nodes = scenario.ListNodesInSite(site);
      std::ranges::for_each(nodes, &Machine::Kill);
      for (const size_t index : {0, 1}) {
        scenario.SetNodeAddress(*nodes[index], Scenario::GetAddress(*nodes[1 - index]));
        nodes[index]->Restart();
        Sleep(1s);
      }
    }
    scenario.GetOperator().RequireCommit(2s);
    EXPECT_EQ(scenario.GetOperator().FetchServerStatus(scenario.WaitForWriter()).value().unreachable_nodes_size(), 0);
  });
}

INSTANTIATE_TEST_SUITE_P(UsesRelays, SwappedAddressTest, testing::Bool());

}  // namespace
}  // namespace hexad::simulation
