#pragma once

#include <atomic>
#include <cstdint>

#include "runtime/latency_histogram.h"

namespace hexad::volume {

// Totals over the reads of pages and of cells. Thread-safe.
struct ReadCounters {
  std::atomic<uint64_t> read_count = 0;
  // How often a copy was asked for a page or a cell, so hedges and retries count.
  std::atomic<uint64_t> request_count = 0;
  // Batched reads that were repeated because their request ended without their result.
  std::atomic<uint64_t> refusal_count = 0;
  std::atomic<uint64_t> received_bytes = 0;
  // How long batched reads have waited for their batch to leave.
  std::atomic<uint64_t> queue_wait_us = 0;
  // Of the messages of batched reads that have ended.
  LatencyHistogram batch_latencies;
};

}  // namespace hexad::volume
