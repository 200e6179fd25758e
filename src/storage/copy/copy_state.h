#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/lsn.h"
#include "protocol/storage.pb.h"

namespace hexad::storage {

// What a copy may be used for. It belongs to the main loop, does no I/O, and starts anew in every process.
//
// Two states advance independently, and never go back:
//
//   phase          unassigned -> filling -> complete -> failed -> removed     (any may be skipped)
//   verification   unverified -> has a target -> verified                     (I6)
class CopyState {
 public:
  // Neither failed nor removed.
  [[nodiscard]] bool IsUsable() const { return phase_ < Phase::kFailed; }
  // A learner that has not yet caught up.
  [[nodiscard]] bool IsFilling() const { return phase_ == Phase::kFilling; }
  [[nodiscard]] bool IsFailed() const { return phase_ == Phase::kFailed; }
  // It holds every committed record that it has ever acknowledged.
  [[nodiscard]] bool IsVerified() const { return is_verified_; }
  // It is unverified, and will be verified when its SCL reaches a target that a writer has named.
  [[nodiscard]] bool HasTarget() const { return target_.has_value(); }
  [[nodiscard]] bool NeedsTarget() const { return phase_ == Phase::kComplete && !is_verified_ && !HasTarget(); }

  [[nodiscard]] pb::CopyState GetReportedState() const {
    if (!IsUsable()) return pb::COPY_FAILED;
    if (phase_ != Phase::kComplete) return pb::COPY_FILLING;
    return is_verified_ ? pb::COPY_READY : pb::COPY_UNVERIFIED;
  }

  // Call for every membership. A learner that restarts may be promoted on its earlier report. It is then complete:
  // peers ignore a filling copy, so two filling voters could wait for each other.
  void AssignRole(bool is_learner) { AdvancePhase(is_learner ? Phase::kFilling : Phase::kComplete); }
  void FinishFilling() { AdvancePhase(Phase::kComplete); }
  void MarkFailed() { AdvancePhase(Phase::kFailed); }
  void MarkRemoved() { AdvancePhase(Phase::kRemoved); }

  // For a copy that has never acknowledged anything, or whose disk is known to have lost nothing.
  void MarkVerified() {
    is_verified_ = true;
    target_.reset();
  }
  // Each target suffices by itself. Keeping the lowest means that it does not recede under load.
  void AddTarget(Lsn target) {
    if (!is_verified_) target_ = std::min(target, target_.value_or(target));
  }
  // Returns true if `scl` has verified the copy.
  bool VerifyAtScl(Lsn scl) {
    if (!target_ || scl < *target_ || !IsUsable()) return false;
    MarkVerified();
    return true;
  }

 private:
  enum class Phase : uint8_t { kUnassigned, kFilling, kComplete, kFailed, kRemoved };

  void AdvancePhase(Phase phase) { phase_ = std::max(phase_, phase); }

  Phase phase_ = Phase::kUnassigned;
  bool is_verified_ = false;
  std::optional<Lsn> target_;
};

}  // namespace hexad::storage
