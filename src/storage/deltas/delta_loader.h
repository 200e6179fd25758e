// Indexes the records of delta files. These functions run on the main loop.
#pragma once

#include <string_view>

#include "storage/copy/copy_store.h"

namespace hexad::storage {

// Loads every copy's delta files in the background, whatever memory they take. A copy with an unreadable file fails.
// Suspends until that has finished, or for `timeout`.
void StartLoadingDeltas(CopyStore& store, Duration timeout);

// Indexes those records of a committed delta that the copy lacks. Does nothing if it lacks earlier ones too. Yields.
absl::Status IndexDelta(CopyStore& store, SegmentCopy& copy, Lsn begin, Lsn end, std::string_view contents);

}  // namespace hexad::storage
