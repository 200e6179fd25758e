#include "runtime/system/timer_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace hexad {
namespace {

TEST(TimerQueueTest, MatchesAnOrderedMapUnderRandomOperations) {
  std::mt19937_64 random(1);
  TimerQueue queue;
  std::map<TimePoint, EventLoop::TimerId> expected;
  std::vector<std::pair<TimePoint, EventLoop::TimerId>> history;
  TimePoint fired_deadline;
  for (int step = 0; step < 100'000; ++step) {
    const uint64_t choice = random() % 4;
    if (choice < 2 || expected.empty()) {
      const TimePoint deadline(Duration(random() >> 2));
      expected[deadline] = queue.AddTimer(deadline, [&, deadline] { fired_deadline = deadline; });
      history.emplace_back(deadline, expected[deadline]);
    } else if (choice == 2) {
      // Often a timer that has fired or been cancelled, whose slot now holds another.
      const auto [deadline, timer] = history[random() % history.size()];
      queue.CancelTimer(timer);
      expected.erase(deadline);
    } else {
      queue.PopEarliestTimer()();
      ASSERT_EQ(fired_deadline, expected.begin()->first);
      expected.erase(expected.begin());
    }
    ASSERT_EQ(queue.GetEarliestDeadline(), expected.empty() ? kNoDeadline : expected.begin()->first);
  }
}

}  // namespace
}  // namespace hexad
