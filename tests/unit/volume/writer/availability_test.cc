#include "volume/writer/availability.h"

#include <gmock/gmock.h>

#include "unit/volume/test_routes.h"

namespace hexad::volume {
namespace {

constexpr TimePoint kExtendedSilenceStart{100s};
constexpr TimePoint kRecently{110s};
constexpr TimePoint kRefused = TimePoint::min();

class AvailabilityTest : public testing::Test, protected TestRoutes {
 protected:
  Availability Evaluate(std::initializer_list<int> voters) {
    const RoutePointer route = MakeRoute(0, 1, voters);
    const MemberSet unusable_members = 0;
    return EvaluateAvailability({&route, 1}, {&unusable_members, 1}, health_, kExtendedSilenceStart);
  }

  bool AcceptsWritesWithLogOnlyVoters() { return Evaluate({0, 1, 2, 3, 4, 5, 6, 7, 8, 9}).blocked_segments.empty(); }

  std::vector<NodeHealth> health_{kNodeCount};
};

TEST_F(AvailabilityTest, RefusesBelowFourCopiesAndNamesTheNodes) {
  health_[8].silent_since = health_[9].silent_since = kRecently;
  EXPECT_EQ(Evaluate(kSixCopies).DescribeRefusal(), "");
  health_[4].incarnation = 2;
  EXPECT_THAT(Evaluate(kSixCopies).DescribeRefusal(), testing::HasSubstr("node4, node8, node9"));
  EXPECT_FALSE(Evaluate(kSixCopies).is_isolated);
  health_[5].silent_since = kRefused;
  EXPECT_TRUE(Evaluate(kSixCopies).is_isolated);
}

TEST_F(AvailabilityTest, OneFullDiskRefusesNothingWhileTheOthersAreAQuorum) {
  health_[0].space_level = pb::SPACE_EXHAUSTED;
  health_[8].silent_since = kRefused;
  EXPECT_EQ(Evaluate(kSixCopies).space_level, pb::SPACE_SUFFICIENT);
  health_[9].silent_since = kRefused;
  EXPECT_THAT(Evaluate(kSixCopies).DescribeRefusal(), testing::HasSubstr("the disks of node0 are full"));
  health_[0].space_level = pb::SPACE_LOW;
  EXPECT_EQ(Evaluate(kSixCopies).space_level, pb::SPACE_LOW);
  EXPECT_EQ(Evaluate(kSixCopies).DescribeRefusal(), "");
}

TEST_F(AvailabilityTest, TwoFullDisksRefuseGrowthAndThreeRefuseEverything) {
  health_[0].space_level = health_[4].space_level = pb::SPACE_EXHAUSTED;
  EXPECT_THAT(Evaluate(kSixCopies).DescribeSpaceShortage(), testing::HasSubstr("node0, node4 are low on disk space"));
  health_[8].space_level = pb::SPACE_EXHAUSTED;
  EXPECT_EQ(Evaluate(kSixCopies).space_level, pb::SPACE_EXHAUSTED);
  EXPECT_TRUE(Evaluate(kSixCopies).blocked_segments.empty());
}

TEST_F(AvailabilityTest, NeedsHeldSpaceOnlyIfReleasingItAvertsARefusal) {
  health_[0].projected_space_level = pb::SPACE_LOW;
  EXPECT_FALSE(Evaluate(kSixCopies).needs_held_space);
  health_[4].projected_space_level = pb::SPACE_LOW;
  EXPECT_TRUE(Evaluate(kSixCopies).needs_held_space);
  health_[0].released_space_level = pb::SPACE_LOW;
  EXPECT_TRUE(Evaluate(kSixCopies).needs_held_space);
  health_[4].released_space_level = pb::SPACE_LOW;
  EXPECT_FALSE(Evaluate(kSixCopies).needs_held_space);
  for (const size_t node : {0, 4, 8}) health_[node].projected_space_level = pb::SPACE_EXHAUSTED;
  EXPECT_TRUE(Evaluate(kSixCopies).needs_held_space);
}

TEST_F(AvailabilityTest, BlockedSegmentNeedsHeldSpaceOfOneMember) {
  health_[4].silent_since = health_[8].silent_since = health_[9].silent_since = kRefused;
  EXPECT_FALSE(Evaluate(kSixCopies).needs_held_space);
  health_[0].projected_space_level = pb::SPACE_LOW;
  EXPECT_TRUE(Evaluate(kSixCopies).needs_held_space);
}

TEST_F(AvailabilityTest, LogOnlyVotersHideAStallButNotADeadNode) {
  health_[8].silent_since = health_[9].silent_since = kRecently;
  health_[4].silent_since = kRecently;
  EXPECT_TRUE(AcceptsWritesWithLogOnlyVoters());
  health_[4].silent_since = kExtendedSilenceStart - 1s;
  EXPECT_FALSE(AcceptsWritesWithLogOnlyVoters());
  health_[4].silent_since = kRefused;
  EXPECT_FALSE(AcceptsWritesWithLogOnlyVoters());
}

TEST_F(AvailabilityTest, RefusesWhileFewerThanTwoFullCopiesAnswer) {
  for (const size_t node : {0, 4, 8, 9}) health_[node].silent_since = kRecently;
  EXPECT_TRUE(AcceptsWritesWithLogOnlyVoters());
  health_[1].silent_since = kRecently;
  EXPECT_FALSE(AcceptsWritesWithLogOnlyVoters());
}

TEST_F(AvailabilityTest, SilentLogOnlyVotersDoNotExtendTheSilenceTimeout) {
  // Site a is silent and node 4 is dead, so three full copies answer.
  for (const size_t node : {0, 1, 2, 3}) health_[node].silent_since = kRecently;
  EXPECT_TRUE(AcceptsWritesWithLogOnlyVoters());
  health_[4].silent_since = kRefused;
  EXPECT_FALSE(AcceptsWritesWithLogOnlyVoters());
}

}  // namespace
}  // namespace hexad::volume
