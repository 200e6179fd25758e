// Restarts on old, damaged and empty disks (I6): when the cluster must wait, and when it must not. Unless a test adds
// nodes, every segment is on a0, a1, b0, b1, c0 and c1. RunScenario ends by checking every acknowledged commit.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/cluster/scripted_scenario.h"
#include "storage/wal/wal_format.h"

namespace hexad::simulation {
namespace {

ClusterConfiguration CreateConfiguration(size_t nodes_per_site = 2) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(nodes_per_site);
  configuration.server_count = 3;
  return configuration;
}

uint32_t GetEpoch(Scenario& scenario) { return scenario.ReadVolume().volume->volume_epoch().epoch(); }

void DestroyMachines(const Machines& machines) {
  Scenario::CutPower(machines);
  for (Machine* machine : machines) machine->GetDisk().Wipe();
}

// Site a, and segment 0's first voter in site b.
Machines ListSiteAndNode(Scenario& scenario) {
  Machines machines = scenario.ListMachinesInSite("a");
  machines.push_back(&scenario.GetMachine(scenario.GetFirstVoter("b").node()));
  return machines;
}

void RequireVerifiedCopies(Scenario& scenario, const Machine& node) {
  scenario.GetOperator().RequireCondition([&]() -> absl::Status {
    HEXAD_ASSIGN_OR_RETURN(const pb::NodeStatus status, scenario.GetOperator().FetchNodeStatus(node));
    const auto is_verified = [](const pb::CopyStatus& copy) { return copy.state() == pb::COPY_READY; };
    return !status.copies().empty() && std::ranges::all_of(status.copies(), is_verified)
               ? absl::OkStatus()
               : absl::UnavailableError("a copy is unverified");
  });
}

// Commits while `stale_nodes` are cut off, powers everything else off, and returns `old_nodes` to their disks from
// before those commits. No controller runs meanwhile, so etcd has no WAL position that shows this.
void RollBackCommits(Scenario& scenario, const Machines& old_nodes, const Machines& stale_nodes) {
  Scenario::CutPower(scenario.GetControllers());
  std::vector<SimulatedDisk::Snapshot> snapshots;
  for (Machine* node : old_nodes) snapshots.push_back(node->GetDisk().TakeSnapshot());
  scenario.SetIsolated(stale_nodes, true);
  const uint64_t acknowledged_count = scenario.GetCounters().acknowledged_count;
  scenario.GetWorkload().SkipReadDelays(50ms);
  scenario.RunLoad(50ms);
  ASSERT_GT(scenario.GetCounters().acknowledged_count, acknowledged_count);
  for (Machine* machine : scenario.GetMachines()) {
    if (std::ranges::count(stale_nodes, machine) == 0) machine->CutPower();
  }
  scenario.SetIsolated(stale_nodes, false);
  for (size_t index = 0; index < old_nodes.size(); ++index)
    old_nodes[index]->GetDisk().RestoreSnapshot(snapshots[index]);
}

// Starts `machines` and the servers. No server may even claim the volume, as a claim ends all verification.
void ExpectNoClaim(Scenario& scenario, const Machines& machines) {
  const uint32_t epoch = GetEpoch(scenario);
  Scenario::StartStoppedMachines(machines);
  Scenario::StartStoppedMachines(scenario.GetServers());
  Sleep(8s);
  EXPECT_EQ(GetEpoch(scenario), epoch);
}

TEST(OldDisksTest, OldSiteAndStaleSiteWaitForTheThirdSite) {
  for (const bool has_controller : {false, true}) {
    RunScenario(CreateConfiguration(), [&](Scenario& scenario) {
      const Machines old_nodes = scenario.GetMachines({"c0", "c1"});
      RollBackCommits(scenario, old_nodes, scenario.GetMachines({"b0", "b1"}));
      if (has_controller) Scenario::StartStoppedMachines(scenario.GetControllers());
      ExpectNoClaim(scenario, old_nodes);
      // Any five copies suffice.
      Scenario::StartStoppedMachines(scenario.GetMachines({"a0"}));
      scenario.WaitForWriter();
    });
  }
}

TEST(OldDisksTest, OldDisksInTwoSitesWaitForAHolder) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const Machines old_nodes = scenario.GetMachines({"a0", "c0"});
    RollBackCommits(scenario, old_nodes, scenario.GetMachines({"a1", "b0"}));
    ExpectNoClaim(scenario, old_nodes);
  });
}

TEST(OldDisksTest, RestartingOldDisksAgainDoesNotVerifyThem) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const Machines old_nodes = scenario.GetMachines({"c0", "c1"});
    RollBackCommits(scenario, old_nodes, scenario.GetMachines({"b0", "b1"}));
    Scenario::StartStoppedMachines(old_nodes);
    Sleep(2s);
    scenario.ShutDownNode(*old_nodes[0]);
    std::ranges::for_each(old_nodes, &Machine::Kill);
    ExpectNoClaim(scenario, old_nodes);
  });
}

