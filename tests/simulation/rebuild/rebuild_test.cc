// The workload checks throughout that no acknowledged commit is lost, and that no read is stale.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata/rebuild/record_mirror.h"
#include "metadata/revocations.h"
#include "protocol/log_segment.h"
#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"
#include "simulation/rebuild/rebuild_operator.h"

namespace hexad::simulation {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

// The parameter is the number of log nodes in each site.
class RebuildTest : public testing::TestWithParam<size_t> {
 protected:
  RebuildTest() {
    configuration.node_counts = {4, 4, 4};
    configuration.log_nodes_per_site = GetParam();
    configuration.server_count = 3;
  }

  void RunScript(const std::function<void(Scenario&, RebuildOperator&)>& script) {
    RunScenario(
        configuration, [&](Scenario& scenario) { script(scenario, *new RebuildOperator(scenario)); }, /*seed_count=*/2);
  }

  ClusterConfiguration configuration = CreateSmallConfiguration();
};

TEST_P(RebuildTest, SurvivesTheLossOfEtcdASiteAndANodeUnderLoad) {
  RunScript([](Scenario& scenario, RebuildOperator& rebuild_operator) {
    Machines lost_nodes = scenario.ListNodesInSite("c");
    lost_nodes.push_back(&scenario.GetMachine(scenario.GetFirstVoter("b").node()));
    scenario.StartBurst();
    RebuildOperator::DestroyMachines(scenario.ListMachinesInSite("c"));
    RebuildOperator::DestroyMachines(lost_nodes);
    rebuild_operator.DestroyEtcd();
    ASSERT_EQ(rebuild_operator.RunRebuild(lost_nodes).status(), absl::OkStatus());
    scenario.GetOperator().RequireCommit();
    EXPECT_EQ(UsesLogSegment(scenario.ReadVolume().volume->volume_epoch()), GetParam() > 0);
  });
}

// With log nodes, no data node has the last commits, and only the cuts say that the log segment is in use.
TEST_P(RebuildTest, KeepsCommitsThatOnlyTheLogSegmentHas) {
  RunScript([](Scenario& scenario, RebuildOperator& rebuild_operator) {
    Machines data_nodes = scenario.GetNodes();
    std::erase_if(data_nodes, [](const Machine* node) { return SimulatedCluster::IsLogNode(*node); });
    scenario.GetWorkload().SkipReadDelays(100ms);
    scenario.StartBurst();
    // They sync nothing more. Without their replies, every client of the writer might wait in a read.
    for (Machine* node : data_nodes) node->GetDisk().Stall(100ms);
    const uint64_t acknowledged_count = scenario.GetCounters().acknowledged_count;
    Sleep(20ms);
    Scenario::CutPower(scenario.GetMachines());
    ASSERT_TRUE(GetParam() == 0 || scenario.GetCounters().acknowledged_count > acknowledged_count);
    rebuild_operator.DestroyEtcd();
    Scenario::StartStoppedMachines(scenario.GetMachines());
    ASSERT_EQ(rebuild_operator.RunRebuild({}).status(), absl::OkStatus());
    scenario.GetOperator().RequireCommit();
    EXPECT_EQ(scenario.GetSimulator().GetProbeCount("recovery.kept_log_tail") > 0, GetParam() > 0);
  });
}

TEST_P(RebuildTest, NamesTheAwaitedNodesAndFencesNone) {
  RunScript([](Scenario& scenario, RebuildOperator& rebuild_operator) {
    scenario.GetMachine("c1").CutPower();
    scenario.GetMachine("c3").CutPower();
    Sleep(3s);
    rebuild_operator.DestroyEtcd();
    EXPECT_THAT(GetMessage(rebuild_operator.RunRebuild({}).status()), EndsWith("do not answer: c1, c3"));
    scenario.GetOperator().RequireCommit();
    Scenario::StartStoppedMachines(scenario.GetNodes());
    EXPECT_EQ(rebuild_operator.RunRebuild({}).status(), absl::OkStatus());
  });
}

TEST_P(RebuildTest, RefusesWhileAWriteQuorumIsMissing) {
  configuration.node_counts = {2, 2, 2};
  RunScript([](Scenario& scenario, RebuildOperator& rebuild_operator) {
    const Machines nodes = scenario.GetMachines({"a0", "b1", "c0", "c1"});
    rebuild_operator.DestroyEtcd();
    Scenario::CutPower(nodes);
    EXPECT_THAT(GetMessage(rebuild_operator.RunRebuild(nodes).status()), EndsWith(": a0, b1, c0, c1"));
    EXPECT_FALSE(scenario.ReadVolume().volume);
    nodes.front()->Restart();
    EXPECT_EQ(rebuild_operator.RunRebuild({nodes.begin() + 1, nodes.end()}).status(), absl::OkStatus());
  });
}

// Three disks return after their copies were replaced. They agree on a membership whose other voters are destroyed.
TEST_P(RebuildTest, StaleCopiesDoNotMisleadIt) {
  RunScript([](Scenario& scenario, RebuildOperator& rebuild_operator) {
    Machines stale_nodes = scenario.ListVoterNodes("a");
    stale_nodes.push_back(scenario.ListVoterNodes("b")[0]);
    Machines lost_nodes = scenario.ListNodesInSite("c");
    lost_nodes.push_back(scenario.ListVoterNodes("b")[1]);
    Scenario::CutPower(stale_nodes);
    scenario.GetOperator().RequireRedundancy();
    scenario.RunLoad(300ms);
    Machines current_nodes = scenario.ListVoterNodes("a");
    std::ranges::copy(scenario.ListVoterNodes("b"), std::back_inserter(current_nodes));
    std::erase(current_nodes, lost_nodes.back());

    rebuild_operator.DestroyEtcd();
    Scenario::CutPower(scenario.GetServers());
    Scenario::CutPower(current_nodes);
    RebuildOperator::DestroyMachines(lost_nodes);
    Scenario::StartStoppedMachines(stale_nodes);
    EXPECT_THAT(GetMessage(rebuild_operator.RunRebuild(lost_nodes).status()), HasSubstr(current_nodes[0]->name));
    Scenario::StartStoppedMachines(current_nodes);
    ASSERT_EQ(rebuild_operator.RunRebuild(lost_nodes).status(), absl::OkStatus());
    EXPECT_THAT(scenario.ListVoterNodes("a"), ElementsAre(current_nodes[0], current_nodes[1]));
  });
}

TEST_P(RebuildTest, FencesAWriterThatDoesNotReachTheNewEtcd) {
  RunScript([](Scenario& scenario, RebuildOperator& rebuild_operator) {
    Machine& writer = scenario.WaitForWriter();
    scenario.StartBurst();
    writer.Suspend();
    scenario.SetWriterCutOff(writer, true);
    rebuild_operator.DestroyEtcd();
    ASSERT_EQ(rebuild_operator.RunRebuild({}).status(), absl::OkStatus());
    scenario.WaitForWriter(&writer);
    writer.Resume();
    scenario.RunLoad(2s);
    EXPECT_NE(scenario.FindWriter(), &writer);
    scenario.SetWriterCutOff(writer, false);
  });
}

TEST_P(RebuildTest, NodesRefuseTheFormerEtcdAfterTheirFence) {
  RunScript([](Scenario& scenario, RebuildOperator& rebuild_operator) {
    SimulatedKeyValueStore& store = scenario.GetSimulator().GetKeyValueStore();
    const SimulatedKeyValueStore::Snapshot former_etcd = store.TakeSnapshot();
    rebuild_operator.DestroyEtcd();
    // The nodes are fenced, and have not read the result.
    store.SetWriteObserver([&](const metadata::KeyValueTransaction&) {
      if (scenario.ReadVolume().volume) Scenario::CutPower(scenario.GetMachines());
    });
    ASSERT_EQ(rebuild_operator.RunRebuild({}).status(), absl::OkStatus());
    store.SetWriteObserver(nullptr);
    const SimulatedKeyValueStore::Snapshot rebuilt_etcd = store.TakeSnapshot();
    store.RestoreSnapshot(former_etcd);
    Machine& node = *scenario.GetNodes().front();
    scenario.AllowExit(node, [] {});
    node.Restart();
    ASSERT_TRUE(WaitUntil([&] { return !node.IsRunning(); }, 5s));
    EXPECT_THAT(node.GetExitReason(), HasSubstr("etcd has lost committed writes"));
    store.RestoreSnapshot(rebuilt_etcd);
  });
}

TEST_P(RebuildTest, NodesThatAwaitItResumeIfEtcdReturns) {
  RunScript([](Scenario& scenario, RebuildOperator&) {
    SimulatedKeyValueStore& store = scenario.GetSimulator().GetKeyValueStore();
    const SimulatedKeyValueStore::Snapshot etcd = store.TakeSnapshot();
    scenario.GetWorkload().GetDurabilityChecker().SaveMemberships();
    store.RestoreSnapshot({.revision = 1});
    for (Machine* node : scenario.GetNodes()) node->Restart();
    scenario.ExpectNoCommit(2s);
    store.RestoreSnapshot(etcd);
    scenario.GetOperator().RequireCommit();
  });
}

TEST_P(RebuildTest, KeepsUsersAndRevocationsThroughRepeatedRebuilds) {
  RunScript([](Scenario& scenario, RebuildOperator& rebuild_operator) {
    metadata::KeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore().GetDirectClient();
    ASSERT_TRUE(metadata::SaveRevocation(etcd, "server-x", 7, kNoDeadline).ok());
    std::string previous_name;
    for (const std::string name : {"ada", "bob", "cy"}) {
      pb::User user;
      user.set_name(name);
      ASSERT_TRUE(scenario.GetStore().CreateUser(user, kNoDeadline).ok());
      scenario.GetStore().RemoveUser(std::exchange(previous_name, name), kNoDeadline).IgnoreError();
      // It keeps the previous users, with a higher revision of an earlier etcd.
      scenario.GetMachine("a0").CutPower();
      scenario.RunLoad(3s);
      rebuild_operator.DestroyEtcd();
      scenario.GetMachine("a0").Restart();
      ASSERT_EQ(rebuild_operator.RunRebuild({}).status(), absl::OkStatus());
      scenario.GetOperator().RequireCommit();
      EXPECT_THAT(scenario.GetStore().ListUsers(kNoDeadline).value(),
                  ElementsAre(testing::Property(&pb::User::name, name)));
      EXPECT_EQ(metadata::ReadRevocations(etcd, kNoDeadline).value().at("server-x"), 7);
    }
    EXPECT_TRUE(absl::IsAlreadyExists(rebuild_operator.RunRebuild({}).status()));
  });
}

TEST_P(RebuildTest, MirrorsTheRemovalOfAUserThatExistedOnlyBetweenTwoRounds) {
  RunScript([](Scenario& scenario, RebuildOperator& rebuild_operator) {
    metadata::KeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore().GetDirectClient();
    Network& network = scenario.GetSimulator().GetTestMachine().GetEnvironment().GetNetwork();
    // The volume stops growing, which would also change the records.
    Sleep(5s);
    pb::User user;
    user.set_name("ada");
    ASSERT_TRUE(scenario.GetStore().CreateUser(user, kNoDeadline).ok());
    ASSERT_EQ(metadata::MirrorRecords(network, etcd, 5s), absl::OkStatus());
    // As by a command that ends before it reaches the nodes.
    ASSERT_TRUE(scenario.GetStore().RemoveUser("ada", kNoDeadline).ok());
    Sleep(2s);
    rebuild_operator.DestroyEtcd();
    ASSERT_EQ(rebuild_operator.RunRebuild({}).status(), absl::OkStatus());
    EXPECT_THAT(scenario.GetStore().ListUsers(kNoDeadline).value(), testing::IsEmpty());
  });
}

TEST_P(RebuildTest, KeepsAChangeOfUsersOnceItIsMirrored) {
  configuration.node_counts = {2, 2, 2};
  RunScript([](Scenario& scenario, RebuildOperator& rebuild_operator) {
    metadata::KeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore().GetDirectClient();
    const auto mirror_records = [&] {
      return metadata::MirrorRecords(scenario.GetSimulator().GetTestMachine().GetEnvironment().GetNetwork(), etcd, 5s);
    };
    rebuild_operator.StopMirror();
    pb::User user;
    user.set_name("ada");
    ASSERT_TRUE(scenario.GetStore().CreateUser(user, kNoDeadline).ok());
    ASSERT_TRUE(metadata::SaveRevocation(etcd, "server-x", 7, kNoDeadline).ok());
    ASSERT_EQ(mirror_records(), absl::OkStatus());

    Scenario::CutPower(scenario.GetServers());
    Scenario::CutPower(scenario.GetControllers());
    Scenario::CutPower(scenario.ListNodesInSite("a"));
    const Machines site_b_nodes = scenario.ListNodesInSite("b");
    Scenario::CutPower({site_b_nodes.begin() + 1, site_b_nodes.end()});
    ASSERT_TRUE(scenario.GetStore().RemoveUser("ada", kNoDeadline).ok());
    EXPECT_THAT(GetMessage(mirror_records()), HasSubstr("is on 3. These have not stored it: a0, a1, b1"));
    scenario.GetMachine("b1").Restart();
    ASSERT_EQ(mirror_records(), absl::OkStatus());

    Machines lost_machines = scenario.ListMachinesInSite("c");
    lost_machines.push_back(&scenario.GetMachine("b0"));
    rebuild_operator.DestroyEtcd();
    RebuildOperator::DestroyMachines(lost_machines);
    Scenario::StartStoppedMachines(scenario.GetMachines());
    EXPECT_TRUE(absl::IsNotFound(mirror_records()));
    // The empty etcd keeps a later revocation, and no user.
    ASSERT_TRUE(metadata::SaveRevocation(etcd, "server-x", 9, kNoDeadline).ok());
    ASSERT_TRUE(etcd.Execute({.writes = {{"/hexad/users/ada", user.SerializeAsString()}}}, kNoDeadline).ok());
    ASSERT_EQ(rebuild_operator.RunRebuild({}).status(), absl::OkStatus());
    EXPECT_THAT(scenario.GetStore().ListUsers(kNoDeadline).value(), testing::IsEmpty());
    EXPECT_EQ(metadata::ReadRevocations(etcd, kNoDeadline).value().at("server-x"), 9);
  });
}

// Every segment is on a0, a1, b0, b1, c0 and c1. The first three have a commit, and are down during its failover.
class DiscardedCommitTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterConfiguration CreateConfiguration() {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.node_counts = {2, 2, 2};
    configuration.server_count = 0;
    return configuration;
  }

