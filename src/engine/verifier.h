#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "engine/components.h"

namespace hexad::engine {

// Checks, at one snapshot, that every tree is well-formed and ordered, and that the bitmaps mark exactly the pages
// that the trees reach, each of them once. Returns a summary, or DataLoss naming the first fault. Suspends.
absl::StatusOr<std::string> VerifyContents(Components& engine);

}  // namespace hexad::engine
