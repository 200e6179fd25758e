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

TEST(ReadPointTest, GivesUpALongLivedSnapshotOnlyOnceItsRedoFillsTheMemory) {
  EXPECT_EQ(GetReadPointAfter(30, 99, 1h), 3);
  EXPECT_EQ(GetReadPointAfter(30, 100, 1h), 27);
}

}  // namespace
}  // namespace hexad::volume
