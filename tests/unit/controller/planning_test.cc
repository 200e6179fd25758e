// The conditions of each step of a membership change, and placement, on hand-made node replies.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "controller/cluster_status.h"
#include "controller/learner_space.h"
#include "controller/segment_planner.h"
#include "simulation/known_issue.h"

namespace hexad::controller {
namespace {

using Names = std::vector<std::string>;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

const Names kOldSet = {"a1", "a2", "b1", "b2", "c1", "c2"};
const Names kNewSet = {"a1", "a2", "b1", "c1", "c2", "b3"};
constexpr uint32_t kMembershipEpoch = 5;

Names ListNodes(const google::protobuf::RepeatedPtrField<pb::Copy>& copies) {
  Names nodes;
  std::ranges::transform(copies, std::back_inserter(nodes), &pb::Copy::node);
  return nodes;
}

struct Reply {
  uint64_t scl = 0;
  pb::CopyState state = pb::COPY_READY;
  uint32_t membership_epoch = kMembershipEpoch;
  Epoch volume_epoch = 1;
};

// One segment, on nodes a1 to c4. Every node is down until it replies.
class PlanningTest : public testing::Test {
 protected:
  PlanningTest() {
    metadata::VolumeView view;
    for (const char* site : {"a", "b", "c"}) {
      for (int number = 1; number <= 4; ++number) {
        pb::NodeRecord& node = view.nodes.emplace_back();
        node.set_name(fmt::format("{}{}", site, number));
        node.set_site(site);
      }
    }
    ApplyView(view);
    for (const pb::NodeRecord& node : view.nodes) {
      Kill(node.name());
    }
    SetVolumeEpoch(1);
  }

  static uint64_t GetCopyId(const std::string& node) { return node[0] * 256 + node[1]; }

  void ApplyView(const metadata::VolumeView& view) { ASSERT_TRUE(state_.ApplyView(view, now_).ok()); }

  void SetVolumeEpoch(Epoch epoch) {
    metadata::VolumeView view{.volume = pb::VolumeRecord(), .volume_revision = epoch};
    view.volume->mutable_volume_epoch()->set_epoch(epoch);
    ApplyView(view);
  }

  // A name that ends in "L" is a log-only copy.
  void SetMembership(const Names& voters, const Names& next_voters, const Names& learners = {}) {
    pb::Membership membership;
    membership.set_epoch(kMembershipEpoch);
    for (const auto& [names, copies] :
         {std::pair(voters, membership.mutable_voters()), std::pair(next_voters, membership.mutable_next_voters()),
          std::pair(learners, membership.mutable_learners())}) {
      for (const std::string& name : names) {
        pb::Copy& copy = *copies->Add();
        copy.set_id(GetCopyId(name));
        copy.set_node(name.substr(0, 2));
        copy.set_site(name.substr(0, 1));
        copy.set_log_only(name.ends_with("L"));
      }
    }
    ApplyView({.memberships = {membership}});
  }

  void Report(const Names& nodes, const Reply& reply) {
    for (const std::string& node : nodes) {
      pb::NodeStatus status;
      status.set_epoch(reply.volume_epoch);
      pb::CopyStatus& copy = *status.add_copies();
      copy.set_copy_id(GetCopyId(node));
      copy.set_scl(reply.scl);
      copy.set_state(reply.state);
      copy.set_membership_epoch(reply.membership_epoch);
      state_.RecordReply(node, status, now_, now_);
    }
  }

  void ReportSpace(const std::string& node, uint64_t capacity_bytes, uint64_t available_bytes) {
    pb::NodeStatus status;
    status.set_capacity_bytes(capacity_bytes);
    status.set_available_bytes(available_bytes);
    state_.RecordReply(node, status, now_, now_);
  }

  // Repeats the node's last reply, with a reserve of 800 bytes and copies of 1000.
  void ReportLearnerSpace(const Names& nodes, int64_t space_bytes) {
    for (const std::string& node : nodes) {
      pb::NodeStatus status = state_.GetNodes().at(node).status;
      status.set_reserve_bytes(800);
      status.set_available_bytes(space_bytes + 1600);
      status.set_learner_space_bytes(space_bytes);
      for (pb::CopyStatus& copy : *status.mutable_copies()) copy.set_size_bytes(1000);
      state_.RecordReply(node, status, now_, now_);
    }
  }

  void ReportSpaceLevel(const std::string& node, pb::SpaceLevel level) {
    pb::NodeStatus status = state_.GetNodes().at(node).status;
    status.set_space_level(level);
    state_.RecordReply(node, status, now_, now_);
  }

  // Site c is down. b3 has space for a copy of 1000 bytes, but not for the learner margin too.
  void SetUpOutageWithSmallSpareNode() {
    const Names live_nodes = {"a1", "a2", "b1", "b2"};
    SetMembership(kOldSet, {});
    Report(live_nodes, {.scl = 100});
    ReportLearnerSpace(live_nodes, 5000);
    ReportLearnerSpace({"b3"}, 1000);
    now_ += options_.repair.rebalance_delay;
  }

  // With a reserve of 800 bytes, a node fetches chunks only above 200.
  void ReportExhausted(const std::string& node, uint64_t scl, uint64_t available_bytes) {
    Report({node}, {.scl = scl});
    ReportLearnerSpace({node}, static_cast<int64_t>(available_bytes) - 1600);
    ReportSpaceLevel(node, pb::SPACE_EXHAUSTED);
  }

  // Applies the next membership. Every live node installs it, and reports its new copies as ready at SCL 100.
  pb::Membership ApplyNextMembership() {
    const std::optional<pb::Membership> membership = Plan();
    if (!membership) return {};
    ApplyView({.memberships = {*membership}});
    for (const pb::Copy& copy : state_.GetSegment(0).rule.GetMembers()) {
      const Node& node = state_.GetNodes().at(copy.node());
      if (!node.IsUp()) continue;
      pb::NodeStatus status = node.status;
      if (node.FindCopy(0, copy.id()) == nullptr) {
        status.set_epoch(1);
        status.set_learner_space_bytes(status.learner_space_bytes() - 1000);
        status.clear_copies();
        pb::CopyStatus& new_copy = *status.add_copies();
        new_copy.set_copy_id(copy.id());
        new_copy.set_scl(100);
        new_copy.set_state(pb::COPY_READY);
        new_copy.set_size_bytes(1000);
      }
      status.mutable_copies(0)->set_membership_epoch(membership->epoch());
      state_.RecordReply(copy.node(), status, now_, now_);
    }
    return *membership;
  }

  // Returns the voters once no step is left.
  Names FinishChanges() {
    int step_count = 0;
    while (step_count < 20 && ApplyNextMembership().epoch() != 0) ++step_count;
    EXPECT_LT(step_count, 20);
    return ListNodes(state_.GetSegment(0).membership.voters());
  }

