#pragma once

#include <algorithm>
#include <mutex>
#include <span>
#include <vector>

#include "protocol/cuts.h"
#include "protocol/page.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {

struct SegmentLsn {
  SegmentId segment;
  Lsn lsn;
};

// For each segment, the SCL that a copy needs to serve a read (I7): at least the LSN of the segment's last committed
// record that the tail index lacks, and at most the end of a chunk. So a position rises before the commit LSN does, or
// before the index drops that record. Thread-safe.
class SegmentPositions {
 public:
  // Adopts another server's or a recovery's positions. One of its own falls only if a cut has voided it.
  void MergePositions(const pb::VolumeEpoch& volume_epoch, std::span<const Lsn> positions) {
    const std::scoped_lock lock(mutex_);
    for (Lsn& position : positions_) {
      if (IsVoid(volume_epoch, position)) position = Lsn();
    }
    for (SegmentId segment = 0; segment < positions.size(); ++segment) RaisePosition(segment, positions[segment]);
  }

  // `chunks` is a range of anything with a `segment` field.
  template <typename Chunks>
  void RaisePositions(const Chunks& chunks, Lsn end) {
    const std::scoped_lock lock(mutex_);
    for (const auto& chunk : chunks) RaisePosition(chunk.segment, end);
  }

  void RaisePositions(std::span<const SegmentLsn> positions) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [segment, lsn] : positions) RaisePosition(segment, lsn);
  }

  [[nodiscard]] Lsn GetPosition(SegmentId segment) const {
    const std::unique_lock lock = LockWithSpinning(mutex_);
    return segment < positions_.size() ? positions_[segment] : Lsn();
  }

  // For each of `page_ids`, its segment's.
  void GetPositions(std::span<const PageId> page_ids, std::vector<Lsn>& positions) const {
    positions.resize(page_ids.size());
    const std::unique_lock lock = LockWithSpinning(mutex_);
    std::ranges::transform(page_ids, positions.begin(), [this](PageId page_id) {
      return page_id.segment < positions_.size() ? positions_[page_id.segment] : Lsn();
    });
  }

  [[nodiscard]] std::vector<Lsn> ListPositions() const {
    const std::scoped_lock lock(mutex_);
    return positions_;
  }

 private:
  void RaisePosition(SegmentId segment, Lsn lsn) {
    if (segment >= positions_.size()) positions_.resize(size_t{segment} + 1);
    positions_[segment] = std::max(positions_[segment], lsn);
  }

  mutable std::mutex mutex_;
  std::vector<Lsn> positions_;
};

}  // namespace hexad::volume
