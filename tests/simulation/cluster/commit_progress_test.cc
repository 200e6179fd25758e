// Faults under which heartbeats pass and commits do not.
#include <gmock/gmock.h>

#include "simulation/cluster/scripted_scenario.h"
#include "simulation/known_issue.h"

namespace hexad::simulation {
namespace {

constexpr size_t kMaxPacketBytes = 300;

ClusterConfiguration CreateConfiguration(size_t server_count) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.server_count = server_count;
  return configuration;
}

void DropLargePacketsFromSite(Scenario& scenario, const std::string& site) {
  for (const Machine* source : scenario.ListMachinesInSite(site)) {
    for (const Machine* destination : scenario.GetMachines()) {
      if (destination->site == site) continue;
      scenario.GetSimulator().GetNetwork().BlockLargePackets(*source, *destination, kMaxPacketBytes);
    }
  }
}

void ExpectLastingRefusal(Scenario& scenario, const Machine& writer, const std::string& cause) {
  for (int sample_index = 0; sample_index < 30; ++sample_index) {
    EXPECT_THAT(scenario.GetOperator().FetchServerStatus(writer).value().write_refusal(), testing::HasSubstr(cause));
    Sleep(70ms);
  }
}

TEST(CommitProgressTest, WritesWaitBehindAnOldBacklogOfAnySize) {
  ClusterConfiguration configuration = CreateConfiguration(2);
  configuration.volume.max_undurable_bytes = size_t{1} << 30;
  configuration.volume.max_batch_bytes = 512;
  configuration.volume.max_queue_bytes = 4096;
  configuration.workload.clients_per_server = 16;
  const auto script = [](Scenario& scenario) {
    const auto limit_links = [&](uint64_t bytes_per_second) {
      for (const Machine* node : scenario.GetNodes()) {
        scenario.GetSimulator().GetNetwork().LimitBandwidth({node}, bytes_per_second);
      }
    };
    EXPECT_EQ(scenario.GetSimulator().GetProbeCount("volume.backpressure"), 0);
    limit_links(12'000);
    scenario.RunLoad(8s);
    EXPECT_GT(scenario.GetSimulator().GetProbeCount("volume.backpressure"), 0);
    scenario.GetOperator().RequireCommit();
    limit_links(0);
  };
  RunScenario(configuration, script, 2);
}

// Six clients write more redo than the nodes' links carry, with a site down.
uint64_t CountOverloadsWithoutCommit(uint64_t seed_count, bool has_short_timeout) {
  ClusterConfiguration configuration = CreateConfiguration(1);
  configuration.controller.repair.extra_voters_per_site = 0;
  configuration.volume.max_batch_bytes = 512;
  configuration.volume.max_queue_bytes = 2048;
  configuration.workload.clients_per_server = 6;
  configuration.workload.group_count = 32;
  configuration.workload.max_value_bytes = 1500;
  configuration.workload.max_think_time = 10ms;
  configuration.workload.commit_timeout = has_short_timeout ? 300ms : 10s;
  uint64_t violation_count = 0;
  const auto script = [&](Scenario& scenario) {
    const auto limit_links = [&](uint64_t bytes_per_second) {
      for (const Machine* node : scenario.GetNodes()) {
        scenario.GetSimulator().GetNetwork().LimitBandwidth({node}, bytes_per_second);
      }
    };
    const Machine& writer = scenario.WaitForWriter();
    const auto fetch_durable_lsn = [&] {
      return scenario.GetOperator().FetchServerStatus(writer).value().durable_lsn();
    };
    Scenario::CutPower(scenario.ListNodesInSite("c"));
    limit_links(12'000);
    // Writes are admitted until the oldest pending batch is 1 s old, which is twice `silence_timeout`.
    Sleep(5s);
    const uint64_t durable_lsn = fetch_durable_lsn();
    const WorkloadCounters& counters = scenario.GetCounters();
    const WorkloadCounters initial_counters = counters;
    Sleep(30s);
    EXPECT_GT(fetch_durable_lsn(), durable_lsn);
    // With about one seed in eight, a single commit still gets through.
    violation_count += 10 * (counters.acknowledged_count - initial_counters.acknowledged_count) <=
                       counters.unknown_count - initial_counters.unknown_count;
    limit_links(0);
  };
  RunScenario(configuration, script, seed_count);
  return violation_count;
}

// A known issue: see journal/bugs/overload_times_out_every_commit.md.
TEST(KnownIssueTest, DISABLED_OverloadTimesOutEveryCommit) { ExpectNoViolations(CountOverloadsWithoutCommit); }

TEST(CommitProgressTest, WriterWhoseLargePacketsAreDroppedYieldsOnceToAnotherSite) {
  // The writer's site has a replica too.
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    const Machine& writer = scenario.WaitForWriter();
    const uint32_t epoch = scenario.ReadVolume().volume->volume_epoch().epoch();
    DropLargePacketsFromSite(scenario, writer.site);
    scenario.RunLoad(200ms);
    scenario.GetOperator().RequireCommit(3s);
    EXPECT_NE(scenario.WaitForWriter().site, writer.site);
    scenario.ExpectUninterruptedCommits(3s, 1s);
    EXPECT_EQ(scenario.ReadVolume().volume->volume_epoch().epoch(), epoch + 2);
  });
}

TEST(CommitProgressTest, ReplicaWithTheSameFaultDoesNotTakeOver) {
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    const Machine& writer = scenario.WaitForWriter();
    for (Machine* server : scenario.GetServers()) {
      if (server->site != writer.site) server->Kill();
    }
    const uint32_t epoch = scenario.ReadVolume().volume->volume_epoch().epoch();
    DropLargePacketsFromSite(scenario, writer.site);
    scenario.RunLoad(2 * scenario.GetConfiguration().volume.silence_timeout);
    ExpectLastingRefusal(scenario, writer, "fewer than four reachable copies");
    Sleep(5s);
    EXPECT_EQ(scenario.ReadVolume().volume->volume_epoch().epoch(), epoch);
  });
}

TEST(CommitProgressTest, WriterWhoseAcknowledgementsDoNotCountRefusesWrites) {
  ClusterConfiguration configuration = CreateConfiguration(1);
  configuration.node_counts.fill(3);
  RunScenario(configuration, [](Scenario& scenario) {
    const Machine& writer = scenario.WaitForWriter();
    // Every node answers, under a membership that the writer cannot read (I10).
    scenario.GetSimulator().GetKeyValueStore().BlockHost(writer);
    scenario.ReplaceCopy(scenario.GetFirstVoter("b"));
    scenario.RunLoad(5 * scenario.GetConfiguration().volume.silence_timeout);
    ExpectLastingRefusal(scenario, writer, "no pending commit has completed");
    scenario.GetSimulator().GetKeyValueStore().UnblockHost(writer);
  });
}

}  // namespace
}  // namespace hexad::simulation
