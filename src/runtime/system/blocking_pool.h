#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "runtime/event_loop.h"
#include "runtime/synchronization.h"

namespace hexad {

// Threads for system calls that block. They start on demand. Thread-safe, and never destroyed.
class BlockingPool {
 public:
  BlockingPool(std::string name, size_t max_thread_count)
      : name_(std::move(name)), max_thread_count_(max_thread_count) {}

  // Starts the one thread that runs the tasks of every pool for which the system refuses a first thread. Only the first
  // call has an effect.
  static void StartReserveThread();

  void SubmitTask(Task task);

  // Suspends until `function` has run on a pool thread, and returns its result.
  template <typename Function>
  auto RunFunction(Function function) {
    std::optional<decltype(function())> result;
    Event finished;
    SubmitTask([&] {
      result.emplace(function());
      finished.Notify();
    });
    finished.Wait();
    return *std::move(result);
  }

 private:
  // Starts the threads that the queued tasks need. If the system refuses one, tries again later.
  void StartThreads(std::unique_lock<std::mutex>& lock);
  bool TryStartThread();
  [[noreturn]] void RunWorker();

  const std::string name_;
  const size_t max_thread_count_;

  std::mutex mutex_;
  std::condition_variable task_available_;
  std::deque<Task> tasks_;
  size_t thread_count_ = 0;
  size_t busy_thread_count_ = 0;
  bool is_retry_scheduled_ = false;
};

}  // namespace hexad
