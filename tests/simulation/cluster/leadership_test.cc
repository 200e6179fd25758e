// Reads on the writer that trust no clock (I9), and how soon a successor takes over. The workload aborts the simulation
// if a read is stale.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

ClusterConfiguration CreateConfiguration() {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.server_count = 3;
  return configuration;
}

uint32_t GetEpoch(Scenario& scenario) { return scenario.ReadVolume().volume->volume_epoch().epoch(); }

uint64_t GetReadCount(Scenario& scenario, const Machine& server) {
  const Machines& servers = scenario.GetServers();
  return scenario.GetCounters().read_counts[std::ranges::find(servers, &server) - servers.begin()];
}

uint64_t GetProbeCount(Scenario& scenario, const char* name) { return scenario.GetSimulator().GetProbeCount(name); }

// Afterwards the clients only read, and every commit is durable.
void StopWrites(Scenario& scenario) {
  scenario.GetWorkload().SetWritesEnabled(false);
  Sleep(200ms);
}

// Suspends the writer with its clock stopped, and cuts it and `unfenced_nodes` off from the rest of the cluster. Has
// a successor commit, and then lets the old writer's clients read.
void ExpectNoReadOnResumedWriter(Scenario& scenario, const Machines& unfenced_nodes) {
  Machine& writer = scenario.WaitForWriter();
  StopWrites(scenario);
  Machines side = unfenced_nodes;
  side.push_back(&writer);
  writer.Suspend();
  scenario.SetIsolated(side, true);
  scenario.GetWorkload().SetWritesEnabled(true);
  scenario.WaitForWriter(&writer);
  scenario.RunLoad(50ms);
  StopWrites(scenario);

  const uint64_t read_count = GetReadCount(scenario, writer);
  writer.Resume();
  scenario.RunLoad(1s);
  // Only reads whose round had completed before the suspension may finish.
  EXPECT_LE(GetReadCount(scenario, writer) - read_count, scenario.GetConfiguration().workload.clients_per_server);
  scenario.SetIsolated(side, false);
  scenario.GetWorkload().SetWritesEnabled(true);
}

TEST(StoppedClockTest, IsolatedWriterServesNoRead) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) { ExpectNoReadOnResumedWriter(scenario, {}); });
}

TEST(StoppedClockTest, UnfencedSiteDoesNotVouchForWriter) {
  RunScenario(CreateConfiguration(),
              [](Scenario& scenario) { ExpectNoReadOnResumedWriter(scenario, scenario.GetMachines({"c0", "c1"})); });
}

TEST(StoppedClockTest, ReplacedCopiesDoNotVouchForWriter) {
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.node_counts.fill(4);
  configuration.controller.initial_segment_count = 1;
  RunScenario(configuration, [](Scenario& scenario) {
    Machine& writer = scenario.WaitForWriter();
    StopWrites(scenario);
    const pb::Membership membership = scenario.ReadVolume().memberships.at(0);
    writer.Suspend();
    scenario.SetIsolated({&writer}, true);
    // The other servers are stopped too, so the epoch stays while four voters of the old set are replaced.
    for (Machine* server : scenario.GetServers()) server->Pause();
    Machines side = {&writer};
    for (const pb::Copy& copy : membership.voters()) {
      if (copy.site() == "a") continue;
      ASSERT_TRUE(scenario.GetStore().SetNodeDraining(copy.node(), true, kNoDeadline).ok());
      side.push_back(&scenario.GetMachine(copy.node()));
    }
    const Machines old_nodes(side.begin() + 1, side.end());
    scenario.GetOperator().RequireCondition([&] {
      const auto is_empty = [&](const Machine* node) {
        return scenario.GetOperator().FetchNodeStatus(*node).value().copies().empty();
      };
      return std::ranges::all_of(old_nodes, is_empty) ? absl::OkStatus() : absl::UnavailableError("a node has copies");
    });
    scenario.SetIsolated(side, true);
    scenario.SetIsolated({&writer}, false);
    for (Machine* server : scenario.GetServers()) {
      if (server != &writer) server->Resume();
    }
    scenario.GetWorkload().SetWritesEnabled(true);
    scenario.WaitForWriter(&writer);
    scenario.RunLoad(50ms);
    StopWrites(scenario);

    // A write quorum of the set that the old writer knows is reachable, and still in its epoch.
    const uint64_t read_count = GetReadCount(scenario, writer);
    writer.Resume();
    scenario.RunLoad(1s);
    EXPECT_LE(GetReadCount(scenario, writer) - read_count, scenario.GetConfiguration().workload.clients_per_server);
    scenario.SetIsolated(side, false);
    scenario.GetWorkload().SetWritesEnabled(true);
  });
}

