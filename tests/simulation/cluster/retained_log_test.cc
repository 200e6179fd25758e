// Recoveries by a replica that has retained or prefetched log batches. See journal/directed_scenarios.md.
#include "simulation/cluster/log_segment_fixture.h"
#include "simulation/seed_range.h"

namespace hexad::simulation {
namespace {

// The parameter is the seed.
class RetainedLogTest : public LogSegmentFixture {
 protected:
  // Returns a replica that has received marker 'b', which no data copy has. The log disks are then restored to before
  // that commit, and the writer stays down.
  PageEngine& RetainLostCommit(bool may_restart) {
    PageEngine& replica = engines_.emplace_back(scenario_, "replica", "b");
    if (!may_restart) replica.ForbidRestart();
    EXPECT_TRUE(WaitUntil([&] { return replica.IsAttached(); }, 5s));
    Sleep(500ms);
    SetDistributionBlocked(ListDataNodes(), true);
    LoseCommitFromLog('b');
    replica.GetMachine().Pause();
    SetDistributionBlocked(ListDataNodes(), false);
    EXPECT_GE(replica.GetRecordCount(), 2);
    return replica;
  }

  void PromoteAfterAcceptedLoss(bool may_restart) {
    PageEngine& replica = RetainLostCommit(may_restart);
    AcceptDataLoss();
    ExpectMarker('a');
    CommitOnlyToLog('c');
    writer_ = &replica;
    replica.GetMachine().Resume();
    ASSERT_TRUE(WaitForPromotion());
    ExpectMarker('c');
    EXPECT_EQ(GetProbeCount("recovery.used_retained_batch"), 0);
    CommitOnlyToLog('d');
    ASSERT_TRUE(RestartWriter());
    ExpectMarker('d');
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RetainedLogTest, testing::Range<uint64_t>(1, 3));

TEST_P(RetainedLogTest, BatchesBeyondTheLogCopiesDoNotRaiseTheCut) {
  RunTest([&] {
    writer_ = &RetainLostCommit(/*may_restart=*/true);
    writer_->GetMachine().Resume();
    EXPECT_FALSE(WaitForPromotion(5s));
    EXPECT_GT(GetProbeCount("recovery.used_retained_batch"), 0);
    scenario_.GetOperator().AcceptDataLoss(
        scenario_.GetOperator().FetchServerStatus(writer_->GetMachine()).value().data_loss());
    ASSERT_TRUE(WaitForPromotion());
    ExpectMarker('a');
    CommitOnlyToLog('c');
    ASSERT_TRUE(RestartWriter());
    ExpectMarker('c');
  });
}

TEST_P(RetainedLogTest, VoidBatchesAreIgnored) {
  RunTest([&] { PromoteAfterAcceptedLoss(/*may_restart=*/true); });
}

TEST_P(RetainedLogTest, VoidBatchesAreIgnoredWithoutAutomaticRestart) {
  RunTest([&] { PromoteAfterAcceptedLoss(/*may_restart=*/false); });
}

// Successors that commit nothing, but distribute what they inherit, are not failed ones.
TEST_P(RetainedLogTest, IdleSuccessorsDoNotLengthenTheWriterTimeout) {
  RunTest([&] {
    PageEngine* replica = &engines_.emplace_back(scenario_, "replica", "b");
    ASSERT_TRUE(WaitUntil([&] { return replica->IsAttached(); }, 5s));
    CommitMarker('b');
    const volume::VolumeOptions& options = scenario_.GetConfiguration().volume;
    for (int failover_count = 0; failover_count < 6; ++failover_count) {
      writer_->GetMachine().CutPower();
      std::swap(writer_, replica);
      ASSERT_TRUE(WaitForPromotion(2 * options.writer_timeout + options.lease_wait)) << "failover " << failover_count;
      replica->GetMachine().Restart();
      Sleep(10ms);
      ASSERT_TRUE(WaitUntil([&] { return replica->IsAttached(); }, 5s));
      Sleep(2 * options.heartbeat_period);
    }
    ExpectMarker('b');
  });
}

ClusterConfiguration DrawRetainingConfiguration(uint64_t seed) {
  Random random(seed);
  ClusterConfiguration configuration = DrawConfiguration(random);
  configuration.node_counts.fill(2);
  configuration.log_nodes_per_site = 3;
  configuration.server_count = 3;
  configuration.volume.uses_distributors = true;
  configuration.volume.min_forwarded_log_rate = 0;
  configuration.volume.max_undistributed_bytes = size_t{64} << 20;
  configuration.volume.max_undistributed_age = 1h;
  configuration.volume.extended_silence_timeout = 1h;
  configuration.workload.commit_timeout = 10s;
  return configuration;
}

// `replica` misses the commits of the next load, or receives them by another route.
void DisturbReplica(Scenario& scenario, Machine& replica, Machine& writer) {
  switch (scenario.GetSimulator().GetRandom().DrawInteger(0, 5)) {
    case 0:
      return replica.Pause();
    case 1:
      replica.Restart();
      return;
    case 2:
      return scenario.SetLinksBlocked({&replica}, scenario.GetLogNodes(), true);
    case 3:
      return scenario.SetLinksBlocked({&replica}, {&writer}, true);
    default:
      return;
  }
}

// Ends the writer's term during a burst of commits, and sometimes its successor's recovery.
void ReplaceWriter(Scenario& scenario, Machine& writer) {
  Random& random = scenario.GetSimulator().GetRandom();
  scenario.StartBurst();
  const int64_t fault = random.DrawInteger(0, 4);
  if (fault == 4) {
    // The replicas prefetch batches that only one site's log nodes have.
    Machines nodes = scenario.GetLogNodes();
    std::erase_if(nodes, [&](const Machine* node) { return node->site == writer.site; });
    scenario.SetLinksBlocked({&writer}, nodes, true);
    Sleep(random.DrawDuration(5ms, 50ms));
  }
  if (fault == 0) writer.Kill();
  if (fault == 1) writer.Pause();
  if (fault == 2) scenario.SetWriterCutOff(writer, true);
  if (fault >= 3) writer.CutPower();
  for (Machine* server : scenario.GetServers()) {
    if (server != &writer) server->Resume();
  }
  scenario.GetSimulator().GetNetwork().UnblockAllLinks();
  if (fault == 2) scenario.SetLinksBlocked({&writer}, scenario.GetServers(), true);
  const auto get_claimant = [&] { return scenario.ReadVolume().volume->writer(); };
  if (random.DrawBoolean(0.3) && WaitUntil([&] { return get_claimant() != writer.name; }, 5s, 1ms)) {
    Sleep(random.DrawDuration(0ms, 30ms));
    scenario.GetMachine(get_claimant()).Restart();
  }
  scenario.WaitForWriter(&writer);
  if (fault == 2) scenario.SetWriterCutOff(writer, false);
  Scenario::StartStoppedMachines(scenario.GetServers());
}

// The returning copies must complete the quorums, although they lack chunks that are not resent.
void RequireDistributionToReturningSite(Scenario& scenario) {
  scenario.GetMachine("a0").Resume();
  Sleep(scenario.GetSimulator().GetRandom().DrawDuration(0ms, 100ms));
  scenario.GetMachine("b1").Kill();
  Scenario::StartStoppedMachines(scenario.GetMachines({"c0", "c1"}));
  const auto fetch_status = [&] { return scenario.GetOperator().FetchServerStatus(scenario.WaitForWriter()); };
  uint64_t commit_lsn = 0;
  scenario.GetOperator().RequireCondition([&] {
    HEXAD_ASSIGN_OR_RETURN(const pb::ServerStatus status, fetch_status());
    if (commit_lsn == 0) commit_lsn = status.complete_lsn();
    return status.distributed_lsn() >= commit_lsn ? absl::OkStatus() : absl::UnavailableError("VDL is behind");
  });
}

// VDL stands still, since a site is down and a node is stalled. The workload and the shadow log check every commit and
// read. HEXAD_RETAINED_LOG_SEEDS="FIRST COUNT" chooses the seeds.
TEST(UndistributedLogTest, SurvivesFailoversToLaggingAndRestartedReplicas) {
  uint64_t retained_count = 0;
  uint64_t prefetched_count = 0;
  for (const uint64_t seed : ListSeeds("HEXAD_RETAINED_LOG_SEEDS", 3)) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Scenario scenario(seed, DrawRetainingConfiguration(seed));
    Simulator& simulator = scenario.GetSimulator();
    simulator.RunFiber([&](Environment&) {
      scenario.WaitForWriter();
      scenario.GetOperator().RequireRedundancy();
      scenario.RunLoad(50ms);
      std::ranges::for_each(scenario.GetMachines({"c0", "c1"}), &Machine::Kill);
      scenario.RunLoad(100ms);
      Sleep(1s);
      scenario.GetMachine("a0").Pause();
      for (int failover_count = 0; failover_count < 4; ++failover_count) {
        Machine& writer = scenario.WaitForWriter();
        for (Machine* server : scenario.GetServers()) {
          if (server != &writer) DisturbReplica(scenario, *server, writer);
        }
        scenario.RunLoad(simulator.GetRandom().DrawDuration(10ms, 150ms));
        ReplaceWriter(scenario, writer);
        Sleep(simulator.GetRandom().DrawDuration(0ms, 700ms));
      }
      RequireDistributionToReturningSite(scenario);
      Scenario::StartStoppedMachines(scenario.GetMachines());
      scenario.GetOperator().RequireConvergence();
    });
    EXPECT_EQ(simulator.GetProbeCount("recovery.incomplete_log"), 0);
    EXPECT_EQ(simulator.GetProbeCount("replica.unresolved_batch_reference"), 0);
    retained_count += simulator.GetProbeCount("recovery.used_retained_batch");
    prefetched_count += simulator.GetProbeCount("replica.used_prefetched_batch");
  }
  EXPECT_GT(retained_count, 0);
  EXPECT_GT(prefetched_count, 0);
}

}  // namespace
}  // namespace hexad::simulation