  // a1 and b1 are low, and a2 is dead. With 1000 bytes, a3 has space for an urgent move, but not for a repair.
  void SetUpTwoLowVotersAndDeadVoter(int64_t spare_node_bytes) {
    const Names live_nodes = {"a1", "b1", "b2", "c1", "c2"};
    SetMembership(kOldSet, {});
    Report(live_nodes, {.scl = 100});
    ReportLearnerSpace(live_nodes, 5000);
    ReportLearnerSpace({"a3"}, spare_node_bytes);
    ReportSpaceLevel("a1", pb::SPACE_LOW);
    ReportSpaceLevel("b1", pb::SPACE_LOW);
    now_ += options_.repair.stall_timeout;
  }

  void StartDrain(const std::string& node) {
    pb::NodeRecord record = state_.GetNodes().at(node).record;
    record.set_is_draining(true);
    ApplyView({.nodes = {record}});
  }

  // Advances the time by `duration`, with one status of the writer each second.
  void ReportUnreachable(const Names& nodes, Duration duration, Epoch writer_epoch = 1) {
    pb::ServerStatus writer;
    writer.set_epoch(writer_epoch);
    writer.mutable_unreachable_nodes()->Add(nodes.begin(), nodes.end());
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) state_.RecordWriterStatus(writer, now_ += 1s);
  }

  uint32_t CountUnplacedCopies(const std::string& node) {
    const pb::ClusterStatus status = BuildStorageStatus(state_, {}, now_);
    return std::ranges::find(status.nodes(), node, &pb::ClusterStatus::Node::name)->unplaced_copy_count();
  }

  void Kill(const std::string& node) { state_.RecordFailure(node, Liveness::kRefusing, now_); }

  std::optional<pb::Membership> Plan() {
    awaited_.clear();
    Placement placement(state_, options_.repair, placement_seed_, now_);
    const PlanningContext context{state_, options_, placement, awaited_, now_};
    return SegmentPlanner(context, state_.GetSegment(0)).PlanNextMembership();
  }

  Names PlanVoters() { return ListNodes(Plan().value_or(pb::Membership()).voters()); }

  ControllerOptions options_;
  ClusterState state_;
  TimePoint now_;
  AwaitedNodes awaited_;
  // It also determines the ids of new copies.
  uint64_t placement_seed_ = 1;
};

TEST_F(PlanningTest, LearnerBecomesJointOnlyOnceCaughtUp) {
  SetMembership(kOldSet, {}, {"b3"});
  Report({"a1", "a2", "b1", "c1", "c2"}, {.scl = 100});
  Report({"b3"}, {.state = pb::COPY_FILLING});
  EXPECT_FALSE(Plan());
  Report({"b3"}, {.scl = 99});
  EXPECT_FALSE(Plan());
  EXPECT_THAT(awaited_, ElementsAre(Pair("b3", ElementsAre(Pair(0, Lsn::FromValue(100))))));
  Report({"b3"}, {.scl = 100});
  const pb::Membership joint = Plan().value();
  EXPECT_EQ(ListNodes(joint.voters()), kOldSet);
  EXPECT_EQ(ListNodes(joint.next_voters()), kNewSet);
  EXPECT_THAT(joint.learners(), IsEmpty());
}

TEST_F(PlanningTest, LogOnlyVotersJoinOnlyOnceAWriterHasVerifiedACopy) {
  SetMembership(kOldSet, {});
  const Names nodes = {"a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4"};
  now_ += options_.repair.site_outage_delay;
  Report(nodes, {.scl = 100, .state = pb::COPY_UNVERIFIED});
  EXPECT_FALSE(Plan());
  Report(nodes, {.scl = 100});
  EXPECT_EQ(Plan().value().learners_size(), 4);
}

TEST_F(PlanningTest, DrainingNodeTakesOnlyUrgentRepairAndIsDrainedAgain) {
  StartDrain("b3");
  SetMembership(kOldSet, {});
  Report({"a1", "a2", "b1", "b3", "c1", "c2"}, {.scl = 100});
  now_ += options_.repair.stall_timeout;
  EXPECT_FALSE(Plan());
  EXPECT_THAT(BuildStorageStatus(state_, {}, now_).drain_wait(), testing::HasSubstr("spare node b3 is draining"));

  Kill("c1");
  Kill("c2");
  EXPECT_EQ(FinishChanges(), kNewSet);
  EXPECT_THAT(BuildStorageStatus(state_, {}, now_).drain_wait(), testing::HasSubstr("the drain of b3 waits"));

  ++placement_seed_;
  ReportLearnerSpace({"b4"}, 5000);
  EXPECT_THAT(FinishChanges(), ElementsAre("a1", "a2", "b1", "c1", "c2", "b4"));
  EXPECT_THAT(BuildStorageStatus(state_, {}, now_).drain_wait(), IsEmpty());
}

TEST_F(PlanningTest, UrgentRepairPrefersNodeThatIsNotDraining) {
  StartDrain("b3");
  SetMembership(kOldSet, {});
  Report({"a1", "a2", "b1", "b3", "b4"}, {.scl = 100});
  now_ += options_.repair.stall_timeout;
  EXPECT_THAT(ListNodes(Plan().value().learners()), ElementsAre("b4"));
  Kill("b3");
  Kill("b4");
  EXPECT_FALSE(Plan());
}

TEST_F(PlanningTest, UrgentLearnerLeavesDrainingNodeOnceAnotherNodeIsFree) {
  StartDrain("b3");
  SetMembership(kOldSet, {}, {"b3"});
  Report({"a1", "a2", "b1"}, {.scl = 100});
  Report({"b3"}, {.scl = 10});
  now_ += options_.repair.stall_timeout;
  EXPECT_FALSE(Plan());
  ReportLearnerSpace({"b4"}, 5000);
  now_ += options_.repair.site_return_delay;
  EXPECT_THAT(ListNodes(Plan().value_or(pb::Membership()).learners()), ElementsAre("b4"));
}

class StalledLearnerTest : public PlanningTest {
 protected:
  // b2 is dead, b3 has an empty learner, and b4 is free.
  StalledLearnerTest() {
    SetMembership(kOldSet, {}, {"b3"});
    Report({"a1", "a2", "b1", "c1", "c2"}, {.scl = 100});
    Report({"b3"}, {.state = pb::COPY_FILLING});
    ReportLearnerSpace({"b4"}, 5000);
  }

  // Advances the time by `duration`. Each second, b3 repeats its last reply after `update_status`.
  void RepeatLearnerReply(Duration duration, const std::function<void(pb::NodeStatus&)>& update_status = nullptr) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 1s;
      pb::NodeStatus status = state_.GetNodes().at("b3").status;
      if (update_status) update_status(status);
      state_.RecordReply("b3", status, now_, now_);
    }
  }

  Names PlanLearners() { return ListNodes(Plan().value_or(state_.GetSegment(0).membership).learners()); }
};

// Each check returns true if the learner is on b4 after a stall of ten minutes. Without its argument, nothing hinders
// that.
class StalledLearnerScenario : public StalledLearnerTest {
 public:
  bool CheckMoveWithPages(bool has_pages) {
    return CheckMove([&](pb::NodeStatus& status) { status.mutable_copies(0)->set_size_bytes(has_pages ? 100 : 0); });
  }

  // The node's transfers of other segments fail one after the other.
  bool CheckMoveWithFailingTransfers(bool has_transfers) {
    return CheckMove([&, segment = 0](pb::NodeStatus& status) mutable {
      status.clear_transfers();
      if (has_transfers) status.add_transfers()->set_segment(++segment);
    });
  }

