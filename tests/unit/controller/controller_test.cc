#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "protocol/quorum.h"
#include "rpc/relay_format.h"
#include "unit/controller/fake_cluster.h"

namespace hexad::controller {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

template <typename Predicate>
int CountSegments(const FakeCluster& cluster, const Predicate& predicate) {
  return std::ranges::count_if(cluster.GetMemberships(), [&](const auto& entry) { return predicate(entry.second); });
}

bool HasLearner(const pb::Membership& membership) { return !membership.learners().empty(); }
bool IsJoint(const pb::Membership& membership) { return !membership.next_voters().empty(); }

int CountFullVoters(const FakeCluster& cluster, const std::string& node) {
  return CountSegments(cluster, [&](const pb::Membership& membership) {
    return std::ranges::any_of(membership.voters(),
                               [&](const pb::Copy& voter) { return voter.node() == node && !voter.log_only(); });
  });
}

void RequestSegmentCount(FakeCluster& cluster, uint32_t count) {
  pb::Lease lease;
  lease.set_requested_segment_count(count);
  ASSERT_TRUE(cluster.GetStore().UpdateLease(lease, cluster.ReadVolume().volume_revision, kNoDeadline).ok());
}

TEST(ControllerTest, CreatesBalancedVolumeAndThenLeavesItAlone) {
  FakeCluster cluster(5, 600);
  cluster.Start();
  EXPECT_TRUE(cluster.IsSettled());
  EXPECT_EQ(cluster.ReadVolume().volume->stripe_width(), 600);
  for (const std::string& node : cluster.options.storage_nodes) {
    EXPECT_EQ(cluster.CountCopies(node), 240);
  }
  cluster.RunFor(15s);
  EXPECT_EQ(cluster.GetUpdateCount(), 600);
  EXPECT_THAT(cluster.GetStore().ReadNodeRegistration("b2", kNoDeadline)->wal_position.position(),
              Ge((cluster.simulator.GetTime() - 2s) / 1ms));
}

TEST(ControllerTest, CreatesVolumeWithoutMissingNodeAfterTimeout) {
  FakeCluster cluster(3, 4);
  cluster.options.storage_nodes.emplace_back("c4");
  cluster.simulator.GetKeyValueStore().BlockHost({.name = "c4"});
  cluster.Start();
  EXPECT_GE(cluster.simulator.GetTime(), cluster.options.creation_timeout);
  EXPECT_TRUE(cluster.IsSettled());
  EXPECT_EQ(cluster.RequestStatus('a').nodes().rbegin()->state(), "unregistered");
}

TEST(ControllerTest, ReportsTakeoverWhoseReplyWasLost) {
  FakeCluster cluster(2, 1);
  cluster.Start();
  const char old_site = cluster.GetActiveSite();
  const char new_site = old_site == 'a' ? 'b' : 'a';
  for (const char site : {'a', 'b', 'c'}) {
    if (site != new_site) cluster.GetController(site).Kill();
  }
  const uint64_t takeover_count = cluster.simulator.GetProbeCount("controller.takeover");
  auto& etcd = cluster.simulator.GetKeyValueStore();
  // Only the reply to the first write is lost.
  etcd.SetWriteObserver([&](const auto&) {
    etcd.GetOptions().lost_reply_probability = cluster.simulator.GetProbeCount("controller.update_unknown") == 0;
  });
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.simulator.GetProbeCount("controller.update_unknown") > 0; }, 60s));
  etcd.GetOptions().lost_reply_probability = 0;
  ASSERT_EQ(cluster.GetActiveSite(), new_site);
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.simulator.GetProbeCount("controller.takeover"), takeover_count + 1);
}

