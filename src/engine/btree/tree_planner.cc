#include "engine/btree/tree_planner.h"

#include <algorithm>

#include "engine/btree/overflow.h"
#include "runtime/probe.h"
#include "runtime/processor.h"

namespace hexad::engine {
namespace {

using Kind = CellEdit::Kind;

constexpr size_t kPrefetchDistance = 8;
constexpr size_t kMaxRetainedBytes = size_t{1} << 20;

bool NeedsOverflowPages(const TreeWrite& write) { return !write.is_erase && !FitsInLeaf(write.key, write.value); }

// The shortest prefix of `right_key` that is greater than `left_key`.
std::string_view ShortenSeparator(std::string_view left_key, std::string_view right_key) {
  return right_key.substr(0, std::ranges::mismatch(left_key, right_key).in2 - right_key.begin() + 1);
}

}  // namespace

void TreePlanner::DescribeWrites(BufferPool& pool, AtomicWrite& write, std::span<const TreeWrite> writes) {
  pool_ = &pool;
  write_ = &write;
  commit_arena_.Clear();
  node_arena_.Clear();
  overflow_references_.clear();
  edits_.clear();
  graft_ = nullptr;
  children_.clear();
  splits_.clear();
  merge_requests_.clear();
  partial_leaves_.clear();
  ClearAndShrink(stamp_resets_, kMaxRetainedBytes);

  // Before the first latch, because copying large values takes time.
  for (const TreeWrite& tree_write : writes) {
    if (!NeedsOverflowPages(tree_write)) continue;
    overflow_references_.push_back(commit_arena_.CopyBytes(CreateOverflowPages(write, tree_write.value)));
  }
  DescribeLeaves(writes);
  if (!partial_leaves_.empty()) throw AttemptFailure{.missing_pages = std::move(partial_leaves_)};
  for (size_t level = 1; !splits_.empty(); ++level) DescribeParents(level);

  ClearAndShrink(edits_, kMaxRetainedBytes);
  ClearAndShrink(cells_, kMaxRetainedBytes);
}

void TreePlanner::DescribeLeaves(std::span<const TreeWrite> writes) {
  for (const TreeWrite& tree_write : writes.first(std::min(writes.size(), kPrefetchDistance))) {
    pool_->GetFrames().PrefetchFrame(tree_write.hint.frame);
  }
  Frame* leaf = nullptr;
  auto overflow_reference = overflow_references_.begin();
  for (size_t index = 0; index < writes.size(); ++index) {
    if (index + kPrefetchDistance < writes.size()) {
      const TreeWrite& later_write = writes[index + kPrefetchDistance];
      pool_->GetFrames().PrefetchFrame(later_write.hint.frame);
      PrefetchLine(later_write.key.data());
      PrefetchLine(later_write.value.data());
      PrefetchLine(later_write.value.data() + later_write.value.size());
    }
    const TreeWrite& tree_write = writes[index];
    Frame& next_leaf = LatchLeaf(tree_write, leaf);
    if (leaf != nullptr && leaf != &next_leaf) DescribeNode(*leaf, writes[index - 1]);
    leaf = &next_leaf;
    if (tree_write.graft != nullptr) [[unlikely]] {
      AddGraft(*leaf, tree_write);
      continue;
    }
    const bool is_overflow = NeedsOverflowPages(tree_write);
    AddLeafEdit(*leaf, tree_write,
                {tree_write.key, is_overflow ? *overflow_reference++ : tree_write.value, is_overflow});
  }
  if (leaf != nullptr) DescribeNode(*leaf, writes.back());
}

inline Frame& TreePlanner::LatchLeaf(const TreeWrite& tree_write, Frame* held_leaf) {
  const LeafHint& hint = tree_write.hint;
  for (SpinWait spin_wait; hint.IsValid(); write_->WaitForLatch(spin_wait)) {
    if (hint.frame == held_leaf) return *held_leaf;
    if (!hint.frame->TryLatchExclusive(pool_->GetFrames().GetReaderSlots())) continue;
    if (hint.IsValid()) {
      write_->AdoptLatch(*hint.frame);
      return *hint.frame;
    }
    hint.frame->UnlatchExclusive();
  }
  return LatchNodeExclusive(*pool_, *write_, tree_write.root, tree_write.key, 0, held_leaf);
}

inline void TreePlanner::AddLeafEdit(const Frame& leaf, const TreeWrite& tree_write, LeafEntry entry) {
  const Page& page = *leaf.page;
  // Storage nodes would apply a wrong index without noticing.
  HEXAD_CHECK(CoversKey(page, entry.key), "a partial page would be changed for another key");
  const CellPosition position = tree_write.hint.FindPosition(leaf, entry.key);
  if (!position.is_match) {
    // Any stamp is correct. This one seldom repeats that of an earlier entry with this key.
    const auto stamp = static_cast<Stamp>(page.lsn.GetCounter());
    if (!tree_write.is_erase)
      edits_.emplace_back(Kind::kInsert, position.index, BuildLeafCell(node_arena_, entry, stamp));
    return;
  }
  const std::string_view old_cell = GetCell(page, position.index);
  if (const LeafEntry old_entry = ParseLeafCell(old_cell); old_entry.is_overflow) {
    FreeOverflowPages(*write_, old_entry.value);
  }
  const auto stamp = static_cast<Stamp>(GetStamp(old_cell) + 1);
  if (tree_write.erasure != Erasure::kNone || stamp == 0) stamp_resets_.push_back(&tree_write);
  if (tree_write.is_erase) {
    edits_.emplace_back(Kind::kRemove, position.index);
  } else {
    edits_.emplace_back(Kind::kReplace, position.index, BuildLeafCell(node_arena_, entry, stamp));
  }
}

void TreePlanner::AddGraft(Frame& leaf, const TreeWrite& tree_write) {
  AtomicWrite::RequireWholePage(leaf);
  graft_ = tree_write.graft;
  const size_t next_index = SearchCells(*leaf.page, graft_->first_key).index;
  const bool is_gap = next_index < GetCellCount(*leaf.page)
                          ? GetKey(*leaf.page, next_index) > graft_->last_key
                          : &LatchNodeExclusive(*pool_, *write_, tree_write.root, graft_->last_key, 0, &leaf) == &leaf;
  if (!is_gap) throw GraftConflict(tree_write.tree);
}

void TreePlanner::DescribeParents(size_t level) {
  std::swap(splits_, lower_splits_);
  splits_.clear();
  Frame* parent = nullptr;
  for (size_t index = 0; index < lower_splits_.size(); ++index) {
    const Split& split = lower_splits_[index];
    Frame& next_parent = LatchNodeExclusive(*pool_, *write_, split.write->root, split.write->key, level, parent);
    if (parent != nullptr && parent != &next_parent) DescribeNode(*parent, *lower_splits_[index - 1].write);
    parent = &next_parent;
    AddParentEdits(*parent->page, split);
  }
  DescribeNode(*parent, *lower_splits_.back().write);
}

void TreePlanner::AddParentEdits(const Page& parent, const Split& split) {
  const auto index = static_cast<uint16_t>(FindChildIndex(parent, split.write->key));
  if (const PageId first_page_id = children_[split.child_begin].page_id; first_page_id != GetChild(parent, index)) {
    edits_.push_back({Kind::kReplace, index, BuildInnerCell(node_arena_, GetKey(parent, index), first_page_id)});
  }
  for (size_t child = split.child_begin + 1; child < split.child_end; ++child) {
    edits_.push_back({Kind::kInsert, static_cast<uint16_t>(index + 1),
                      BuildInnerCell(node_arena_, children_[child].separator, children_[child].page_id)});
  }
}

void TreePlanner::DescribeNode(Frame& frame, const TreeWrite& tree_write) {
  const Page& node = *frame.page;
  const bool is_root = frame.GetPageId() == tree_write.root;
  const size_t edited_bytes = GetEditedBytes(node, edits_);
  if (graft_ != nullptr) [[unlikely]] {
    GraftLeaves(frame, *std::exchange(graft_, nullptr), tree_write);
  } else if (edits_.empty()) {
    write_->ReleaseLatch(frame);
  } else if (edited_bytes <= kSlottedCapacityBytes) {
    write_->AddRecord(frame, encoder_.EncodeEdits(node, edits_));
    if (!is_root &&
        (edited_bytes == 0 || (edited_bytes < kSparseNodeBytes && GetUsedBytes(node) >= kSparseNodeBytes))) {
      merge_requests_.push_back({tree_write.tree, frame.GetPageId(), 0, std::string(tree_write.key)});
    }
  } else if (IsPartialPage(node)) {
    RecordProbe("engine.commit_needs_whole_page");
    partial_leaves_.push_back(frame.GetPageId());
  } else {
    ++frame.structure_version;
    ListEditedCells(node, edits_, cells_);
    if (is_root) {
      SplitRoot(frame);
    } else {
      SplitNode(frame, tree_write);
    }
  }
  edits_.clear();
  node_arena_.Clear();
}

void TreePlanner::SplitNode(Frame& frame, const TreeWrite& tree_write) {
  const Page& node = *frame.page;
  ChooseSplitPoints(node, cells_, piece_ends_);
  // The piece with the most old cells stays in the page.
  size_t kept_piece = 0;
  size_t most_old_bytes = 0;
  for (size_t piece = 0; piece < piece_ends_.size(); ++piece) {
    size_t old_bytes = 0;
    for (size_t index = GetPieceBegin(piece); index < piece_ends_[piece]; ++index) {
      if (!cells_[index].is_new) old_bytes += cells_[index].cell.size();
    }
    if (old_bytes > most_old_bytes) {
      kept_piece = piece;
      most_old_bytes = old_bytes;
    }
  }
  const size_t child_begin = children_.size();
  CreatePieces(GetLevel(node), kept_piece, frame.GetPageId());
  write_->AddRecord(frame,
                    encoder_.EncodePiece(node, edits_, cells_, GetPieceBegin(kept_piece), piece_ends_[kept_piece]));
  splits_.push_back({&tree_write, child_begin, children_.size()});
}

// The root keeps its page id, so all its cells move down.
void TreePlanner::SplitRoot(Frame& root) {
  RecordProbe("engine.root_split");
  const size_t child_begin = children_.size();
  CreateNodes(*root.page, GetLevel(*root.page));
  ReplaceRoot(root, GetLevel(*root.page), child_begin);
}

// The cells of `leaf` move to new leaves on both sides of the graft.
void TreePlanner::GraftLeaves(Frame& leaf, const Graft& graft, const TreeWrite& tree_write) {
  RecordProbe("engine.leaves_grafted");
  ListEditedCells(*leaf.page, edits_, cells_);
  const auto right_begin = std::ranges::partition_point(
      cells_, [&](const EditedCell& cell) { return GetCellKey(cell.cell) < graft.first_key; });
  std::vector<EditedCell> right_cells(right_begin, cells_.end());
  cells_.erase(right_begin, cells_.end());

  const size_t child_begin = children_.size();
  CreateNodes(*leaf.page, 0);
  for (const Graft::Leaf& grafted : graft.leaves) {
    // As any leaf that takes over keys, it gets a record. That makes it newer than the snapshots before this commit.
    write_->AddRecord(write_->LatchPage(grafted.page_id), encoder_.EncodeInsertion(0, {}));
    children_.push_back(
        {&grafted == graft.leaves.data() ? graft.first_key : std::string_view(grafted.lower_bound), grafted.page_id});
  }
  children_[child_begin].separator = {};
  for (const PageId page_id : graft.inner_pages) write_->FreePage(page_id);
  if (!right_cells.empty()) {
    const size_t right_index = children_.size();
    cells_ = std::move(right_cells);
    CreateNodes(*leaf.page, 0);
    children_[right_index].separator = commit_arena_.CopyBytes(GetCellKey(cells_.front().cell));
  }

  if (leaf.GetPageId() == tree_write.root) {
    ++leaf.structure_version;
    ReplaceRoot(leaf, 0, child_begin);
  } else {
    write_->FreeLatchedPage(leaf);
    splits_.push_back({&tree_write, child_begin, children_.size()});
  }
}

void TreePlanner::ReplaceRoot(Frame& root, size_t child_level, size_t child_begin) {
  for (size_t level = child_level + 1;; ++level) {
    cells_.clear();
    for (const Child& child : std::span(children_).subspan(child_begin)) {
      cells_.push_back({.cell = BuildInnerCell(node_arena_, child.separator, child.page_id), .is_new = true});
    }
    if (FitsInNode(cells_)) return write_->AddRecord(root, encoder_.EncodeRoot(*root.page, level, cells_));
    child_begin = children_.size();
    CreateNodes(*root.page, level);
  }
}

void TreePlanner::CreateNodes(const Page& node, size_t level) {
  if (cells_.empty()) return;
  if (FitsInNode(cells_)) {
    piece_ends_ = {cells_.size()};
  } else {
    ChooseSplitPoints(node, cells_, piece_ends_);
  }
  CreatePieces(level, piece_ends_.size(), kReservedPage);
}

void TreePlanner::CreatePieces(size_t level, size_t kept_piece, PageId kept_page_id) {
  for (size_t piece = 0; piece < piece_ends_.size(); ++piece) {
    const size_t begin = GetPieceBegin(piece);
    std::string_view separator;
    if (begin > 0) {
      separator = GetCellKey(cells_[begin].cell);
      if (level == 0) separator = ShortenSeparator(GetCellKey(cells_[begin - 1].cell), separator);
    }
    const auto piece_cells = std::span(cells_).subspan(begin, piece_ends_[piece] - begin);
    children_.push_back(
        {commit_arena_.CopyBytes(separator),
         piece == kept_piece ? kept_page_id : write_->CreatePage(encoder_.EncodeNewNode(level, piece_cells))});
  }
}

}  // namespace hexad::engine
