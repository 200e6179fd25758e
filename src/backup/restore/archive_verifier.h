#pragma once

#include <functional>
#include <string>
#include <vector>

#include "backup/archive.h"

namespace hexad::backup {

struct VerificationResult {
  size_t object_count = 0;
  uint64_t size_bytes = 0;
  // Of the restore to the latest point.
  uint64_t page_count = 0;
  // Each missing or damaged object, and each segment that does not replay. Empty if all is well.
  std::vector<std::string> problems;
};

// Reads and authenticates every object, and replays every segment to the end of each replayable range. The backup may
// change meanwhile. Fails only if the store does. Suspends.
absl::StatusOr<VerificationResult> VerifyArchive(Archive& archive,
                                                 const std::function<void(const std::string&)>& report_progress);

}  // namespace hexad::backup
