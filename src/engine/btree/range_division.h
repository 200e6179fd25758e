#pragma once

#include <vector>

#include "engine/btree/snapshot_reader.h"

namespace hexad::engine {

// As Transaction::DivideRange. Suspends and throws.
std::vector<KeyRange> DivideKeyRange(SnapshotReader& reader, PageId root, const KeyRange& range, Lsn snapshot);

}  // namespace hexad::engine
