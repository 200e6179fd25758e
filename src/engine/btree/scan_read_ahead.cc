#include "engine/btree/scan_read_ahead.h"

#include <algorithm>

namespace hexad::engine {
namespace {

// By default this allows 2 MiB in flight, which fills a link of 250 MB/s with a round trip of 8 ms.
constexpr size_t kMaxWindowFactor = 8;
// Half of the share that the cache keeps for scanned pages.
constexpr size_t kFramesPerWindowLeaf = 32;

}  // namespace

void ScanReadAhead::ReadLeaf(std::span<const PageId> leaves, Access access, Page& result) {
  if (!is_snapshot_old_ && reader_.GetOldVersionReader().IsSnapshotOld(snapshot_)) {
    is_snapshot_old_ = true;
    prefetched_count_ = 0;
  }
  if (prefetched_count_ > 0) AdjustWindow(leaves.front());
  const size_t end_index = std::min(leaves.size(), window_ + 1);
  for (; prefetched_count_ < end_index; ++prefetched_count_) {
    PrefetchPage(leaves[prefetched_count_], prefetched_count_ == 0 ? access : Access::kScan);
  }
  reader_.CopyPage(leaves.front(), snapshot_, access, result);
  --prefetched_count_;
  if (window_ < reader_.GetPool().GetReadAheadCount()) ++window_;
}

void ScanReadAhead::PrefetchPage(PageId page_id, Access access) {
  if (reader_.GetPool().GetOldVersions().HasVersion(page_id, snapshot_)) return;
  if (is_snapshot_old_) {
    reader_.GetOldVersionReader().StartRead(page_id, snapshot_);
  } else {
    reader_.GetPool().PrefetchPage(page_id, reader_.GetLoop(), access);
  }
}

void ScanReadAhead::AdjustWindow(PageId page_id) {
  using enum OldVersionReader::State;
  BufferPool& pool = reader_.GetPool();
  OldVersionReader::State state = reader_.GetOldVersionReader().GetState(page_id, snapshot_);
  if (const Frame* const frame = state == kAbsent ? pool.FindFrame(page_id) : nullptr) {
    state = frame->is_loading ? kReading : kFinished;
  }
  if (state == kAbsent && pool.GetOldVersions().HasVersion(page_id, snapshot_)) state = kFinished;
  if (shrunk_leaf_count_ > 0) {
    --shrunk_leaf_count_;
  } else if (state == kAbsent) {
    shrunk_leaf_count_ = window_;
    growing_leaf_count_ = 0;
    window_ /= 2;
  } else if (state == kReading) {
    growing_leaf_count_ = window_;
  }
  // The leaves after an evicted one are likely to be gone too.
  if (state == kAbsent) prefetched_count_ = 0;
  if (growing_leaf_count_ == 0 || window_ < pool.GetReadAheadCount()) return;
  --growing_leaf_count_;
  const size_t max_window =
      std::min(kMaxWindowFactor * pool.GetReadAheadCount(), pool.GetFrames().GetFrameCount() / kFramesPerWindowLeaf);
  if (window_ < max_window) ++window_;
}

}  // namespace hexad::engine