TEST(StoppedClockTest, RestartedReplicaDoesNotAttachToDeposedWriter) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    Machine& writer = scenario.WaitForWriter();
    StopWrites(scenario);
    const uint32_t old_epoch = GetEpoch(scenario);
    writer.Suspend();
    scenario.SetIsolated({&writer}, true);
    scenario.GetWorkload().SetWritesEnabled(true);
    scenario.WaitForWriter(&writer);

    // The test's machine plays a replica whose read of etcd preceded the failover.
    scenario.SetIsolated({&writer}, false);
    scenario.SetLinksBlocked({&writer}, scenario.GetNodes(), true);
    scenario.SetLinksBlocked(scenario.GetNodes(), {&writer}, true);
    scenario.GetSimulator().GetKeyValueStore().BlockHost(writer);
    writer.Resume();
    pb::OpenRedoStream request;
    request.set_epoch(old_epoch);
    request.set_replica("restarted");
    const auto channel = OpenStream(scenario.GetSimulator().GetTestMachine().GetEnvironment().GetNetwork(),
                                    Scenario::GetAddress(writer), request, GetTime() + 200ms);
    ASSERT_TRUE(channel.ok());
    pb::ReplicaAttachment attachment;
    EXPECT_FALSE((*channel)->ReceiveMessage(attachment, GetTime() + 2s).ok());
    scenario.GetSimulator().GetKeyValueStore().UnblockHost(writer);
  });
}

TEST(LeadershipRoundTest, IdleWriterConfirmsReadsWithoutRedoOrEtcd) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const Machine& writer = scenario.WaitForWriter();
    StopWrites(scenario);
    Sleep(1s);
    const uint64_t last_lsn = scenario.GetOperator().FetchServerStatus(writer).value().last_lsn();
    const uint64_t read_count = GetReadCount(scenario, writer);
    const uint64_t metadata_round_count = GetProbeCount(scenario, "leadership.metadata_round");
    for (Machine* node : scenario.GetNodes()) node->GetDisk().Stall(300ms);
    scenario.RunLoad(300ms);
    EXPECT_GT(GetReadCount(scenario, writer), read_count + 20);
    EXPECT_EQ(scenario.GetOperator().FetchServerStatus(writer).value().last_lsn(), last_lsn);
    EXPECT_EQ(GetProbeCount(scenario, "leadership.metadata_round"), metadata_round_count);
    scenario.GetWorkload().SetWritesEnabled(true);
  });
}

TEST(LeadershipRoundTest, ProbeAsksFourVotersAndAvoidsThoseThatFail) {
  for (const auto fault : {&Machine::Kill, &Machine::Pause}) {
    RunScenario(CreateConfiguration(), [fault](Scenario& scenario) {
      Scenario::CutPower(scenario.GetControllers());
      StopWrites(scenario);
      const uint64_t metadata_round_count = GetProbeCount(scenario, "leadership.metadata_round");
      const auto expect_four_queries = [&] {
        const uint64_t query_count = GetProbeCount(scenario, "leadership.query");
        const uint64_t round_count = GetProbeCount(scenario, "leadership.probe_round");
        scenario.RunLoad(300ms);
        const auto rounds = static_cast<double>(GetProbeCount(scenario, "leadership.probe_round") - round_count);
        EXPECT_GT(rounds, 200);
        EXPECT_NEAR((GetProbeCount(scenario, "leadership.query") - query_count) / rounds, 4, 0.2);
      };
      expect_four_queries();
      // The writer's own site answers first, so both are among the four.
      for (Machine* node : scenario.GetMachines({"a0", "a1"})) (node->*fault)();
      expect_four_queries();
      EXPECT_EQ(GetProbeCount(scenario, "leadership.metadata_round"), metadata_round_count);
      scenario.GetWorkload().SetWritesEnabled(true);
    });
  }
}

TEST(LeadershipRoundTest, FrequentProbesUseTheirOwnConnectionsAlsoAfterAReset) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const Machine& writer = scenario.WaitForWriter();
    StopWrites(scenario);
    for (int round = 0; round < 2; ++round) {
      scenario.RunLoad(1500ms);
      const uint64_t query_count = GetProbeCount(scenario, "leadership.query");
      const uint64_t own_count = GetProbeCount(scenario, "leadership.query_on_own_connection");
      scenario.RunLoad(300ms);
      EXPECT_GT(GetProbeCount(scenario, "leadership.query_on_own_connection") - own_count,
                (GetProbeCount(scenario, "leadership.query") - query_count) * 9 / 10);
      scenario.GetSimulator().GetNetwork().ResetConnections(writer);
    }
    scenario.GetWorkload().SetWritesEnabled(true);
  });
}

TEST(LeadershipRoundTest, EtcdConfirmsReadsWithThreeCopies) {
  for (const auto fault : {&Machine::Kill, &Machine::Pause}) {
    RunScenario(CreateConfiguration(), [fault](Scenario& scenario) {
      const Machine& writer = scenario.WaitForWriter();
      StopWrites(scenario);
      for (Machine* node : scenario.GetMachines({"b0", "c0", "c1"})) (node->*fault)();
      const uint64_t read_count = GetReadCount(scenario, writer);
      scenario.RunLoad(1s);
      EXPECT_GT(GetReadCount(scenario, writer), read_count + 50);
      scenario.GetWorkload().SetWritesEnabled(true);
    });
  }
}

