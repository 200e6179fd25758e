// The log segment's membership, and how data segments are treated while it is in use.
#include "protocol/log_segment.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "unit/controller/fake_cluster.h"

namespace hexad::controller {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LogSegmentTest : public testing::Test {
 protected:
  void StartCluster(int log_nodes_per_site, bool uses_log_segment = true) {
    cluster_.AddLogNodes(log_nodes_per_site);
    cluster_.Start();
    OpenNextEpoch(uses_log_segment);
    cluster_.RunFor(cluster_.options.repair.site_return_delay);
  }

  void OpenNextEpoch(bool uses_log_segment) {
    cluster_.ClaimEpoch();
    cluster_.OpenEpoch(uses_log_segment);
    cluster_.RunFor(1s);
  }

  const pb::Copy* FindLogVoter(const std::string& node) {
    const auto& voters = cluster_.GetLogMembership().voters();
    const auto voter = std::ranges::find(voters, node, &pb::Copy::node);
    return voter == voters.end() ? nullptr : &*voter;
  }

  // Until all nine voters are intact and running, and no change is in progress.
  bool WaitForLogVoters(Duration timeout) {
    const pb::Membership& membership = cluster_.GetLogMembership();
    const auto is_intact = [&](const pb::Copy& voter) {
      const FakeCluster::Node& node = cluster_.GetNode(voter.node());
      return node.machine->IsRunning() && node.incarnation == voter.incarnation() &&
             !node.failed_copies.contains(voter.id());
    };
    return cluster_.RunUntil(
        [&] {
          return std::ranges::count_if(membership.voters(), is_intact) == 9 && membership.next_voters().empty() &&
                 membership.learners().empty();
        },
        timeout);
  }

  void SetDraining(const std::string& node, bool is_draining = true) {
    ASSERT_TRUE(cluster_.GetStore().SetNodeDraining(node, is_draining, kNoDeadline).ok());
  }

  pb::ClusterStatus RequestStatus() { return cluster_.RequestStatus('a'); }

  bool HasDataLearner() {
    return std::ranges::any_of(cluster_.GetMemberships(),
                               [](const auto& entry) { return !entry.second.learners().empty(); });
  }

