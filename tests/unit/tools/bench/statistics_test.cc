#include "tools/bench/statistics.h"

#include <gtest/gtest.h>

namespace hexad::bench {
namespace {

TEST(LatencyHistogramTest, QuantileIsWithinOnePercentAboveTheSample) {
  for (Duration latency = 1ns; latency < 1000h; latency += latency / 7 + 1ns) {
    LatencyHistogram histogram;
    histogram.AddSample(latency);
    histogram.AddSample(Duration::max());
    EXPECT_GE(histogram.GetQuantile(0.5), latency);
    EXPECT_LE(histogram.GetQuantile(0.5), latency + latency / 100);
  }
}

TEST(LatencyHistogramTest, MergesWeightedSamples) {
  LatencyHistogram fast;
  LatencyHistogram slow;
  EXPECT_EQ(fast.GetQuantile(0.99), 0ns);
  fast.AddSample(100ns, 990);
  slow.AddSample(1s, 10);
  fast.MergeHistogram(slow);
  EXPECT_EQ(fast.GetQuantile(0.99), 100ns);
  EXPECT_EQ(fast.GetQuantile(0.999), 1s);
}

TEST(PauseDetectorTest, IgnoresAnAcknowledgementThatIsRecordedLate) {
  PauseDetector detector;
  detector.RecordProgress(TimePoint(10s));
  EXPECT_EQ(detector.RecordProgress(TimePoint(9s)), 0s);
  EXPECT_EQ(detector.RecordProgress(TimePoint(13s)), 3s);
}

}  // namespace
}  // namespace hexad::bench
