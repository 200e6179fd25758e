#pragma once

#include <cstddef>
#include <utility>

#include "runtime/clock.h"

namespace hexad::storage {

// When Gossip works on one copy. At most one fiber does at a time. It belongs to the main loop.
class GossipSchedule {
 public:
  [[nodiscard]] bool IsRunning() const { return is_running_; }
  // Returns true if the calling fiber now owns the copy's rounds, until it calls Finish.
  [[nodiscard]] bool TryStart() { return !std::exchange(is_running_, true); }
  void Finish() { is_running_ = false; }

  // A request stays pending until the next round begins.
  [[nodiscard]] bool IsRoundRequested() const { return is_round_requested_; }
  void RequestRound() { is_round_requested_ = true; }
  void BeginRound() { is_round_requested_ = false; }

  // When the periodic comparison last chose a peer of this copy, and how often it has.
  TimePoint comparison_time;
  size_t comparison_count = 0;
  // When a log-only copy last asked the full copies what it may discard.
  TimePoint trim_time;

 private:
  bool is_running_ = false;
  bool is_round_requested_ = false;
};

}  // namespace hexad::storage
