#include "server/loop_balancer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <cstdlib>

namespace hexad::server {
namespace {

using testing::ElementsAre;

struct ManualClock final : Clock {
  [[nodiscard]] TimePoint GetTime() const override { return now; }
  [[nodiscard]] WallTime GetWallTime() const override { std::abort(); }

  TimePoint now = TimePoint(1h);
};

struct ManualLoop final : EventLoop {
  explicit ManualLoop(const Clock& loop_clock) : clock(loop_clock) {}
  void Post(Task /*task*/) override { std::abort(); }
  TimerId StartTimer(TimePoint /*deadline*/, Task /*task*/) override { std::abort(); }
  void CancelTimer(TimerId /*timer*/) override { std::abort(); }
  [[nodiscard]] const Clock& GetClock() const override { return clock; }
  [[nodiscard]] LoopLoad GetLoad(TimePoint /*now*/) const override { return load; }

  const Clock& clock;
  LoopLoad load;
};

class LoopBalancerTest : public testing::Test {
 protected:
  LoopBalancerTest() {
    for (LoopBalancer::Placement& placement : placements_) placement = balancer_.AddConnection();
  }

  // For `duration`, each session runs one transaction of length `cost` in each `interval`. Returns their loops.
  std::vector<size_t> RunLoad(Duration duration, Duration interval, Duration cost) {
    for (const TimePoint end_time = clock_.now + duration; clock_.now < end_time; clock_.now += interval) {
      for (LoopBalancer::Placement& placement : placements_) balancer_.UpdatePlacement(placement, false);
      for (const LoopBalancer::Placement& placement : placements_) loops_[placement.loop_index].load.busy_time += cost;
    }
    std::vector<size_t> indexes(placements_.size());
    std::ranges::transform(placements_, indexes.begin(), &LoopBalancer::Placement::loop_index);
    return indexes;
  }

  ManualClock clock_;
  std::array<ManualLoop, 4> loops_ = {ManualLoop(clock_), ManualLoop(clock_), ManualLoop(clock_), ManualLoop(clock_)};
  LoopBalancer balancer_{{loops_.data(), &loops_[1], &loops_[2], &loops_[3]}};
  std::array<LoopBalancer::Placement, 4> placements_;
};

TEST_F(LoopBalancerTest, ActiveLoopsFollowTheLoad) {
  EXPECT_THAT(RunLoad(1s, 1ms, 100us), ElementsAre(0, 0, 0, 0));
  EXPECT_THAT(RunLoad(60ms, 1ms, 200us), ElementsAre(0, 1, 0, 1));
  EXPECT_THAT(RunLoad(60ms, 1ms, 460us), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(RunLoad(200ms, 1ms, 100us), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(RunLoad(1s, 1ms, 100us), ElementsAre(0, 0, 0, 0));
}

TEST_F(LoopBalancerTest, OneSaturatedLoopActivatesAll) {
  RunLoad(1s, 1ms, 10us);
  EXPECT_THAT(RunLoad(60ms, 1ms, 250us), ElementsAre(0, 1, 2, 3));
}

TEST_F(LoopBalancerTest, SessionsAvoidALongStatement) {
  RunLoad(1s, 1ms, 10us);
  loops_[0].load.busy_period = 2 * LoopBalancer::kMaxBusyPeriod;
  EXPECT_THAT(RunLoad(1ms, 1ms, 10us), ElementsAre(0, 1, 2, 3));
  loops_[0].load.busy_period = {};
  EXPECT_THAT(RunLoad(1ms, 1ms, 10us), ElementsAre(0, 0, 0, 0));
}

TEST_F(LoopBalancerTest, InfrequentSessionsRunOnTheirHomeLoops) {
  RunLoad(1s, 1ms, 10us);
  EXPECT_THAT(RunLoad(1min, 1s, 10us), ElementsAre(0, 1, 2, 3));
}

TEST_F(LoopBalancerTest, ASessionWithOverlappingTransactionsStaysOnItsHomeLoop) {
  RunLoad(1s, 1ms, 10us);
  EXPECT_TRUE(balancer_.UpdatePlacement(placements_[1], /*has_unsent_output=*/true));
  EXPECT_THAT(RunLoad(900ms, 1ms, 10us), ElementsAre(0, 1, 0, 0));
  EXPECT_THAT(RunLoad(200ms, 1ms, 10us), ElementsAre(0, 0, 0, 0));
}

TEST_F(LoopBalancerTest, TheLowestFreeSlotIsReused) {
  balancer_.RemoveConnection(placements_[2]);
  balancer_.RemoveConnection(placements_[1]);
  EXPECT_EQ(balancer_.AddConnection().slot, 1);
  EXPECT_EQ(balancer_.AddConnection().slot, 2);
  EXPECT_EQ(balancer_.AddConnection().slot, 4);
}

}  // namespace
}  // namespace hexad::server