  // Site c is down, and b4 holds the last log-only voter of site b.
  bool CheckMoveDuringSiteOutage(bool has_log_only_voter) {
    for (const char* node : {"c1", "c2"}) Kill(node);
    if (has_log_only_voter) {
      ChangeMembership(
          [](pb::Membership& membership) {
            for (const std::string node : {"a3", "a4", "b4"}) {
              pb::Copy& copy = *membership.add_voters();
              copy.set_id(GetCopyId(node));
              copy.set_node(node);
              copy.set_site(node.substr(0, 1));
              copy.set_log_only(true);
            }
          },
          {"a1", "a2", "a3", "a4", "b1", "b4"});
      ReportLearnerSpace({"b4"}, 5000);
    }
    return CheckMove();
  }

  bool CheckUrgentMoveToDrainingNode(bool is_draining) {
    for (const char* node : {"c1", "c2"}) Kill(node);
    if (is_draining) StartDrain("b4");
    return CheckMove();
  }

  // b2 is up, and its copy leaves either by `hexad copy replace` or by a drain.
  bool CheckMoveOfLiveCopy(bool is_copy_replace) {
    ChangeMembership(
        [&](pb::Membership& membership) {
          membership.add_retiring_copy_ids(GetCopyId("b2"));
          if (is_copy_replace) membership.add_vacated_nodes("b2");
        },
        kOldSet);
    if (!is_copy_replace) StartDrain("b2");
    return CheckMove();
  }

  void SetSeed(uint64_t seed) { placement_seed_ = seed; }

 private:
  void TestBody() override {}

  void ChangeMembership(const std::function<void(pb::Membership&)>& change, const Names& live_voters) {
    pb::Membership membership = state_.GetSegment(0).membership;
    membership.set_epoch(kMembershipEpoch + 1);
    change(membership);
    ApplyView({.memberships = {membership}});
    Report(live_voters, {.scl = 100, .membership_epoch = membership.epoch()});
  }

  bool CheckMove(const std::function<void(pb::NodeStatus&)>& update_status = nullptr) {
    RepeatLearnerReply(600s, update_status);
    // The learner must also stay there in the plans that follow.
    for (int count = 0; count < 4; ++count) {
      const std::optional<pb::Membership> membership = Plan();
      if (!membership) break;
      ApplyView({.memberships = {*membership}});
      if (std::ranges::count(ListNodes(membership->learners()), "b3") > 0 && has_moved_) return false;
      has_moved_ = has_moved_ || std::ranges::count(ListNodes(membership->learners()), "b4") > 0;
    }
    return has_moved_;
  }

  bool has_moved_ = false;
};

// See journal/bugs/stalled_learner_blocks_repair.md.
void ExpectStalledLearnerMoves(bool (StalledLearnerScenario::*check_move)(bool)) {
  simulation::ExpectRequirement([&](uint64_t seed, bool has_trigger) {
    StalledLearnerScenario scenario;
    scenario.SetSeed(seed);
    return (scenario.*check_move)(has_trigger);
  });
}

TEST(ProgressDeadlineTest, LearnerMovesAlthoughItHasPages) {
  ExpectStalledLearnerMoves(&StalledLearnerScenario::CheckMoveWithPages);
}

TEST(ProgressDeadlineTest, LearnerMovesAlthoughTransfersKeepStarting) {
  ExpectStalledLearnerMoves(&StalledLearnerScenario::CheckMoveWithFailingTransfers);
}

TEST(KnownIssueTest, DISABLED_LogOnlyVoterBlocksMoveOfStalledLearner) {
  ExpectStalledLearnerMoves(&StalledLearnerScenario::CheckMoveDuringSiteOutage);
}

TEST(ProgressDeadlineTest, LearnerMovesToDrainingNodeAndStaysThere) {
  ExpectStalledLearnerMoves(&StalledLearnerScenario::CheckUrgentMoveToDrainingNode);
}

TEST(ProgressDeadlineTest, LearnerMovesDuringCopyReplace) {
  ExpectStalledLearnerMoves(&StalledLearnerScenario::CheckMoveOfLiveCopy);
}

TEST_F(StalledLearnerTest, MovesAfterStallTimeoutIfAnotherNodeIsFree) {
  RepeatLearnerReply(options_.repair.stall_timeout - 1s);
  EXPECT_FALSE(Plan());
  RepeatLearnerReply(1s);
  EXPECT_THAT(PlanLearners(), ElementsAre("b4"));
  Kill("b4");
  EXPECT_FALSE(Plan());
}

TEST_F(StalledLearnerTest, StaysFor10SecondsWithLowStallTimeout) {
  options_.repair.stall_timeout = 1s;
  RepeatLearnerReply(9s);
  EXPECT_FALSE(Plan());
}

TEST_F(StalledLearnerTest, MovesDuringDrainButNotDuringRebalancing) {
  pb::Membership membership = state_.GetSegment(0).membership;
  membership.set_epoch(kMembershipEpoch + 1);
  membership.add_retiring_copy_ids(GetCopyId("b2"));
  ApplyView({.memberships = {membership}});
  Report({"a1", "a2", "b1", "b2", "c1", "c2"}, {.scl = 100, .membership_epoch = membership.epoch()});
  RepeatLearnerReply(2 * options_.repair.stall_timeout);
  EXPECT_THAT(PlanLearners(), ElementsAre("b3"));
  StartDrain("b2");
  EXPECT_THAT(PlanLearners(), ElementsAre("b4"));
}

TEST_F(StalledLearnerTest, StaysWhileATransferOfItsNodeAdvances) {
  RepeatLearnerReply(2 * options_.repair.stall_timeout, [](pb::NodeStatus& status) {
    if (status.transfers().empty()) {
      status.add_copies()->set_segment(1);
      status.add_transfers()->set_segment(1);
    }
    status.mutable_transfers(0)->set_copied_bytes(status.transfers(0).copied_bytes() + 1);
  });
  EXPECT_FALSE(Plan());
  RepeatLearnerReply(options_.repair.stall_timeout - 1s, [](pb::NodeStatus& status) { status.clear_transfers(); });
  EXPECT_FALSE(Plan());
}

TEST_F(StalledLearnerTest, MovesIfItsTransfersRepeatTheSamePages) {
  const auto toggle_transfer = [](pb::NodeStatus& status) {
    if (status.transfers().empty()) return status.add_transfers()->set_copied_bytes(100);
    status.clear_transfers();
  };
  RepeatLearnerReply(options_.repair.stall_timeout, toggle_transfer);
  EXPECT_FALSE(Plan());
  RepeatLearnerReply(1s, toggle_transfer);
  EXPECT_THAT(PlanLearners(), ElementsAre("b4"));
}

