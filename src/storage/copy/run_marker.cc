#include "storage/copy/run_marker.h"

#include <algorithm>

namespace hexad::storage {

bool RunMarker::NamesRun(uint64_t incarnation, uint64_t run_id) const {
  return run_id != 0 && memory_[kIncarnationIndex] == incarnation &&
         std::find(memory_.begin() + kFirstRunIndex, memory_.end(), run_id) != memory_.end();
}

void RunMarker::AddStartingRun(uint64_t run_id) {
  // After many interrupted starts this replaces the last of them, which can only make the next start unverified.
  *std::find_if(memory_.begin() + kFirstRunIndex, memory_.end() - 1,
                [run_id](uint64_t word) { return word == 0 || word == run_id; }) = run_id;
}

void RunMarker::Keep(uint64_t incarnation, uint64_t run_id, WalPosition position) {
  if (memory_[kIncarnationIndex] != incarnation) Clear();
  memory_[kPositionIndex] = position;
  memory_[kIncarnationIndex] = incarnation;
  memory_[kFirstRunIndex] = run_id;
  ClearRuns(kFirstRunIndex + 1);
  is_kept_ = true;
}

void RunMarker::Clear() {
  is_kept_ = false;
  ClearRuns(kFirstRunIndex);
  memory_[kIncarnationIndex] = 0;
}

void RunMarker::ClearRuns(size_t first_index) { std::fill(memory_.begin() + first_index, memory_.end(), 0); }

}  // namespace hexad::storage
