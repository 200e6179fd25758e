#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <mutex>
#include <queue>
#include <vector>

#include "runtime/event_loop.h"

namespace hexad::server {

// Decides on which loop a session runs its next transaction. Thread-safe.
//
// Waking a thread costs more than a short statement, so sessions with frequent transactions share as few loops as
// their load needs (journal/decisions/session_loops.md): each runs on the loop `slot % active_count`. Other sessions
// run on their home loop, `slot % loop_count`, because a transaction cannot move and theirs may be long. At full load
// every loop is active, and the two coincide.
class LoopBalancer {
 public:
  // A session is frequent after this many consecutive transactions, each within the interval of the one before.
  static constexpr int kMinFrequentTransactionCount = 16;
  static constexpr Duration kMaxFrequentInterval = 200ms;
  // A move first waits for held output, so a client that did not wait for its last reply stays home for this many.
  static constexpr int kTransactionCountAfterOverlap = 1000;
  // The mean share of time for which the active loops should be busy.
  static constexpr double kTargetUtilization = 0.6;
  // One loop that is this busy activates all loops.
  static constexpr double kSaturatedUtilization = 0.9;
  // Utilization is measured over at least this period. The active count rises at once, and falls only to the highest
  // count that was needed during kShrinkPeriod.
  static constexpr Duration kMeasurementPeriod = 25ms;
  static constexpr Duration kShrinkPeriod = 500ms;
  // A session avoids a loop that has been busy for this long without a pause, as it is during a long statement.
  static constexpr Duration kMaxBusyPeriod = 2ms;

  // One connection's state, used only by that connection.
  struct Placement {
    size_t slot = 0;
    size_t loop_index = 0;
    TimePoint last_transaction_time;
    // How many more frequent transactions it runs on its home loop.
    int home_transaction_count = kMinFrequentTransactionCount;
  };

  explicit LoopBalancer(std::vector<EventLoop*> loops) : loops_(std::move(loops)), busy_times_(loops_.size()) {}

  // Takes the lowest free slot, so that the slots in use stay nearly consecutive, and starts on its home loop.
  Placement AddConnection();
  void RemoveConnection(const Placement& placement);

  // Call when a transaction is about to start. Returns whether it changed `placement.loop_index`.
  bool UpdatePlacement(Placement& placement, bool has_unsent_output);

  [[nodiscard]] size_t GetActiveCount() const { return active_count_.load(std::memory_order_relaxed); }

 private:
  [[nodiscard]] size_t ChooseLoopIndex(const Placement& placement, TimePoint now) const;
  void UpdateActiveCount(TimePoint now);
  size_t MeasureNeededCount(TimePoint now);

  const std::vector<EventLoop*> loops_;
  std::atomic<size_t> active_count_ = 1;
  std::atomic<TimePoint> measurement_time_;

  // Guards the members below, and writes to those above.
  alignas(64) std::mutex mutex_;
  std::vector<Duration> busy_times_;
  TimePoint shrink_time_;
  size_t max_needed_count_ = 1;
  std::priority_queue<size_t, std::vector<size_t>, std::greater<>> free_slots_;
  size_t slot_count_ = 0;
};

}  // namespace hexad::server
