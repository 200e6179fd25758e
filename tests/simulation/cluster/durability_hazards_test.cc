// Failures reported in other storage systems, recast for six copies: fencing, truncation, disks and membership.
// docs/simulation.md lists the sources. Unless a test adds nodes, every segment is on a0, a1, b0, b1, c0 and c1.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "metadata/keys.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

ClusterConfiguration CreateConfiguration(size_t nodes_per_site = 2) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(nodes_per_site);
  configuration.server_count = 3;
  return configuration;
}

// Only b1, c0 and c1 run, and b1 has lost commits that c0 and c1 never had.
void ExpectRecoveryToWait(Scenario& scenario) {
  scenario.GetOperator().SetDiskSuspect(scenario.GetMachine("b1"), true);
  Scenario::StartStoppedMachines(scenario.GetMachines({"b1"}));
  Scenario::StartStoppedMachines(scenario.GetServers());
  const int cut_count = scenario.ReadVolume().volume->volume_epoch().cuts_size();
  Sleep(5s);
  EXPECT_EQ(scenario.ReadVolume().volume->volume_epoch().cuts_size(), cut_count);
}

TEST(FencingHazardTest, DelayedAppendsReachUnfencedCopies) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    // Controllers would also carry the new epoch to the nodes.
    Scenario::CutPower(scenario.GetControllers());
    Machine& writer = scenario.WaitForWriter();
    scenario.SetLinksBlocked(scenario.GetMachines({"server-1", "server-2"}), scenario.GetMachines({"a0", "a1"}), true);
    scenario.StartBurst();
    scenario.SetLinksBlocked({&writer}, scenario.GetNodes(), true);
    scenario.SetWriterCutOff(writer, true);
    scenario.WaitForWriter(&writer);
    scenario.SetLinksBlocked({&writer}, scenario.GetNodes(), false);
    scenario.RunLoad(300ms);
    scenario.SetWriterCutOff(writer, false);
  });
}

TEST(FencingHazardTest, FenceArrivesBetweenEpochCheckAndSync) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    Machine& writer = scenario.WaitForWriter();
    scenario.StartBurst();
    for (Machine* node : scenario.GetNodes()) {
      node->GetDisk().Stall(1500ms);
    }
    scenario.SetWriterCutOff(writer, true);
    scenario.WaitForWriter(&writer);
    scenario.SetWriterCutOff(writer, false);
  });
}

TEST(FencingHazardTest, FourthAcknowledgementArrivesAfterRecovery) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    Machine& writer = scenario.WaitForWriter();
    scenario.StartBurst();
    scenario.SetLinksBlocked(scenario.GetMachines({"b1", "c0", "c1"}), {&writer}, true);
    scenario.SetWriterCutOff(writer, true);
    scenario.WaitForWriter(&writer);
    scenario.SetLinksBlocked(scenario.GetMachines({"b1", "c0", "c1"}), {&writer}, false);
    scenario.RunLoad(200ms);
    scenario.SetWriterCutOff(writer, false);
  });
}

TEST(FencingHazardTest, CorruptLogAnswersUnknown) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    scenario.CommitOnFirstFourNodesAndStop();
    Machine& node = scenario.GetMachine("b1");
    for (const auto& [name, image] : node.GetDisk().TakeSnapshot()) {
      for (const auto& [index, block] : image.blocks) {
        if (name.starts_with("wal") && block != nullptr && index > 0) {
          node.GetDisk().CorruptByte(name, index * kDiskBlockBytes + 40);
        }
      }
    }
    ExpectRecoveryToWait(scenario);
  });
}

TEST(FencingHazardTest, TruncationFailsAtEachStep) {
  for (int step = 1; step <= 6; ++step) {
    for (const bool is_crash : {false, true}) {
      const auto script = [&](Scenario& scenario) {
        Machine& node = scenario.GetMachine("a0");
        scenario.AllowExit(node, [&] { Scenario::StartStoppedMachines({&node}); });
        scenario.CutTailHeldBy({&node});
        scenario.SetIsolated({&node}, false);
        scenario.InjectAtDiskOperation(node, step,
                                       [&] { is_crash ? node.CutPower() : node.GetDisk().SetNextSyncFails(true); });
        Scenario::StartStoppedMachines({&node});
        scenario.RunLoad(100ms);
        node.CutPower();
      };
      RunScenario(CreateConfiguration(), script, 1);
    }
  }
}

TEST(FencingHazardTest, CancelledTailReturnsAfterTwoRecoveries) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const Machines holders = scenario.GetMachines({"a0"});
    scenario.CutTailHeldBy(holders);
    Machine& second_writer = scenario.WaitForWriter();
    second_writer.CutPower();
    scenario.WaitForWriter(&second_writer).CutPower();
    scenario.SetIsolated(holders, false);
    scenario.SetIsolated(scenario.GetMachines({"c0", "c1"}), true);
    scenario.WaitForWriter();
    scenario.SetIsolated(scenario.GetMachines({"c0", "c1"}), false);
  });
}