TEST(ControllerTest, FinishesInterruptedCreationAfterDisksAreLost) {
  constexpr uint32_t kSegmentCount = 100;
  for (const std::vector<std::string>& wiped_nodes : std::vector<std::vector<std::string>>{
           {"a1", "c1", "c2"}, {"a1", "a2", "b1", "c1"}, {"a1", "a2", "b1", "b2", "c1", "c2"}}) {
    SCOPED_TRACE(wiped_nodes.size());
    FakeCluster cluster(2, kSegmentCount);
    cluster.options.max_batch_size = 1;
    cluster.StartProcesses();
    ASSERT_TRUE(cluster.RunUntil([&] { return !cluster.GetMemberships().empty(); }, 60s));
    for (const char site : {'a', 'b', 'c'}) cluster.GetController(site).Kill();
    for (const std::string& name : wiped_nodes) cluster.WipeNode(name);
    cluster.RunFor(1s);
    ASSERT_LT(cluster.GetMemberships().size(), kSegmentCount);

    for (const char site : {'a', 'b', 'c'}) cluster.GetController(site).Restart();
    EXPECT_TRUE(cluster.RunUntil([&] { return cluster.ReadVolume().volume.has_value(); }, 30s));
    EXPECT_EQ(cluster.GetMemberships().size(), kSegmentCount);
    EXPECT_TRUE(cluster.IsSettled());
  }
}

TEST(ControllerTest, ReportsNothingAsCurrentThatItObservedBeforeAPause) {
  for (const Duration pause_duration : {Duration(1100ms), Duration(30s)}) {
    FakeCluster cluster(2, 4);
    cluster.Start();
    const char site = cluster.GetActiveSite();
    cluster.GetController(site).Pause();
    for (const char* name : {"a1", "b1", "c1"}) cluster.GetNode(name).machine->CutPower();
    cluster.RunFor(pause_duration);
    cluster.GetController(site).Resume();
    pb::ClusterStatus status = cluster.RequestStatus(site);
    EXPECT_NE(status.unknown_reason(), "");
    EXPECT_EQ(status.active_controller(), "");
    ASSERT_TRUE(cluster.RunUntil([&] { return !(status = cluster.RequestStatus(site)).is_stale(); }, 3s));
    EXPECT_EQ(status.unknown_reason(), "");
    EXPECT_LE(status.min_live_copies(), 3);
  }
}

TEST(ControllerTest, GrowsVolumeWithSiteDown) {
  FakeCluster cluster(2, 4);
  cluster.Start();
  cluster.CutSitePower(cluster.GetActiveSite());
  RequestSegmentCount(cluster, 9);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.GetMemberships().size() == 9; }, 5s));
  EXPECT_TRUE(cluster.IsSettled());
}

// Runs the nodes on other directories, as under a missing mount, and stops them. Their own disks are intact.
void StopOnTemporaryDisks(FakeCluster& cluster, const std::vector<std::string>& names) {
  for (const std::string& name : names) cluster.WipeNode(name);
  cluster.RunFor(1s);
  for (const std::string& name : names) {
    cluster.GetNode(name).machine->Kill();
    --cluster.GetNode(name).incarnation;
  }
  cluster.RunFor(1s);
}

TEST(ControllerTest, NewSegmentsOnStoppedNodesLoseNoCopyWhenTheirOwnDisksReturn) {
  for (const std::vector<std::string>& names : {std::vector<std::string>{"a1", "c1"}, {"c1", "c2"}}) {
    FakeCluster cluster(2, 4);
    cluster.fill_duration = 1h;
    cluster.Start();
    StopOnTemporaryDisks(cluster, names);
    RequestSegmentCount(cluster, 8);
    ASSERT_TRUE(cluster.RunUntil([&] { return cluster.GetMemberships().size() == 8; }, 5s));
    for (const std::string& name : names) cluster.GetNode(name).machine->Restart();
    EXPECT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled(); }, 5s)) << names[0];
  }
}

TEST(ControllerTest, NewSegmentsAvoidStoppedNodeWhoseDiskHoldsNoCopy) {
  FakeCluster cluster(3, 6);
  cluster.Start();
  StopOnTemporaryDisks(cluster, {"c1"});
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.CountCopies("c1") == 0; }, 5s));
  cluster.CutSitePower('c');
  cluster.RunFor(4s);
  RequestSegmentCount(cluster, 12);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.GetMemberships().size() == 12; }, 5s));
  EXPECT_EQ(cluster.CountCopies("c1"), 0);
}

