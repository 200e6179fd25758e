// No failover, pause or large commit costs a server its cache, and the shadow log checks every frame that is kept.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"
#include "simulation/simulated_loop.h"

namespace hexad::simulation {
namespace {

ClusterConfiguration CreateConfiguration(size_t server_count) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.server_count = server_count;
  configuration.volume.replica_backlog_bytes = size_t{64} << 20;
  configuration.workload.clients_per_server = 2;
  configuration.has_shadow_log = true;
  return configuration;
}

// A start counts too.
uint64_t CountDroppedCaches(Scenario& scenario) {
  return scenario.GetSimulator().GetProbeCount("engine.cache_discarded");
}

// Until every running server has what `writer` has now.
void WaitForReplicas(Scenario& scenario, Machine& writer) {
  ClusterOperator& cluster_operator = scenario.GetOperator();
  const uint64_t durable_lsn = cluster_operator.FetchServerStatus(writer)->durable_lsn();
  for (Machine* server : scenario.GetServers()) {
    if (!server->IsRunning() || server->IsPaused()) continue;
    cluster_operator.RequireCondition([&] {
      const absl::StatusOr<pb::ServerStatus> status = cluster_operator.FetchServerStatus(*server);
      return status.ok() && status->durable_lsn() >= durable_lsn ? absl::OkStatus() : absl::UnavailableError("it lags");
    });
  }
}

Machine& ReplaceWriter(Scenario& scenario, Machine& writer, void (Machine::* const fault)() = &Machine::Kill) {
  scenario.StartBurst();
  (writer.*fault)();
  Machine& successor = scenario.WaitForWriter(&writer);
  WaitForReplicas(scenario, successor);
  return successor;
}

// Runs `script` with the writer, and expects `expected_count` further caches to be dropped.
void ExpectDroppedCaches(const ClusterConfiguration& configuration, uint64_t expected_count,
                         const std::function<void(Scenario&, Machine&)>& script) {
  RunScenario(configuration, [&](Scenario& scenario) {
    Machine& writer = scenario.WaitForWriter();
    WaitForReplicas(scenario, writer);
    const uint64_t initial_count = CountDroppedCaches(scenario);
    script(scenario, writer);
    WaitForReplicas(scenario, scenario.WaitForWriter());
    EXPECT_EQ(CountDroppedCaches(scenario) - initial_count, expected_count);
    EXPECT_GT(scenario.GetSimulator().GetProbeCount("shadow.retained_frame"), 0);
  });
}

TEST(CacheSurvivalTest, ConsecutiveFailoversUnderLoadKeepEveryCache) {
  ExpectDroppedCaches(CreateConfiguration(5), 0, [](Scenario& scenario, Machine& writer) {
    ReplaceWriter(scenario, ReplaceWriter(scenario, writer), &Machine::CutPower);
  });
}

TEST(CacheSurvivalTest, LossOfTheWritersSiteKeepsTheOtherCaches) {
  ExpectDroppedCaches(CreateConfiguration(3), 0, [](Scenario& scenario, Machine& writer) {
    scenario.StartBurst();
    Scenario::CutPower(scenario.ListMachinesInSite(writer.site));
    scenario.WaitForWriter(&writer);
  });
}

TEST(CacheSurvivalTest, SwitchoverRestartsOnlyTheOldWritersCache) {
  ExpectDroppedCaches(CreateConfiguration(3), 1, [](Scenario& scenario, Machine& writer) {
    scenario.GetWorkload().StartBurst(400ms);
    scenario.GetOperator().RequestSwitchover(scenario.GetMachine("server-2"));
    scenario.WaitForWriter(&writer);
  });
}

TEST(CacheSurvivalTest, VoidedTailReachesNoCache) {
  // The old writer restarts.
  ExpectDroppedCaches(CreateConfiguration(3), 1, [](Scenario& scenario, Machine&) {
    const Machines holders = scenario.GetMachines({"a0", "b0"});
    scenario.CutTailHeldBy(holders);
    scenario.SetIsolated(holders, false);
  });
}

TEST(CacheSurvivalTest, ReplicaPausedForManyTimeoutsKeepsItsCache) {
  ExpectDroppedCaches(CreateConfiguration(3), 0, [](Scenario& scenario, Machine&) {
    Machine& replica = scenario.GetMachine("server-1");
    replica.Pause();
    scenario.RunLoad(100ms);
    Sleep(8 * scenario.GetConfiguration().volume.silence_timeout);
    replica.Resume();
  });
}

TEST(CacheSurvivalTest, ReplicaPausedThroughTwoFailoversKeepsItsCache) {
  ExpectDroppedCaches(CreateConfiguration(4), 0, [](Scenario& scenario, Machine& writer) {
    Machine& replica = scenario.GetMachine("server-3");
    replica.Pause();
    ReplaceWriter(scenario, ReplaceWriter(scenario, writer));
    replica.Resume();
  });
}

TEST(CacheSurvivalTest, SuccessorThatMissedAWholeEpochReadsItFromTheNodes) {
  ClusterConfiguration configuration = CreateConfiguration(3);
  configuration.storage.retained_wal_bytes = size_t{16} << 20;
  ExpectDroppedCaches(configuration, 0, [](Scenario& scenario, Machine& writer) {
    Machine& replica = scenario.GetMachine("server-2");
    replica.Pause();
    ReplaceWriter(scenario, writer).Kill();
    const uint64_t tail_count = scenario.GetSimulator().GetProbeCount("recovery.applied_tail");
    replica.Resume();
    EXPECT_EQ(&scenario.WaitForWriter(), &replica);
    EXPECT_GT(scenario.GetSimulator().GetProbeCount("recovery.applied_tail"), tail_count);
  });
}

TEST(CacheSurvivalTest, ReplicaBeyondTheBacklogDropsItsCacheAndIsTheLastChoice) {
  // The only replica outside the writer's site is the likely successor.
  ClusterConfiguration configuration = CreateConfiguration(4);
  configuration.volume.replica_backlog_bytes = size_t{256} << 10;
  ExpectDroppedCaches(configuration, 1, [](Scenario& scenario, Machine& writer) {
    Machine& replica = scenario.GetMachine("server-1");
    replica.Pause();
    Sleep(3 * scenario.GetConfiguration().volume.silence_timeout);
    const auto count_redo_bytes = [&] {
      return scenario.GetOperator().FetchServerStatus(writer)->redo_bytes_sent() / 6;
    };
    const uint64_t end_bytes = count_redo_bytes() + 3 * scenario.GetConfiguration().volume.replica_backlog_bytes;
    while (count_redo_bytes() < end_bytes) scenario.RunLoad(100ms);
    scenario.GetMachine("server-2").Kill();
    replica.Resume();
    WaitForReplicas(scenario, writer);
    ASSERT_TRUE(WaitUntil([&] { return scenario.ReadVolume().lease.likely_successor() == replica.name; }, 5s));
    EXPECT_NE(&ReplaceWriter(scenario, writer), &replica);
  });
}

TEST(CacheSurvivalTest, LikelySuccessorIsOutsideTheWritersSiteAndTakesOver) {
  ExpectDroppedCaches(CreateConfiguration(6), 0, [](Scenario& scenario, Machine& first_writer) {
    Machine* writer = &first_writer;
    for (void (Machine::* const fault)() : {&Machine::Kill, &Machine::CutPower}) {
      Sleep(1s);
      Machine& successor = scenario.GetMachine(scenario.ReadVolume().lease.likely_successor());
      EXPECT_NE(successor.site, writer->site);
      writer = &ReplaceWriter(scenario, *writer, fault);
      EXPECT_EQ(writer, &successor);
    }
    Sleep(1s);
    scenario.GetMachine(scenario.ReadVolume().lease.likely_successor()).CutPower();
    ReplaceWriter(scenario, *writer);
  });
}

// Four servers without an engine. The first is the writer, and the second is in its site.
class BacklogLimitTest : public testing::Test {
 protected:
  BacklogLimitTest() {
    configuration_.server_count = 0;
    configuration_.storage.redo_memory_bytes = size_t{64} << 20;
  }

