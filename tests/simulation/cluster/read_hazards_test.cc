// Failures reported in other storage systems, recast for six copies: failover, replica reads, collection and backlog.
// docs/simulation.md lists the sources. The workload compares every read with the model.
#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>

#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

// About three times as much data as cache.
ClusterConfiguration CreateSmallCacheConfiguration() {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.engine.cache_bytes = size_t{512} << 10;
  configuration.workload = {.group_count = 40, .key_padding_bytes = 1000, .max_value_bytes = 1500};
  return configuration;
}

pb::ServerStatus FetchStatus(Scenario& scenario, const Machine& server) {
  return scenario.GetOperator().FetchServerStatus(server).value();
}

TEST(FailoverHazardTest, PausedWriterWakesWithReadsQueued) {
  RunScenario(CreateSmallConfiguration(), [](Scenario& scenario) {
    Machine& writer = scenario.WaitForWriter();
    scenario.GetWorkload().SetWritesEnabled(false);
    Sleep(100ms);
    writer.Pause();
    scenario.GetWorkload().SetWritesEnabled(true);
    scenario.WaitForWriter(&writer);
    scenario.RunLoad(50ms);
    // Nothing tells it that it is deposed, and all its clients read.
    scenario.GetWorkload().SetWritesEnabled(false);
    scenario.SetIsolated({&writer}, true);
    writer.Resume();
    const uint64_t read_count = scenario.GetCounters().read_counts[0];
    Sleep(1s);
    // Only reads that took their snapshot before the pause may finish.
    EXPECT_LE(scenario.GetCounters().read_counts[0] - read_count,
              scenario.GetConfiguration().workload.clients_per_server);
    scenario.SetIsolated({&writer}, false);
    scenario.GetWorkload().SetWritesEnabled(true);
  });
}

TEST(FailoverHazardTest, SwitchoverUnderLoadWithDelayedDemotion) {
  RunScenario(CreateSmallConfiguration(), [](Scenario& scenario) {
    for (const Duration delay : {0ms, 100ms, 450ms, 700ms}) {
      Machine& writer = scenario.WaitForWriter();
      const Machines& servers = scenario.GetServers();
      scenario.GetSimulator().GetKeyValueStore().BlockHost(writer);
      scenario.GetOperator().RequestSwitchover(*servers[&writer == servers[0] ? 1 : 0]);
      scenario.RunLoad(delay);
      scenario.GetSimulator().GetKeyValueStore().UnblockHost(writer);
      scenario.RunLoad(150ms);
      scenario.WaitForWriter(&writer);
      Sleep(1s);
      EXPECT_EQ(FetchStatus(scenario, writer).role(), pb::ServerStatus::REPLICA);
    }
  });
}

TEST(ReplicaHazardTest, FiveReplicasShowOneOrder) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.server_count = 6;
  RunScenario(configuration, [](Scenario& scenario) {
    const uint32_t epoch = scenario.ReadVolume().volume->volume_epoch().epoch();
    scenario.RunLoad(1s);
    EXPECT_GT(std::ranges::min(scenario.GetCounters().read_counts), 20);
    EXPECT_EQ(scenario.ReadVolume().volume->volume_epoch().epoch(), epoch);
  });
}

TEST(ReplicaHazardTest, PageFetchIsDelayedWhileSplitsAreApplied) {
  RunScenario(CreateSmallCacheConfiguration(), [](Scenario& scenario) {
    const Machine& replica = scenario.GetMachine("server-1");
    for (int round = 0; round < 10; ++round) {
      scenario.StartBurst();
      scenario.SetLinksBlocked(scenario.GetNodes(), {&scenario.GetMachine("server-1")}, true);
      scenario.RunLoad(40ms);
      scenario.SetLinksBlocked(scenario.GetNodes(), {&scenario.GetMachine("server-1")}, false);
      scenario.RunLoad(60ms);
    }
    EXPECT_GT(FetchStatus(scenario, replica).page_reads(), 20);
  });
}

TEST(ReplicaHazardTest, LosingHedgedReadArrivesAfterEviction) {
  RunScenario(CreateSmallCacheConfiguration(), [](Scenario& scenario) {
    scenario.RunLoad(500ms);
    for (Machine* node : scenario.GetNodes()) {
      scenario.SetLinksBlocked({node}, scenario.GetServers(), true);
      scenario.RunLoad(200ms);
      scenario.SetLinksBlocked({node}, scenario.GetServers(), false);
    }
    EXPECT_GT(scenario.GetSimulator().GetProbeCount("volume.hedged_read"), 0);
  });
}

