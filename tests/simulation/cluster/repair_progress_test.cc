// Repair while copies lag, and while nodes are low on space or crash repeatedly.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "simulation/cluster/scripted_scenario.h"
#include "simulation/known_issue.h"

namespace hexad::simulation {
namespace {

constexpr uint64_t kMiB = 1024 * 1024;
constexpr uint64_t kReserveBytes = 16 * kMiB;

ClusterConfiguration CreateConfiguration(size_t nodes_per_site) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(nodes_per_site);
  configuration.controller.initial_segment_count = 1;
  configuration.controller.pages_per_segment = 4096;
  configuration.storage.disk_reserve_bytes = kReserveBytes;
  return configuration;
}

bool IsVoter(Scenario& scenario, const Machine& node) {
  return std::ranges::count(scenario.ListVoterNodes(node.site), &node) > 0;
}

// The node of segment 0's first full learner, or null.
Machine* FindLearnerNode(Scenario& scenario) {
  const pb::Membership membership = scenario.ReadVolume().memberships.at(0);
  const auto learner = std::ranges::find(membership.learners(), false, &pb::Copy::log_only);
  return learner == membership.learners().end() ? nullptr : &scenario.GetMachine(learner->node());
}

void TakeSiteDown(Scenario& scenario) {
  Scenario::CutPower(scenario.ListMachinesInSite("c"));
  if (scenario.ListNodesInSite("a").size() > 3) scenario.WaitForLogOnlyVoters();
  Sleep(2s);
}

// Another program leaves `available_bytes` on a node's disk, for as long as this exists.
class SpaceShortage {
 public:
  SpaceShortage(Machine& node, uint64_t available_bytes) : options_(node.GetDisk().GetOptions()) {
    options_.foreign_bytes = options_.capacity_bytes - node.GetDisk().GetUsedBytes() - available_bytes;
  }
  SpaceShortage(const SpaceShortage&) = delete;
  SpaceShortage& operator=(const SpaceShortage&) = delete;
  ~SpaceShortage() { options_.foreign_bytes = 0; }

