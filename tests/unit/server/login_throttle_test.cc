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
  simulation::RunSimulated([](Environment&) {
    LoginThrottle throttle(2, 1s);
    for (int round = 0; round < 2; ++round) {
      const TimePoint start_time = GetTime();
      RunConcurrently(6, 6, [&](size_t index) {
        const LoginThrottle::Slot slot(throttle);
        EXPECT_EQ((GetTime() - start_time) / 1s, index / 2);
        Sleep(10s);
      });
    }
  });
}

}  // namespace
}  // namespace hexad::server
