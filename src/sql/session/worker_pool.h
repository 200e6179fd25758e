// The threads that help sessions with large statements. See journal/decisions/parallel_queries.md.
#pragma once

#include <fmt/format.h>

#include <atomic>
#include <span>
#include <vector>

#include "runtime/environment.h"

namespace hexad::sql {

// Its loops start when they are first needed. Thread-safe.
class WorkerPool {
 public:
  // Holds all loops, or none while another lease does.
  class Lease {
   public:
    explicit Lease(WorkerPool& pool) : pool_(pool) {
      if (pool.is_leased_.exchange(true)) return;
      is_held_ = true;
      while (pool.loops_.size() < pool.thread_count_)
        pool.loops_.push_back(&pool.environment_.CreateEventLoop(fmt::format("query-{}", pool.loops_.size())));
    }
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease() {
      if (is_held_) pool_.is_leased_ = false;
    }

    [[nodiscard]] std::span<EventLoop* const> GetLoops() const {
      return is_held_ ? std::span(pool_.loops_) : std::span<EventLoop*>();
    }

   private:
    WorkerPool& pool_;
    bool is_held_ = false;
  };

  WorkerPool(Environment& environment, size_t thread_count) : environment_(environment), thread_count_(thread_count) {}

 private:
  Environment& environment_;
  const size_t thread_count_;
  std::atomic<bool> is_leased_ = false;
  std::vector<EventLoop*> loops_;
};

}  // namespace hexad::sql
