// When writes must continue, and when they must be refused (P2, I9 and I12).
#include <gtest/gtest.h>

#include <set>

#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

ClusterConfiguration CreateConfiguration(size_t nodes_per_site) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(nodes_per_site);
  configuration.server_count = 3;
  return configuration;
}

uint32_t GetEpoch(Scenario& scenario) { return scenario.ReadVolume().volume->volume_epoch().epoch(); }

// Those of segment 0's voters.
Machines ListNodesWithFullCopies(Scenario& scenario, const std::set<std::string>& sites) {
  Machines nodes;
  const pb::Membership membership = scenario.ReadVolume().memberships.at(0);
  for (const pb::Copy& copy : membership.voters()) {
    if (sites.contains(copy.site()) && !copy.log_only()) nodes.push_back(&scenario.GetMachine(copy.node()));
  }
  return nodes;
}

TEST(AvailabilityTest, CommitsAndReadsContinueWithoutEtcd) {
  RunScenario(CreateConfiguration(2), [](Scenario& scenario) {
    const uint32_t epoch = GetEpoch(scenario);
    KeyValueStoreOptions& etcd = scenario.GetSimulator().GetKeyValueStore().GetOptions();
    etcd.is_available = false;
    Sleep(1s);
    const std::vector<uint64_t> read_counts = scenario.GetCounters().read_counts;
    scenario.ExpectUninterruptedCommits(3s);
    for (size_t index = 0; index < read_counts.size(); ++index) {
      EXPECT_GT(scenario.GetCounters().read_counts[index], read_counts[index]);
    }
    etcd.is_available = true;
    scenario.ExpectUninterruptedCommits(7s);
    EXPECT_EQ(GetEpoch(scenario), epoch);
  });
}

TEST(AvailabilityTest, SitePartitionFailsNoCommit) {
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    scenario.SetIsolated(scenario.ListMachinesInSite("c"), true);
    scenario.ExpectUninterruptedCommits(3s);
    scenario.SetIsolated(scenario.ListMachinesInSite("c"), false);
    scenario.ExpectUninterruptedCommits(3s);
  });
}

TEST(AvailabilityTest, RepairRestoresWritesAfterLosingWritersSiteAndAnotherNode) {
  RunScenario(CreateConfiguration(3), [](Scenario& scenario) {
    scenario.StartBurst();
    Machines lost = scenario.ListMachinesInSite("a");
    lost.push_back(&scenario.GetMachine(scenario.GetFirstVoter("b").node()));
    Scenario::CutPower(lost);
    for (Machine* machine : lost) {
      machine->GetDisk().Wipe();
    }
    scenario.WaitForWriter();
    EXPECT_EQ(scenario.GetSimulator().GetProbeCount("operator.declare_lost"), 0);
  });
}

TEST(AvailabilityTest, NodeWithStalledDiskIsUnreachableAndReplaced) {
  RunScenario(CreateConfiguration(3), [](Scenario& scenario) {
    Scenario::CutPower(scenario.ListMachinesInSite("c"));
    Scenario::CutPower(scenario.GetControllers());
    Machine& writer = scenario.WaitForWriter();
    Machine& node = scenario.GetMachine(scenario.GetFirstVoter("b").node());
    node.GetDisk().Stall(20s);
    scenario.RunLoad(3 * scenario.GetConfiguration().volume.silence_timeout);
    // The node's process still accepts connections.
    for (int sample_index = 0; sample_index < 10; ++sample_index) {
      EXPECT_NE(scenario.GetOperator().FetchServerStatus(writer).value().write_refusal(), "");
      Sleep(130ms);
    }
    Scenario::StartStoppedMachines(scenario.GetMachines({"controller-a", "controller-b"}));
    scenario.GetOperator().RequireCommit(10s);
  });
}

TEST(AvailabilityTest, LogOnlyVotersHideStallButNotLossOfFullCopy) {
  RunScenario(CreateConfiguration(5), [](Scenario& scenario) {
    Scenario::CutPower(scenario.ListMachinesInSite("c"));
    scenario.WaitForLogOnlyVoters();
    // Without controllers, nothing is repaired.
    Scenario::CutPower(scenario.GetControllers());
    Machine& node = scenario.GetMachine(scenario.GetFirstVoter("b").node());
    node.Pause();
    scenario.ExpectUninterruptedCommits(1500ms);
    Sleep(scenario.GetConfiguration().volume.extended_silence_timeout);
    scenario.ExpectNoCommit(500ms);
    node.Resume();
    scenario.GetOperator().RequireCommit(1s);

    node.Kill();
    Sleep(20ms);
    const uint64_t refused_count = scenario.GetCounters().refused_count;
    scenario.ExpectNoCommit(500ms);
    EXPECT_GT(scenario.GetCounters().refused_count, refused_count);
  });
}

TEST(AvailabilityTest, LogOnlyVotersJoinWithoutNodesReadingEtcd) {
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    SimulatedKeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore();
    for (const Machine* node : scenario.GetNodes()) etcd.BlockHost(*node);
    Scenario::CutPower(scenario.ListMachinesInSite("c"));
    scenario.WaitForLogOnlyVoters();
    for (const Machine* node : scenario.GetNodes()) etcd.UnblockHost(*node);
  });
}

TEST(AvailabilityTest, CommitsOnLogOnlyVotersSurviveLossOfAnotherSite) {
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    Scenario::CutPower(scenario.ListMachinesInSite("c"));
    scenario.WaitForLogOnlyVoters();
    // In site b, only the log-only voters of segment 0 get the last commits.
    const Machines full_nodes = ListNodesWithFullCopies(scenario, {"b"});
    scenario.SetIsolated(full_nodes, true);
    scenario.ExpectUninterruptedCommits(200ms);
    Scenario::CutPower(scenario.ListMachinesInSite("a"));
    for (Machine* machine : scenario.ListMachinesInSite("a")) {
      machine->GetDisk().Wipe();
    }
    scenario.SetIsolated(full_nodes, false);
    Scenario::StartStoppedMachines(scenario.ListMachinesInSite("c"));
    // Site c has rebooted, so its disks could be old, and only site a might have had a commit (I6).
    scenario.GetOperator().DeclareLost(scenario.GetMachines({"a0", "a1", "a2", "a3"}));
    scenario.WaitForWriter();
  });
}

TEST(AvailabilityTest, ReadMakesFullCopiesFetchTailThatOnlyLogOnlyVotersHold) {
  ClusterConfiguration configuration = CreateConfiguration(4);
  configuration.controller.initial_segment_count = 1;
  // A node with many copies takes this long to compare a given one with a given peer.
  configuration.storage.gossip_period = 20s;
  RunScenario(configuration, [](Scenario& scenario) {
    Scenario::CutPower(scenario.ListMachinesInSite("c"));
    scenario.WaitForLogOnlyVoters();
    Scenario::CutPower(scenario.GetControllers());
    Machine& writer = scenario.WaitForWriter();
    const Machines full_nodes = ListNodesWithFullCopies(scenario, {"a", "b"});
    // The last records reach the four log-only voters, which are a write quorum, and no full copy.
    scenario.StartBurst();
    scenario.SetLinksBlocked({&writer}, full_nodes, true);
    scenario.ExpectNoCommit(100ms);
    writer.CutPower();
    // Only a full copy can serve the pages that the new writer needs.
    scenario.GetOperator().RequireCommit(5s);
  });
}

}  // namespace
}  // namespace hexad::simulation
