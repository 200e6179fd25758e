#include "runtime/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>
#include <utility>

#include "runtime/latency_histogram.h"

namespace hexad {
namespace {

// Groups samples by name, because the text format allows each family only once.
class FamilySink final : public MetricSink {
 public:
  void AddCounter(std::string_view name, std::string_view help, double value, const Labels& labels) override {
    AddSample(name, help, prometheus::MetricType::Counter, labels).counter.value = value;
  }

  void AddGauge(std::string_view name, std::string_view help, double value, const Labels& labels) override {
    AddSample(name, help, prometheus::MetricType::Gauge, labels).gauge.value = value;
  }

  void AddHistogram(std::string_view name, std::string_view help, const LatencyHistogram& histogram,
                    const Labels& labels) override {
    auto& sample = AddSample(name, help, prometheus::MetricType::Histogram, labels).histogram;
    for (size_t index = 0; index < LatencyHistogram::kBucketCount; ++index) {
      sample.sample_count += histogram.GetCount(index);
      sample.bucket.push_back(
          {sample.sample_count, index + 1 == LatencyHistogram::kBucketCount
                                    ? std::numeric_limits<double>::infinity()
                                    : std::chrono::duration<double>(LatencyHistogram::GetUpperBound(index)).count()});
    }
    sample.sample_sum = histogram.GetSumSeconds();
  }

  std::vector<prometheus::MetricFamily> TakeFamilies() {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (auto& [name, family] : families_) {
      families.push_back(std::move(family));
    }
    return families;
  }

 private:
  prometheus::ClientMetric& AddSample(std::string_view name, std::string_view help, prometheus::MetricType type,
                                      const Labels& labels) {
    auto [entry, inserted] = families_.try_emplace(std::string(name));
    if (inserted) {
      entry->second = {.name = entry->first, .help = std::string(help), .type = type};
    }
    prometheus::ClientMetric& sample = entry->second.metric.emplace_back();
    for (const auto& [label_name, label_value] : labels) {
      sample.label.push_back({label_name, label_value});
    }
    return sample;
  }

  std::map<std::string, prometheus::MetricFamily> families_;
};

}  // namespace

void MetricRegistry::AddCollector(std::function<void(MetricSink&)> collector) {
  const std::scoped_lock lock(mutex_);
  collectors_.push_back(std::move(collector));
}

std::string MetricRegistry::RenderMetrics() {
  std::unique_lock lock(mutex_);
  const auto collectors = collectors_;
  lock.unlock();
  FamilySink sink;
  for (const auto& collector : collectors) {
    collector(sink);
  }
  return prometheus::TextSerializer().Serialize(sink.TakeFamilies());
}

}  // namespace hexad