  FakeCluster cluster_{4, 12};
};

TEST_F(LogSegmentTest, ExistsBeforeTheVolumeAndOutsideItsSegments) {
  cluster_.AddLogNodes(3);
  cluster_.StartProcesses();
  ASSERT_TRUE(cluster_.RunUntil([&] { return cluster_.ReadVolume().volume.has_value(); }, 10s));
  const metadata::VolumeView view = cluster_.ReadVolume();
  EXPECT_EQ(view.memberships.size(), 12);
  ASSERT_TRUE(view.log_membership);
  EXPECT_EQ(view.log_membership->voters_size(), 9);
  EXPECT_FALSE(cluster_.GetStore().ReadVolume(view.revision, kNoDeadline)->log_membership);
  EXPECT_EQ(cluster_.GetStore().ReadNodeView("b-log2", kNoDeadline)->memberships.at(0).segment(), kLogSegment);

  cluster_.RunFor(30s);
  EXPECT_EQ(cluster_.GetLogMembership().epoch(), 1);
  const pb::ClusterStatus status = RequestStatus();
  EXPECT_EQ(status.log_segment().live_voter_count(), 9);
  EXPECT_TRUE(status.log_segment().should_be_used() && !status.log_segment().is_in_use());
  EXPECT_EQ(status.log_only_copy_count(), 0);
  EXPECT_EQ(status.sites(0).node_count(), 4);
}

TEST_F(LogSegmentTest, IsCreatedOnceEachSiteHasThreeLogNodes) {
  StartCluster(2, /*uses_log_segment=*/false);
  for (const char* name : {"a-log3", "b-log3"}) cluster_.StartNode(name);
  EXPECT_FALSE(WaitForLogVoters(10s));
  EXPECT_EQ(cluster_.GetLogMembership().epoch(), 0);
  cluster_.StartNode("c-log3");
  EXPECT_TRUE(WaitForLogVoters(2s));
}

TEST_F(LogSegmentTest, DeadVoterMovesToAnotherLogNodeAfterTheDelay) {
  StartCluster(4);
  cluster_.GetNode("b-log1").machine->Kill();
  EXPECT_FALSE(WaitForLogVoters(cluster_.options.repair.replacement_delay));
  EXPECT_THAT(RequestStatus().log_segment().missing_nodes(), ElementsAre("b-log1"));
  EXPECT_TRUE(WaitForLogVoters(3s));
  EXPECT_NE(FindLogVoter("b-log4"), nullptr);
  EXPECT_EQ(cluster_.GetLogMembership().epoch(), 4) << "learner, joint, and new voters";
}

TEST_F(LogSegmentTest, DeadVoterStaysWithoutAnotherLogNode) {
  StartCluster(3);
  cluster_.GetNode("b-log1").machine->CutPower();
  cluster_.RunFor(60s);
  EXPECT_EQ(cluster_.GetLogMembership().epoch(), 1);
}

TEST_F(LogSegmentTest, LostAndFailedVotersAreRebuiltOnTheirNodesWithASiteDown) {
  StartCluster(3);
  cluster_.CutSitePower('c');
  cluster_.WipeNode("a-log2");
  ASSERT_TRUE(cluster_.RunUntil([&] { return FindLogVoter("a-log2")->incarnation() == 2; }, 10s));
  const uint64_t failed_id = FindLogVoter("b-log3")->id();
  cluster_.GetNode("b-log3").failed_copies.insert(failed_id);
  ASSERT_TRUE(cluster_.RunUntil([&] { return FindLogVoter("b-log3")->id() != failed_id; }, 10s));
  cluster_.RestartSite('c');
  EXPECT_TRUE(WaitForLogVoters(5s));
}

TEST_F(LogSegmentTest, VoterMovesWithoutDelayWhileASiteIsDown) {
  StartCluster(4);
  cluster_.CutSitePower('c');
  cluster_.RunFor(5s);
  cluster_.GetNode("a-log1").machine->Kill();
  EXPECT_TRUE(cluster_.RunUntil([&] { return FindLogVoter("a-log4") != nullptr; }, 4s));
  EXPECT_THAT(RequestStatus().blocked_segments(), IsEmpty());

  for (const char* name : {"b-log1", "b-log2"}) cluster_.GetNode(name).machine->Kill();
  cluster_.RunFor(30s);
  EXPECT_THAT(RequestStatus().blocked_segments(), ElementsAre(kLogSegment));
  EXPECT_EQ(FindLogVoter("b-log4"), nullptr) << "only b-log1, b-log2 and site c may have the last commits";
}

TEST_F(LogSegmentTest, LostDisksAreReplacedWithoutAQuorumOnlyWhileItIsNotNeeded) {
  StartCluster(3);
  for (const char* name : {"a-log1", "a-log2", "b-log1", "b-log2"}) cluster_.WipeNode(name);
  EXPECT_FALSE(WaitForLogVoters(30s));
  EXPECT_EQ(RequestStatus().read_quorum_wait().segment(), kLogSegment);
  cluster_.ClaimEpoch();
  cluster_.OpenEpoch(/*uses_log_segment=*/false);
  cluster_.ClaimEpoch();
  EXPECT_FALSE(WaitForLogVoters(30s)) << "this recovery may have read the membership";
  cluster_.OpenEpoch(/*uses_log_segment=*/false);
  EXPECT_TRUE(WaitForLogVoters(2s));
}

TEST_F(LogSegmentTest, DrainWaitsForAnotherLogNode) {
  StartCluster(3);
  SetDraining("c-log1");
  cluster_.RunFor(20s);
  EXPECT_EQ(cluster_.GetLogMembership().epoch(), 1);
  cluster_.StartNode("c-log4");
  EXPECT_TRUE(cluster_.RunUntil([&] { return FindLogVoter("c-log1") == nullptr; }, 5s));
  EXPECT_TRUE(cluster_.GetStore().RemoveNode("c-log1", kNoDeadline).ok());
}

TEST_F(LogSegmentTest, IsRemovedOnceEveryVoterIsDrainedAndAnEpochOpensWithoutIt) {
  StartCluster(3);
  const std::set<std::string> names = metadata::ListMemberNodes(cluster_.GetLogMembership());
  for (const std::string& name : names) SetDraining(name);
  cluster_.RunFor(20s);
  EXPECT_EQ(cluster_.GetLogMembership().epoch(), 1);
  EXPECT_FALSE(RequestStatus().log_segment().should_be_used());
  OpenNextEpoch(/*uses_log_segment=*/false);
  EXPECT_THAT(cluster_.GetLogMembership().voters(), IsEmpty());
  EXPECT_THAT(cluster_.GetStore().ReadNodeView("a-log1", kNoDeadline)->memberships, IsEmpty());

  for (const std::string& name : names) SetDraining(name, false);
  EXPECT_TRUE(WaitForLogVoters(2s));
}

TEST_F(LogSegmentTest, NodeKeepsItsRoleUntilItIsRemoved) {
  StartCluster(3);
  pb::NodeRecord record = *cluster_.GetStore().ReadNodeRegistration("a1", kNoDeadline)->node;
  record.set_is_log_node(true);
  record.set_incarnation(2);
  EXPECT_THAT(cluster_.GetStore().RegisterNode(record, kNoDeadline).status().ToString(),
              testing::HasSubstr("registered as a data node"));
}

TEST_F(LogSegmentTest, SiteOutageAddsLogOnlyVotersOnlyWhileItIsNotInUse) {
  StartCluster(3);
  cluster_.CutSitePower('c');
  cluster_.RunFor(30s);
  EXPECT_EQ(cluster_.GetUpdateCount(), 12);
  OpenNextEpoch(/*uses_log_segment=*/false);
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.IsSettled(4); }, 10s));
  OpenNextEpoch(/*uses_log_segment=*/true);
  EXPECT_TRUE(cluster_.RunUntil([&] { return cluster_.IsSettled(); }, 10s));
}

TEST_F(LogSegmentTest, StallsInAnOutageStartNoRepairBeforeTheTimeout) {
  StartCluster(3);
  cluster_.CutSitePower('c');
  cluster_.RunFor(5s);
  for (const char* name : {"a1", "b2", "a3"}) {
    cluster_.GetNode(name).machine->Pause();
    cluster_.RunFor(10s);
    EXPECT_THAT(RequestStatus().blocked_segments(), IsEmpty());
    cluster_.GetNode(name).machine->Resume();
  }
  EXPECT_EQ(cluster_.GetUpdateCount(), 12);
  cluster_.GetNode("b4").machine->Pause();
  EXPECT_TRUE(cluster_.RunUntil([&] { return HasDataLearner(); }, 15s))
      << "the repair must start while VDL may still lag";
}

}  // namespace
}  // namespace hexad::controller
