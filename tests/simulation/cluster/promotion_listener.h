#pragma once

#include "runtime/check.h"
#include "runtime/synchronization.h"
#include "volume/volume.h"

namespace hexad::simulation {

// An engine with no state, which only waits to be promoted.
class PromotionListener : public volume::VolumeListener {
 public:
  void HandleAttachment(Lsn /*position*/, bool /*is_contiguous*/) override {}
  void HandleRedo(std::span<const RedoRecord> /*records*/, Lsn /*position*/) override {}
  void HandlePromotion(Lsn /*position*/, bool /*is_contiguous*/) override { promoted.Notify(); }
  void HandleDeposition() override { HEXAD_CHECK(false, "the only server was deposed"); }
  Lsn GetOldestSnapshot() override { return Lsn::GetMax(); }
  absl::StatusOr<std::string> CheckContents() override { return "no contents"; }

  Event promoted;
};

}  // namespace hexad::simulation