// b3 also has the learner of segment 1, and transfers that first. The replacement of b2 is due.
class QueuedLearnerTest : public StalledLearnerTest {
 protected:
  QueuedLearnerTest() {
    options_.repair.replacement_delay = options_.repair.site_return_delay = 0s;
    pb::Membership membership = state_.GetSegment(0).membership;
    membership.set_segment(1);
    ApplyView({.memberships = {membership}});
    const Names nodes = {"a1", "a2", "b1", "c1", "c2", "b3"};
    ReportLearnerSpace(nodes, 5000);
    for (const std::string& node : nodes) {
      pb::NodeStatus status = state_.GetNodes().at(node).status;
      if (node == "b3") {
        status.mutable_copies(0)->set_size_bytes(0);
        status.add_transfers()->set_segment(1);
        status.mutable_transfers(0)->set_total_bytes(1000);
      }
      *status.add_copies() = pb::CopyStatus(status.copies(0));
      status.mutable_copies(1)->set_segment(1);
      state_.RecordReply(node, status, now_, now_);
    }
  }

  void ReportFetch(const std::string& node) {
    pb::NodeStatus status = state_.GetNodes().at(node).status;
    status.add_copies()->set_fetch_progress_count(1);
    state_.RecordReply(node, status, now_, now_);
  }
};

TEST_F(QueuedLearnerTest, MovesToIdleNodeThatHasFetchedAfterNodeTimeout) {
  RepeatLearnerReply(1s);
  ReportFetch("b4");
  EXPECT_FALSE(Plan());
  RepeatLearnerReply(1s);
  EXPECT_THAT(PlanLearners(), ElementsAre("b4"));
  RepeatLearnerReply(1s, [](pb::NodeStatus& status) { status.mutable_transfers(0)->set_copied_bytes(600); });
  EXPECT_FALSE(Plan());
}

TEST_F(QueuedLearnerTest, StaysIfIdleNodeHasFetchedNothingOrHasBeenDown) {
  RepeatLearnerReply(3s);
  EXPECT_FALSE(Plan());
  Kill("b4");
  ReportFetch("b4");
  EXPECT_FALSE(Plan());
}

TEST_F(StalledLearnerTest, StaysWhileItsNodeFetchesChunks) {
  RepeatLearnerReply(2 * options_.repair.stall_timeout, [](pb::NodeStatus& status) {
    status.mutable_copies(0)->set_fetch_progress_count(status.copies(0).fetch_progress_count() + 1);
  });
  EXPECT_FALSE(Plan());
}

TEST_F(PlanningTest, FailedVoterIsDiscardedDespiteLearnerOnDrainingNode) {
  StartDrain("b3");
  SetMembership(kOldSet, {}, {"b3"});
  Report({"a1", "a2", "b1"}, {.scl = 100});
  Report({"b2"}, {.state = pb::COPY_FAILED});
  Report({"b3"}, {.scl = 10});
  EXPECT_THAT(ListNodes(Plan().value_or(pb::Membership()).learners()), ElementsAre("b3"));
}

TEST_F(PlanningTest, LogOnlyVoterIsEvictedForUrgentLearnerOnDrainingNode) {
  pb::NodeRecord record;
  record.set_name("b5");
  record.set_site("b");
  ApplyView({.nodes = {record}});
  StartDrain("b3");
  SetMembership({"a1", "a2", "b1", "b2", "c1", "c2", "b4L", "b5L"}, {}, {"b3"});
  Report({"a1", "a2", "b1", "b4", "b5"}, {.scl = 100});
  Report({"b3"}, {.scl = 10});
  now_ += options_.repair.stall_timeout;
  ASSERT_EQ(ApplyNextMembership().next_voters_size(), 7);
  const Names voters = ListNodes(ApplyNextMembership().voters());
  ASSERT_EQ(voters.size(), 7);
  EXPECT_THAT(ListNodes(ApplyNextMembership().learners()), ElementsAre(voters.back() == "b5" ? "b4" : "b5"));
}

TEST_F(PlanningTest, UrgentLearnerStaysOnDrainingNodeIfLogOnlyVoterIsNotRemovable) {
  StartDrain("b3");
  SetMembership({"a1", "a2", "b1", "b2", "c1", "c2", "b4L"}, {}, {"b3"});
  Report({"a1", "a2", "b1", "b4"}, {.scl = 100});
  Report({"b3"}, {.scl = 10});
  now_ += options_.repair.stall_timeout;
  EXPECT_FALSE(Plan());
}

TEST_F(PlanningTest, NodeWithDeliveryFaultReplacesDeadVoterUnlessAnotherNodeIsFree) {
  SetMembership(kOldSet, {});
  Report({"a1", "a2", "b1"}, {.scl = 100});
  ReportLearnerSpace({"b3"}, 5000);
  for (int second = 0; second < 40; ++second) state_.RecordMembershipDelivery("b3", true, now_ += 1s);
  const pb::Membership membership = Plan().value_or(pb::Membership());
  ASSERT_THAT(ListNodes(membership.learners()), ElementsAre("b3"));
  ApplyView({.memberships = {membership}});
  EXPECT_FALSE(Plan());
  ++placement_seed_;
  ReportLearnerSpace({"b4"}, 5000);
  now_ += options_.repair.site_return_delay;
  EXPECT_THAT(ListNodes(Plan().value_or(pb::Membership()).learners()), ElementsAre("b4"));
}

TEST_F(PlanningTest, NodeWithDeliveryFaultReplacesOnlyMissingVoter) {
  SetMembership(kOldSet, {});
  Report(kOldSet, {.scl = 100});
  ReportLearnerSpace({"b3"}, 5000);
  for (int second = 0; second < 40; ++second) {
    ReportUnreachable({"b2"}, 1s);
    state_.RecordMembershipDelivery("b3", true, now_);
  }
  EXPECT_FALSE(Plan());
  Kill("b2");
  for (int second = 0; second < 40; ++second) state_.RecordMembershipDelivery("b3", true, now_ += 1s);
  EXPECT_EQ(FinishChanges(), kNewSet);
}

TEST_F(PlanningTest, UrgentMoveUsesNodeInDeliveryBackoff) {
  SetUpOutageWithSmallSpareNode();
  ReportSpaceLevel("b2", pb::SPACE_LOW);
  for (int second = 0; second < 12; ++second) state_.RecordMembershipDelivery("b3", true, now_ += 1s);
  state_.RecordMembershipDelivery("b3", false, now_ += 10s);
  EXPECT_THAT(ListNodes(Plan().value_or(pb::Membership()).learners()), ElementsAre("b3"));
}

class DrainingNodeScenario : public PlanningTest {
 public:
  // Writes wait for a fourth copy. b3 is draining, and never fills a learner. b4 is healthy, after `fault_count`
  // delivery faults. Returns true if b4 gets the learner within `timeout`.
  bool CheckRepairUsesHealthyNode(uint64_t seed, int fault_count, Duration timeout) {
    StartDrain("b3");
    SetMembership(kOldSet, {});
    Report({"a1", "a2", "b1"}, {.scl = 100});
    ReportLearnerSpace({"b3", "b4"}, 5000);
    for (int count = 0; count < fault_count; ++count) {
      for (int second = 0; second < 12; ++second) state_.RecordMembershipDelivery("b4", true, now_ += 1s);
      state_.RecordMembershipDelivery("b4", false, now_ += 10s);
    }
    now_ += options_.repair.stall_timeout;
    placement_seed_ = seed;
    Names learners;
    for (const TimePoint deadline = now_ + timeout; now_ < deadline; now_ += 1s, ++placement_seed_) {
      if (const std::optional<pb::Membership> membership = Plan()) ApplyView({.memberships = {*membership}});
      learners = ListNodes(state_.GetSegment(0).membership.learners());
      if (std::ranges::count(learners, "b4") > 0) return true;
    }
    EXPECT_THAT(learners, ElementsAre("b3"));
    return false;
  }