  // `script` starts after the commit has timed out, with the server and the holders down.
  void RunTest(const std::function<void()>& script) {
    scenario_.GetSimulator().RunFiber([&](Environment&) {
      ASSERT_TRUE(WaitForPromotion());
      scenario_.GetOperator().RequireRedundancy();
      ASSERT_EQ(CommitText("old"), absl::OkStatus());
      // Every node learns that it is durable, so a recovery needs no write quorum for it.
      Sleep(1s);
      scenario_.SetLinksBlocked({&server_.GetMachine()}, other_nodes_, true);
      scenario_.SetLinksBlocked(holders_, other_nodes_, true);
      ASSERT_TRUE(absl::IsDeadlineExceeded(CommitText("new")));
      server_.GetMachine().CutPower();
      Scenario::CutPower(holders_);
      scenario_.GetSimulator().GetNetwork().UnblockAllLinks();
      script();
    });
  }

  bool WaitForPromotion() {
    Sleep(1ms);
    return WaitUntil([&] { return server_.IsPromoted(); }, 20s);
  }

  absl::Status CommitText(std::string_view text) {
    RedoTransaction transaction;
    PageEngine::AddPage(kPage, text, transaction);
    return server_.Commit(transaction, 200ms);
  }

  std::string ReadText() {
    const auto page = std::make_unique<Page>();
    server_.UseVolume([&](volume::Volume& volume) {
      EXPECT_EQ(volume.ReadPage(kPage, volume.GetDurableLsn(), *page, GetTime() + 10s), absl::OkStatus());
    });
    return {page->payload.data() + kSlotArrayOffset, 3};
  }

