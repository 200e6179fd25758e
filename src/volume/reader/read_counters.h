#pragma once

#include <atomic>
#include <cstdint>

namespace hexad::volume {

// Totals over the reads of pages and of cells. Thread-safe.
struct ReadCounters {
  std::atomic<uint64_t> read_count = 0;
  // How often a copy was asked for a page or a cell, so hedges and retries count.
  std::atomic<uint64_t> request_count = 0;
  std::atomic<uint64_t> received_bytes = 0;
  // The messages of batched reads that have ended, and the sum of their latencies.
  std::atomic<uint64_t> batch_count = 0;
  std::atomic<uint64_t> batch_latency_us = 0;
};

}  // namespace hexad::volume
