#pragma once

#include <cstdint>

#include "storage/deltas/delta_writer.h"
#include "storage/pages/materializer.h"
#include "storage/repair/catch_up_throttle.h"
#include "storage/repair/peer_directory.h"

namespace hexad::storage {

// Brings a copy forward to a peer's delta end, if that peer's page base is not ahead of it. The records arrive merged,
// and go straight to delta files. The source encodes them from memory, so it reads nothing from its disk.
// It belongs to the main loop.
class DeltaTransfer {
 public:
  DeltaTransfer(CopyStore& store, DeltaWriter& writer, const Materializer& materializer, EventLoop& background_loop,
                CatchUpThrottle& throttle);

  // Fails if a request to `source` does. Suspends.
  absl::Status FetchDeltas(const CopyPointer& copy, const PeerCopy& source);

  [[nodiscard]] uint64_t GetFetchedBytes() const { return fetched_bytes_; }

 private:
  [[nodiscard]] SpaceUse GetSpaceUse(const SegmentCopy& copy) const;
  [[nodiscard]] bool CanFetch(const SegmentCopy& copy) const;
  absl::Status RunTransfer(const CopyPointer& copy, const PeerCopy& source);
  absl::StatusOr<Delta> FetchDelta(SegmentCopy& copy, const PeerCopy& source, ChainPoint begin);

  CopyStore& store_;
  DeltaWriter& writer_;
  const Materializer& materializer_;
  EventLoop& background_loop_;
  CatchUpThrottle& throttle_;
  // Bounds the deltas that wait in memory for their commit.
  PrioritySemaphore transfer_slots_;
  uint64_t fetched_bytes_ = 0;
};

}  // namespace hexad::storage