TEST(CollectionHazardTest, ReplicaSnapshotOutlivesItsReports) {
  ClusterConfiguration configuration = CreateSmallCacheConfiguration();
  configuration.volume.max_snapshot_age = 100ms;
  configuration.storage.max_redo_age = 50ms;
  configuration.server_count = 3;
  uint64_t expired_snapshot_count = 0;
  RunScenario(
      configuration,
      [&](Scenario& scenario) {
        scenario.RunLoad(700ms);
        // The replica keeps its position and its access to storage, and hears from no writer.
        Machine& replica = scenario.GetMachine("server-2");
        scenario.SetWriterCutOff(replica, true);
        scenario.WaitForWriter().Restart();
        scenario.WaitForWriter();
        scenario.RunLoad(1s);
        expired_snapshot_count += scenario.GetCounters().expired_snapshot_count;
        scenario.SetWriterCutOff(replica, false);
      },
      2);
  EXPECT_GT(expired_snapshot_count, 0);
}

TEST(BacklogHazardTest, SlowMaterializationSlowsWritesAndNotReads) {
  ClusterConfiguration configuration = CreateSmallCacheConfiguration();
  configuration.workload.clients_per_server = 12;
  // About half a second of redo.
  configuration.storage.redo_memory_bytes = size_t{512} << 10;
  const auto script = [](Scenario& scenario) {
    scenario.RunLoad(300ms);
    for (Machine* node : scenario.GetNodes()) {
      node->GetDisk().GetOptions().access_latency = {2ms, 5ms};
    }
    for (int round = 0; round < 6; ++round) {
      const WorkloadCounters before = scenario.GetCounters();
      scenario.RunLoad(1s);
      scenario.GetOperator().CheckMemoryBounds();
      // Includes what the minimum read point holds back.
      EXPECT_LT(scenario.GetOperator().FetchNodeStatus(scenario.GetMachine("a0"))->backlog_bytes(), 4 << 20);
      EXPECT_GT(scenario.GetCounters().acknowledged_count, before.acknowledged_count);
      EXPECT_GT(scenario.GetCounters().read_counts[1], before.read_counts[1]);
    }
    EXPECT_EQ(scenario.GetSimulator().GetProbeCount("client.error_58030"), 0);
    for (Machine* node : scenario.GetNodes()) {
      node->GetDisk().GetOptions() = {};
    }
  };
  RunScenario(configuration, script, 1);
}

// The heap, without the contents of the disks.
int64_t GetProcessMemoryBytes(const Scenario& scenario) {
  int64_t bytes = mallinfo2().uordblks + mallinfo2().hblkhd;
  for (Machine* node : scenario.GetNodes()) {
    bytes -= node->GetDisk().GetUsedBytes();
  }
  return bytes;
}

TEST(BacklogHazardTest, MemoryLevelsOffWhileNodeAndSiteStall) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.workload = {.rows_per_group = 2, .max_value_bytes = 30'000, .max_large_value_bytes = 30'000};
  const auto script = [](Scenario& scenario) {
    for (Machine* node : scenario.GetMachines({"c0", "c1"})) {
      node->Pause();
      scenario.RunLoad(2s);
      const int64_t memory_bytes = GetProcessMemoryBytes(scenario);
      const uint64_t sent_bytes = scenario.GetSimulator().GetNetwork().GetSentBytes();
      scenario.RunLoad(30s);
      // A log retained for the stalled nodes would be about a sixth of the traffic.
      const int64_t log_bytes = (scenario.GetSimulator().GetNetwork().GetSentBytes() - sent_bytes) / 6;
      EXPECT_LT(GetProcessMemoryBytes(scenario) - memory_bytes, log_bytes / 3);
      scenario.GetOperator().CheckMemoryBounds();
    }
  };
  RunScenario(configuration, script, 1);
}

// The workload's own checks require that a refused transaction never appears.
TEST(BacklogHazardTest, CommitBeyondPageLimitIsRefused) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.engine.cache_bytes = size_t{300} << 10;
  configuration.workload.rows_per_group = 24;
  configuration.workload.key_padding_bytes = 1000;
  configuration.workload.scratch_tree_probability = 0.5;
  configuration.workload.may_scratch_tree_exceed_page_limit = true;
  const auto script = [](Scenario& scenario) {
    const auto count_refusals = [&] { return scenario.GetSimulator().GetProbeCount("client.error_54000"); };
    for (int round = 0; round < 300 && count_refusals() == 0; ++round) scenario.RunLoad(100ms);
    EXPECT_GT(count_refusals(), 0);
  };
  RunScenario(configuration, script);
}

TEST(BacklogHazardTest, ReturningSiteCatchesUpUnderLoad) {
  const auto script = [](Scenario& scenario) {
    const pb::Copy copy = scenario.GetFirstVoter("c");
    Scenario::CutPower(scenario.ListMachinesInSite("c"));
    scenario.RunLoad(2s);
    Scenario::StartStoppedMachines(scenario.GetMachines());
    scenario.GetWorkload().StartBurst(4s);
    Sleep(3s);
    // Without site b, every commit needs both copies in site c.
    Scenario::CutPower(scenario.GetMachines({"b0", "b1"}));
    scenario.GetOperator().RequireCommit(300ms);
    EXPECT_EQ(scenario.GetFirstVoter("c").id(), copy.id());
  };
  RunScenario(CreateSmallConfiguration(), script, 2);
}

}  // namespace
}  // namespace hexad::simulation
