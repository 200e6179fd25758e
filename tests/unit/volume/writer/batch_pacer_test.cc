#include "volume/writer/batch_pacer.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace hexad::volume {
namespace {

struct Load {
  Duration batch_period = 1ms;
  Duration latency = 2ms;
  uint64_t records_per_batch = 20;
  size_t bytes_per_batch = 2000;
  size_t pending_batch_count = 1;
};

class BatchPacerTest : public testing::Test {
 protected:
  void RunLoad(const Load& load) {
    simulator_.RunFiber([&](Environment&) {
      for (const TimePoint end_time = GetTime() + 300ms; GetTime() < end_time; Sleep(load.batch_period)) {
        batch_.end = batch_.end + load.records_per_batch;
        batch_.append_time = GetTime() - load.latency;
        batch_.record_bytes = load.bytes_per_batch;
        batch_.seal_time = GetTime();
        pacer_.AddBatch(batch_, /*round=*/1);
        interval_ = pacer_.WaitForWindow(/*message_count=*/6);
        if (++pending_count_ < load.pending_batch_count) continue;
        --pending_count_;
        pacer_.CompleteBatch(batch_);
      }
    });
  }

  simulation::Simulator simulator_;
  const VolumeOptions options_;
  BatchPacer pacer_{options_, /*uses_log_segment=*/true};
  Batch batch_;
  size_t pending_count_ = 0;
  // While the last batch was in flight.
  Duration interval_{};
};

TEST_F(BatchPacerTest, LatencyBoundLoadHalvesTheInterval) {
  RunLoad({});
  EXPECT_TRUE(pacer_.IsLatencyBound());
  EXPECT_NEAR(interval_ / 1.0us, 500, 10);
  RunLoad({.records_per_batch = 1000});
  EXPECT_NEAR(interval_ / 1.0us, 1000, 10);
}

TEST_F(BatchPacerTest, RareSlowOrLargeBatchesAreNotLatencyBound) {
  for (const Load& load : {Load{.batch_period = 10ms}, Load{.latency = 6ms}, Load{.records_per_batch = 1000},
                           Load{.bytes_per_batch = 200'000}}) {
    RunLoad({});
    ASSERT_TRUE(pacer_.IsLatencyBound());
    RunLoad(load);
    EXPECT_FALSE(pacer_.IsLatencyBound());
  }
}

TEST_F(BatchPacerTest, LongLatencyLengthensTheIntervalOnlyUntilABatchIsFull) {
  RunLoad({.latency = 24ms, .pending_batch_count = 3});
  EXPECT_NEAR(interval_ / 1.0ms, 8, 0.1);
  RunLoad({.latency = 24ms, .bytes_per_batch = 64 << 10, .pending_batch_count = 3});
  EXPECT_NEAR(interval_ / 1.0ms, 3, 0.1);
  RunLoad({.latency = 24ms, .bytes_per_batch = 512 << 10, .pending_batch_count = 3});
  EXPECT_EQ(interval_, options_.max_batch_interval);
}

}  // namespace
}  // namespace hexad::volume
