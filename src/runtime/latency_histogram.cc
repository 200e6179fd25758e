#include "runtime/latency_histogram.h"

#include <algorithm>
#include <bit>

namespace hexad {

void LatencyHistogram::RecordLatency(Duration latency, uint64_t count) {
  latency = std::max(latency, 0ns);
  // The first of the two bounds that can apply.
  const auto multiple = static_cast<uint64_t>((latency - 1ns) / GetUpperBound(0));
  size_t index = multiple == 0 ? 0 : std::min(2 * static_cast<size_t>(std::bit_width(multiple)) - 1, kBucketCount - 1);
  if (index < kBucketCount - 1 && latency > GetUpperBound(index)) ++index;
  counts_[index].fetch_add(count, std::memory_order_relaxed);
  sum_us_.fetch_add(count * (latency / 1us), std::memory_order_relaxed);
}

}  // namespace hexad
