#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "engine/transaction/components.h"

namespace hexad::engine {

// Checks, at one snapshot, that every tree is well-formed and ordered, and that the bitmaps mark exactly the pages
// that the trees reach, each of them once. Returns a summary, or DataLoss naming the first fault. Suspends.
//
// If the snapshot expires, the check resumes at the same key with a new one, and the summary says so. Each leaf is
// still checked with its ancestors and their bitmap bits at one snapshot. Two faults can then be missed: a page with
// two references that were visited at different snapshots, and an unreachable page that was written during the check.
//
// An interruption by `monitor`, which may be null, releases the snapshot, and then acts like an expiry.
absl::StatusOr<std::string> VerifyContents(Components& engine, volume::CheckMonitor* monitor);

}  // namespace hexad::engine
