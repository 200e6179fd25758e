// The order in which the load throttle admits transactions, and its progress timeout.
#include "engine/cache/load_throttle.h"

#include <gmock/gmock.h>

#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

using enum LoadThrottle::Priority;
using testing::ElementsAre;

constexpr size_t kFrameCount = 64;
constexpr Duration kProgressTimeout = 500ms;

// Each reservation takes all the capacity, so only one is admitted at a time.
class LoadThrottleTest : public testing::Test {
 protected:
  void RunTest(const std::function<void()>& body) {
    simulator_.RunFiber([&](Environment& environment) {
      storage_.emplace(environment);
      snapshots_.emplace(storage_->CreateVolume(), loops_);
      frames_.emplace(environment, kFrameCount, *snapshots_, loops_);
      throttle_.emplace(*frames_, kFrameCount);
      start_time_ = GetTime();
      body();
    });
  }

  // Returns after 1 ms, when the transaction has been admitted or is queued.
  void StartTransaction(char name, LoadThrottle::Priority priority, Duration load_duration,
                        TimePoint deadline = kNoDeadline) {
    Spawn([=, this] {
      const LoadThrottle::Reservation reservation(*throttle_, {kFrameCount}, priority, deadline);
      admitted_names_ += name;
      admission_times_ms_.push_back((GetTime() - start_time_) / 1ms);
      Sleep(load_duration);
    });
    Sleep(1ms);
  }

  LoopRegistry loops_;
  std::optional<volume::MemoryStorage> storage_;
  std::optional<SnapshotManager> snapshots_;
  std::optional<FramePool> frames_;
  std::optional<LoadThrottle> throttle_;
  TimePoint start_time_;
  std::string admitted_names_;
  std::vector<int64_t> admission_times_ms_;
  simulation::Simulator simulator_;
};

TEST_F(LoadThrottleTest, AdmitsCommitsFirstAndEachPriorityInOrderOfArrival) {
  RunTest([&] {
    for (const char name : std::string_view("abXcYZd")) {
      StartTransaction(name, std::isupper(name) != 0 ? kCommit : kNormal, 20ms);
    }
    Sleep(1s);
    EXPECT_EQ(admitted_names_, "aXYZbcd");
  });
}

TEST_F(LoadThrottleTest, QueueThatMakesProgressNeverTimesOut) {
  RunTest([&] {
    for (const char name : std::string_view("abcde")) StartTransaction(name, kNormal, kProgressTimeout - 100ms);
    Sleep(3s);
    EXPECT_THAT(admission_times_ms_, ElementsAre(0, 400, 800, 1200, 1600));
  });
}

TEST_F(LoadThrottleTest, StalledLoadDelaysOthersOnlyForTheProgressTimeout) {
  RunTest([&] {
    StartTransaction('a', kNormal, 100ms);
    StartTransaction('b', kNormal, 2s);
    StartTransaction('c', kNormal, 10ms);
    Sleep(997ms);
    StartTransaction('d', kNormal, 10ms);
    // Once the stalled load has ended, transactions queue again.
    Sleep(1999ms);
    StartTransaction('e', kNormal, 100ms);
    StartTransaction('f', kNormal, 10ms);
    Sleep(1s);
    EXPECT_THAT(admission_times_ms_, ElementsAre(0, 100, 100 + kProgressTimeout / 1ms, 1000, 3000, 3100));
  });
}

TEST_F(LoadThrottleTest, QueueBehindStalledLoadIsStillAdmittedInTurn) {
  RunTest([&] {
    StartTransaction('a', kNormal, 10s);
    for (const char name : std::string_view("bcd")) StartTransaction(name, kNormal, 100ms);
    Sleep(11s);
    EXPECT_THAT(admission_times_ms_, ElementsAre(0, 500, 600, 700));
  });
}

TEST_F(LoadThrottleTest, DeadlineEndsTheWaitAndLeavesTheQueueIntact) {
  RunTest([&] {
    const size_t spare_count = throttle_->GetSpareFrameCount();
    EXPECT_GT(spare_count, 0);
    StartTransaction('a', kNormal, 200ms);
    StartTransaction('b', kNormal, 10ms, start_time_ + 50ms);
    StartTransaction('c', kNormal, 10ms);
    EXPECT_EQ(throttle_->GetSpareFrameCount(), 0);
    Sleep(1s);
    EXPECT_THAT(admission_times_ms_, ElementsAre(0, 50, 200));
    EXPECT_EQ(throttle_->GetSpareFrameCount(), spare_count);
  });
}

}  // namespace
}  // namespace hexad::engine