TEST(FencingHazardTest, CutsArePrunedOnlyOnceEveryCopyHasAppliedThem) {
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.volume.max_cut_count = 2;
  RunScenario(configuration, [](Scenario& scenario) {
    const auto replace_writer = [&] {
      Machine& writer = scenario.WaitForWriter();
      writer.CutPower();
      scenario.WaitForWriter(&writer);
      writer.Restart();
      return scenario.ReadVolume().volume->volume_epoch().cuts_size();
    };
    const Machines holders = scenario.GetMachines({"a0"});
    scenario.CutTailHeldBy(holders);
    EXPECT_EQ(replace_writer(), 3);
    EXPECT_EQ(replace_writer(), 4);
    scenario.SetIsolated(holders, false);
    Sleep(1s);
    EXPECT_EQ(replace_writer(), 1);

    // Its WAL still has the cancelled tail, whose cut etcd no longer lists.
    holders.front()->Restart();
    Sleep(1s);
    EXPECT_EQ(scenario.GetSimulator().GetProbeCount("storage.disk_discarded"), 0);
  });
}

TEST(FencingHazardTest, StaleCopiesRestartFirst) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    scenario.CommitOnFirstFourNodesAndStop();
    Scenario::CutPower(scenario.GetMachines({"c0", "c1"}));
    Scenario::StartStoppedMachines(scenario.GetMachines({"c0", "c1"}));
    Scenario::StartStoppedMachines(scenario.GetServers());
    EXPECT_FALSE(WaitUntil([&] { return scenario.FindWriter() != nullptr; }, 5s));
  });
}

TEST(FencingHazardTest, AbandonedCommitStaysInvisible) {
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.workload.commit_timeout = 50ms;
  RunScenario(configuration, [](Scenario& scenario) {
    Machine& writer = scenario.WaitForWriter();
    scenario.SetLinksBlocked({&writer}, scenario.GetMachines({"b1", "c0", "c1"}), true);
    scenario.SetIsolated(scenario.GetMachines({"b1", "c0", "c1"}), true);
    scenario.GetWorkload().StartBurst(300ms);
    scenario.ExpectNoCommit(300ms);
    EXPECT_GT(scenario.GetCounters().unknown_count, 0);
    // Recovery reads only the other three copies, so it cuts those commits.
    writer.CutPower();
    scenario.SetIsolated(scenario.GetMachines({"a0", "a1", "b0"}), true);
    scenario.SetIsolated(scenario.GetMachines({"b1", "c0", "c1"}), false);
    Sleep(2s);
    scenario.SetIsolated(scenario.GetMachines({"a0", "a1", "b0"}), false);
  });
}

TEST(DiskHazardTest, WipedCopyDoesNotCount) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    scenario.CommitOnFirstFourNodesAndStop();
    scenario.GetMachine("b1").GetDisk().Wipe();
    ExpectRecoveryToWait(scenario);
  });
}

TEST(DiskHazardTest, RolledBackCopyDoesNotCount) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    SimulatedDisk& disk = scenario.GetMachine("b1").GetDisk();
    const SimulatedDisk::Snapshot snapshot = disk.TakeSnapshot();
    scenario.CommitOnFirstFourNodesAndStop();
    disk.RestoreSnapshot(snapshot);
    ExpectRecoveryToWait(scenario);
  });
}