// Returns the time from the end of the writer's process to the next claim.
Duration MeasureClaimDelay(Scenario& scenario) {
  Machine& writer = scenario.WaitForWriter();
  scenario.RunLoad(1s);
  const uint32_t epoch = GetEpoch(scenario);
  const TimePoint start_time = GetTime();
  writer.Kill();
  EXPECT_TRUE(WaitUntil([&] { return GetEpoch(scenario) > epoch; }, 10s, 1ms));
  const Duration delay = GetTime() - start_time;
  writer.Restart();
  return delay;
}

TEST(FailoverDelayTest, SuccessorOfKilledWriterWaitsForNoTimeout) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    for (int round = 0; round < 3; ++round) {
      EXPECT_LT(MeasureClaimDelay(scenario), scenario.GetConfiguration().volume.writer_timeout / 4);
    }
  });
}

// The record that a writer of an older release leaves.
TEST(FailoverDelayTest, SuccessorWaitsOutPredecessorsLeaseReads) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    scenario.WaitForWriter();
    metadata::VolumeView view = scenario.ReadVolume();
    view.volume->clear_writer_confirms_reads();
    ASSERT_TRUE(scenario.GetStore().UpdateVolume(*view.volume, view.lease, view.volume_revision, {}, kNoDeadline).ok());
    const volume::VolumeOptions& options = scenario.GetConfiguration().volume;
    EXPECT_GT(MeasureClaimDelay(scenario), options.lease_wait - options.lease_renewal_period - 10ms);
  });
}

TEST(FailoverDelayTest, ResetConnectionsCauseNoFailover) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    const Machine& writer = scenario.WaitForWriter();
    const uint32_t epoch = GetEpoch(scenario);
    for (int round = 0; round < 40; ++round) {
      // Some resets also hit the replicas' request for the writer's role.
      for (int reset_count = 0; reset_count < 10; ++reset_count) {
        scenario.GetSimulator().GetNetwork().ResetConnections(writer);
        Sleep(scenario.GetSimulator().GetRandom().DrawDuration(0ms, 2ms));
      }
      scenario.RunLoad(300ms);
    }
    EXPECT_EQ(GetEpoch(scenario), epoch);
  });
}

TEST(FailoverDelayTest, BriefPauseCausesNoFailover) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    Machine& writer = scenario.WaitForWriter();
    const uint32_t epoch = GetEpoch(scenario);
    for (int round = 0; round < 10; ++round) {
      writer.Pause();
      Sleep(scenario.GetConfiguration().volume.writer_timeout / 2);
      writer.Resume();
      scenario.RunLoad(300ms);
    }
    EXPECT_EQ(GetEpoch(scenario), epoch);
  });
}

// Requests a switchover to a replica that `disturb_successor` has affected, and requires that the writer continues.
void ExpectNoSwitchover(const std::function<void(Scenario&, Machine&)>& disturb_successor) {
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.node_counts.fill(2);
  configuration.server_count = 2;
  RunScenario(configuration, [&](Scenario& scenario) {
    const Machines& servers = scenario.GetServers();
    Machine& successor = *servers[&scenario.WaitForWriter() == servers[0] ? 1 : 0];
    const uint32_t epoch = GetEpoch(scenario);
    disturb_successor(scenario, successor);
    scenario.GetOperator().RequestSwitchover(successor);
    Sleep(3s);
    EXPECT_EQ(GetProbeCount(scenario, "volume.switchover"), 0);
    EXPECT_EQ(GetEpoch(scenario), epoch);
    EXPECT_EQ(scenario.ReadVolume().switchover.refusal().starts_with("segment "), successor.IsRunning());
    scenario.GetOperator().RequireCommit(1s);
  });
}

TEST(SwitchoverTest, WriterContinuesIfSuccessorReachesNoReadQuorum) {
  ExpectNoSwitchover([](Scenario& scenario, Machine& successor) {
    scenario.SetLinksBlocked({&successor}, scenario.GetMachines({"a0", "a1", "b0", "b1"}), true);
  });
}

TEST(SwitchoverTest, WriterContinuesIfSuccessorReachesNoWriteQuorum) {
  ExpectNoSwitchover([](Scenario& scenario, Machine& successor) {
    scenario.SetLinksBlocked({&successor}, scenario.GetMachines({"a0", "a1", "b0"}), true);
  });
}

// The successor reaches a write quorum, but the two copies that the writer cannot reach stay unverified.
TEST(SwitchoverTest, WriterContinuesIfSuccessorReachesTooFewVerifiedCopies) {
  ExpectNoSwitchover([](Scenario& scenario, Machine& successor) {
    const Machines rebooted = scenario.GetMachines({"c0", "c1"});
    scenario.SetLinksBlocked({&scenario.WaitForWriter()}, rebooted, true);
    scenario.SetLinksBlocked({&successor}, scenario.GetMachines({"a0", "a1"}), true);
    Scenario::CutPower(rebooted);
    Scenario::StartStoppedMachines(rebooted);
    Sleep(1s);
  });
}

TEST(SwitchoverTest, WriterContinuesIfSuccessorIsStopped) {
  ExpectNoSwitchover([](Scenario&, Machine& successor) { successor.Kill(); });
}

}  // namespace
}  // namespace hexad::simulation
