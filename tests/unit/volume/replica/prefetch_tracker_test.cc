#include "volume/replica/prefetch_tracker.h"

#include <gtest/gtest.h>

#include "protocol/log_segment.h"
#include "simulation/simulator.h"

namespace hexad::volume {
namespace {

constexpr uint32_t kBatchBytes = 1000;

class PrefetchTrackerTest : public testing::Test {
 protected:
  // `script` starts with a source, from which the replica has reported the first batch.
  void RunTest(const std::function<void()>& script) {
    simulation::RunSimulated([&](Environment&) {
      Sleep(1s);
      EventLoop& loop = *EventLoop::GetCurrent();
      const Node remote(0, "log-a0", "a", 0, 0, loop, loop);
      const Node local(1, "log-b0", "b", 1, 0, loop, loop);
      candidates_ = {&remote, &local};
      ASSERT_EQ(SelectSource(), &local);
      Report(batch_count_);
      script();
    });
  }

  const Node* SelectSource() { return tracker_.SelectSource(candidates_, GetTime()); }

  void Report(uint64_t batch_number) {
    pb::PrefetchedRange range;
    range.set_end_lsn(Lsn(1, batch_number).GetValue());
    tracker_.HandleReport(range);
  }

  // Sends the next batch, and returns after its report. Returns true if it was sent as a reference.
  bool SendBatch(Duration commit_latency, Duration report_delay) {
    const Batch batch{.end = Lsn(1, ++batch_count_),
                      .seal_time = GetTime() - commit_latency,
                      .encoded_chunks = std::string(kBatchBytes, 'x'),
                      .chunks = {{kLogSegment, 0, kBatchBytes}}};
    std::string output;
    RunConcurrently(2, 2, [&](size_t index) {
      if (index == 0) {
        tracker_.WaitForReport(batch);
        tracker_.AppendBatch(batch, output);
      } else {
        Sleep(report_delay);
        Report(batch_count_);
      }
    });
    return output.size() < kBatchBytes;
  }

  PrefetchTracker tracker_{"b"};
  std::vector<const Node*> candidates_;
  uint64_t batch_count_ = 1;
};

TEST_F(PrefetchTrackerTest, TimeoutFollowsTheCommitLatency) {
  RunTest([&] {
    EXPECT_TRUE(SendBatch(1ms, 4ms));
    EXPECT_TRUE(SendBatch(20ms, 15ms));
    EXPECT_FALSE(SendBatch(1ms, 6ms));
    Report(++batch_count_);
    EXPECT_FALSE(SendBatch(100ms, 30ms));
  });
}

TEST_F(PrefetchTrackerTest, DoesNotWaitAgainUntilReportsHaveCaughtUp) {
  RunTest([&] {
    EXPECT_FALSE(SendBatch(1ms, 6ms));
    EXPECT_FALSE(SendBatch(1ms, 1ms));
    EXPECT_TRUE(SendBatch(1ms, 1ms));
  });
}

TEST_F(PrefetchTrackerTest, DropsOnlyASourceThatIsMostlyLate) {
  RunTest([&] {
    const Node* first_source = SelectSource();
    EXPECT_TRUE(SendBatch(1ms, 1ms));
    EXPECT_FALSE(SendBatch(1ms, 6ms));
    EXPECT_FALSE(SendBatch(1ms, 6ms));
    Sleep(PrefetchTracker::kEvaluationPeriod);
    EXPECT_EQ(SelectSource(), first_source);

    EXPECT_FALSE(SendBatch(1ms, 6ms));
    Sleep(PrefetchTracker::kEvaluationPeriod);
    EXPECT_EQ(SelectSource(), candidates_.front());

    EXPECT_FALSE(SendBatch(1ms, 6ms));
    Sleep(PrefetchTracker::kEvaluationPeriod);
    EXPECT_EQ(SelectSource(), nullptr);
    Sleep(PrefetchTracker::kEvaluationPeriod);
    EXPECT_EQ(SelectSource(), first_source);
  });
}

}  // namespace
}  // namespace hexad::volume
