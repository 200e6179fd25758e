#include "runtime/metrics.h"

#include <gtest/gtest.h>

#include "runtime/latency_histogram.h"

namespace hexad {
namespace {

TEST(MetricsTest, MergesFamiliesAcrossCollectorsAndEscapesLabels) {
  MetricRegistry registry;
  registry.AddCollector([](MetricSink& sink) {
    sink.AddCounter("reads_total", "Reads.", 1, {{"node", "a"}});
    sink.AddGauge("lag", "Lag.", 0.5);
  });
  registry.AddCollector([](MetricSink& sink) { sink.AddCounter("reads_total", "Reads.", 2, {{"node", "\"b\n"}}); });
  EXPECT_EQ(registry.RenderMetrics(), R"(# HELP lag Lag.
# TYPE lag gauge
lag 0.5
# HELP reads_total Reads.
# TYPE reads_total counter
reads_total{node="a"} 1
reads_total{node="\"b\n"} 2
)");
}

TEST(MetricsTest, HistogramBoundsAreInclusive) {
  for (size_t index = 0; index + 1 < LatencyHistogram::kBucketCount; ++index) {
    LatencyHistogram histogram;
    histogram.RecordLatency(LatencyHistogram::GetUpperBound(index));
    histogram.RecordLatency(LatencyHistogram::GetUpperBound(index) + 1ns, 2);
    EXPECT_EQ(histogram.GetCount(index), 1) << index;
    EXPECT_EQ(histogram.GetCount(index + 1), 2) << index;
  }
}

TEST(MetricsTest, RendersCumulativeHistogram) {
  LatencyHistogram histogram;
  histogram.RecordLatency(-1s);
  histogram.RecordLatency(1ms, 500);
  histogram.RecordLatency(1h);
  MetricRegistry registry;
  registry.AddCollector([&](MetricSink& sink) { sink.AddHistogram("wait_seconds", "Waits.", histogram); });
  const std::string text = registry.RenderMetrics();
  for (const char* line : {"wait_seconds_count 502\n", "wait_seconds_sum 3600.5\n", "{le=\"0.000768\"} 1\n",
                           "{le=\"0.001024\"} 501\n", "{le=\"+Inf\"} 502\n"}) {
    EXPECT_NE(text.find(line), std::string::npos) << line << text;
  }
}

}  // namespace
}  // namespace hexad