  void RunTest(const std::function<void()>& body) {
    cluster_.emplace(1, configuration_);
    cluster_->GetSimulator().RunFiber([&](Environment&) {
      for (const char* site : {"a", "a", "b", "c"}) {
        PageEngine& engine = engines_.emplace_back(*cluster_, fmt::format("engine-{}", engines_.size()), site);
        ASSERT_TRUE(WaitUntil([&] { return engine.IsPromoted() || engine.IsAttached(); }, 20s));
      }
      body();
    });
  }

  // The contents do not compress.
  void CommitRecords(size_t record_count, size_t content_bytes) {
    RedoTransaction transaction;
    std::string contents(content_bytes, '\0');
    for (size_t index = 0; index < record_count; ++index) {
      for (char& byte : contents) byte = static_cast<char>(cluster_->GetSimulator().GetRandom().DrawIndex(256));
      PageEngine::AddPage({static_cast<SegmentId>(index % 2), static_cast<PageIndex>(1 + index % 200)}, contents,
                          transaction);
    }
    ASSERT_TRUE(engines_.front().Commit(transaction, 20s).ok());
    record_count_ += record_count;
  }

  // Only the first attachment of a replica has a gap.
  void ExpectEveryRecordDelivered() {
    for (PageEngine& engine : engines_ | std::views::drop(1)) {
      EXPECT_TRUE(WaitUntil([&] { return engine.GetRecordCount() == record_count_; }, 20s));
      EXPECT_LE(engine.GetGapCount(), 1);
    }
  }

