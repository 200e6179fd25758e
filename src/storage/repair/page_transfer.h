#pragma once

#include <span>

#include "storage/copy/copy_store.h"
#include "storage/repair/catch_up_throttle.h"
#include "storage/repair/page_import.h"
#include "storage/repair/peer_directory.h"

namespace hexad::storage {

// Brings a copy that is behind its peers' logs forward, by fetching the pages that changed since its base from all
// of them in parallel. A learner is the case where the base is Lsn().
//
// The copy keeps its chain, its SCL and its state until the new base is durable, and meanwhile logs live chunks as
// detached ones. If the peers collect the log between the new base and those chunks, a second, shorter transfer
// ends at a base that they reach. Catching up therefore converges under any load, if the disk can keep those
// chunks.
//
// Only `max_transfer_count` copies transfer at a time, so each finishes early and a slow link stays usable. A transfer
// whose sources all fail stores the pages that it has, and the next one resumes there. See
// journal/decisions/slow_links.md and fast_repair.md. It belongs to the main loop, and only schedules there.
class PageTransfer {
 public:
  // kQueued: other transfers have taken so long that the sources are outdated.
  enum class Result { kComplete, kIncomplete, kQueued };

  PageTransfer(CopyStore& store, const StorageOptions& options, std::span<EventLoop* const> transfer_loops,
               CatchUpThrottle& throttle);

  // Each source's base is above the copy's. Suspends.
  Result TransferPages(SegmentCopy& copy, std::span<const PeerCopy> sources);

  [[nodiscard]] uint64_t GetFetchedBytes() const { return fetched_bytes_; }

 private:
  struct Job;
  class StripeSource;

  [[nodiscard]] TransferPlan PlanTransfer(SegmentCopy& copy, std::span<const PeerCopy> sources) const;
  bool RunTransfer(SegmentCopy& copy, std::span<const PeerCopy> sources);
  void FetchStripes(Job& job, std::span<const PeerCopy> sources, PageImport& import, size_t loop_count);

  CopyStore& store_;
  const StorageOptions& options_;
  const std::span<EventLoop* const> transfer_loops_;
  CatchUpThrottle& throttle_;
  PrioritySemaphore transfer_slots_;
  uint64_t fetched_bytes_ = 0;
};

}  // namespace hexad::storage
