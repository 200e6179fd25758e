// Log-only voters that are behind every peer's log while only three full copies are left.
#include <gtest/gtest.h>

#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

ClusterConfiguration CreateConfiguration() {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(4);
  configuration.controller.initial_segment_count = 1;
  configuration.controller.pages_per_segment = 4096;
  configuration.controller.repair.stall_timeout = 1h;
  configuration.storage.retained_wal_bytes = 0;
  configuration.storage.max_redo_age = 200ms;
  return configuration;
}

// With site c down, `count` log-only voters of `site` miss more than the peers retain, and a full copy in site a dies.
// Returns those voters, which are still paused.
Machines LeaveLogOnlyVotersBehind(Scenario& scenario, const std::string& site, size_t count) {
  Scenario::CutPower(scenario.ListMachinesInSite("c"));
  scenario.WaitForLogOnlyVoters();
  Machines nodes = scenario.ListVoterNodes(site, /*is_log_only=*/true);
  nodes.resize(count);
  for (Machine* node : nodes) node->Pause();
  scenario.RunLoad(1500ms);
  Sleep(1s);
  scenario.ListVoterNodes("a").front()->Kill();
  Sleep(1s);
  return nodes;
}

TEST(LogOnlyBaseTest, WriterVerifiesRebootedVoterThatIsBehindEveryLog) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const Machines nodes = LeaveLogOnlyVotersBehind(scenario, "b", 1);
    Scenario::CutPower(nodes);
    Scenario::StartStoppedMachines(nodes);
    scenario.GetOperator().RequireCommit(10s);
    // The recovery checks the record count of the adopted base.
    Machine& writer = scenario.WaitForWriter();
    writer.Kill();
    scenario.WaitForWriter(&writer);
    EXPECT_EQ(scenario.GetSimulator().GetProbeCount("recovery.incomplete_log"), 0);
  });
}

TEST(LogOnlyBaseTest, RepairFinishesWithBothVotersOfItsSiteBehindEveryLog) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    for (Machine* node : LeaveLogOnlyVotersBehind(scenario, "a", 2)) node->Restart();
    scenario.GetOperator().RequireCommit(10s);
  });
}

}  // namespace
}  // namespace hexad::simulation
