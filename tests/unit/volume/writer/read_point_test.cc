#include "volume/writer/read_point.h"

#include <gtest/gtest.h>

namespace hexad::volume {
namespace {

// One record becomes durable each second, while a snapshot stays at counter 3.
uint64_t GetReadPointAfter(int seconds, uint32_t held_percent, Duration max_snapshot_age = 64s) {
  ReadPoint read_point(max_snapshot_age);
  Lsn lsn;
  for (int second = 1; second <= seconds; ++second) {
    lsn = read_point.Advance(TimePoint(second * 1s), Lsn(2, second), {.bound = Lsn(2, 3)}, held_percent, false);
  }
  return lsn.GetCounter();
}

TEST(ReadPointTest, NeverExceedsTheDurableLsn) { EXPECT_EQ(GetReadPointAfter(2, 0), 2); }

TEST(ReadPointTest, HoldsASnapshotUntilItsMaximumAge) {
  EXPECT_EQ(GetReadPointAfter(68, 0), 3);
  EXPECT_EQ(GetReadPointAfter(100, 0), 35);
}

TEST(ReadPointTest, KeepsOnlyRecentSnapshotsUnderMemoryPressure) { EXPECT_EQ(GetReadPointAfter(30, 95), 27); }

TEST(ReadPointTest, MemoryPressureDoesNotDependOnALongMaximumAge) {
  EXPECT_EQ(GetReadPointAfter(30, 80, 1h), 3);
  EXPECT_EQ(GetReadPointAfter(30, 81, 1h), 27);
  EXPECT_EQ(GetReadPointAfter(30, 100, 1h), 27);
}

TEST(ReadPointTest, HoldsALongSnapshotOnlyWithinItsQuota) {
  EXPECT_EQ(GetReadPointAfter(3600, 70, 1h), 3);
  EXPECT_EQ(GetReadPointAfter(64, 71, 1h), 3);
  EXPECT_EQ(GetReadPointAfter(200, 71, 1h), 139);
}

TEST(ReadPointTest, ExceededQuotaEndsOnlyTheOldestSnapshots) {
  ReadPoint read_point(1h);
  for (int second = 1; second <= 800; ++second)
    read_point.Advance(TimePoint(second * 1s), Lsn(2, second), {.bound = Lsn()}, 0, false);
  Lsn lsn;
  for (int step = 0; step < 20; ++step)
    lsn = read_point.Advance(TimePoint(801s + step * 10ms), Lsn(2, 800), {.bound = Lsn()}, 75, false);
  EXPECT_EQ(lsn, Lsn(2, 100));
}

// One record becomes durable each second.
class PinningTest : public testing::Test {
 protected:
  uint64_t AdvanceUntil(int last_second, std::initializer_list<uint64_t> counters, uint32_t held_percent,
                        bool requests_pin) {
    Lsn lsn;
    for (; second_ <= last_second; ++second_) {
      SnapshotList snapshots{.bound = Lsn(2, second_)};
      for (const uint64_t counter : counters) snapshots.AddSnapshot(Lsn(2, counter));
      lsn = read_point_.Advance(TimePoint(second_ * 1s), Lsn(2, second_), snapshots, held_percent, requests_pin);
    }
    return lsn.GetCounter();
  }

  ReadPoint read_point_{1h};
  int second_ = 1;
};

TEST_F(PinningTest, RequestPinsTheSnapshotsInTheOlderHalfOfTheHeldPeriod) {
  EXPECT_EQ(AdvanceUntil(20, {3, 4, 9, 15}, 40, false), 3);
  EXPECT_EQ(AdvanceUntil(22, {3, 4, 9, 15}, 50, true), 15);
  EXPECT_EQ(read_point_.ListPinnedSnapshots(), PinnedSnapshots({Lsn(2, 3), Lsn(2, 4), Lsn(2, 9)}));
  EXPECT_EQ(AdvanceUntil(30, {3, 9, 15}, 50, true), 30);
  EXPECT_EQ(read_point_.ListPinnedSnapshots(), PinnedSnapshots({Lsn(2, 3), Lsn(2, 9), Lsn(2, 15)}));
  AdvanceUntil(31, {9}, 0, false);
  EXPECT_EQ(read_point_.ListPinnedSnapshots(), PinnedSnapshots({Lsn(2, 9)}));
}

TEST_F(PinningTest, MemoryPressurePinsUntilTheMaximumAge) {
  EXPECT_EQ(AdvanceUntil(3604, {3}, 95, false), 3604);
  EXPECT_EQ(read_point_.ListPinnedSnapshots(), PinnedSnapshots({Lsn(2, 3)}));
  EXPECT_EQ(AdvanceUntil(3610, {3}, 0, false), 3610);
  EXPECT_TRUE(read_point_.ListPinnedSnapshots().empty());
}

TEST_F(PinningTest, ExpiredSnapshotsNeitherHoldTheReadPointNorPreventPinning) {
  EXPECT_EQ(AdvanceUntil(3700, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18}, 0, false), 3700);
  EXPECT_EQ(AdvanceUntil(3710, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 3701}, 50, true), 3710);
  EXPECT_EQ(read_point_.ListPinnedSnapshots(), PinnedSnapshots({Lsn(2, 3701)}));
}

TEST_F(PinningTest, SnapshotsBeyondTheListHoldTheReadPoint) {
  EXPECT_EQ(AdvanceUntil(200, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18}, 50, true), 17);
  EXPECT_EQ(read_point_.ListPinnedSnapshots().size(), kMaxPinnedSnapshotCount);
}

}  // namespace
}  // namespace hexad::volume