 private:
  DiskOptions& options_;
};

// Restarts `node` repeatedly. Returns whether `condition` holds within `crash_count` crashes.
bool CrashUntil(Machine& node, Duration uptime, Duration downtime, int crash_count,
                const std::function<bool()>& condition) {
  for (; crash_count > 0 && !condition(); --crash_count) {
    node.Kill();
    Sleep(downtime);
    node.Restart();
    Sleep(uptime);
  }
  return condition();
}

// The parameter is the number of nodes in each site.
class RepairProgressTest : public testing::TestWithParam<size_t> {};

TEST_P(RepairProgressTest, NodeFailsWhileSiteCatchesUp) {
  ClusterConfiguration configuration = CreateConfiguration(GetParam());
  const bool has_log_only_voters = GetParam() > 3;
  if (!has_log_only_voters) configuration.controller.repair.replacement_delay = 20s;
  RunScenario(configuration, [&](Scenario& scenario) {
    TakeSiteDown(scenario);
    scenario.StartLaggingSite();
    Machine& node = *scenario.ListVoterNodes("a").front();
    node.Kill();
    has_log_only_voters ? scenario.ExpectUninterruptedCommits(4s, 500ms) : Sleep(4s);
    EXPECT_FALSE(IsVoter(scenario, node));
    scenario.GetOperator().RequireCommit(1s);
  });
}

TEST_P(RepairProgressTest, CopyLeavesNodeThatIsLowOnSpaceWithSiteDown) {
  for (const uint64_t available_bytes : {kReserveBytes * 3 / 4, kReserveBytes * 7 / 16}) {
    RunScenario(CreateConfiguration(GetParam()), [&](Scenario& scenario) {
      TakeSiteDown(scenario);
      Machine& node = *scenario.ListVoterNodes("a").front();
      const SpaceShortage shortage(node, available_bytes);
      EXPECT_TRUE(WaitUntil([&] { return !IsVoter(scenario, node); }, 5s));
      Sleep(500ms);
      EXPECT_EQ(scenario.GetOperator().FetchServerStatus(scenario.WaitForWriter()).value().growth_refusal(), "");
    });
  }
}

TEST_P(RepairProgressTest, CrashLoopingNodeIsReplaced) {
  // The shorter downtime is mostly between two polls.
  for (const Duration downtime : {Duration(10ms), Duration(400ms)}) {
    RunScenario(CreateConfiguration(GetParam()), [&](Scenario& scenario) {
      Machine& node = *scenario.ListVoterNodes("a").front();
      EXPECT_TRUE(CrashUntil(node, 300ms, downtime, 20, [&] { return !IsVoter(scenario, node); }));
    });
  }
}

// Returns whether a voter of site a is replaced within 30 crashes of its node, while site c is down.
bool ReplaceCrashingVoterWithSiteDown(Scenario& scenario, Duration uptime) {
  TakeSiteDown(scenario);
  Machine& node = *scenario.ListVoterNodes("a").front();
  // A new copy needs several times as long as the node stays down.
  for (Machine* other : scenario.ListNodesInSite("a")) {
    if (!IsVoter(scenario, *other)) other->GetDisk().GetOptions().sync_latency = {150ms, 150ms};
  }
  const bool is_replaced = CrashUntil(node, uptime, 400ms, 30, [&] { return !IsVoter(scenario, node); });
  for (Machine* other : scenario.GetNodes()) other->GetDisk().GetOptions().sync_latency = DiskOptions().sync_latency;
  return is_replaced;
}

TEST_P(RepairProgressTest, ReplacementOutlastsRestartsOfCrashLoopingNodeWithSiteDown) {
  RunScenario(CreateConfiguration(GetParam()),
              [](Scenario& scenario) { EXPECT_TRUE(ReplaceCrashingVoterWithSiteDown(scenario, 300ms)); });
}

// An uptime above `replacement_delay` clears the node's failures, so it is in no crash loop.
TEST(RepairTargetTest, ReplacementOutlastsRareRestartsWithSiteDown) {
  ExpectNoViolations([](uint64_t seed_count, bool has_long_uptime) {
    const ClusterConfiguration configuration = CreateConfiguration(4);
    const Duration uptime = has_long_uptime ? 2 * configuration.controller.repair.replacement_delay : 300ms;
    uint64_t violation_count = 0;
    RunScenario(
        configuration,
        [&](Scenario& scenario) { violation_count += !ReplaceCrashingVoterWithSiteDown(scenario, uptime); },
        seed_count);
    return violation_count;
  });
}

INSTANTIATE_TEST_SUITE_P(NodesPerSite, RepairProgressTest, testing::Values(3, 4, 5));

TEST(RepairTargetTest, NodeThatRestartsButNeverCatchesUpIsReplaced) {
  RunScenario(CreateConfiguration(3), [](Scenario& scenario) {
    Machine& node = *scenario.ListVoterNodes("a").front();
    scenario.SetLinksBlocked({&node}, scenario.GetNodes(), true);
    EXPECT_TRUE(CrashUntil(node, 4s, 400ms, 6, [&] { return !IsVoter(scenario, node); }));
  });
}

TEST(RepairTargetTest, LogOnlyVoterCoversStallingNodeDuringItsMove) {
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    TakeSiteDown(scenario);
    Machine& node = *scenario.ListVoterNodes("a").front();
    // The learner cannot fill, as if the segment were large.
    scenario.SetLinksBlocked(scenario.ListVoterNodes("a", true), scenario.GetNodes(), true);
    const auto stall_node = [&] {
      node.Pause();
      scenario.ExpectUninterruptedCommits(1s, 500ms);
      node.Resume();
      Sleep(500ms);
    };
    for (int count = 0; count < 30 && FindLearnerNode(scenario) == nullptr; ++count) stall_node();
    ASSERT_NE(FindLearnerNode(scenario), nullptr);
    stall_node();
    EXPECT_TRUE(IsVoter(scenario, node));
    EXPECT_EQ(scenario.ListVoterNodes("a", true).size(), 1);
  });
}