 private:
  void TestBody() override {}
};

// See journal/bugs/urgent_repair_prefers_draining_node_to_backoff.md.
TEST(ProgressDeadlineTest, LearnerLeavesDrainingNodeForNodeInBackoff) {
  simulation::ExpectRequirement([](uint64_t seed, bool is_in_backoff) {
    return DrainingNodeScenario().CheckRepairUsesHealthyNode(seed, /*fault_count=*/is_in_backoff ? 3 : 0, 60s);
  });
}

TEST_F(PlanningTest, VoterUnreachableFromWriterIsReplacedAfterStallTimeout) {
  SetMembership(kOldSet, {});
  Report(kOldSet, {.scl = 100});
  ReportLearnerSpace({"b3"}, 5000);
  ReportUnreachable({"b2"}, 25s);
  ReportUnreachable({}, 1s);
  ReportUnreachable({"b2"}, 25s);
  EXPECT_FALSE(Plan());
  ReportUnreachable({"b2"}, 6s);
  EXPECT_EQ(FinishChanges(), kNewSet);

  // The writer lists only voters. b2 takes no move during its backoff, which its second fault has doubled.
  StartDrain("b3");
  ReportUnreachable({}, 59s);
  EXPECT_FALSE(Plan());
  ReportUnreachable({}, 1s);
  EXPECT_THAT(ListNodes(Plan().value().learners()), ElementsAre("b2"));
}

TEST_F(PlanningTest, VoterUnreachableFromWriterIsReplacedSoonerWithSiteDown) {
  SetMembership(kOldSet, {});
  Report({"a1", "a2", "b1"}, {.scl = 100});
  Report({"b2"}, {.scl = 50});
  ReportLearnerSpace({"b3"}, 5000);
  ReportUnreachable({"b2", "c1", "c2"}, 10s);
  EXPECT_FALSE(Plan());
  ReportUnreachable({"b2", "c1", "c2"}, 1s);
  EXPECT_EQ(FinishChanges(), kNewSet);
}

TEST_F(PlanningTest, FaultAtWriterReplacesNoVoter) {
  SetMembership(kOldSet, {});
  Report(kOldSet, {.scl = 100});
  ReportLearnerSpace({"a3", "b3", "c3"}, 5000);
  for (const Names& nodes : {kOldSet, Names{"b1", "b2", "c1", "c2"}, Names{"b1", "b2"}}) {
    ReportUnreachable(nodes, 60s);
    EXPECT_FALSE(Plan());
  }
  for (int round = 0; round < 20; ++round) {
    ReportUnreachable(round % 2 == 0 ? Names{"b2"} : Names{"b1", "b2"}, 5s);
    EXPECT_FALSE(Plan());
  }
}

TEST_F(PlanningTest, StatusOfFormerWriterReplacesNoVoter) {
  SetMembership(kOldSet, {});
  Report(kOldSet, {.scl = 100});
  ReportLearnerSpace({"b3"}, 5000);
  ReportUnreachable({"b2"}, 25s);
  now_ += 10s;
  Report(kOldSet, {.scl = 100});
  EXPECT_FALSE(Plan());
  ReportUnreachable({"b2"}, 25s);
  SetVolumeEpoch(2);
  ReportUnreachable({"b2"}, 60s, /*writer_epoch=*/1);
  EXPECT_FALSE(Plan());
}

TEST_F(PlanningTest, VoterThatBlocksRecoveryIsReplacedUnlessItAdvances) {
  SetMembership(kOldSet, {});
  Report({"a1", "a2", "b1"}, {.scl = 100});
  ReportLearnerSpace({"b3"}, 5000);
  for (int second = 0; second < 40; ++second, now_ += 1s) Report({"b2"}, {.scl = 10});
  EXPECT_FALSE(Plan());
  state_.SetRecoveryWaiting(true);
  for (uint64_t second = 0; second < 40; ++second, now_ += 1s) Report({"b2"}, {.scl = 10 + second / 5});
  EXPECT_FALSE(Plan());
  for (int second = 0; second < 12; ++second, now_ += 1s) Report({"b2"}, {.scl = 50});
  EXPECT_EQ(FinishChanges(), kNewSet);
}

TEST_F(PlanningTest, FailedCopyIsNoDeliveryFault) {
  SetMembership(kOldSet, {});
  Report(kOldSet, {.scl = 100});
  Report({"b2"}, {.state = pb::COPY_FAILED});
  ReportUnreachable({"b2"}, 60s);
  EXPECT_FALSE(state_.GetNodes().at("b2").HasDeliveryFault());
}

TEST_F(PlanningTest, LogOnlyVotersCoverSiteWhoseOnlyLiveNodeIsDraining) {
  pb::NodeRecord record = state_.GetNodes().at("c3").record;
  record.set_is_draining(true);
  ApplyView({.nodes = {record}});
  SetMembership(kOldSet, {});
  Report({"a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4", "c3"}, {.scl = 100});
  EXPECT_FALSE(Plan());
  now_ += options_.repair.site_outage_delay;
  EXPECT_THAT(ListNodes(Plan().value_or(pb::Membership()).learners()),
              testing::UnorderedElementsAre("a3", "a4", "b3", "b4"));

  // A node that can take a full copy makes them unnecessary.
  Report({"c4"}, {});
  now_ += options_.repair.site_return_delay;
  EXPECT_THAT(ListNodes(Plan().value().learners()), ElementsAre("c4"));
}

TEST_F(PlanningTest, LogOnlyVotersCoverSiteWhoseOnlyLiveNodeIsFull) {
  SetMembership(kOldSet, {});
  Report({"a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4", "c1"}, {.scl = 100});
  pb::NodeStatus status = state_.GetNodes().at("c1").status;
  status.set_space_level(pb::SPACE_EXHAUSTED);
  state_.RecordReply("c1", status, now_, now_);
  now_ += options_.repair.site_outage_delay;
  EXPECT_THAT(ListNodes(Plan().value_or(pb::Membership()).learners()),
              testing::UnorderedElementsAre("a3", "a4", "b3", "b4"));
}

TEST_F(PlanningTest, ReadQuorumCountsOnlyReadyCopiesThatInstalledJointEpoch) {
  SetMembership(kOldSet, kNewSet);
  Report({"a1", "a2", "b3"}, {.scl = 100});
  Report({"b1"}, {.scl = 100, .membership_epoch = kMembershipEpoch - 1});
  Report({"c1"}, {.scl = 100, .state = pb::COPY_UNVERIFIED});
  Report({"c2"}, {.scl = 100, .volume_epoch = 0});
  EXPECT_FALSE(Plan());
  EXPECT_THAT(awaited_, Contains(Pair("b1", IsEmpty())));
  Report({"b1"}, {.scl = 100});
  EXPECT_EQ(PlanVoters(), kNewSet);
}

