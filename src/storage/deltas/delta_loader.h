// Indexes the records of delta files. These functions run on the main loop.
#pragma once

#include <span>
#include <string_view>

#include "storage/copy/copy_store.h"

namespace hexad::storage {

// Loads every copy's delta files on `loops`, whatever memory they take. A copy with an unreadable file fails.
// Suspends until that has finished, or for `timeout`. `loops` must outlive the loading.
void StartLoadingDeltas(CopyStore& store, std::span<EventLoop* const> loops, Duration timeout);

// Indexes those records of a committed delta that the copy lacks. Does nothing if it lacks earlier ones too. Yields.
absl::Status IndexDelta(CopyStore& store, SegmentCopy& copy, Lsn begin, Lsn end, std::string_view contents);

}  // namespace hexad::storage
