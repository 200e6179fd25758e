#include "engine/btree/tree_cursor.h"

#include <algorithm>

namespace hexad::engine {
namespace {

constexpr size_t kMaxListedLeafCount = 1024;
// A scan of this many leaves or fewer counts as a normal use of them.
constexpr size_t kMaxShortScanLeafCount = 2;

}  // namespace

TreeCursor::TreeCursor(SnapshotReader& reader, TreeId tree, PageId root, Lsn snapshot, KeyRange range, bool is_reverse,
                       MaintenanceQueue* maintenance)
    : reader_(reader),
      maintenance_(maintenance),
      tree_(tree),
      root_(root),
      snapshot_(snapshot),
      range_(std::move(range)),
      is_reverse_(is_reverse),
      unlisted_range_(range_),
      read_ahead_(reader.GetPool(), reader.GetLoop(), Access::kScan) {}

bool TreeCursor::ReadNextLeaf() {
  if (next_leaf_index_ == leaves_.size()) {
    if (!unlisted_range_) return false;
    ListLeaves();
  }
  const PageId page_id = leaves_[next_leaf_index_];
  read_ahead_.PrefetchAfter(leaves_, next_leaf_index_);
  reader_.CopyPage(page_id, snapshot_, leaves_.size() <= kMaxShortScanLeafCount ? Access::kNormal : Access::kScan,
                   leaf_);
  ++next_leaf_index_;
  PrepareLaterLeaves();
  if (GetCellCount(leaf_) == 0 && page_id != root_ && maintenance_ != nullptr) {
    maintenance_->AddMergeRequest({tree_, page_id, 0, parent_key_});
  }
  begin_index_ = range_.start.empty() ? 0 : SearchCells(leaf_, range_.start).index;
  end_index_ = range_.end ? SearchCells(leaf_, *range_.end).index : GetCellCount(leaf_);
  return true;
}

// Prefetches what the read-ahead will look up, in two stages, and aims ReadNext's prefetches at the next leaf.
void TreeCursor::PrepareLaterLeaves() {
  BufferPool& pool = reader_.GetPool();
  const size_t index = next_leaf_index_ + pool.GetReadAheadCount();
  if (index < leaves_.size()) pool.GetFrames().GetTable().PrefetchFrame(leaves_[index]);
  if (index + 1 < leaves_.size()) pool.GetFrames().GetTable().PrefetchBucket(leaves_[index + 1]);
  if (next_leaf_index_ == leaves_.size()) return;
  if (const Frame* const frame = pool.FindFrame(leaves_[next_leaf_index_])) {
    prefetch_begin_ = reinterpret_cast<const char*>(frame->page);
    prefetch_end_ = prefetch_begin_ + sizeof(Page);
  }
}

void TreeCursor::ListLeaves() {
  leaves_.clear();
  next_leaf_index_ = 0;
  std::optional<std::string> upper_bound;
  for (PageId page_id = root_; leaves_.empty();) {
    const PageView view = reader_.ReadPage(page_id, snapshot_);
    const Page& node = view.page;
    if (GetLevel(node) == 0) {
      leaves_.push_back(page_id);
      unlisted_range_.reset();
      return;
    }
    const size_t index = FindFirstChild(node);
    if (GetLevel(node) > 1) {
      if (index + 1 < GetCellCount(node)) upper_bound = GetKey(node, index + 1);
      page_id = GetChild(node, index);
      continue;
    }
    if (maintenance_ != nullptr) parent_key_ = GetKey(node, index);
    if (is_reverse_) {
      ListLeavesReverse(node, index);
    } else {
      ListLeavesForward(node, index, upper_bound);
    }
  }
  max_leaf_count_ = std::min(2 * max_leaf_count_, kMaxListedLeafCount);
}

size_t TreeCursor::FindFirstChild(const Page& node) const {
  if (!is_reverse_) return FindChildIndex(node, unlisted_range_->start);
  const size_t end_index = unlisted_range_->end ? SearchCells(node, *unlisted_range_->end).index : GetCellCount(node);
  return std::max<size_t>(end_index, 1) - 1;
}

void TreeCursor::ListLeavesForward(const Page& parent, size_t index, std::optional<std::string> upper_bound) {
  const auto is_before_end = [&](std::string_view key) { return !range_.end || key < *range_.end; };
  do {
    leaves_.push_back(GetChild(parent, index++));
  } while (index < GetCellCount(parent) && leaves_.size() < max_leaf_count_ && is_before_end(GetKey(parent, index)));
  if (index < GetCellCount(parent)) upper_bound = GetKey(parent, index);
  if (upper_bound && is_before_end(*upper_bound)) {
    unlisted_range_->start = *std::move(upper_bound);
  } else {
    unlisted_range_.reset();
  }
}

void TreeCursor::ListLeavesReverse(const Page& parent, size_t index) {
  for (;; --index) {
    leaves_.push_back(GetChild(parent, index));
    if (GetKey(parent, index) <= range_.start) {
      unlisted_range_.reset();
      return;
    }
    if (index == 0 || leaves_.size() == max_leaf_count_) {
      unlisted_range_->end = GetKey(parent, index);
      return;
    }
  }
}

std::string_view TreeCursor::ReadOverflowValue(std::string_view reference) {
  overflow_value_ = reference;
  reader_.ExpandReference(snapshot_, overflow_value_);
  return overflow_value_;
}

}  // namespace hexad::engine