TEST_F(PlanningTest, LogOnlyVoterLeavesOnceTheNewSetHasEverythingThatItAcknowledged) {
  SetMembership({"a1", "a2", "a3L", "a4L", "b1", "b2", "c1", "c2"}, {"a1", "a2", "a4L", "b1", "b2", "c1", "c2"});
  Report({"a2", "b1", "b2"}, {.scl = 100});
  Report({"a4"}, {.scl = 40});
  Report({"a3"}, {.scl = 40, .state = pb::COPY_UNVERIFIED});
  EXPECT_FALSE(Plan());
  Report({"a3"}, {.scl = 40, .membership_epoch = kMembershipEpoch - 1});
  EXPECT_FALSE(Plan());
  Report({"a3"}, {.scl = 50});
  EXPECT_FALSE(Plan());
  Report({"a4"}, {.scl = 50});
  EXPECT_THAT(PlanVoters(), ElementsAre("a1", "a2", "a4", "b1", "b2", "c1", "c2"));
}

TEST_F(PlanningTest, NewSetMustReachHighestSclOfReadQuorum) {
  SetMembership(kOldSet, kNewSet);
  Report({"a1", "a2", "b3"}, {.scl = 90});
  Report({"b1"}, {.scl = 100});
  EXPECT_FALSE(Plan());
  Report({"a1", "a2"}, {.scl = 150});
  EXPECT_FALSE(Plan());
  EXPECT_THAT(awaited_, Contains(Pair("b3", ElementsAre(Pair(0, Lsn::FromValue(100))))));
  Report({"b3"}, {.scl = 100});
  EXPECT_EQ(PlanVoters(), kNewSet);
}

TEST_F(PlanningTest, TargetIsReadAgainWhenItsOnlyHolderDies) {
  SetMembership(kOldSet, kNewSet);
  Report({"a1", "a2", "b3"}, {.scl = 90});
  Report({"b1"}, {.scl = 100});
  EXPECT_FALSE(Plan());
  Kill("b1");
  Report({"c1"}, {.scl = 90});
  EXPECT_EQ(PlanVoters(), kNewSet);
}

TEST_F(PlanningTest, NewVolumeEpochRestartsStepsThreeAndFour) {
  SetMembership(kOldSet, kNewSet);
  Report({"a1", "a2", "b1"}, {.scl = 100});
  Report({"b3"}, {.scl = 90});
  EXPECT_FALSE(Plan());
  SetVolumeEpoch(2);
  Report({"a1", "a2", "b1"}, {.scl = 200, .volume_epoch = 2});
  Report({"b3"}, {.scl = 200});
  EXPECT_FALSE(Plan());
  Report({"b3"}, {.scl = 100, .volume_epoch = 2});
  EXPECT_FALSE(Plan());
  Report({"b3"}, {.scl = 200, .volume_epoch = 2});
  EXPECT_EQ(PlanVoters(), kNewSet);
}

TEST_F(PlanningTest, RevertsWhenJoiningCopyDies) {
  SetMembership(kOldSet, kNewSet);
  Report(kOldSet, {.scl = 100});
  const pb::Membership reverted = Plan().value();
  EXPECT_EQ(ListNodes(reverted.voters()), kOldSet);
  EXPECT_THAT(reverted.next_voters(), IsEmpty());
}

TEST_F(PlanningTest, FullCopiesMustReachStartOfJoiningLogOnlyCopies) {
  SetMembership(kOldSet, {"a1", "a2", "b1", "b2", "c1", "c2", "a3L", "b3L"});
  Report({"a1", "a2", "b1", "b2"}, {.scl = 100});
  Report({"a3", "b3"}, {.scl = 120});
  EXPECT_FALSE(Plan());
  Report({"a1", "a2", "b1"}, {.scl = 120});
  EXPECT_FALSE(Plan());
  Report({"b2"}, {.scl = 120});
  EXPECT_EQ(PlanVoters().size(), 8);
}

TEST_F(PlanningTest, LogOnlyVoterDoesNotStandInForNewFullCopy) {
  SetMembership({"a1", "a2", "b1", "b2", "c1", "c2", "b4L"}, {"a1", "a2", "b1", "c1", "c2", "b4L", "b3"});
  Report({"a1", "a2", "b1", "b4"}, {.scl = 100});
  Report({"b3"}, {.scl = 90});
  EXPECT_FALSE(Plan());
  Report({"b3"}, {.scl = 100});
  EXPECT_THAT(PlanVoters(), Contains("b3"));
}

TEST_F(PlanningTest, RepairTakesNodeOfLaggingLogOnlyVoter) {
  SetMembership({"a1", "a2", "b1", "b2", "c1", "c2", "b3L", "b4L"}, {});
  Report({"a1", "a2", "b1", "b3"}, {.scl = 100});
  Report({"b4"}, {.scl = 10});
  now_ += 1h;
  EXPECT_THAT(ListNodes(Plan().value().next_voters()), ElementsAre("a1", "a2", "b1", "b2", "c1", "c2", "b3"));
}

TEST_F(PlanningTest, ChangesNothingWithoutReadQuorum) {
  SetMembership(kOldSet, {});
  Report({"a1", "b1", "a3", "b3", "c3"}, {.scl = 100});
  now_ += 1h;
  EXPECT_FALSE(Plan());
  Report({"c1"}, {.scl = 100});
  now_ += options_.repair.site_return_delay;
  EXPECT_THAT(ListNodes(Plan().value().learners()), ElementsAre("a3", "b3", "c3"));
}

TEST_F(PlanningTest, StatusCountsCopyThatNoNodeHasSpaceFor) {
  const Names live_nodes = {"a1", "a2", "b1", "c1", "c2"};
  SetMembership(kOldSet, {});
  Report(live_nodes, {.scl = 100});
  ReportLearnerSpace(live_nodes, 5000);
  ReportLearnerSpace({"b3"}, 1100);
  EXPECT_EQ(CountUnplacedCopies("b2"), 0);
  now_ += options_.repair.replacement_delay;
  EXPECT_FALSE(Plan());
  EXPECT_EQ(CountUnplacedCopies("b2"), 1);
  ReportLearnerSpace({"b3"}, 1101);
  EXPECT_EQ(CountUnplacedCopies("b2"), 0);
  EXPECT_THAT(ListNodes(Plan().value().learners()), ElementsAre("b3"));
}

TEST_F(PlanningTest, WrongSizeEstimateEndsInBoundedNumberOfAttempts) {
  const Names live_nodes = {"a1", "a2", "b1", "c1", "c2"};
  SetMembership(kOldSet, {});
  Report(live_nodes, {.scl = 100});
  ReportLearnerSpace(live_nodes, 5000);
  int attempt_count = 0;
  for (int round = 0; round < 20; ++round) {
    now_ += options_.repair.replacement_delay;
    ReportLearnerSpace({"b3"}, 1500);
    const std::optional<pb::Membership> with_learner = Plan();
    if (!with_learner) continue;
    ++attempt_count;
    ApplyView({.memberships = {*with_learner}});
    EXPECT_FALSE(Plan());
    ReportLearnerSpace({"b3"}, 0);
    const pb::Membership without_learner = Plan().value();
    EXPECT_THAT(without_learner.learners(), IsEmpty());
    ApplyView({.memberships = {without_learner}});
  }
  // With margins of 100, 200 and 400 bytes.
  EXPECT_EQ(attempt_count, 3);
  EXPECT_EQ(CountUnplacedCopies("b2"), 1);
  ReportLearnerSpace({"b3"}, 2000);
  EXPECT_THAT(ListNodes(Plan().value().learners()), ElementsAre("b3"));
}

