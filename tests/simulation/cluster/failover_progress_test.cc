// Elections and recoveries while copies lag, stall or are replaced.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

constexpr uint64_t kKiB = 1024;

ClusterConfiguration CreateConfiguration(size_t nodes_per_site) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(nodes_per_site);
  configuration.server_count = 4;
  configuration.controller.initial_segment_count = 1;
  configuration.controller.pages_per_segment = 4096;
  return configuration;
}

Epoch GetEpoch(Scenario& scenario) { return scenario.ReadVolume().volume->volume_epoch().epoch(); }

// Takes site c down, and pauses a full copy that log-only voters cover. No controller is left to replace it.
void PauseCoveredCopy(Scenario& scenario) {
  Scenario::CutPower(scenario.ListMachinesInSite("c"));
  scenario.WaitForLogOnlyVoters();
  Scenario::CutPower(scenario.GetControllers());
  scenario.ListVoterNodes("b").front()->Pause();
}

TEST(FailoverProgressTest, RecoveryOpensOnceRepairHasReplacedItsMembership) {
  ClusterConfiguration configuration = CreateConfiguration(3);
  configuration.server_count = 1;
  configuration.storage.retained_wal_bytes = 64 * kKiB * kKiB;
  configuration.storage.max_fetch_bytes = kKiB;
  RunScenario(configuration, [](Scenario& scenario) {
    const Machines lagging_nodes = scenario.ListNodesInSite("c");
    std::ranges::for_each(lagging_nodes, &Machine::Kill);
    scenario.RunLoad(1s);
    SimulatedNetwork& network = scenario.GetSimulator().GetNetwork();
    for (Machine* node : lagging_nodes) network.LimitBandwidth({node}, 64 * kKiB);
    Scenario::StartStoppedMachines(lagging_nodes);
    Sleep(1s);
    // The tail is on three copies, and the repair starts only after the recovery.
    Scenario::CutPower(scenario.GetControllers());
    Machine& writer = scenario.WaitForWriter();
    Machine& dead_node = *scenario.ListVoterNodes("a").front();
    scenario.StartBurst();
    dead_node.GetDisk().Stall(100ms);
    Sleep(50ms);
    dead_node.Kill();
    writer.Restart();
    ASSERT_TRUE(WaitUntil([&] { return scenario.GetSimulator().GetProbeCount("recovery.replicate_tail") > 0; }, 3s));
    Scenario::StartStoppedMachines(scenario.GetMachines({"controller-a", "controller-b"}));
    ASSERT_TRUE(WaitUntil([&] { return std::ranges::count(scenario.ListVoterNodes("a"), &dead_node) == 0; }, 10s));
    EXPECT_TRUE(WaitUntil([&] { return scenario.FindWriter() != nullptr; }, 2s));
    for (Machine* node : lagging_nodes) network.LimitBandwidth({node}, 0);
  });
}

TEST(FailoverProgressTest, WriterThatWaitsForLaggingSiteKeepsItsRole) {
  RunScenario(CreateConfiguration(2), [](Scenario& scenario) {
    scenario.StartLaggingSite();
    const Machine& writer = scenario.WaitForWriter();
    const Epoch epoch = GetEpoch(scenario);
    Scenario::CutPower(scenario.ListNodesInSite("b"));
    scenario.ExpectNoCommit(10s);
    EXPECT_EQ(scenario.FindWriter(), &writer);
    scenario.SetLinksBlocked(scenario.ListNodesInSite("c"), scenario.GetNodes(), false);
    scenario.GetOperator().RequireCommit(10s);
    EXPECT_EQ(GetEpoch(scenario), epoch);
  });
}

TEST(FailoverProgressTest, SuccessorThatReachesOnlyLaggingQuorumRefusesSwitchover) {
  RunScenario(CreateConfiguration(2), [](Scenario& scenario) {
    scenario.StartLaggingSite();
    const Machine& writer = scenario.WaitForWriter();
    Machine& successor = *scenario.GetServers()[&writer == scenario.GetServers()[0] ? 1 : 0];
    scenario.SetLinksBlocked({&successor}, scenario.ListNodesInSite("b"), true);
    scenario.GetOperator().RequestSwitchover(successor);
    scenario.ExpectUninterruptedCommits(3s);
    EXPECT_NE(scenario.ReadVolume().switchover.refusal(), "");
  });
}

TEST(FailoverProgressTest, SuccessorsCountStalledCopyThatLogOnlyVotersCover) {
  ClusterConfiguration configuration = CreateConfiguration(4);
  configuration.volume.extended_silence_timeout = 30s;
  RunScenario(configuration, [](Scenario& scenario) {
    PauseCoveredCopy(scenario);
    Sleep(1s);
    Machine& successor = *scenario.GetServers()[&scenario.WaitForWriter() == scenario.GetServers()[0] ? 1 : 0];
    scenario.GetOperator().RequestSwitchover(successor);
    EXPECT_TRUE(WaitUntil([&] { return scenario.FindWriter() == &successor; }, 3s));
    scenario.GetOperator().RequireCommit(1s);

    scenario.WaitForWriter().Kill();
    scenario.GetOperator().RequireCommit(3s);

    scenario.SetLinksBlocked({&scenario.WaitForWriter()}, scenario.ListNodesInSite("a"), true);
    scenario.GetOperator().RequireCommit(5s);
  });
}

TEST(FailoverProgressTest, NewWriterDoesNotRestartExtendedSilenceTimeout) {
  ClusterConfiguration configuration = CreateConfiguration(4);
  configuration.volume.extended_silence_timeout = 8s;
  RunScenario(configuration, [](Scenario& scenario) {
    PauseCoveredCopy(scenario);
    const TimePoint refusal_time = GetTime() + scenario.GetConfiguration().volume.extended_silence_timeout;
    for (int count = 0; count < 2; ++count) {
      Sleep(1500ms);
      scenario.WaitForWriter().Restart();
      scenario.GetOperator().RequireCommit(2s);
    }
    SleepUntil(refusal_time + 500ms);
    const Epoch epoch = GetEpoch(scenario);
    scenario.ExpectNoCommit(5s);
    EXPECT_EQ(GetEpoch(scenario), epoch);
    scenario.FindWriter()->Restart();
    scenario.ExpectNoCommit(5s);
  });
}

}  // namespace
}  // namespace hexad::simulation