TEST(OldDisksTest, TwoOldDisksAndAnEmptyOneWaitForTheLastHolder) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    RollBackCommits(scenario, scenario.GetMachines({"c0", "c1"}), scenario.GetMachines({"b0", "b1"}));
    scenario.GetMachine("a0").GetDisk().Wipe();
    ExpectNoClaim(scenario, scenario.GetMachines({"a0", "c0", "c1"}));
  });
}

TEST(OldDisksTest, DamagedLastWalGroupsAreUnknown) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    Scenario::CutPower(scenario.GetControllers());
    const Machines damaged_nodes = scenario.GetMachines({"c0", "c1"});
    scenario.SetIsolated(scenario.GetMachines({"b0", "b1"}), true);
    scenario.RunLoad(50ms);
    Scenario::CutPower(scenario.GetServers());
    Scenario::CutPower(scenario.GetMachines({"a0", "a1"}));
    Sleep(20ms);
    for (Machine* node : damaged_nodes) {
      const storage::WalPosition end = scenario.GetOperator().FetchNodeStatus(*node).value().wal_position();
      node->CutPower();
      node->GetDisk().CorruptByte(storage::GetWalFileName(storage::GetWalFile(end)),
                                  storage::GetWalOffset(end) - kDiskBlockBytes);
    }
    scenario.SetIsolated(scenario.GetMachines({"b0", "b1"}), false);
    ExpectNoClaim(scenario, damaged_nodes);
  });
}

TEST(OldDisksTest, RecoveryUnderWayDoesNotCountOldDisks) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    Scenario::CutPower(scenario.GetControllers());
    const Machines old_nodes = scenario.GetMachines({"c0", "c1"});
    const std::array snapshots = {old_nodes[0]->GetDisk().TakeSnapshot(), old_nodes[1]->GetDisk().TakeSnapshot()};
    // Site b stays stale, and cannot be reached until the disks are restored.
    const Machines stale_nodes = scenario.GetMachines({"b0", "b1"});
    scenario.SetIsolated(stale_nodes, true);
    scenario.RunLoad(50ms);
    const uint32_t epoch = GetEpoch(scenario);
    scenario.WaitForWriter().CutPower();
    ASSERT_TRUE(WaitUntil([&] { return GetEpoch(scenario) > epoch; }, 10s, 10us));
    Scenario::CutPower(scenario.GetMachines({"a0", "a1", "c0", "c1"}));
    const int cut_count = scenario.ReadVolume().volume->volume_epoch().cuts_size();
    for (size_t index = 0; index < 2; ++index) old_nodes[index]->GetDisk().RestoreSnapshot(snapshots[index]);
    scenario.SetIsolated(stale_nodes, false);
    Scenario::StartStoppedMachines(old_nodes);
    Sleep(8s);
    EXPECT_EQ(scenario.ReadVolume().volume->volume_epoch().cuts_size(), cut_count);
  });
}

TEST(OldDisksTest, MembershipChangeWaitsForTheHolders) {
  ClusterConfiguration configuration = CreateConfiguration(3);
  configuration.controller.initial_segment_count = 1;
  RunScenario(configuration, [](Scenario& scenario) {
    std::map<std::string, Machines> voters;
    const pb::Membership membership = scenario.ReadVolume().memberships.at(0);
    for (const pb::Copy& copy : membership.voters()) voters[copy.site()].push_back(&scenario.GetMachine(copy.node()));
    RollBackCommits(scenario, voters["c"], voters["b"]);
    // Site a is up, as its spare node runs, so the controller would replace the two holders.
    for (Machine* machine : scenario.GetMachines()) {
      if (std::ranges::count(voters["a"], machine) == 0) Scenario::StartStoppedMachines({machine});
    }
    Sleep(15s);
    const pb::Membership later = scenario.ReadVolume().memberships.at(0);
    EXPECT_GT(later.learners_size(), 0);
    for (const Machine* holder : voters["a"]) {
      EXPECT_EQ(std::ranges::count(later.voters(), holder->name, &pb::Copy::node), 1);
    }
  });
}