  PageEngine* WaitForSuccessor() {
    auto successor = engines_.end();
    WaitUntil([&] { return (successor = std::ranges::find_if(engines_, &PageEngine::IsPromoted)) != engines_.end(); },
              20s);
    return successor == engines_.end() ? nullptr : &*successor;
  }

  ClusterConfiguration configuration_ = CreateSmallConfiguration();
  // Declared first, so that they outlive the simulation.
  std::deque<PageEngine> engines_;
  std::optional<SimulatedCluster> cluster_;
  size_t record_count_ = 0;
};

TEST_F(BacklogLimitTest, TransactionsOfManyTimesTheBacklogReachEveryReplica) {
  RunTest([&] {
    for (int round = 0; round < 3; ++round) {
      CommitRecords(300, 8000);
      CommitRecords(1, 100);
    }
    ExpectEveryRecordDelivered();
  });
}

TEST_F(BacklogLimitTest, LargeTransactionThatNoReplicaReceivedReachesThemThroughTheSuccessor) {
  RunTest([&] {
    Machines replicas;
    for (PageEngine& engine : engines_ | std::views::drop(1)) replicas.push_back(&engine.GetMachine());
    Machine& writer = engines_.front().GetMachine();
    cluster_->SetLinksBlocked({&writer}, replicas, true);
    CommitRecords(300, 8000);
    writer.CutPower();
    ExpectEveryRecordDelivered();
  });
}

TEST_F(BacklogLimitTest, ReplicaThatLagsFarIsTheLastChoice) {
  RunTest([&] {
    PageEngine& lagging = engines_[1];
    Machines servers;
    for (PageEngine& engine : engines_) servers.push_back(&engine.GetMachine());
    cluster_->SetLinksBlocked(servers, {&lagging.GetMachine()}, true);
    CommitRecords(140'000, 1);
    ASSERT_TRUE(WaitUntil([&] { return engines_[2].GetRecordCount() == record_count_; }, 20s));
    // The others cannot claim the volume before the lagging replica has seen the lease lapse.
    engines_[3].GetMachine().Kill();
    engines_[2].GetMachine().Pause();
    engines_[0].GetMachine().CutPower();
    ASSERT_TRUE(WaitUntil([&] { return cluster_->GetSimulator().GetProbeCount("election.last_choice") > 0; }, 20s));
    engines_[2].GetMachine().Resume();
    EXPECT_EQ(WaitForSuccessor(), &engines_[2]);
  });
}

TEST_F(BacklogLimitTest, PromotionThatOccupiesItsLoopForManyLeasesKeepsTheWriter) {
  RunTest([&] {
    const Duration duration = 10 * configuration_.volume.lease_wait;
    Scheduler& scheduler = cluster_->GetSimulator().GetScheduler();
    for (PageEngine& engine : engines_) {
      engine.SetPromotionHook([&] {
        auto& loop = dynamic_cast<SimulatedLoop&>(*EventLoop::GetCurrent());
        loop.SetSuspended(true);
        scheduler.ScheduleAfter(duration, [&loop] { loop.SetSuspended(false); });
        Yield();
      });
    }
    const Epoch epoch = cluster_->ReadVolume().volume->volume_epoch().epoch();
    engines_.front().GetMachine().Kill();
    ASSERT_NE(WaitForSuccessor(), nullptr);
    EXPECT_EQ(cluster_->ReadVolume().volume->volume_epoch().epoch(), epoch + 2);
  });
}

TEST_F(BacklogLimitTest, CrashLoopIsSlowedUntilATermLasts) {
  RunTest([&] {
    const Duration lease_wait = configuration_.volume.lease_wait;
    const auto measure_failover = [&] {
      const TimePoint start_time = GetTime();
      WaitForSuccessor()->GetMachine().Restart();
      Sleep(1ms);
      EXPECT_NE(WaitForSuccessor(), nullptr);
      return GetTime() - start_time;
    };
    for (int term_count = 1; term_count <= 256; ++term_count) ASSERT_LT(measure_failover(), 4 * lease_wait);
    for (int excess_count = 1; excess_count <= 12; ++excess_count) {
      EXPECT_GT(measure_failover(), excess_count * lease_wait / 2 - configuration_.volume.lease_renewal_period);
    }
    Sleep(301 * lease_wait);
    EXPECT_LT(measure_failover(), lease_wait);
  });
}

}  // namespace
}  // namespace hexad::simulation
