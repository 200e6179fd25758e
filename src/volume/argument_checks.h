// Validates what an engine passes to the volume. Every error is InvalidArgument, and names the value.
#pragma once

#include "absl/status/status.h"
#include "protocol/redo_record.h"
#include "volume/volume_options.h"

namespace hexad::volume {

absl::Status CheckOptions(const VolumeOptions& options);

absl::Status CheckPageId(PageId page_id, uint32_t segment_count, uint32_t pages_per_segment);

// Finds every defect that does not depend on the contents of the pages.
absl::Status CheckTransaction(const RedoTransaction& transaction, uint32_t segment_count, uint32_t pages_per_segment);

}  // namespace hexad::volume
