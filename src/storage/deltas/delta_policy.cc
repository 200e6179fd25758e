#include "storage/deltas/delta_policy.h"

namespace hexad::storage {
namespace {

// Redo accumulates only while the free space beyond two reserves is this multiple of it. That is more than
// Materializer::IsBacklogAtDiskLimit requires, so deltas alone never stop a node from fetching chunks.
constexpr uint64_t kSpaceFactor = 4;

}  // namespace

DeltaPolicy::DeltaPolicy(CopyStore& store) : options_(store.GetOptions()) {
  uint64_t redo_bytes = 0;
  for (const auto& [segment, copy] : store.GetCopies()) {
    if (!copy->HasPages()) continue;
    ++full_copy_count_;
    file_count_ += copy->deltas.GetFiles().size();
    redo_bytes += copy->indexed_bytes;
  }
  const DiskSpaceMonitor& space = store.GetDiskSpace();
  can_write_deltas_ = options_.max_delta_file_count > 0 && !space.IsReclaiming();
  can_keep_deltas_ = can_write_deltas_ &&
                     space.HasSpace(SpaceUse::kPageWrite, 2 * space.GetReserveBytes() + kSpaceFactor * redo_bytes);
}

bool DeltaPolicy::PrefersDeltas(const SegmentCopy& copy) const {
  if (!can_keep_deltas_) return false;
  // Its changed pages are not yet counted.
  if (!copy.HasLoadedDeltas()) return true;
  const uint64_t page_count = copy.redo.GetChangedPageCount();
  return page_count * full_copy_count_ > options_.min_deferred_page_count &&
         page_count * kPageBytes > options_.max_write_amplification * copy.indexed_bytes;
}

}  // namespace hexad::storage