TEST(OldDisksTest, LiveWriterVerifiesAnOldSiteWhileAnotherIsDown) {
  for (const bool is_relayed : {false, true}) {
    ClusterConfiguration configuration = CreateConfiguration();
    configuration.storage.gossip_period = 1h;
    configuration.volume.relay_groups_per_site = 1;
    if (is_relayed) configuration.volume.min_relayed_node_count = 0;
    RunScenario(configuration, [&](Scenario& scenario) {
      Scenario::CutPower(scenario.GetControllers());
      const Machines old_nodes = scenario.GetMachines({"c0", "c1"});
      const std::array snapshots = {old_nodes[0]->GetDisk().TakeSnapshot(), old_nodes[1]->GetDisk().TakeSnapshot()};
      std::ranges::for_each(scenario.GetMachines({"b0", "b1"}), &Machine::Kill);
      scenario.RunLoad(50ms);
      // Every segment is idle from here on.
      scenario.GetWorkload().SetWritesEnabled(false);
      Sleep(200ms);
      Scenario::CutPower(old_nodes);
      for (size_t index = 0; index < 2; ++index) old_nodes[index]->GetDisk().RestoreSnapshot(snapshots[index]);
      // The writer then reaches c1 only through c0.
      if (is_relayed) scenario.SetLinksBlocked({scenario.FindWriter()}, {old_nodes[1]}, true);
      Scenario::StartStoppedMachines(old_nodes);
      for (const Machine* node : old_nodes) RequireVerifiedCopies(scenario, *node);

      // Site c is now the only holder of those commits.
      DestroyMachines(scenario.ListMachinesInSite("a"));
      Scenario::StartStoppedMachines(scenario.GetMachines({"b0", "b1"}));
      scenario.GetWorkload().SetWritesEnabled(true);
      scenario.WaitForWriter();
    });
  }
}

TEST(OldDisksTest, WriterVerifiesRebootedLogOnlyVoters) {
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    Scenario::CutPower(scenario.ListMachinesInSite("c"));
    scenario.WaitForLogOnlyVoters();
    Scenario::CutPower(scenario.GetControllers());
    const pb::Membership membership = scenario.ReadVolume().memberships.at(0);
    for (const pb::Copy& copy : membership.voters()) {
      if (!copy.log_only()) continue;
      Machine& node = scenario.GetMachine(copy.node());
      scenario.StartBurst();
      node.CutPower();
      node.Restart();
      RequireVerifiedCopies(scenario, node);
    }
    // With site c down, this takes seven of the eight other copies.
    Machine& writer = scenario.WaitForWriter();
    writer.CutPower();
    scenario.WaitForWriter(&writer);
  });
}

TEST(SiteAndNodeLossTest, WritesResumeAlthoughSurvivorsCrash) {
  for (const bool do_all_crash : {false, true}) {
    RunScenario(CreateConfiguration(3), [&](Scenario& scenario) {
      Machine& survivor = scenario.GetMachine(scenario.GetFirstVoter("c").node());
      scenario.StartBurst();
      DestroyMachines(ListSiteAndNode(scenario));
      for (Machine* machine : do_all_crash ? scenario.GetMachines() : Machines{&survivor}) {
        if (machine->IsRunning()) machine->Restart();
      }
      scenario.WaitForWriter();
    });
  }
}

TEST(SiteAndNodeLossTest, BlockedWriterVerifiesARebootedSurvivor) {
  RunScenario(CreateConfiguration(3), [](Scenario& scenario) {
    Machines destroyed = ListSiteAndNode(scenario);
    std::erase(destroyed, &scenario.WaitForWriter());
    Machine& survivor = scenario.GetMachine(scenario.GetFirstVoter("c").node());
    scenario.StartBurst();
    DestroyMachines(destroyed);
    survivor.CutPower();
    survivor.Restart();
    scenario.WaitForWriter();
  });
}

TEST(SiteAndNodeLossTest, WritesResumeAfterAPowerLossOnceTheNodesReturnEmpty) {
  RunScenario(CreateConfiguration(3), [](Scenario& scenario) {
    const Machines destroyed = ListSiteAndNode(scenario);
    scenario.StartBurst();
    Scenario::CutPower(scenario.GetMachines());
    DestroyMachines(destroyed);
    Machines survivors = scenario.GetMachines();
    std::erase_if(survivors, [&](Machine* machine) { return std::ranges::count(destroyed, machine) > 0; });
    Scenario::StartStoppedMachines(survivors);
    scenario.ExpectNoCommit(8s);
    Scenario::StartStoppedMachines(destroyed);
    scenario.WaitForWriter();
  });
}

TEST(SiteAndNodeLossTest, WritesResumeAfterAPowerLossOnceTheNodesAreDeclaredLost) {
  RunScenario(CreateConfiguration(3), [](Scenario& scenario) {
    Machines destroyed = ListSiteAndNode(scenario);
    scenario.StartBurst();
    Scenario::CutPower(scenario.GetMachines());
    DestroyMachines(destroyed);
    for (Machine* machine : scenario.GetMachines()) {
      if (std::ranges::count(destroyed, machine) == 0) machine->Restart();
    }
    scenario.ExpectNoCommit(3s);
    std::erase_if(destroyed, [&](Machine* machine) { return std::ranges::count(scenario.GetNodes(), machine) == 0; });
    scenario.GetOperator().DeclareLost(destroyed);
    scenario.WaitForWriter();
  });
}

}  // namespace
}  // namespace hexad::simulation
