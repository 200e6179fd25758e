#pragma once

#include <span>
#include <vector>

#include "storage/copy/copy_store.h"

namespace hexad::storage {

// Reads pages of a copy whose chain has every record up to `lsn`, which no cut can void. Each result is the stored
// page with its records up to `lsn` applied, so it is newer than `lsn` if the stored page is. Returns Unavailable if
// a page is damaged, and schedules its repair. Suspends if it must. kCached also uses and fills the copy's built pages.
absl::StatusOr<std::vector<Page>> ReadPages(CopyStore& store, SegmentCopy& copy, std::span<const PageIndex> pages,
                                            Lsn lsn, ReadMode mode = ReadMode::kDirect);

// Applies a record, unless the page already includes it.
absl::Status ApplyIfNewer(const RedoRecord& record, Page& page);

}  // namespace hexad::storage
