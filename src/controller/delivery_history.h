#pragma once

#include <array>
#include <optional>

#include "runtime/clock.h"

namespace hexad::controller {

// Detects a node that answers polls, but receives no redo or no memberships, as behind a path that drops large packets.
// It guides planning only, and no quorum that safety needs. A value type.
class DeliveryHistory {
 public:
  // Redo from the writer, redo from peers, and memberships.
  enum class Payload { kRedo, kGossip, kMembership };

  void RecordFailure(Payload payload, TimePoint now);
  // `payload` has arrived, or its failure cannot be attributed to this node.
  void ClearFailures(Payload payload) { failures_.at(static_cast<size_t>(payload)).reset(); }
  // Clears failures that no recent observation confirms.
  void ClearStaleFailures(TimePoint now);

  // The start of a *delivery fault*: 10 s or more of consecutive failures of one payload, which have not ended.
  [[nodiscard]] std::optional<TimePoint> GetFaultStartTime() const;
  [[nodiscard]] bool HasFault() const { return GetFaultStartTime().has_value(); }
  // A fault seems to end once the node has no copies. So for some time after it, the node takes no new copy at all,
  // and for a backoff period, which doubles with each fault, only those of urgent repairs and moves. Neither
  // restricts the repair of a missing voter: see Placement::Constraints.
  [[nodiscard]] bool AllowsUrgentRepair(TimePoint now) const;
  [[nodiscard]] bool IsInBackoff(TimePoint now) const;

 private:
  struct FailureInterval {
    TimePoint first_time;
    TimePoint last_time;
  };

  // Indexed by Payload.
  std::array<std::optional<FailureInterval>, 3> failures_;
  int fault_count_ = 0;
  TimePoint last_fault_time_;
};

}  // namespace hexad::controller
