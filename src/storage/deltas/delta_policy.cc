#include "storage/deltas/delta_policy.h"

#include <algorithm>

namespace hexad::storage {
namespace {

// Redo accumulates only while the free space beyond two reserves is this multiple of it. That is more than
// Materializer::IsBacklogAtDiskLimit requires, so deltas alone never stop a node from fetching chunks.
constexpr uint64_t kSpaceFactor = 4;
// Held redo can exceed `max_delta_file_count`, up to this multiple.
constexpr size_t kMaxFileCountFactor = 2;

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
  can_write_deltas_ = file_count_ < kMaxFileCountFactor * options_.max_delta_file_count && !space.IsReclaiming();
  if (!can_write_deltas_) return;
  const int64_t spare_bytes =
      space.GetUsableBytes(SpaceUse::kPageWrite) - 2 * static_cast<int64_t>(space.GetReserveBytes());
  quota_bytes_ = std::max<int64_t>(spare_bytes, 0) / kSpaceFactor;
  can_keep_deltas_ = redo_bytes < quota_bytes_;
  has_long_jobs_ =
      std::ranges::any_of(store.GetCopies(), [&](const auto& entry) { return PrefersDeltas(*entry.second); });
}

bool DeltaPolicy::PrefersDeltas(const SegmentCopy& copy) const {
  if (!can_keep_deltas_ || !copy.HasPages()) return false;
  // Its changed pages are not yet counted.
  if (!copy.HasLoadedDeltas()) return true;
  const uint64_t page_count = copy.redo.GetChangedPageCount();
  return page_count * full_copy_count_ > options_.min_deferred_page_count &&
         page_count * kPageBytes > options_.max_write_amplification * copy.indexed_bytes;
}

}  // namespace hexad::storage