TEST(ControllerTest, DiskThatDisplacedAnotherGetsNoCopyWhileOtherNodesAreFree) {
  FakeCluster cluster(5, 10);
  cluster.fill_duration = 1h;
  cluster.Start();
  cluster.WipeNode("a1");
  cluster.RunFor(1s);
  cluster.CutSitePower('c');
  cluster.RunFor(15s);
  RequestSegmentCount(cluster, 20);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.GetMemberships().size() == 20; }, 5s));
  cluster.RunFor(5s);
  for (const auto& [segment, membership] : cluster.GetMemberships()) {
    const QuorumRule rule(membership);
    EXPECT_EQ(std::ranges::count(rule.GetMembers(), cluster.GetNode("a1").incarnation, &pb::Copy::incarnation), 0)
        << membership.DebugString();
  }
}

TEST(ControllerTest, CreatesNoSegmentWhoseWriteQuorumNeedsUnprovenDisks) {
  FakeCluster cluster(2, 4);
  cluster.fill_duration = 1h;
  cluster.Start();
  for (const char* name : {"a1", "b1", "c1"}) cluster.WipeNode(name);
  cluster.RunFor(1s);
  RequestSegmentCount(cluster, 8);
  cluster.RunFor(5s);
  EXPECT_EQ(cluster.GetMemberships().size(), 4);
  --cluster.GetNode("a1").incarnation;
  cluster.GetNode("a1").machine->Restart();
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.GetMemberships().size() == 8; }, 5s));
}

TEST(ControllerTest, RepairsDeadNodeInParallelOntoDifferentNodes) {
  FakeCluster cluster(20, 100);
  cluster.fill_duration = 5s;
  cluster.Start();
  cluster.GetNode("a1").machine->Kill();
  cluster.RunFor(cluster.options.repair.replacement_delay - 1s);
  EXPECT_EQ(cluster.GetUpdateCount(), 100);

  cluster.RunFor(4s);
  const pb::ClusterStatus status = cluster.RequestStatus('b');
  EXPECT_EQ(status.min_live_copies(), 5);
  std::set<std::string> targets;
  for (const pb::ClusterStatus::Repair& repair : status.repairs()) {
    targets.insert(repair.node());
    EXPECT_THAT(repair.remaining_seconds(), AllOf(Ge(1.5), Le(4.5)));
  }
  EXPECT_EQ(targets.size(), 10);
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled() && cluster.CountCopies("a1") == 0; }, 4s));
}

TEST(ControllerTest, KeepsCopiesOfNodeThatReturnsDuringRepair) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    FakeCluster cluster(4, 8, seed);
    // Depending on a random tie in the placement, rebalancing would add a fifth learner, for a segment without a1.
    cluster.options.repair.rebalance_delay = 1h;
    cluster.fill_duration = 5s;
    cluster.Start();
    cluster.GetNode("a1").machine->Pause();
    cluster.RunFor(cluster.options.repair.stall_timeout);
    EXPECT_EQ(cluster.GetUpdateCount(), 8);
    ASSERT_TRUE(cluster.RunUntil([&] { return CountSegments(cluster, HasLearner) == 4; }, 4s));
    cluster.GetNode("a1").machine->Resume();
    ASSERT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled(); }, 2s));
    EXPECT_EQ(cluster.CountCopies("a1"), 4);
  }
}

TEST(ControllerTest, RebuildsWipedNodeAndFailedCopyWithoutSpareNode) {
  FakeCluster cluster(2, 4);
  cluster.Start();
  cluster.WipeNode("a1");
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled(); }, 3s));

  const pb::Copy failed = cluster.GetMemberships().at(2).voters(0);
  cluster.GetNode(failed.node()).failed_copies.insert(failed.id());
  ASSERT_TRUE(cluster.RunUntil([&] { return !cluster.IsSettled(); }, 1s));
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled(); }, 3s));
  EXPECT_EQ(std::ranges::count(cluster.GetMemberships().at(2).voters(), failed.id(), &pb::Copy::id), 0);
}