TEST(DiskHazardTest, AcknowledgementOfRolledBackCopyDoesNotCount) {
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.server_count = 1;
  configuration.controller.initial_segment_count = 1;
  RunScenario(configuration, [](Scenario& scenario) {
    // No WAL position is saved, so the rollback passes the check at startup.
    Scenario::CutPower(scenario.GetControllers());
    Machine& node = scenario.GetMachine("b1");
    const SimulatedDisk::Snapshot snapshot = node.GetDisk().TakeSnapshot();
    const Machines writer_side = scenario.GetMachines({"server-0", "a0", "a1"});
    const auto set_partitioned = [&](const Machines& other_side, bool is_partitioned) {
      scenario.SetLinksBlocked(writer_side, other_side, is_partitioned);
      scenario.SetLinksBlocked(other_side, writer_side, is_partitioned);
    };
    // The next commits get three acknowledgements: those of a0, a1 and b1.
    const Machines lagging_nodes = scenario.GetMachines({"b0", "c0", "c1"});
    scenario.SetIsolated(lagging_nodes, true);
    scenario.RunLoad(50ms);
    node.CutPower();
    node.GetDisk().RestoreSnapshot(snapshot);

    // The node reaches only the three copies that lack them, which must not verify it.
    set_partitioned(lagging_nodes, true);
    set_partitioned({&node}, true);
    scenario.SetIsolated(lagging_nodes, false);
    node.Restart();
    Sleep(5s);
    absl::StatusOr<pb::NodeStatus> status;
    ASSERT_TRUE(WaitUntil([&] { return (status = scenario.GetOperator().FetchNodeStatus(node)).ok(); }, 5s));
    ASSERT_EQ(status->copies(0).state(), pb::COPY_UNVERIFIED);

    // With b0 they are on three disks.
    const uint64_t acknowledged_count = scenario.GetCounters().acknowledged_count;
    const uint64_t durable_lsn = scenario.GetOperator().FetchServerStatus(*writer_side[0]).value().durable_lsn();
    scenario.SetLinksBlocked(scenario.GetMachines({"b0"}), scenario.GetMachines({"b1", "c0", "c1"}), true);
    set_partitioned(scenario.GetMachines({"b0"}), false);
    Sleep(3s);
    EXPECT_EQ(scenario.GetOperator().FetchServerStatus(*writer_side[0]).value().durable_lsn(), durable_lsn);
    EXPECT_EQ(scenario.GetCounters().acknowledged_count, acknowledged_count);
  });
}

TEST(DiskHazardTest, PowerFailsEverywhereAfterMetadataChange) {
  ClusterConfiguration configuration = CreateConfiguration();
  // The volume grows during the test.
  configuration.controller.pages_per_segment = 16;
  RunScenario(configuration, [](Scenario& scenario) {
    Simulator& simulator = scenario.GetSimulator();
    Event has_changed;
    simulator.GetKeyValueStore().SetWriteObserver([&](const metadata::KeyValueTransaction& transaction) {
      if (std::ranges::any_of(transaction.writes, [](const auto& write) {
            return write.key == metadata::kVolumeKey || write.key.starts_with(metadata::kSegmentPrefix);
          })) {
        has_changed.Notify();
      }
    });
    for (int round = 0; round < 8; ++round) {
      for (int64_t count = simulator.GetRandom().DrawInteger(1, 3); count > 0; --count) {
        scenario.GetWorkload().StartBurst(200ms);
        has_changed.Wait(GetTime() + 1s);
      }
      Sleep(simulator.GetRandom().DrawDuration({}, 10ms));
      Scenario::CutPower(scenario.GetMachines());
      Scenario::StartStoppedMachines(scenario.GetMachines());
    }
    simulator.GetKeyValueStore().SetWriteObserver(nullptr);
  });
}

TEST(DiskHazardTest, ReportedSclSurvivesKillThenPowerLoss) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    Machine& node = scenario.GetMachine("a0");
    const auto fetch_scls = [&] {
      std::map<uint64_t, uint64_t> scls;
      scenario.GetOperator().RequireCondition([&]() -> absl::Status {
        HEXAD_ASSIGN_OR_RETURN(const pb::NodeStatus status, scenario.GetOperator().FetchNodeStatus(node));
        for (const pb::CopyStatus& copy : status.copies()) {
          scls[copy.copy_id()] = copy.scl();
        }
        return absl::OkStatus();
      });
      return scls;
    };
    for (int step = 1; step <= 4; ++step) {
      scenario.StartBurst();
      scenario.InjectAtDiskOperation(node, step, [&] { node.Kill(); });
      // Isolated, so that peers cannot supply what the disk has lost.
      scenario.SetLinksBlocked(scenario.GetMachines(), {&node}, true);
      node.Restart();
      const auto reported_scls = fetch_scls();
      node.CutPower();
      node.Restart();
      EXPECT_THAT(fetch_scls(), testing::IsSupersetOf(reported_scls));
      scenario.SetLinksBlocked(scenario.GetMachines(), {&node}, false);
      scenario.GetOperator().RequireRedundancy();
    }
  });
}

TEST(DiskHazardTest, FailedSyncStopsNode) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    Machine& node = scenario.GetMachine("b1");
    scenario.AllowExit(node, [] {});
    // Every commit needs the node.
    Scenario::CutPower(scenario.GetMachines({"c0", "c1"}));
    scenario.StartBurst();
    node.GetDisk().SetNextSyncFails(true);
    EXPECT_TRUE(WaitUntil([&] { return !node.IsRunning(); }, 5s));
    node.Restart();
    scenario.GetOperator().RequireCommit();
    node.CutPower();
  });
}