  static constexpr PageId kPage{0, 1};
  Scenario scenario_{GetParam(), CreateConfiguration()};
  RebuildOperator rebuild_operator_{scenario_};
  PageEngine server_{scenario_, "server", "a"};
  const Machines holders_ = scenario_.GetMachines({"a0", "a1", "b0"});
  const Machines other_nodes_ = scenario_.GetMachines({"b1", "c0", "c1"});
};

TEST_P(DiscardedCommitTest, StaysAbsentAfterARebuildWithoutTheNodesOfTheFailover) {
  RunTest([&] {
    scenario_.GetMachine("controller-a").CutPower();
    server_.GetMachine().Restart();
    ASSERT_TRUE(WaitForPromotion());
    ASSERT_EQ(ReadText(), "old");

    server_.GetMachine().CutPower();
    Scenario::CutPower(scenario_.GetControllers());
    Machines lost_machines = scenario_.ListMachinesInSite("c");
    lost_machines.push_back(&scenario_.GetMachine("b1"));
    RebuildOperator::DestroyMachines(lost_machines);
    rebuild_operator_.DestroyEtcd();
    Scenario::StartStoppedMachines(holders_);
    EXPECT_THAT(GetMessage(rebuild_operator_.RunRebuild(other_nodes_).status()),
                EndsWith("the last failover: controller-a, controller-b"));
    Scenario::StartStoppedMachines(scenario_.GetMachines({"controller-a", "controller-b"}));
    ASSERT_EQ(rebuild_operator_.RunRebuild(other_nodes_).status(), absl::OkStatus());
    Scenario::StartStoppedMachines(lost_machines);
    server_.GetMachine().Restart();
    ASSERT_TRUE(WaitForPromotion());
    EXPECT_EQ(ReadText(), "old");
  });
}