TEST_F(PlanningTest, UrgentRepairStartsAndStaysWithoutSpace) {
  const Names live_nodes = {"a1", "a2", "b1"};
  SetMembership(kOldSet, {});
  Report(live_nodes, {.scl = 100});
  ReportLearnerSpace(live_nodes, 5000);
  ReportLearnerSpace({"b3"}, 0);
  now_ += options_.repair.replacement_delay;
  const pb::Membership membership = Plan().value();
  EXPECT_THAT(ListNodes(membership.learners()), ElementsAre("b3"));
  ApplyView({.memberships = {membership}});
  EXPECT_FALSE(Plan());
  Report({"c1", "c2"}, {.scl = 100});
  EXPECT_THAT(Plan().value().learners(), IsEmpty());
}

TEST_F(PlanningTest, DroppedUrgentLearnersDoNotRaiseMargin) {
  const Names live_nodes = {"a1", "a2", "b1"};
  SetMembership(kOldSet, {});
  Report(live_nodes, {.scl = 100});
  ReportLearnerSpace(live_nodes, 5000);
  for (const int64_t space_bytes : {0, 0, 0, 900, 900, 900}) {
    Kill("c1");
    Kill("c2");
    ReportLearnerSpace({"b3"}, space_bytes);
    now_ += options_.repair.replacement_delay;
    const pb::Membership with_learner = Plan().value();
    ASSERT_THAT(ListNodes(with_learner.learners()), ElementsAre("b3"));
    ApplyView({.memberships = {with_learner}});
    ReportLearnerSpace({"b3"}, 0);
    Report({"c1", "c2"}, {.scl = 100});
    ReportLearnerSpace({"c1", "c2"}, 5000);
    const pb::Membership without_learner = Plan().value();
    ASSERT_THAT(without_learner.learners(), IsEmpty());
    ApplyView({.memberships = {without_learner}});
  }
  ReportLearnerSpace({"b3"}, 1101);
  EXPECT_THAT(ListNodes(Plan().value_or(pb::Membership()).learners()), ElementsAre("b3"));
}

TEST_F(PlanningTest, MoveOfExhaustedVoterIsUrgentWithoutWriteQuorum) {
  SetUpOutageWithSmallSpareNode();
  ReportLearnerSpace({"b3"}, 500);
  ReportSpaceLevel("b2", pb::SPACE_LOW);
  EXPECT_FALSE(Plan());
  ReportSpaceLevel("b2", pb::SPACE_EXHAUSTED);
  const pb::Membership membership = Plan().value_or(pb::Membership());
  ASSERT_THAT(ListNodes(membership.learners()), ElementsAre("b3"));
  EXPECT_THAT(membership.retiring_copy_ids(), ElementsAre(GetCopyId("b2")));
  ApplyView({.memberships = {membership}});
  ReportLearnerSpace({"b3"}, 0);
  EXPECT_FALSE(Plan());
}

TEST_F(PlanningTest, LowVoterThatWriteQuorumNeedsMovesUnlessTargetBecomesLow) {
  SetUpOutageWithSmallSpareNode();
  ReportSpaceLevel("b2", pb::SPACE_LOW);
  const pb::Membership with_learner = Plan().value_or(pb::Membership());
  ASSERT_THAT(ListNodes(with_learner.learners()), ElementsAre("b3"));
  ApplyView({.memberships = {with_learner}});
  ReportLearnerSpace({"b3"}, 0);
  EXPECT_FALSE(Plan());
  pb::NodeStatusRequest request;
  AddUrgentSegments(state_, state_.GetNodes().at("b3"), request);
  EXPECT_THAT(request.urgent_segments(), ElementsAre(0));

  // The estimate was wrong, so the next attempt needs a larger margin.
  ReportSpaceLevel("b3", pb::SPACE_LOW);
  const pb::Membership without_learner = Plan().value();
  EXPECT_THAT(without_learner.learners(), IsEmpty());
  ApplyView({.memberships = {without_learner}});
  ReportSpaceLevel("b3", pb::SPACE_SUFFICIENT);
  ReportLearnerSpace({"b3"}, 1000);
  EXPECT_THAT(Plan().value_or(pb::Membership()).learners(), IsEmpty());
}

TEST_F(PlanningTest, LowVoterThatWriteQuorumDoesNotNeedWaitsForSpace) {
  SetUpOutageWithSmallSpareNode();
  Report({"c1", "c2"}, {.scl = 100});
  ReportLearnerSpace({"c1", "c2"}, 5000);
  ReportSpaceLevel("b2", pb::SPACE_LOW);
  EXPECT_FALSE(Plan());
}

TEST_F(PlanningTest, OneOfTwoLowVotersMovesUnlessTargetBecomesLow) {
  SetUpOutageWithSmallSpareNode();
  Report({"c1", "c2"}, {.scl = 100});
  ReportLearnerSpace({"c1", "c2"}, 5000);
  ReportLearnerSpace({"a3"}, 0);
  ReportSpaceLevel("a2", pb::SPACE_LOW);
  ReportSpaceLevel("b2", pb::SPACE_LOW);
  EXPECT_THAT(ListNodes(Plan().value_or(pb::Membership()).learners()), ElementsAre("b3"));
}

TEST_F(PlanningTest, LearnerReplacesExhaustedVoterBeforeRetiringVoter) {
  StartDrain("b2");
  SetMembership(kOldSet, kNewSet);
  Report({"a1", "a2", "b2", "b3"}, {.scl = 100});
  ReportExhausted("b1", /*scl=*/90, /*available_bytes=*/200);
  EXPECT_THAT(FinishChanges(), ElementsAre("a1", "a2", "b2", "c1", "c2", "b3"));
}

TEST_F(PlanningTest, LearnerReplacesLowVoterBeforeRetiringVoterOnlyIfGrowthIsBlocked) {
  StartDrain("b2");
  SetMembership(kOldSet, {}, {"b3"});
  Report({"a1", "a2", "b1", "b2", "b3", "c1", "c2"}, {.scl = 100});
  ReportSpaceLevel("b1", pb::SPACE_LOW);
  EXPECT_EQ(ListNodes(Plan().value().next_voters()), kNewSet);
  Kill("c1");
  Kill("c2");
  EXPECT_THAT(FinishChanges(), ElementsAre("a1", "a2", "b2", "c1", "c2", "b3"));
}

TEST_F(PlanningTest, ChangeInOtherSiteDoesNotDelayMoveOfExhaustedVoter) {
  options_.repair.extra_voters_per_site = 0;
  StartDrain("b2");
  SetMembership(kOldSet, kNewSet);
  Report({"a2", "b1", "b2", "b3"}, {.scl = 100});
  ReportExhausted("a1", /*scl=*/90, /*available_bytes=*/200);
  EXPECT_EQ(FinishChanges(), kOldSet);
  EXPECT_FALSE(state_.GetSegment(0).IsJoint());
  ReportLearnerSpace({"a3"}, 5000);
  EXPECT_THAT(FinishChanges(), testing::UnorderedElementsAre("a2", "a3", "b1", "b3", "c1", "c2"));
}

