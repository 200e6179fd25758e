#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <utility>

#include "runtime/clock.h"

namespace hexad::simulation {

// SplitMix64. The standard and Abseil distributions are avoided because their output may differ between builds.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t DrawBits() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
  }

  // In [0, count).
  size_t DrawIndex(size_t count) { return static_cast<__uint128_t>(DrawBits()) * count >> 64; }
  // In [min, max].
  int64_t DrawInteger(int64_t min, int64_t max) { return min + static_cast<int64_t>(DrawIndex(max - min + 1)); }
  Duration DrawDuration(Duration min, Duration max) { return Duration(DrawInteger(min.count(), max.count())); }
  bool DrawBoolean(double probability = 0.5) { return static_cast<double>(DrawBits() >> 11) * 0x1p-53 < probability; }

  template <typename Container>
  auto& DrawElement(Container& elements) {
    return *std::next(std::begin(elements), DrawIndex(std::size(elements)));
  }
  template <typename Value>
  Value DrawChoice(std::initializer_list<Value> values) {
    return DrawElement(values);
  }
  template <typename Container>
  void Shuffle(Container& elements) {
    for (size_t count = std::size(elements); count > 1; --count) {
      std::swap(elements[count - 1], elements[DrawIndex(count)]);
    }
  }

 private:
  uint64_t state_;
};

// Uniform in [min, max], plus up to `max_spike` with probability `spike_probability`.
struct LatencyModel {
  Duration min{};
  Duration max{};
  double spike_probability = 0;
  Duration max_spike{};

  Duration DrawLatency(Random& random) const {
    const Duration latency = random.DrawDuration(min, max);
    return random.DrawBoolean(spike_probability) ? latency + random.DrawDuration({}, max_spike) : latency;
  }
};

}  // namespace hexad::simulation