TEST(ControllerTest, RebuildsFailedCopyOnItsOwnNodeWithSiteDown) {
  FakeCluster cluster(2, 1);
  cluster.Start();
  cluster.CutSitePower('c');
  cluster.RunFor(10s);
  const pb::Copy failed = cluster.GetMemberships().at(0).voters(0);
  cluster.GetNode(failed.node()).failed_copies.insert(failed.id());
  cluster.RunFor(3s);
  EXPECT_TRUE(cluster.IsSettled());
  EXPECT_EQ(cluster.RequestStatus('a').min_live_copies(), 4);
}

TEST(ControllerTest, StartsNoRepairWhileSiteFailsNodeByNode) {
  FakeCluster cluster(20, 200);
  cluster.Start();
  for (const std::string& node : cluster.ListNodes('c')) {
    cluster.GetNode(node).machine->CutPower();
    cluster.RunFor(300ms);
  }
  cluster.RunFor(cluster.options.repair.site_outage_delay);
  EXPECT_EQ(cluster.GetUpdateCount(), 200);
}

TEST(ControllerTest, RepairsSegmentWithFourCopiesOnceFailuresStop) {
  FakeCluster cluster(4, 1);
  cluster.Start();
  const pb::Membership membership = cluster.GetMemberships().at(0);
  cluster.GetNode(membership.voters(0).node()).machine->Kill();
  cluster.GetNode(membership.voters(1).node()).machine->Kill();
  EXPECT_TRUE(
      cluster.RunUntil([&] { return CountSegments(cluster, HasLearner) == 1; }, cluster.options.node_timeout + 1s));
}

TEST(ControllerTest, PlacesCopiesOfSegmentInDifferentRelayGroups) {
  FakeCluster cluster(40, 200);
  cluster.Start();
  for (const std::string& node : cluster.options.storage_nodes) {
    EXPECT_THAT(cluster.CountCopies(node), AllOf(Ge(9), Le(11)));
  }
  cluster.CutSitePower('c');
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled(4); }, 20s));
  for (const auto& [segment, membership] : cluster.GetMemberships()) {
    std::set<std::pair<std::string, size_t>> groups;
    for (const pb::Copy& voter : membership.voters()) {
      groups.emplace(voter.site(), GetRelayGroup(voter.node()));
    }
    EXPECT_EQ(groups.size(), 10) << "segment " << segment;
  }
}

TEST(ControllerTest, CoversSiteOutageWithLogOnlyVotersUntilItReturns) {
  FakeCluster cluster(10, 100);
  cluster.Start();
  cluster.CutSitePower('c');
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled(4); }, 9s));
  EXPECT_EQ(cluster.GetUpdateCount(), 4 * 100);

  // A stall is waited out.
  cluster.GetNode("a1").machine->Pause();
  cluster.RunFor(20s);
  cluster.GetNode("a1").machine->Resume();
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.GetUpdateCount(), 4 * 100);

  // A dead node's copies of both kinds are replaced.
  cluster.GetNode("a2").machine->Kill();
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.CountCopies("a2") == 0 && cluster.IsSettled(4); }, 4s));

  // The site's nodes return one by one, and keep their copies.
  for (const std::string& node : cluster.ListNodes('c')) {
    cluster.GetNode(node).machine->Restart();
    cluster.RunFor(3s);
  }
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled(); }, 5s));
  for (const std::string& node : cluster.ListNodes('c')) {
    EXPECT_EQ(cluster.CountCopies(node), 20);
  }
}

TEST(ControllerTest, ExtraVotersCanBeFullCopies) {
  FakeCluster cluster(4, 8);
  cluster.options.repair.extra_voters_per_site = 1;
  cluster.options.repair.extra_voters_are_log_only = false;
  cluster.Start();
  cluster.CutSitePower('c');
  const auto has_eight_voters = [](const pb::Membership& membership) { return membership.voters_size() == 8; };
  ASSERT_TRUE(cluster.RunUntil([&] { return CountSegments(cluster, has_eight_voters) == 8; }, 12s));
  EXPECT_EQ(CountFullVoters(cluster, "a1"), 6);
  cluster.RestartSite('c');
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled(); }, 15s));
}