TEST_F(PlanningTest, JointMembershipWaitsForExhaustedVoterThatFetchesChunks) {
  SetMembership(kOldSet, kNewSet);
  Report({"a2", "b1", "b2", "b3"}, {.scl = 100});
  ReportExhausted("a1", /*scl=*/90, /*available_bytes=*/201);
  EXPECT_FALSE(Plan());
  // Once it has the target, it needs no space.
  ReportExhausted("a1", /*scl=*/100, /*available_bytes=*/0);
  EXPECT_EQ(PlanVoters(), kNewSet);
}

TEST_F(PlanningTest, RepairWithoutSpaceDoesNotBlockUrgentMove) {
  SetUpTwoLowVotersAndDeadVoter(1000);
  EXPECT_THAT(FinishChanges(), ElementsAre("a2", "b1", "b2", "c1", "c2", "a3"));
}

TEST_F(PlanningTest, UrgentMoveBesideWaitingRepairIsNotAbandoned) {
  SetUpTwoLowVotersAndDeadVoter(1000);
  ReportLearnerSpace({"a4"}, 0);
  now_ += options_.repair.site_return_delay;
  const pb::Membership membership = Plan().value_or(pb::Membership());
  ASSERT_THAT(ListNodes(membership.learners()), ElementsAre("a3"));
  ApplyView({.memberships = {membership}});
  ReportLearnerSpace({"a3"}, 0);
  EXPECT_FALSE(Plan());
  StartDrain("a2");
  StartDrain("a4");
  EXPECT_FALSE(Plan());
}

TEST_F(PlanningTest, RepairWithSpacePrecedesUrgentMove) {
  SetUpTwoLowVotersAndDeadVoter(1101);
  StartDrain("a1");
  EXPECT_THAT(FinishChanges(), ElementsAre("a1", "b1", "b2", "c1", "c2", "a3"));
}

TEST_F(PlanningTest, LearnerOfUrgentMoveReplacesDeadVoterIfOnlyOneVoterIsLow) {
  SetUpTwoLowVotersAndDeadVoter(1000);
  Kill("b1");
  EXPECT_THAT(FinishChanges(), ElementsAre("a1", "b1", "b2", "c1", "c2", "a3"));
}

TEST_F(PlanningTest, LearnerOfIneffectiveMoveReplacesVoterThatHasJustFailed) {
  SetUpTwoLowVotersAndDeadVoter(1000);
  ReportSpaceLevel("c1", pb::SPACE_LOW);
  Report({"a2"}, {.scl = 100});
  Kill("a2");
  EXPECT_THAT(FinishChanges(), ElementsAre("a1", "b1", "b2", "c1", "c2", "a3"));
}

TEST_F(PlanningTest, UrgentMoveUsesLargeDiskWithSmallAvailableShare) {
  SetUpOutageWithSmallSpareNode();
  pb::NodeStatus status = state_.GetNodes().at("b3").status;
  status.set_capacity_bytes(100 * status.available_bytes());
  state_.RecordReply("b3", status, now_, now_);
  ReportSpaceLevel("b2", pb::SPACE_LOW);
  EXPECT_THAT(ListNodes(Plan().value_or(pb::Membership()).learners()), ElementsAre("b3"));
}

TEST_F(PlanningTest, DrainOfExhaustedVoterIsUrgentWithoutWriteQuorum) {
  pb::NodeRecord record = state_.GetNodes().at("b2").record;
  record.set_is_draining(true);
  ApplyView({.nodes = {record}});
  SetUpOutageWithSmallSpareNode();
  EXPECT_FALSE(Plan());
  ReportSpaceLevel("b2", pb::SPACE_EXHAUSTED);
  EXPECT_THAT(ListNodes(Plan().value_or(pb::Membership()).learners()), ElementsAre("b3"));
}

TEST_F(PlanningTest, LogOnlyVotersCoverSiteWhoseOnlyLiveNodeHasNoSpaceForCopy) {
  const Names live_nodes = {"a1", "a2", "b1", "b2"};
  SetMembership(kOldSet, {});
  Report({"a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4"}, {.scl = 100});
  ReportLearnerSpace(live_nodes, 5000);
  ReportLearnerSpace({"c3"}, 1100);
  now_ += options_.repair.site_outage_delay + options_.repair.site_return_delay;
  EXPECT_THAT(ListNodes(Plan().value_or(pb::Membership()).learners()),
              testing::UnorderedElementsAre("a3", "a4", "b3", "b4"));
  ReportLearnerSpace({"c3"}, 1101);
  EXPECT_THAT(ListNodes(Plan().value().learners()), ElementsAre("c3"));
}

TEST_F(PlanningTest, MoveThatNoOperatorRequestedIsAbandonedWithoutSpace) {
  SetMembership(kOldSet, {});
  pb::Membership membership = state_.GetSegment(0).membership;
  membership.set_epoch(kMembershipEpoch + 1);
  membership.add_retiring_copy_ids(GetCopyId("b2"));
  ApplyView({.memberships = {membership}});
  Report(kOldSet, {.scl = 100});
  ReportLearnerSpace(kOldSet, 5000);
  ReportLearnerSpace({"b3"}, 1000);
  EXPECT_THAT(Plan().value().retiring_copy_ids(), IsEmpty());

  membership.set_epoch(kMembershipEpoch + 2);
  membership.add_vacated_nodes("b2");
  ApplyView({.memberships = {membership}});
  EXPECT_FALSE(Plan());
  EXPECT_EQ(CountUnplacedCopies("b2"), 1);
}

TEST_F(PlanningTest, PlacementFollowsCapacityAndAvoidsFullDisks) {
  ReportSpace("a1", 2000, 2000);
  ReportSpace("a2", 1000, 1000);
  ReportSpace("a3", 1000, 10);
  Placement placement(state_, options_.repair, 1, now_);
  std::map<std::string, int> counts;
  for (int index = 0; index < 30; ++index) {
    ++counts[placement.PlaceCopy("a", Placement::Purpose::kNewSegment, {}).value().node()];
  }
  EXPECT_THAT(counts, ElementsAre(Pair("a1", 20), Pair("a2", 10)));

  std::vector occupied = {&state_.GetNodes().at("a1"), &state_.GetNodes().at("a2")};
  EXPECT_FALSE(placement.PlaceCopy("a", Placement::Purpose::kMove, occupied));
  EXPECT_EQ(placement.PlaceCopy("a", Placement::Purpose::kRepair, occupied).value().node(), "a3");
  occupied.push_back(&state_.GetNodes().at("a3"));
  EXPECT_FALSE(placement.PlaceCopy("a", Placement::Purpose::kRepair, occupied));
  EXPECT_EQ(placement.PlaceCopy("a", Placement::Purpose::kNewSegment, occupied).value().node(), "a4");
}

}  // namespace
}  // namespace hexad::controller
