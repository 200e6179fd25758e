#include "server/login_throttle.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/simulator.h"

namespace hexad::server {
namespace {

TEST(LoginThrottle, BoundsLoginsThatMakeProgressAndAdmitsAll) {
  simulation::RunSimulated([](Environment&) {
    LoginThrottle throttle(4, 1s);
    size_t running_count = 0;
    size_t max_running_count = 0;
    RunConcurrently(1000, 1000, [&](size_t) {
      LoginThrottle::Slot slot(throttle);
      max_running_count = std::max(max_running_count, ++running_count);
      for (int step = 0; step < 4; ++step, slot.RecordProgress()) Sleep(600ms);
      --running_count;
    });
    EXPECT_EQ(max_running_count, 4);
  });
}

TEST(LoginThrottle, StalledLoginsGiveUpTheirSlotsOnce) {
  static constexpr int kExpectedWaitSeconds[] = {0, 0, 1, 2, 2, 1};
  simulation::RunSimulated([](Environment&) {
    LoginThrottle throttle(2, 1s);
    for (int round = 0; round < 2; ++round) {
      const TimePoint start_time = GetTime();
      RunConcurrently(6, 6, [&](size_t index) {
        const LoginThrottle::Slot slot(throttle);
        EXPECT_EQ((GetTime() - start_time) / 1s, kExpectedWaitSeconds[index]);
        Sleep(10s);
      });
    }
  });
}

TEST(LoginThrottle, BacklogDelaysTheNewestWaiterByOneSlotTimeout) {
  simulation::RunSimulated([](Environment&) {
    LoginThrottle throttle(2, 1s);
    RunConcurrently(100, 100, [&](size_t index) {
      if (index == 0) Sleep(1500ms);
      const LoginThrottle::Slot slot(throttle);
      if (index == 0) {
        EXPECT_GT(slot.GetWaitDuration(), 400ms);
        EXPECT_LT(slot.GetWaitDuration(), 1s);
      }
      Sleep(10s);
    });
  });
}

TEST(LoginThrottle, LaterArrivalsDoNotStarveTheOldestWaiter) {
  simulation::RunSimulated([](Environment&) {
    LoginThrottle throttle(1, 1s);
    RunConcurrently(100, 100, [&](size_t index) {
      const auto preceding_count = static_cast<int>(index);
      Sleep(preceding_count * 300ms);
      const LoginThrottle::Slot slot(throttle);
      EXPECT_LE(slot.GetWaitDuration() / 1s, 2 * preceding_count);
      Sleep(10s);
    });
  });
}

}  // namespace
}  // namespace hexad::server
