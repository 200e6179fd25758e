// Decides which page files to free by writing their live images again. See journal/decisions/materialization.md.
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
// many small files or one far above `max_page_file_bytes`. While `space` is reclaiming it tolerates fewer dead images,
// and selects only a file whose live images fit. `locked_copy` is null, or a copy whose PageWriteLock the caller holds.
// Runs on the main loop.
std::optional<CleaningStep> PlanCleaningStep(const CopySet& copies, const DiskSpaceMonitor& space,
                                             const SegmentCopy* locked_copy);

// The dead images that cleaning would free if the node were reclaiming space. Runs on the main loop.
uint64_t ComputeReclaimableGarbageBytes(const CopySet& copies);

}  // namespace hexad::storage
