#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

namespace hexad {

class LatencyHistogram;

// Receives the current value of each metric during one scrape.
class MetricSink {
 public:
  using Labels = std::map<std::string, std::string>;

  virtual ~MetricSink() = default;
  virtual void AddCounter(std::string_view name, std::string_view help, double value, const Labels& labels = {}) = 0;
  virtual void AddGauge(std::string_view name, std::string_view help, double value, const Labels& labels = {}) = 0;
  // In seconds.
  virtual void AddHistogram(std::string_view name, std::string_view help, const LatencyHistogram& histogram,
                            const Labels& labels = {}) = 0;
};

// Components count in their own variables, and read them only when scraped. Thread-safe.
class MetricRegistry {
 public:
  // `collector` runs in a fiber on any loop, and may suspend (for example in RunOnLoop).
  void AddCollector(std::function<void(MetricSink&)> collector);
  // Returns the Prometheus text format. Suspends.
  std::string RenderMetrics();

 private:
  std::mutex mutex_;
  std::vector<std::function<void(MetricSink&)>> collectors_;
};

}  // namespace hexad
