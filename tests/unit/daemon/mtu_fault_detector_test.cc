#include "daemon/etcd/mtu_fault_detector.h"

#include <gtest/gtest.h>

#include <vector>

namespace hexad {
namespace {

using State = pb::EtcdMemberState;

constexpr EtcdTopology kTopology{.member_count = 9, .largest_site_member_count = 3};

// The replies of the first `reply_count` of the eight peers. The first two are in the member's own site.
std::vector<State> CreateReplies(size_t reply_count) {
  std::vector<State> replies(reply_count);
  for (size_t index = 0; index < reply_count; ++index) {
    replies[index].set_name(std::to_string(index));
    replies[index].set_phase(State::VERIFIED);
  }
  return replies;
}

bool StopsEtcd(MemberStates small_replies, MemberStates large_replies) {
  MtuFaultDetector detector(kTopology);
  for (int survey_index = 0; survey_index < 10; ++survey_index) detector.RecordSurvey(small_replies, large_replies);
  return detector.MustStopEtcd();
}

TEST(MtuFaultDetectorTest, RequiresMajorityThatAnswersOnlySmallRequests) {
  EXPECT_TRUE(StopsEtcd(CreateReplies(8), CreateReplies(2)));
  EXPECT_TRUE(StopsEtcd(CreateReplies(7), CreateReplies(2)));
  EXPECT_FALSE(StopsEtcd(CreateReplies(6), CreateReplies(2)));
  // No fault, a fault in another site, a partition, and an overload.
  EXPECT_FALSE(StopsEtcd(CreateReplies(8), CreateReplies(8)));
  EXPECT_FALSE(StopsEtcd(CreateReplies(8), CreateReplies(5)));
  EXPECT_FALSE(StopsEtcd(CreateReplies(2), CreateReplies(2)));
  EXPECT_FALSE(StopsEtcd(CreateReplies(0), CreateReplies(8)));
}

TEST(MtuFaultDetectorTest, IgnoresPeersThatCannotCommit) {
  std::vector<State> replies = CreateReplies(7);
  replies.back().set_suspects_mtu_fault(true);
  EXPECT_FALSE(StopsEtcd(replies, CreateReplies(2)));
  replies = CreateReplies(7);
  replies.back().set_phase(State::WAITING);
  EXPECT_FALSE(StopsEtcd(replies, CreateReplies(2)));
}

TEST(MtuFaultDetectorTest, RequiresConsecutiveSurveys) {
  MtuFaultDetector detector(kTopology);
  for (const int survey_count : {2, 2, 3, 5, 1}) {
    for (int index = 0; index < survey_count; ++index) detector.RecordSurvey(CreateReplies(8), CreateReplies(2));
    EXPECT_TRUE(detector.SuspectsFault());
    EXPECT_EQ(detector.MustStopEtcd(), survey_count >= MtuFaultDetector::kRequiredSurveyCount);
    detector.RecordSurvey(CreateReplies(8), CreateReplies(8));
    EXPECT_FALSE(detector.SuspectsFault());
    EXPECT_FALSE(detector.MustStopEtcd());
  }
}

}  // namespace
}  // namespace hexad
