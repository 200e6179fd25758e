#include "runtime/metrics.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace hexad