TEST(RepairTargetTest, RepeatedRollingRestartsReplaceNothing) {
  RunScenario(CreateConfiguration(3), [](Scenario& scenario) {
    const uint32_t epoch = scenario.ReadVolume().memberships.at(0).epoch();
    for (int count = 0; count < 4; ++count) {
      for (Machine* node : scenario.GetNodes()) {
        EXPECT_FALSE(CrashUntil(*node, 500ms, 300ms, 1,
                                [&] { return scenario.ReadVolume().memberships.at(0).epoch() != epoch; }));
      }
    }
  });
}

// Kills a voter of site a, and returns the node of its learner, which cannot fill until its links are unblocked.
Machine& StartBlockedRepair(Scenario& scenario) {
  const Machines nodes = scenario.ListNodesInSite("a");
  Scenario::CutPower({scenario.ListVoterNodes("a").front()});
  scenario.SetLinksBlocked(nodes, scenario.GetNodes(), true);
  HEXAD_CHECK(WaitUntil([&] { return FindLearnerNode(scenario) != nullptr; }, 10s));
  return *FindLearnerNode(scenario);
}

TEST(RepairTargetTest, LearnerLeavesNodeThatRunsLowOnSpace) {
  RunScenario(CreateConfiguration(4), [](Scenario& scenario) {
    const Machine& dead_node = *scenario.ListVoterNodes("a").front();
    Machine& learner_node = StartBlockedRepair(scenario);
    const SpaceShortage shortage(learner_node, kReserveBytes * 7 / 16);
    Sleep(500ms);
    scenario.GetSimulator().GetNetwork().UnblockAllLinks();
    EXPECT_TRUE(WaitUntil([&] { return !IsVoter(scenario, dead_node); }, 5s));
    EXPECT_FALSE(IsVoter(scenario, learner_node));
  });
}

TEST(RepairTargetTest, LearnerOnLowNodeIsCreatedOnlyWithoutWriteQuorumAndThenStays) {
  ClusterConfiguration configuration = CreateConfiguration(4);
  configuration.controller.repair.extra_voters_per_site = 0;
  RunScenario(configuration, [](Scenario& scenario) {
    std::deque<SpaceShortage> shortages;
    for (Machine* node : scenario.ListNodesInSite("a")) {
      if (!IsVoter(scenario, *node)) shortages.emplace_back(*node, kReserveBytes * 7 / 16);
    }
    const uint32_t initial_epoch = scenario.ReadVolume().memberships.at(0).epoch();
    Scenario::CutPower({scenario.ListVoterNodes("a").front()});
    Sleep(5s);
    EXPECT_EQ(scenario.ReadVolume().memberships.at(0).epoch(), initial_epoch);
    Scenario::CutPower(scenario.ListNodesInSite("c"));
    StartBlockedRepair(scenario);
    const uint32_t epoch = scenario.ReadVolume().memberships.at(0).epoch();
    Sleep(5s);
    EXPECT_EQ(scenario.ReadVolume().memberships.at(0).epoch(), epoch);
  });
}

TEST(RepairTargetTest, RepairTakesNodeOfLogOnlyVoterIfFreeNodeIsLowOnSpace) {
  RunScenario(CreateConfiguration(5), [](Scenario& scenario) {
    TakeSiteDown(scenario);
    const Machines log_only_nodes = scenario.ListVoterNodes("a", /*is_log_only=*/true);
    Machines free_nodes = scenario.ListNodesInSite("a");
    std::erase_if(free_nodes, [&](Machine* node) {
      return IsVoter(scenario, *node) || std::ranges::count(log_only_nodes, node) > 0;
    });
    const SpaceShortage shortage(*free_nodes.at(0), kReserveBytes * 5 / 16);
    Sleep(500ms);
    Machine& dead_node = *scenario.ListVoterNodes("a").front();
    dead_node.Kill();
    EXPECT_TRUE(WaitUntil([&] { return !IsVoter(scenario, dead_node); }, 5s));
    scenario.GetOperator().RequireCommit(2s);
  });
}

}  // namespace
}  // namespace hexad::simulation
