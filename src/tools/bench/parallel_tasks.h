#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "absl/status/status.h"

namespace hexad::bench {

// Runs `task` once on each of `thread_count` threads, and returns the first error. `has_failed` tells the other tasks
// to return early.
inline absl::Status RunOnThreads(
    size_t thread_count,
    const std::function<absl::Status(size_t thread_index, const std::atomic<bool>& has_failed)>& task) {
  std::atomic<bool> has_failed = false;
  absl::Status first_error;
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads.emplace_back([&, index] {
      if (absl::Status status = task(index, has_failed); !status.ok() && !has_failed.exchange(true)) {
        first_error = std::move(status);
      }
    });
  }
  threads.clear();
  return first_error;
}

}  // namespace hexad::bench
