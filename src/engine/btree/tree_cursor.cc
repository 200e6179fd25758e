#include "engine/btree/tree_cursor.h"

#include <algorithm>

namespace hexad::engine {
namespace {

constexpr size_t kMaxListedLeafCount = 1024;
// A scan's first leaves count as a normal use of them.
constexpr size_t kShortScanLeafCount = 3;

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
      read_ahead_(reader, snapshot) {}

void TreeCursor::ExpectFullRead() {
  read_ahead_.OpenWindow();
  max_leaf_count_ = std::max(max_leaf_count_, 2 * read_ahead_.GetWindow());
}

bool TreeCursor::ReadNextLeaf() {
  while (unlisted_range_ && leaves_.size() - next_leaf_index_ <= read_ahead_.GetWindow()) ListLeaves();
  if (next_leaf_index_ == leaves_.size()) return false;
  const PageId page_id = leaves_[next_leaf_index_];
  read_ahead_.ReadLeaf(std::span(leaves_).subspan(next_leaf_index_),
                       read_leaf_count_ < kShortScanLeafCount ? Access::kNormal : Access::kScan, leaf_);
  ++next_leaf_index_;
  PrepareLaterLeaves();
  if (!parents_.empty() && parents_.front().end_leaf_number == read_leaf_count_) parents_.erase(parents_.begin());
  ++read_leaf_count_;
  if (GetCellCount(leaf_) == 0 && !parents_.empty()) {
    maintenance_->AddMergeRequest({tree_, page_id, 0, parents_.front().key});
  }
  begin_index_ = range_.start.empty() ? 0 : SearchCells(leaf_, range_.start).index;
  end_index_ = range_.end ? SearchCells(leaf_, *range_.end).index : GetCellCount(leaf_);
  return true;
}

// Prefetches what the read-ahead will look up, in two stages, and aims ReadNext's prefetches at the next leaf.
void TreeCursor::PrepareLaterLeaves() {
  BufferPool& pool = reader_.GetPool();
  const size_t index = next_leaf_index_ + read_ahead_.GetWindow();
  if (index < leaves_.size()) pool.GetFrames().GetTable().PrefetchFrame(leaves_[index]);
  if (index + 1 < leaves_.size()) pool.GetFrames().GetTable().PrefetchBucket(leaves_[index + 1]);
  if (next_leaf_index_ == leaves_.size()) return;
  if (const Frame* const frame = pool.FindFrame(leaves_[next_leaf_index_]); frame != nullptr && !frame->is_partial) {
    prefetch_begin_ = reinterpret_cast<const char*>(frame->page);
    prefetch_end_ = prefetch_begin_ + sizeof(Page);
  }
}

void TreeCursor::ListLeaves() {
  leaves_.erase(leaves_.begin(), leaves_.begin() + std::exchange(next_leaf_index_, 0));
  std::optional<std::string> upper_bound;
  std::optional<PageId> next_parent;
  for (PageId page_id = root_;;) {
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
      if (read_ahead_.GetWindow() > 0) next_parent = FindNextChild(node, index);
      page_id = GetChild(node, index);
      continue;
    }
    if (is_reverse_) {
      ListLeavesReverse(node, index);
    } else {
      ListLeavesForward(node, index, upper_bound);
    }
    if (maintenance_ != nullptr) {
      parents_.push_back({std::string(GetKey(node, index)), read_leaf_count_ + leaves_.size()});
    }
    break;
  }
  max_leaf_count_ = std::min(2 * max_leaf_count_, kMaxListedLeafCount);
  if (next_parent && read_leaf_count_ >= kShortScanLeafCount) read_ahead_.PrefetchPage(*next_parent, Access::kNormal);
}

std::optional<PageId> TreeCursor::FindNextChild(const Page& node, size_t index) const {
  if (is_reverse_) {
    if (index == 0 || GetKey(node, index) <= range_.start) return std::nullopt;
    return GetChild(node, index - 1);
  }
  if (index + 1 == GetCellCount(node) || (range_.end && GetKey(node, index + 1) >= *range_.end)) return std::nullopt;
  return GetChild(node, index + 1);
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
    if (index == 0 || leaves_.size() >= max_leaf_count_) {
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