class SitePlusNodeTest : public testing::TestWithParam<int> {};

TEST_P(SitePlusNodeTest, RestoresFourthCopyWithinSeconds) {
  FakeCluster cluster(GetParam(), 12);
  cluster.Start();
  cluster.CutSitePower('c');
  cluster.RunFor(15s);
  cluster.GetNode("b1").machine->Kill();
  cluster.RunFor(600ms);
  const pb::ClusterStatus status = cluster.RequestStatus('a');
  EXPECT_EQ(status.min_live_copies(), 3);
  EXPECT_THAT(status.blocking_nodes(), testing::Contains("b1"));
  EXPECT_TRUE(cluster.RunUntil([&] { return CountFullVoters(cluster, "b1") == 0; }, cluster.fill_duration + 1500ms));
  EXPECT_EQ(cluster.simulator.GetProbeCount("controller.log_only_completes_removal") > 0, GetParam() == 4);

  // The repair leaves a node free for the next one.
  if (GetParam() > 3) {
    cluster.RunFor(2s);
    cluster.GetNode("b2").machine->Kill();
    EXPECT_TRUE(cluster.RunUntil([&] { return CountFullVoters(cluster, "b2") == 0; }, 4s));
  }
}

INSTANTIATE_TEST_SUITE_P(NodesPerSite, SitePlusNodeTest, testing::Values(3, 4, 5));

TEST(ControllerTest, RebuildsSiteThatReturnsEmpty) {
  FakeCluster cluster(4, 16);
  cluster.Start();
  cluster.CutSitePower('b');
  cluster.RunFor(60s);
  EXPECT_TRUE(cluster.IsSettled(4));
  for (const std::string& node : cluster.ListNodes('b')) {
    cluster.WipeNode(node);
  }
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled(); }, 15s));
}

TEST(ControllerTest, SuccessorResumesJointMembership) {
  FakeCluster cluster(4, 8);
  cluster.simulator.GetKeyValueStore().GetOptions().latency = {5ms, 10ms};
  cluster.Start();
  cluster.WipeNode("a1");
  ASSERT_TRUE(cluster.RunUntil([&] { return CountSegments(cluster, IsJoint) > 0; }, 5s));
  const char site = cluster.GetActiveSite();
  cluster.GetController(site).Kill();
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled(); }, 4s));
  EXPECT_NE(cluster.GetActiveSite(), site);
  EXPECT_EQ(cluster.GetUpdateCount(), 8 + 3 * 4);
}

TEST(ControllerTest, ControllerCutOffFromNodesYieldsAndChangesNothing) {
  FakeCluster cluster(4, 8);
  cluster.Start();
  const char site = cluster.GetActiveSite();
  for (const std::string& node : cluster.options.storage_nodes) {
    if (node[0] != site) {
      cluster.simulator.GetNetwork().BlockLink(cluster.GetController(site), *cluster.GetNode(node).machine);
    }
  }
  cluster.RunFor(60s);
  EXPECT_NE(cluster.GetActiveSite(), site);
  EXPECT_EQ(cluster.GetUpdateCount(), 8);
}

TEST(ControllerTest, ControllerWithoutReadQuorumsIsReplacedOnce) {
  FakeCluster cluster(4, 8);
  cluster.Start();
  const char site = cluster.GetActiveSite();
  // One node of each site answers, so it sees every site as up.
  for (const std::string& node : cluster.options.storage_nodes) {
    if (node[1] != '4')
      cluster.simulator.GetNetwork().BlockLink(cluster.GetController(site), *cluster.GetNode(node).machine);
  }
  cluster.GetNode("a1").machine->Kill();
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.CountCopies("a1") == 0 && cluster.IsSettled(); }, 20s));
  const char successor_site = cluster.GetActiveSite();
  EXPECT_NE(successor_site, site);
  EXPECT_FALSE(cluster.RunUntil([&] { return cluster.GetActiveSite() != successor_site; }, 60s));
}