TEST(DiskHazardTest, CrashDuringMaterializationLeavesIdenticalPages) {
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.storage.max_redo_age = 100ms;
  RunScenario(configuration, [](Scenario& scenario) {
    Machine& node = scenario.GetMachine("a0");
    for (int step = 1; step <= 8; ++step) {
      scenario.GetWorkload().SetWritesEnabled(true);
      scenario.RunLoad(30ms);
      // With no commits, the node's next operations write pages and save its applied position.
      scenario.GetWorkload().SetWritesEnabled(false);
      Sleep(20ms);
      scenario.InjectAtDiskOperation(node, step, [&] { node.CutPower(); });
      node.Restart();
      scenario.GetOperator().RequireRedundancy();
    }
    scenario.GetWorkload().SetWritesEnabled(true);
  });
}

TEST(MembershipHazardTest, SecondChangeStartsDuringFirst) {
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    std::vector<pb::Copy> copies;
    const pb::Membership membership = scenario.ReadVolume().memberships.at(0);
    std::ranges::copy_if(membership.voters(), std::back_inserter(copies),
                         [](auto& copy) { return copy.site() == "c"; });
    scenario.GetWorkload().StartBurst(500ms);
    RunConcurrently(2, 2, [&](size_t index) {
      Sleep(index * scenario.GetSimulator().GetRandom().DrawDuration({}, 150ms));
      scenario.ReplaceCopy(copies[index]);
    });
    // Every acknowledged record must be on four current members, so any three of them can serve a recovery.
    Scenario::CutPower(scenario.ListMachinesInSite("a"));
    Scenario::CutPower(scenario.GetMachines({copies[0].node(), copies[1].node(), scenario.GetFirstVoter("b").node()}));
    Sleep(2s);
  });
}

TEST(MembershipHazardTest, WriterWithOutdatedMembershipCannotCommit) {
  ClusterConfiguration configuration = CreateConfiguration(3);
  configuration.controller.initial_segment_count = 1;
  configuration.server_count = 1;
  RunScenario(configuration, [](Scenario& scenario) {
    // Neither the writer nor the replaced copy learns of the change.
    const pb::Copy copy = scenario.GetFirstVoter("c");
    const Machines outdated = scenario.GetMachines({"server-0", copy.node()});
    SimulatedKeyValueStore& store = scenario.GetSimulator().GetKeyValueStore();
    std::ranges::for_each(outdated, [&](Machine* machine) { store.BlockHost(*machine); });
    scenario.ReplaceCopy(copy);
    // The writer still reaches a write quorum of the old set, with only three members of the new one.
    scenario.SetLinksBlocked(
        outdated, scenario.GetMachines({scenario.GetFirstVoter("b").node(), scenario.GetFirstVoter("c").node()}), true);
    scenario.GetWorkload().StartBurst(200ms);
    scenario.ExpectNoCommit(1s);
    std::ranges::for_each(outdated, [&](Machine* machine) { store.UnblockHost(*machine); });
  });
}

TEST(MembershipHazardTest, AllSixCopiesAreReplacedAndDestroyed) {
  ClusterConfiguration configuration = CreateConfiguration(4);
  configuration.controller.initial_segment_count = 1;
  RunScenario(configuration, [](Scenario& scenario) {
    const pb::Membership membership = scenario.ReadVolume().memberships.at(0);
    for (const pb::Copy& copy : membership.voters()) {
      scenario.StartBurst();
      scenario.ReplaceCopy(copy);
      Machine& node = scenario.GetMachine(copy.node());
      node.CutPower();
      node.GetDisk().Wipe();
      scenario.GetOperator().RequireRedundancy();
    }
    EXPECT_EQ(scenario.GetCounters().refused_count + scenario.GetCounters().unknown_count, 0);
  });
}

TEST(MembershipHazardTest, CopyMovesOffUnreachableNodeAndBack) {
  RunScenario(CreateConfiguration(3), [](Scenario& scenario) {
    const pb::Copy original = scenario.GetFirstVoter("a");
    Machine& node = scenario.GetMachine(original.node());
    // Its connections keep the controller's and the writer's messages, and deliver them on reconnection.
    scenario.SetIsolated({&node}, true);
    scenario.ReplaceCopy(original);
    scenario.RunLoad(50ms);
    scenario.SetIsolated({&node}, false);
    // The site has three nodes, so the copy can only return to this one.
    Spawn([&] {
      Sleep(scenario.GetSimulator().GetRandom().DrawDuration({}, 300ms));
      node.Restart();
    });
    scenario.ReplaceCopy(scenario.GetFirstVoter("a"));
    Sleep(300ms);
    const pb::Membership membership = scenario.ReadVolume().memberships.at(0);
    const auto copy = std::ranges::find(membership.voters(), node.name, &pb::Copy::node);
    ASSERT_NE(copy, membership.voters().end());
    EXPECT_NE(copy->id(), original.id());
  });
}

}  // namespace
}  // namespace hexad::simulation
