#include "unit/runtime/test_support.h"

namespace hexad {
namespace {

class SynchronizationTest : public RuntimeTest {
 protected:
  // Runs body(0) on the main loop and body(1) on another thread's.
  void RunOnTwoLoops(const std::function<void(size_t)>& body) {
    EventLoop* const loops[] = {&environment_.GetMainLoop(), &environment_.CreateEventLoop("other")};
    environment_.RunFiber(
        [&] { RunConcurrently(2, 2, [&](size_t index) { RunOnLoop(*loops[index], [&] { body(index); }); }); });
  }

  SystemEnvironment& environment_ = CreateEnvironment();
};

TEST_F(SynchronizationTest, EventKeepsOneNotification) {
  environment_.RunFiber([] {
    Event event;
    event.Notify();
    event.Notify();
    EXPECT_TRUE(event.Wait(GetTime() - 1s));
    EXPECT_FALSE(event.Wait(GetTime() + 1ms));
  });
}

TEST_F(SynchronizationTest, EventLosesNoNotificationThatRacesWithATimeout) {
  constexpr int kRoundCount = 5000;
  Event events[2];
  int turn_count = 0;
  events[0].Notify();
  RunOnTwoLoops([&](size_t index) {
    for (int round = 0; round < kRoundCount; ++round) {
      while (!events[index].Wait(GetTime() + round % 20 * 1us)) {
      }
      EXPECT_EQ(turn_count++ % 2, index);
      events[1 - index].Notify();
    }
  });
  EXPECT_EQ(turn_count, 2 * kRoundCount);
}

TEST_F(SynchronizationTest, WaiterMayDestroyTheEventAfterWait) {
  EventLoop& other_loop = environment_.CreateEventLoop("other");
  environment_.RunFiber([&] {
    for (int round = 0; round < 2000; ++round) {
      const auto event = std::make_unique<Event>();
      other_loop.Post([event = event.get()] { event->Notify(); });
      EXPECT_TRUE(event->Wait(GetTestDeadline()));
    }
  });
}

TEST_F(SynchronizationTest, ConditionVariableWakesInArrivalOrderAndSkipsTimedOutWaiters) {
  environment_.RunFiber([] {
    ConditionVariable condition;
    std::vector<size_t> woken_indexes;
    RunConcurrently(4, 4, [&](size_t index) {
      if (index > 0) {
        EXPECT_TRUE(condition.Wait());
        woken_indexes.push_back(index);
        return;
      }
      EXPECT_FALSE(condition.Wait(GetTime() + 1ms));
      Yield();
      condition.NotifyOne();
      Yield();
      EXPECT_THAT(woken_indexes, testing::ElementsAre(1));
      condition.NotifyAll();
    });
    EXPECT_THAT(woken_indexes, testing::ElementsAre(1, 2, 3));
  });
}

TEST_F(SynchronizationTest, ConditionVariableSurvivesNotificationsThatRaceWithTimeouts) {
  constexpr size_t kRoundCount = 3000;
  std::mutex mutex;
  ConditionVariable condition;
  size_t turn_count = 0;
  RunOnTwoLoops([&](size_t index) {
    for (size_t round = 0; round < kRoundCount; ++round) {
      std::unique_lock lock(mutex);
      while (turn_count % 2 != index) {
        // Side 0 has no deadline, so a lost notification hangs the test.
        condition.Wait(lock, index == 0 ? kNoDeadline : GetTime() + Duration(round % 20 * 1us));
      }
      ++turn_count;
      condition.NotifyOne();
    }
  });
  EXPECT_EQ(turn_count, 2 * kRoundCount);
}

TEST_F(SynchronizationTest, SemaphoreDoesNotLetASmallRequestOvertake) {
  environment_.RunFiber([] {
    Semaphore semaphore(1);
    std::vector<size_t> granted_indexes;
    RunConcurrently(3, 3, [&](size_t index) {
      if (index == 2) {
        EXPECT_FALSE(semaphore.TryAcquire());
        EXPECT_THAT(granted_indexes, testing::IsEmpty());
        semaphore.Release(3);
      } else {
        semaphore.Acquire(index == 0 ? 3 : 1);
        granted_indexes.push_back(index);
      }
    });
    EXPECT_THAT(granted_indexes, testing::ElementsAre(0, 1));
  });
}

TEST_F(SynchronizationTest, FiberMutexExcludesAcrossLoopsAndSuspensions) {
  FiberMutex mutex;
  int counter = 0;
  RunOnTwoLoops([&](size_t /*index*/) {
    RunConcurrently(1000, 8, [&](size_t /*index*/) {
      const std::scoped_lock lock(mutex);
      const int previous_value = counter;
      Yield();
      counter = previous_value + 1;
    });
  });
  EXPECT_EQ(counter, 2000);
}

}  // namespace
}  // namespace hexad
