// The order in which the writer and the nodes learn of a membership (I10), when etcd fails in between.
#include <gtest/gtest.h>

#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

ClusterConfiguration CreateConfiguration() {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(3);
  configuration.controller.writer_refresh_timeout = 250ms;
  return configuration;
}

// The parameter is the number of membership changes of a replacement that the writer reads.
class MembershipAnnouncementTest : public testing::TestWithParam<uint32_t> {};

TEST_P(MembershipAnnouncementTest, CommitsContinueIfEtcdFailsBeforeWriterReadsChange) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    SimulatedKeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore();
    const Machine& writer = scenario.WaitForWriter();
    const auto get_epoch = [&] { return scenario.ReadVolume().memberships.at(0).epoch(); };
    const uint32_t unread_epoch = get_epoch() + 2 + GetParam();
    const std::string node = scenario.GetFirstVoter("a").node();
    Event replacement_requested;
    Spawn([&] {
      scenario.GetOperator().ReplaceCopy(0, node).IgnoreError();
      replacement_requested.Notify();
    });
    EXPECT_TRUE(WaitUntil([&] { return get_epoch() >= unread_epoch; }, 5s, 10us));
    etcd.BlockHost(writer);
    Sleep(100ms);
    etcd.GetOptions().is_available = false;
    scenario.ExpectUninterruptedCommits(5s);
    etcd.GetOptions().is_available = true;
    etcd.UnblockHost(writer);
    replacement_requested.Wait();
  });
}

INSTANTIATE_TEST_SUITE_P(ReadChangeCount, MembershipAnnouncementTest, testing::Values(0, 1, 2));

TEST(WriterWithoutEtcdTest, DoesNotHoldUpRepair) {
  RunScenario(CreateConfiguration(), [](Scenario& scenario) {
    SimulatedKeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore();
    const Machine& writer = scenario.WaitForWriter();
    etcd.BlockHost(writer);
    scenario.ReplaceCopy(scenario.GetFirstVoter("a"));
    scenario.GetOperator().RequireCommit(5s);
    etcd.UnblockHost(writer);
  });
}

// A known issue: see journal/bugs/etcd_loss_during_repair_stops_commits.md.
TEST(WriterWithoutEtcdTest, DISABLED_CommitsContinueIfEtcdFailsAfterNodesGetUnreadChange) {
  ClusterConfiguration configuration = CreateConfiguration();
  configuration.server_count = 1;
  configuration.controller.initial_segment_count = 1;
  RunScenario(configuration, [](Scenario& scenario) {
    SimulatedKeyValueStore& etcd = scenario.GetSimulator().GetKeyValueStore();
    const Machine& writer = scenario.WaitForWriter();
    etcd.BlockHost(writer);
    scenario.ReplaceCopy(scenario.GetFirstVoter("a"));
    etcd.GetOptions().is_available = false;
    const Duration failure_time = scenario.GetSimulator().GetTime();
    EXPECT_TRUE(WaitUntil([&] { return scenario.GetCounters().last_commit_start_time > failure_time; }, 5s))
        << "no commit until etcd returned";
    etcd.GetOptions().is_available = true;
    etcd.UnblockHost(writer);
  });
}

}  // namespace
}  // namespace hexad::simulation
