#include <numeric>
#include <stdexcept>

#include "runtime/fiber_stack.h"
#include "unit/runtime/test_support.h"

namespace hexad {
namespace {

using FiberTest = RuntimeTest;

TEST_F(FiberTest, SleepNeverEndsEarly) {
  CreateEnvironment().RunFiber([] {
    const TimePoint start = GetTime() + 20ms;
    RunConcurrently(20, 20, [&](size_t index) {
      const TimePoint deadline = start + (20 - index) * 100us;
      SleepUntil(deadline);
      EXPECT_GE(GetTime(), deadline);
    });
  });
}

TEST_F(FiberTest, RunConcurrentlyVisitsEachIndexWithinItsLimit) {
  CreateEnvironment().RunFiber([] {
    std::vector<int> visit_counts(100);
    int running_count = 0;
    int max_running_count = 0;
    RunConcurrently(visit_counts.size(), 7, [&](size_t index) {
      max_running_count = std::max(max_running_count, ++running_count);
      Yield();
      ++visit_counts[index];
      --running_count;
    });
    EXPECT_THAT(visit_counts, testing::Each(1));
    EXPECT_EQ(max_running_count, 7);
  });
}

TEST_F(FiberTest, RunOnLoopRunsThereAndReturnsHere) {
  SystemEnvironment& environment = CreateEnvironment();
  EventLoop& other_loop = environment.CreateEventLoop("other");
  environment.RunFiber([&] {
    RunOnLoop(other_loop, [&] { EXPECT_EQ(EventLoop::GetCurrent(), &other_loop); });
    EXPECT_EQ(EventLoop::GetCurrent(), &environment.GetMainLoop());
  });
}

TEST_F(FiberTest, TasksFromOneThreadRunInOrder) {
  SystemEnvironment& environment = CreateEnvironment();
  std::vector<int> expected(10'000);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> actual;
  for (const int value : expected) {
    environment.GetMainLoop().Post([&actual, value] { actual.push_back(value); });
  }
  environment.RunFiber([&] { EXPECT_EQ(actual, expected); });
}

TEST_F(FiberTest, YieldingFiberDoesNotStarveTimers) {
  CreateEnvironment().RunFiber([] {
    bool has_fired = false;
    EventLoop::GetCurrent()->StartTimer(GetTime() + 1ms, [&] { has_fired = true; });
    for (const TimePoint deadline = GetTestDeadline(); !has_fired && GetTime() < deadline;) {
      Yield();
    }
    EXPECT_TRUE(has_fired);
  });
}

TEST_F(FiberTest, EachFiberRethrowsItsOwnException) {
  CreateEnvironment().RunFiber([] {
    RunConcurrently(3, 3, [](size_t index) {
      try {
        try {
          throw std::runtime_error(std::to_string(index));
        } catch (...) {
          Yield();
          throw;
        }
      } catch (const std::runtime_error& error) {
        EXPECT_EQ(error.what(), std::to_string(index));
      }
    });
  });
}

TEST_F(FiberTest, UnwindingInOneFiberIsInvisibleToAnother) {
  struct SuspendingGuard {
    ~SuspendingGuard() {
      RunOnLoop(*EventLoop::GetCurrent(), [] { EXPECT_EQ(std::uncaught_exceptions(), 0); });
      EXPECT_EQ(std::uncaught_exceptions(), 1);
    }
  };
  const auto throw_past_guard = [] {
    const SuspendingGuard guard;
    throw std::logic_error("expected");
  };
  EXPECT_THROW(CreateEnvironment().RunFiber(throw_past_guard), std::logic_error);
}

// Runs each task at once, on the calling thread.
class InlineLoop final : public EventLoop {
 public:
  using EventLoop::DiscardFibers;

  void Post(Task task) override { task(); }
  TimerId StartTimer(TimePoint /*deadline*/, Task /*task*/) override { std::abort(); }
  void CancelTimer(TimerId /*timer*/) override { std::abort(); }
  [[nodiscard]] const Clock& GetClock() const override { std::abort(); }
  [[nodiscard]] LoopLoad GetLoad(TimePoint /*now*/) const override { std::abort(); }
};

TEST_F(FiberTest, DiscardingFibersReusesTheirStacksWithoutUnwinding) {
  InlineLoop loop;
  std::vector<const void*> frame_addresses;
  for (int round = 0; round < 2; ++round) {
    Spawn(loop, [&] {
      frame_addresses.push_back(__builtin_frame_address(0));
      Event().Wait();
      ADD_FAILURE() << "a discarded fiber was resumed";
    });
    loop.DiscardFibers();
  }
  ASSERT_EQ(frame_addresses.size(), 2);
  EXPECT_EQ(frame_addresses[0], frame_addresses[1]);
}

TEST(FiberStackTest, SurplusStacksAreReusedUntilTheyAreUnmappedInSteps) {
  // A thread retains four of this size, which no other test uses.
  constexpr size_t kStackBytes = size_t{16} << 20;
  UnmapSurplusStacks(SIZE_MAX);
  std::vector<std::span<char>> stacks(7);
  for (std::span<char>& stack : stacks) stack = AllocateStack(kStackBytes);
  for (const std::span<char> stack : stacks) {
    stack.back() = 1;
    ReleaseStack(stack);
  }
  EXPECT_TRUE(UnmapSurplusStacks(2));
  EXPECT_FALSE(UnmapSurplusStacks(2));
  size_t reused_count = 0;
  for (std::span<char>& stack : stacks) {
    stack = AllocateStack(kStackBytes);
    reused_count += stack.back();
  }
  EXPECT_EQ(reused_count, 4);
  for (const std::span<char> stack : stacks) ReleaseStack(stack);
}

TEST(FiberDeathTest, AccessBelowTheStackFaults) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  InlineLoop loop;
  const auto write_below_stack = [] {
    *(static_cast<volatile char*>(__builtin_frame_address(0)) - kDefaultStackBytes) = 1;
  };
  EXPECT_DEATH(Spawn(loop, write_below_stack), "");
}

TEST(FiberDeathTest, SuspendingOutsideAFiberAborts) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(Yield(), "outside a fiber");
}

}  // namespace
}  // namespace hexad