TEST(ControllerTest, DISABLED_ControllerOfThirdSiteRepairsIfTwoSitesAreDisconnected) {
  FakeCluster cluster(4, 8);
  cluster.Start();
  const char site = cluster.GetActiveSite();
  const char other_site = site == 'a' ? 'b' : 'a';
  for (const auto& [source, destination] : {std::pair(site, other_site), std::pair(other_site, site)}) {
    for (const std::string& node : cluster.ListNodes(destination)) {
      cluster.simulator.GetNetwork().BlockLink(cluster.GetController(source), *cluster.GetNode(node).machine);
    }
  }
  const std::string failed_node = cluster.ListNodes(other_site).front();
  cluster.GetNode(failed_node).machine->Kill();
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.CountCopies(failed_node) == 0 && cluster.IsSettled(); }, 60s))
      << "no repair while two sites are disconnected";
}

TEST(ControllerTest, NodeFailuresThatEveryControllerSeesCauseNoTakeover) {
  FakeCluster cluster(4, 8);
  cluster.Start();
  const char site = cluster.GetActiveSite();
  const auto has_successor = [&] { return cluster.GetActiveSite() != site; };
  for (const std::string& node : cluster.options.storage_nodes) {
    cluster.GetNode(node).machine->Pause();
    EXPECT_FALSE(cluster.RunUntil(has_successor, 15s));
    cluster.GetNode(node).machine->Resume();
  }
  cluster.CutSitePower(site == 'a' ? 'b' : 'a');
  cluster.GetNode(cluster.ListNodes(site).front()).machine->Kill();
  EXPECT_FALSE(cluster.RunUntil(has_successor, 60s));
}

TEST(ControllerTest, RepairsIfLargeRequestsOfEveryControllerAreDropped) {
  FakeCluster cluster(4, 24);
  cluster.Start();
  cluster.RunFor(2s);
  for (const char site : {'a', 'b', 'c'}) {
    for (const std::string& node : cluster.options.storage_nodes) {
      if (node[0] == site) continue;
      cluster.simulator.GetNetwork().BlockLargePackets(cluster.GetController(site), *cluster.GetNode(node).machine,
                                                       1400);
    }
  }
  const std::string failed_node = cluster.GetActiveSite() == 'a' ? "b1" : "a1";
  cluster.GetNode(failed_node).machine->Kill();
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.CountCopies(failed_node) == 0 && cluster.IsSettled(); }, 45s));
}

TEST(ControllerTest, DrainsNodeAndRebalancesOntoNewOne) {
  FakeCluster cluster(4, 40);
  cluster.Start();
  ASSERT_TRUE(cluster.GetStore().SetNodeDraining("a1", true, kNoDeadline).ok());
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.CountCopies("a1") == 0; }, 15s));
  ASSERT_TRUE(cluster.GetStore().RemoveNode("a1", kNoDeadline).ok());

  cluster.StartNode("b5");
  cluster.RunFor(30s);
  EXPECT_TRUE(cluster.IsSettled());
  for (const char* node : {"b1", "b2", "b3", "b4", "b5"}) {
    EXPECT_THAT(cluster.CountCopies(node), AllOf(Ge(15), Le(17)));
  }
  const uint64_t update_count = cluster.GetUpdateCount();
  cluster.RunFor(20s);
  EXPECT_EQ(cluster.GetUpdateCount(), update_count);
  EXPECT_EQ(cluster.RequestStatus('a').nodes_size(), 12);
}

TEST(ControllerTest, AbandonsMoveWhoseDestinationIsDrained) {
  FakeCluster cluster(3, 1);
  cluster.Start();
  const pb::Membership original = cluster.GetMemberships().at(0);
  ASSERT_TRUE(cluster.RequestReplacement(cluster.GetActiveSite(), 0, original.voters(0).node()).ok());
  // The other copy in the site now needs the only spare node too.
  ASSERT_EQ(original.voters(1).site(), original.voters(0).site());
  ASSERT_TRUE(cluster.GetStore().SetNodeDraining(original.voters(1).node(), true, kNoDeadline).ok());
  cluster.RunFor(30s);
  EXPECT_EQ(cluster.CountCopies(original.voters(1).node()), 0);
  EXPECT_EQ(cluster.RequestStatus('a').changing_segment_count(), 0);
}