TEST_P(DiscardedCommitTest, IsNotShownAsAbsentWhileThreeDisksHaveTheCut) {
  RunTest([&] {
    Scenario::CutPower(scenario_.GetMachines({"controller-a", "controller-b"}));
    server_.GetMachine().Restart();
    EXPECT_FALSE(WaitForPromotion());
    EXPECT_THAT(scenario_.GetOperator().FetchServerStatus(server_.GetMachine()).value().recovery_wait_reason(),
                HasSubstr("fewer than four disks"));
    if (GetParam() % 2 == 0) {
      scenario_.GetOperator().DeclareLost(holders_);
    } else {
      holders_.front()->Restart();
    }
    ASSERT_TRUE(WaitForPromotion());
    EXPECT_EQ(ReadText(), "old");
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, DiscardedCommitTest, testing::Range<uint64_t>(1, 5));

TEST_P(RebuildTest, KeepsTheEngineNameFromTheFirstCommitOn) {
  configuration.storage.registration_check_period = 1h;
  Scenario scenario(1, configuration);
  RebuildOperator rebuild_operator(scenario);
  scenario.GetSimulator().RunFiber([&](Environment&) {
    scenario.GetOperator().RequireCommit();
    rebuild_operator.DestroyEtcd();
    EXPECT_EQ(rebuild_operator.RunRebuild({}).value().volume.engine_name(), configuration.volume.engine_name);
  });
}

// The two segments are on different nodes. Those of the second run on empty disks.
class EmptyDisksTest : public testing::Test {
 protected:
  static ClusterConfiguration CreateConfiguration() {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.node_counts = {4, 4, 4};
    configuration.controller.initial_segment_count = 2;
    configuration.server_count = 0;
    return configuration;
  }

  // `script` starts with every machine down.
  void RunTest(const std::function<void()>& script) {
    scenario_.GetSimulator().RunFiber([&](Environment&) {
      ASSERT_TRUE(WaitUntil([&] { return server_.IsPromoted(); }, 20s));
      scenario_.GetOperator().RequireRedundancy();
      Sleep(1s);
      const metadata::VolumeView view = scenario_.ReadVolume();
      Scenario::CutPower(scenario_.GetMachines());
      server_.GetMachine().CutPower();
      for (const pb::Copy& voter : view.memberships.at(1).voters()) {
        ASSERT_EQ(metadata::ListMemberNodes(view.memberships.at(0)).count(voter.node()), 0);
        Machine& node = *empty_nodes_.emplace_back(&scenario_.GetMachine(voter.node()));
        disks_.push_back(node.GetDisk().TakeSnapshot());
        node.GetDisk().Wipe();
      }
      script();
    });
  }

  void ExpectRebuildWithOwnDisks() {
    Scenario::CutPower(empty_nodes_);
    for (size_t index = 0; index < disks_.size(); ++index)
      empty_nodes_[index]->GetDisk().RestoreSnapshot(disks_[index]);
    Scenario::StartStoppedMachines(scenario_.GetNodes());
    EXPECT_EQ(rebuild_operator_.RunRebuild({}).status(), absl::OkStatus());
    EXPECT_EQ(scenario_.GetSimulator().GetProbeCount("rebuild.empty_segment"), 0);
  }

  void ExpectNoNewVolume() {
    Scenario::StartStoppedMachines(scenario_.GetControllers());
    Sleep(3 * scenario_.GetConfiguration().controller.creation_timeout);
    EXPECT_FALSE(scenario_.ReadVolume().volume);
    EXPECT_THAT(scenario_.ReadVolume().memberships, testing::IsEmpty());
  }

  Scenario scenario_{1, CreateConfiguration()};
  RebuildOperator rebuild_operator_{scenario_};
  PageEngine server_{scenario_, "server", "a"};
  Machines empty_nodes_;
  std::vector<SimulatedDisk::Snapshot> disks_;
};

TEST_F(EmptyDisksTest, ThatHaveRegisteredDoNotMakeTheirSegmentEmpty) {
  RunTest([&] {
    Scenario::StartStoppedMachines(scenario_.GetNodes());
    Sleep(3s);
    Scenario::CutPower(scenario_.GetNodes());
    rebuild_operator_.DestroyEtcd();
    Scenario::StartStoppedMachines(scenario_.GetNodes());
    EXPECT_THAT(GetMessage(rebuild_operator_.RunRebuild({}).status()),
                testing::AllOf(HasSubstr("a copy of segment 1"), HasSubstr(empty_nodes_.front()->name)));
    ExpectRebuildWithOwnDisks();
  });
}

TEST_F(EmptyDisksTest, GetNoNewVolumeWhileAnotherNodeAwaitsTheRebuild) {
  RunTest([&] {
    rebuild_operator_.DestroyEtcd();
    Scenario::StartStoppedMachines(scenario_.GetNodes());
    ExpectNoNewVolume();
    ExpectRebuildWithOwnDisks();
  });
}

TEST_F(EmptyDisksTest, GetNoNewVolumeAfterARefusedRebuild) {
  RunTest([&] {
    rebuild_operator_.DestroyEtcd();
    Scenario::StartStoppedMachines(empty_nodes_);
    EXPECT_THAT(GetMessage(rebuild_operator_.RunRebuild({}).status()), HasSubstr("do not answer"));
    ExpectNoNewVolume();
    ExpectRebuildWithOwnDisks();
  });
}

// The controller ends between creating a segment and announcing it. Through the log segment, the writer commits to it.
TEST_P(RebuildTest, RecreatesASegmentThatNoNodeHasHeardOf) {
  configuration.server_count = 0;
  Scenario scenario(1, configuration);
  RebuildOperator rebuild_operator(scenario);
  PageEngine server(scenario, "server", "a");
  scenario.GetSimulator().RunFiber([&](Environment&) {
    ASSERT_TRUE(WaitUntil([&] { return server.IsPromoted(); }, 10s));
    Sleep(2s);
    SimulatedKeyValueStore& store = scenario.GetSimulator().GetKeyValueStore();
    const auto segment = static_cast<SegmentId>(scenario.ReadVolume().memberships.size());
    for (const Machine* node : scenario.GetNodes()) store.BlockHost(*node);
    store.SetWriteObserver([&](const metadata::KeyValueTransaction&) {
      if (scenario.ReadVolume().memberships.size() > segment) Scenario::CutPower(scenario.GetControllers());
    });
    server.UseVolume([&](volume::Volume& volume) {
      volume.RequestSegments(segment + 1);
      WaitUntil([&] { return volume.GetSegmentCount() > segment; }, 10s, 1ms);
    });
    store.SetWriteObserver(nullptr);
    if (GetParam() > 0) {
      // Without the mirrored segment count, only the log segment shows the new segment.
      rebuild_operator.StopMirror();
      RedoTransaction transaction;
      PageEngine::AddPage({segment, 1}, "committed", transaction);
      ASSERT_EQ(server.Commit(transaction, 5s), absl::OkStatus());
      for (Machine* node : scenario.GetNodes()) node->GetDisk().RemoveFile("mirrored_records").IgnoreError();
    } else {
      Sleep(1s);
    }
    server.GetMachine().CutPower();
    rebuild_operator.DestroyEtcd();
    for (const Machine* node : scenario.GetNodes()) store.UnblockHost(*node);
    ASSERT_EQ(rebuild_operator.RunRebuild({}).status(), absl::OkStatus());
    EXPECT_GT(scenario.GetSimulator().GetProbeCount("rebuild.empty_segment"), 0);
    server.GetMachine().Restart();
    Sleep(1ms);
    ASSERT_TRUE(WaitUntil([&] { return server.IsPromoted(); }, 10s));
    server.UseVolume([&](volume::Volume& volume) {
      Page page{};
      ASSERT_EQ(volume.ReadPage({segment, 1}, volume.GetDurableLsn(), page, GetTime() + 10s), absl::OkStatus());
      EXPECT_EQ(std::string_view(page.payload.data() + kSlotArrayOffset).starts_with("committed"), GetParam() > 0);
    });
  });
}

INSTANTIATE_TEST_SUITE_P(LogNodesPerSite, RebuildTest, testing::Values(0, 3), testing::PrintToStringParamName());

}  // namespace
}  // namespace hexad::simulation
