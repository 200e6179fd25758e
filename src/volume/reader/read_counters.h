#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "runtime/clock.h"

namespace hexad::volume {

// Totals over the reads of pages and of cells. Thread-safe.
struct ReadCounters {
  void RecordBatchLatency(Duration latency) {
    const size_t bucket_index = std::bit_width(static_cast<uint64_t>(latency / 1ms));
    ++batch_counts[std::min(bucket_index, batch_counts.size() - 1)];
    batch_latency_us += latency / 1us;
  }

  std::atomic<uint64_t> read_count = 0;
  // How often a copy was asked for a page or a cell, so hedges and retries count.
  std::atomic<uint64_t> request_count = 0;
  std::atomic<uint64_t> received_bytes = 0;
  // How long batched reads have waited for their batch to leave.
  std::atomic<uint64_t> queue_wait_us = 0;
  // The messages of batched reads that have ended. Index N has those that took under 2^N ms, and the last the rest.
  std::array<std::atomic<uint64_t>, 9> batch_counts{};
  std::atomic<uint64_t> batch_latency_us = 0;
};

}  // namespace hexad::volume