TEST(ControllerTest, ReplacesAllSixCopiesOnRequest) {
  FakeCluster cluster(3, 1);
  cluster.Start();
  const char site = cluster.GetActiveSite();
  const pb::Membership original = cluster.GetMemberships().at(0);
  EXPECT_TRUE(absl::IsUnavailable(cluster.RequestReplacement(site == 'a' ? 'b' : 'a', 0, original.voters(0).node())));
  EXPECT_TRUE(absl::IsNotFound(cluster.RequestReplacement(site, 1, "a1")));
  EXPECT_TRUE(absl::IsNotFound(cluster.RequestReplacement(site, 0, "a9")));
  for (const pb::Copy& voter : original.voters()) {
    ASSERT_TRUE(cluster.RequestReplacement(site, 0, voter.node()).ok());
    ASSERT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled(); }, 2s));
    EXPECT_EQ(cluster.CountCopies(voter.node()), 0);
  }
}

TEST(ControllerTest, RebalancingDoesNotReturnCopyToNodeThatOperatorVacated) {
  FakeCluster cluster(3, 3);
  cluster.Start();
  // The move ends within `rebalance_delay` of the nodes' start, so no other segment has restored the balance yet.
  const std::string node = cluster.GetMemberships().at(0).voters(0).node();
  ASSERT_TRUE(cluster.RequestReplacement(cluster.GetActiveSite(), 0, node).ok());
  const auto has_copy = [&] { return metadata::ListMemberNodes(cluster.GetMemberships().at(0)).contains(node); };
  ASSERT_TRUE(cluster.RunUntil([&] { return !has_copy(); }, 5s));
  cluster.GetController(cluster.GetActiveSite()).Kill();
  EXPECT_FALSE(cluster.RunUntil(has_copy, 60s));
  // Another segment's copy has restored the balance.
  EXPECT_EQ(cluster.CountCopies(node), 2);

  // A repair still uses the node.
  cluster.GetNode(cluster.GetMemberships().at(0).voters(0).node()).machine->Kill();
  EXPECT_TRUE(cluster.RunUntil(has_copy, 30s));
}

TEST(ControllerTest, RefusesReplacementWithoutSpareNode) {
  FakeCluster cluster(2, 1);
  cluster.Start();
  EXPECT_TRUE(absl::IsFailedPrecondition(cluster.RequestReplacement(cluster.GetActiveSite(), 0, "a1")));
}

// FakeCluster checks every transition. The takeover timeout is short enough for the controllers to compete.
TEST(ControllerTest, ConvergesAfterRandomFaultsWithCompetingControllers) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    FakeCluster cluster(4, 6, seed);
    cluster.options.takeover_timeout = 300ms;
    cluster.Start();
    simulation::KeyValueStoreOptions& etcd = cluster.simulator.GetKeyValueStore().GetOptions();
    etcd.lost_reply_probability = etcd.late_request_probability = 0.03;
    std::mt19937_64 random(seed);
    for (int step = 0; step < 8; ++step) {
      const std::string node = cluster.options.storage_nodes[random() % 12];
      if (random() % 2 == 0) {
        cluster.CutSitePower(node[0]);
        cluster.RunFor(random() % 12'000 * 1ms);
        cluster.RestartSite(node[0]);
      } else if (cluster.RunUntil([&] { return cluster.IsSettled() || cluster.IsSettled(4); }, 60s)) {
        cluster.WipeNode(node);
      }
      cluster.RunFor(random() % 3000 * 1ms);
    }
    EXPECT_TRUE(cluster.RunUntil([&] { return cluster.IsSettled(); }, 120s));
    EXPECT_GT(cluster.simulator.GetProbeCount("controller.update_conflict"), 0);
  }
}

}  // namespace
}  // namespace hexad::controller
