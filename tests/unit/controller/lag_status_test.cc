// What a controller reports of lagging copies after its start, and after a failover.
#include <gtest/gtest.h>

#include "controller/cluster_status.h"

namespace hexad::controller {
namespace {

constexpr Lsn kDurableLsn(2, 100);

// One segment, with its voters on nodes 0 to 5.
class LagStatusTest : public testing::Test {
 protected:
  LagStatusTest() {
    view_.volume.emplace().mutable_volume_epoch()->set_epoch(2);
    pb::Membership& membership = view_.memberships.emplace_back();
    for (int index = 0; index < kCopiesPerSegment; ++index) {
      pb::NodeRecord& record = view_.nodes.emplace_back();
      record.set_name(std::to_string(index));
      record.set_site(std::to_string(index / kCopiesPerSite));
      pb::Copy& copy = *membership.add_voters();
      copy.set_id(index);
      copy.set_node(record.name());
      copy.set_site(record.site());
    }
    ApplyView();
  }

  void ApplyView() {
    view_.volume_revision = ++view_.revision;
    ASSERT_EQ(state_.ApplyView(view_, now_), absl::OkStatus());
  }

  void OpenEpoch(Lsn last_lsn) {
    pb::VolumeEpoch& volume_epoch = *view_.volume->mutable_volume_epoch();
    volume_epoch.set_epoch(4);
    pb::Cut& cut = *volume_epoch.add_cuts();
    cut.set_opened_epoch(4);
    cut.set_last_lsn(last_lsn.GetValue());
    ApplyView();
  }

  // After one polling period, node 0 replies first, with `first_scl`.
  pb::ClusterStatus PollNodes(Lsn first_scl, Lsn other_scl = kDurableLsn) {
    now_ += 500ms;
    for (int index = 0; index < kCopiesPerSegment; ++index) {
      pb::NodeStatus status;
      status.set_epoch(state_.GetVolumeEpoch());
      if (index == 0) status.set_space_level(first_space_level_);
      pb::CopyStatus& copy = *status.add_copies();
      copy.set_copy_id(index);
      copy.set_state(pb::COPY_READY);
      copy.set_scl((index == 0 ? first_scl : other_scl).GetValue());
      copy.set_durable_scl(copy.scl());
      state_.RecordReply(std::to_string(index), status, now_, now_);
    }
    return BuildStorageStatus(state_, {}, now_);
  }

  metadata::VolumeView view_;
  ClusterState state_;
  TimePoint now_;
  pb::SpaceLevel first_space_level_ = pb::SPACE_SUFFICIENT;
};

TEST_F(LagStatusTest, NewControllerNeverReportsLaggingCopyAsCaughtUp) {
  for (int count = 0; count < 10; ++count) {
    const pb::ClusterStatus status = PollNodes(Lsn(2, 1));
    EXPECT_TRUE(status.is_lag_unknown() || status.lagging_copy_count() == 1) << "poll " << count;
  }
  EXPECT_EQ(PollNodes(Lsn(2, 1)).lagging_copy_count(), 1);
}

TEST_F(LagStatusTest, NewControllerKnowsAtOnceThatIdleCopiesHaveCaughtUp) {
  EXPECT_FALSE(PollNodes(kDurableLsn).is_lag_unknown());
}

TEST_F(LagStatusTest, CopyThatRepliesBeforeItsPeersHasCaughtUp) {
  for (int count = 0; count < 6; ++count) PollNodes(kDurableLsn + count, kDurableLsn + (count + 1));
  const pb::ClusterStatus status = PollNodes(kDurableLsn + 6, kDurableLsn + 7);
  EXPECT_FALSE(status.is_lag_unknown());
  EXPECT_EQ(status.lagging_copy_count(), 0);
}

TEST_F(LagStatusTest, LagIsKnownRightAfterFailover) {
  for (int count = 0; count < 10; ++count) PollNodes(Lsn(2, 1));
  OpenEpoch(kDurableLsn);
  EXPECT_EQ(PollNodes(Lsn(2, 1)).lagging_copy_count(), 1);
}

TEST_F(LagStatusTest, CopyOnExhaustedDiskIsNotLive) {
  first_space_level_ = pb::SPACE_LOW;
  EXPECT_EQ(PollNodes(kDurableLsn).min_live_copies(), 6);
  first_space_level_ = pb::SPACE_EXHAUSTED;
  EXPECT_EQ(PollNodes(kDurableLsn).min_live_copies(), 5);
}

TEST_F(LagStatusTest, RecordsThatCutVoidsCauseNoLag) {
  for (int count = 0; count < 10; ++count) PollNodes(kDurableLsn);
  OpenEpoch(Lsn(2, 1));
  EXPECT_EQ(PollNodes(Lsn(2, 1), Lsn(2, 1)).lagging_copy_count(), 0);
}

}  // namespace
}  // namespace hexad::controller
