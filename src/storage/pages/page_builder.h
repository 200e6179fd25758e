#pragma once

#include <optional>
#include <span>
#include <vector>

#include "storage/copy/copy_store.h"

namespace hexad::storage {

// Reads pages of a copy whose chain has every record up to `lsn`, which no cut can void. Each result is the stored
// page with its records up to `lsn` applied, so it is newer than `lsn` if the stored page is. It may be invalid.
// Returns Unavailable if a page is damaged, and schedules its repair. Suspends if it must. kCached also uses and fills
// the copy's built pages.
absl::StatusOr<std::vector<Page>> ReadPages(CopyStore& store, SegmentCopy& copy, std::span<const PageIndex> pages,
                                            Lsn lsn, ReadMode mode = ReadMode::kDirect);

// A read of one page that needs nothing more of the main loop. It must be destroyed on that loop.
struct DetachedPageRead {
  // The arguments are those of ReadPages. Returns nothing if the page is built, or some of its records may not be
  // indexed.
  static std::optional<DetachedPageRead> Locate(const SegmentCopy& copy, PageIndex page, Lsn lsn, ReadMode mode);

  // Runs on any loop, and suspends. Returns false if the result needs more than a reply, which ReadPages provides: the
  // page is damaged, invalid or newer than `lsn`, or has so many records that it should be kept as a built page.
  bool BuildPage(const StorageOptions& options, Page& page) const;

  ImageLocation image_location;
  RedoSnapshot redo;
  RedoAddress last_record = 0;
  Lsn lsn;
  ReadMode mode = ReadMode::kDirect;
};

// Applies a record, unless the page already includes it. If it does not apply, the page becomes invalid and the cause
// is returned. An invalid page takes only the LSN of later records, until one initializes it. The result depends only
// on the log, so all copies agree on it.
absl::Status ApplyIfNewer(const RedoRecord& record, Page& page);

}  // namespace hexad::storage
