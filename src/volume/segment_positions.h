#pragma once

#include <mutex>
#include <vector>

#include "protocol/page.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {

// For each segment, the SCL that a copy needs to serve any durable snapshot (I7): at least the end of the segment's
// last chunk at or below the durable LSN. So it is updated before the durable LSN rises. Thread-safe.
class SegmentPositions {
 public:
  void SetPositions(std::vector<Lsn> positions) {
    const std::scoped_lock lock(mutex_);
    positions_ = std::move(positions);
  }

  // `chunks` is a range of anything with a `segment` field.
  template <typename Chunks>
  void RaisePositions(const Chunks& chunks, Lsn end) {
    const std::scoped_lock lock(mutex_);
    for (const auto& chunk : chunks) {
      if (chunk.segment >= positions_.size()) positions_.resize(size_t{chunk.segment} + 1);
      positions_[chunk.segment] = std::max(positions_[chunk.segment], end);
    }
  }

  [[nodiscard]] Lsn GetPosition(SegmentId segment) const {
    const std::unique_lock lock = LockWithSpinning(mutex_);
    return segment < positions_.size() ? positions_[segment] : Lsn();
  }

  [[nodiscard]] std::vector<Lsn> ListPositions() const {
    const std::scoped_lock lock(mutex_);
    return positions_;
  }

 private:
  mutable std::mutex mutex_;
  std::vector<Lsn> positions_;
};

}  // namespace hexad::volume
