// Decides which page files to free by writing their live images again. See journal/materialization.md.
#pragma once

#include <optional>
#include <vector>

#include "storage/copy/copy_set.h"

namespace hexad::storage {

struct CleaningStep {
  CopyPointer copy;
  // As in PageStore::ListFileUsage. Their live images fill about one new file.
  std::vector<size_t> slot_indexes;
};

// Returns nothing while the node's dead images are within `max_garbage_ratio` of its live ones, and no copy has too
// many small files. `is_reclaiming` tolerates fewer dead images. Runs on the main loop.
std::optional<CleaningStep> PlanCleaningStep(const CopySet& copies, bool is_reclaiming);

}  // namespace hexad::storage
