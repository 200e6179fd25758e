// State that is partitioned by event loop, so that the loops write no common cache line.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdlib>
#include <mutex>
#include <vector>

#include "runtime/check.h"
#include "runtime/event_loop.h"
#include "runtime/spin_lock.h"

namespace hexad::engine {

using LoopIndex = size_t;
// A server has at most 256 session loops. A few of its other loops use the engine too.
inline constexpr size_t kMaxLoopCount = 256 + 16;

// Numbers the loops that use the engine, in order of first use. Thread-safe.
class LoopRegistry {
 public:
  LoopIndex GetCurrentIndex() {
    const EventLoop* const loop = EventLoop::GetCurrent();
    for (LoopIndex index = 0, count = GetCount(); index < count; ++index) {
      if (loops_[index] == loop) return index;
    }
    const std::scoped_lock lock(mutex_);
    HEXAD_CHECK(GetCount() < kMaxLoopCount, "the engine supports at most {} event loops", kMaxLoopCount);
    loops_[GetCount()] = loop;
    return count_.fetch_add(1);
  }

  [[nodiscard]] size_t GetCount() const { return count_.load(); }

 private:
  std::mutex mutex_;
  std::atomic<size_t> count_ = 0;
  std::array<const EventLoop*, kMaxLoopCount> loops_{};
};

// A statistic that one loop writes and any loop reads.
class LoopCounter {
 public:
  void Add(uint64_t amount) { value_.store(GetValue() + amount, std::memory_order_relaxed); }
  [[nodiscard]] uint64_t GetValue() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

// The fibers of a loop may use its element without a lock, as long as they do not suspend.
template <typename Element>
class PerLoop {
 public:
  Element& operator[](LoopIndex index) { return elements_[index].element; }

  template <typename Counter>
  double SumCounters(const LoopRegistry& loops, Counter counter) {
    uint64_t total = 0;
    for (LoopIndex loop = 0; loop < loops.GetCount(); ++loop) total += ((*this)[loop].*counter).GetValue();
    return static_cast<double>(total);
  }

 private:
  struct alignas(kCacheLineBytes) AlignedElement {
    Element element{};
  };
  std::vector<AlignedElement> elements_ = std::vector<AlignedElement>(kMaxLoopCount);
};

// Counts operations that end on the loop that began them. Each loop publishes its changes in steps, so the total is
// wrong by less than one step for each loop that has an operation in progress.
class ApproximateCounter {
 public:
  explicit ApproximateCounter(int64_t step) : step_(step) {}

  void Add(LoopIndex loop, int64_t amount) {
    LoopState& state = states_[loop];
    state.count += amount;
    if (std::abs(state.count - state.published_count) < step_ && state.count != 0) return;
    total_.fetch_add(state.count - state.published_count, std::memory_order_relaxed);
    state.published_count = state.count;
  }
  [[nodiscard]] size_t GetValue() const { return total_.load(std::memory_order_relaxed); }

 private:
  struct LoopState {
    int64_t count = 0;
    int64_t published_count = 0;
  };

  const int64_t step_;
  PerLoop<LoopState> states_;
  alignas(kCacheLineBytes) std::atomic<int64_t> total_ = 0;
};

// The caller of an operation that may suspend.
struct CallContext {
  LoopIndex loop = 0;
  // The statement's deadline: a wait that passes it throws 57014.
  TimePoint deadline = kNoDeadline;
  // A commit's waits for frames end here, together, with 53200.
  TimePoint frame_deadline = kNoDeadline;
  // Null if the caller cannot be interrupted. Once the flag is set, a long wait throws 57014.
  const std::atomic<bool>* interrupt_flag = nullptr;

  [[nodiscard]] bool IsInterrupted() const {
    return interrupt_flag != nullptr && interrupt_flag->load(std::memory_order_relaxed);
  }
};

}  // namespace hexad::engine
