#pragma once

#include <map>

#include "storage/copy/copy_store.h"
#include "storage/repair/peer_directory.h"

namespace hexad::storage {

// Frees the space of deleted data on a node that is too full to take the redo of the deletion. It replaces large stored
// images by a peer's newer ones that are much smaller, and cleaning does the rest. It never raises a base, so the copy
// later catches up as usual. It belongs to the main loop.
class PageShrinker {
 public:
  PageShrinker(CopyStore& store, const PeerDirectory& peers) : store_(store), peers_(peers) {}

  void Start();

 private:
  // Of the passes over one copy's pages.
  struct Progress {
    // The finished passes have seen every image up to this LSN.
    Lsn finished_lsn;
    // The source's base when the current pass began.
    Lsn pass_lsn;
    PageIndex next_page = 0;
  };

  [[nodiscard]] bool IsBlockedBySpace(const SegmentCopy& copy) const;
  // Continues the pass, and commits what it has found. Suspends.
  void ShrinkPages(SegmentCopy& copy, Progress& progress);
  // Adds the source's smaller images from `progress.next_page` on to `writer`, and advances that. Suspends.
  void FetchSmallerImages(SegmentCopy& copy, const PeerCopy& source, Progress& progress, PageFileWriter& writer);

  CopyStore& store_;
  const PeerDirectory& peers_;
  // By copy id, for the copies that are blocked.
  std::map<uint64_t, Progress> progress_by_copy_;
};

}  // namespace hexad::storage
