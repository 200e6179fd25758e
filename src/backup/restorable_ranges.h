// The targets that a catalog can restore. No I/O.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "backup/catalog.h"

namespace hexad::backup {

// Every LogPoint from `first` to `last` can be restored.
struct RestorableRange {
  pb::LogPoint first;
  pb::LogPoint last;
  uint64_t history_id = 0;
};

// ListReplayableSpans of every history, oldest first. A point may have no time, and times may fall.
std::vector<RestorableRange> ListReplayableRanges(const pb::Catalog& catalog);
// The parts of those in which every commit has its time, and times do not fall. Oldest first.
std::vector<RestorableRange> ListRestorableRanges(const pb::Catalog& catalog);

// The first and last value of each interval that two of `ranges` share. Such a target is ambiguous, and is refused.
std::vector<std::pair<int64_t, int64_t>> ListTimeOverlaps(std::span<const RestorableRange> ranges);
std::vector<std::pair<uint64_t, uint64_t>> ListLsnOverlaps(std::span<const RestorableRange> ranges);

}  // namespace hexad::backup
