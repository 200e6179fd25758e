#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "protocol/lsn.h"
#include "runtime/clock.h"

namespace hexad::storage {

// When Gossip works on one copy. At most one fiber does at a time. It belongs to the main loop.
class GossipSchedule {
 public:
  [[nodiscard]] bool IsRunning() const { return is_running_; }
  // Returns true if the calling fiber now owns the copy's rounds, until it calls Finish.
  [[nodiscard]] bool TryStart() { return !std::exchange(is_running_, true); }
  void Finish() { is_running_ = is_urgent = false; }

  // A request stays pending until the next round begins.
  [[nodiscard]] bool IsRoundRequested() const { return is_round_requested_; }
  void RequestRound(Lsn required_lsn) {
    is_round_requested_ = true;
    requested_lsn_ = std::max(requested_lsn_, required_lsn);
  }
  void BeginRound() {
    is_round_requested_ = false;
    required_lsn_ = std::exchange(requested_lsn_, Lsn());
  }
  // The highest of the requests that the current round serves. Lsn::GetMax() asks for whatever any peer has.
  [[nodiscard]] Lsn GetRequiredLsn() const { return required_lsn_; }
  // True if the next round is to fetch up to a known LSN above `tail`, which the current one does not seek.
  [[nodiscard]] bool HasNewTarget(Lsn tail) const {
    return requested_lsn_ > tail && requested_lsn_ != required_lsn_ && requested_lsn_ != Lsn::GetMax();
  }

  // As in the controller's last CatchUpTarget.
  bool is_urgent = false;
  // When the periodic comparison last chose a peer of this copy, and how often it has.
  TimePoint comparison_time;
  size_t comparison_count = 0;
  // When a log-only copy last asked the full copies what it may discard.
  TimePoint trim_time;
  // When a controller last let it discard any.
  TimePoint base_offer_time = TimePoint::min();
  // While commits proceed, no round starts before this, because a controller is expected to supply a log-only copy's
  // base.
  TimePoint deferral_end = TimePoint::min();

 private:
  bool is_running_ = false;
  bool is_round_requested_ = false;
  Lsn requested_lsn_;
  Lsn required_lsn_;
};

}  // namespace hexad::storage
