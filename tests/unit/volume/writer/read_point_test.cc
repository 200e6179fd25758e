#include "volume/writer/read_point.h"

#include <gtest/gtest.h>

namespace hexad::volume {
namespace {

// One record becomes durable each second, while a snapshot stays at counter 3.
uint64_t GetReadPointAfter(int seconds, uint32_t held_percent, Duration max_snapshot_age = 64s) {
  ReadPoint read_point(max_snapshot_age);
  Lsn lsn;
  for (int second = 1; second <= seconds; ++second) {
    lsn = read_point.Advance(TimePoint(second * 1s), Lsn(2, second), Lsn(2, 3), held_percent);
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
  for (int second = 1; second <= 800; ++second) read_point.Advance(TimePoint(second * 1s), Lsn(2, second), Lsn(), 0);
  Lsn lsn;
  for (int step = 0; step < 20; ++step) lsn = read_point.Advance(TimePoint(801s + step * 10ms), Lsn(2, 800), Lsn(), 75);
  EXPECT_EQ(lsn, Lsn(2, 100));
}

}  // namespace
}  // namespace hexad::volume
