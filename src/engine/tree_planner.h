#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "engine/maintenance_queue.h"
#include "engine/node_edits.h"
#include "engine/tree_search.h"

namespace hexad::engine {

struct TreeWrite {
  TreeId tree = 0;
  PageId root;
  std::string_view key;
  std::string_view value;
  bool is_erase = false;
  LeafHint hint;
};

// Describes a set of writes as page changes: first the leaves, then, level by level, the parents of the nodes that
// split. It never removes a node; it reports sparse ones, to be merged in the background. Reused by one loop.
class TreePlanner {
 public:
  // `writes` are sorted by tree and key, with no key twice. Never suspends.
  void DescribeWrites(BufferPool& pool, AtomicWrite& write, std::span<const TreeWrite> writes);

  // The leaves that the last call made sparse.
  std::vector<MergeRequest>& GetMergeRequests() { return merge_requests_; }
  // The writes of the last call that erased an entry or made its stamp wrap around.
  [[nodiscard]] std::span<const TreeWrite* const> GetStampResets() const { return stamp_resets_; }

 private:
  struct Child {
    // Empty for the first piece of a split, which keeps the node's lower bound.
    std::string_view separator;
    PageId page_id;
  };
  struct Split {
    // Any write below the node.
    const TreeWrite* write;
    // A range of `children_`.
    size_t child_begin;
    size_t child_end;
  };

  void DescribeLeaves(std::span<const TreeWrite> writes);
  Frame& LatchLeaf(const TreeWrite& tree_write, Frame* held_leaf);
  void AddLeafEdit(const Frame& leaf, const TreeWrite& tree_write, LeafEntry entry);
  void DescribeParents(size_t level);
  void AddParentEdits(const Page& parent, const Split& split);

  // Turns `edits_` into records for `frame` and any new pages. `tree_write` is any write below the node.
  void DescribeNode(Frame& frame, const TreeWrite& tree_write);
  void SplitNode(Frame& frame, const TreeWrite& tree_write);
  void SplitRoot(Frame& root);
  // Creates a page for each piece of `cells_` except `kept_piece`, and adds all the pieces to `children_`.
  void CreatePieces(size_t level, size_t kept_piece, PageId kept_page_id);
  [[nodiscard]] size_t GetPieceBegin(size_t piece) const { return piece == 0 ? 0 : piece_ends_[piece - 1]; }

  BufferPool* pool_ = nullptr;
  AtomicWrite* write_ = nullptr;
  NodeEncoder encoder_;
  // For the current node's cells, and for what outlives the node.
  Arena node_arena_;
  Arena commit_arena_;

  std::vector<std::string_view> overflow_references_;
  std::vector<CellEdit> edits_;
  std::vector<EditedCell> cells_;
  std::vector<size_t> piece_ends_;
  std::vector<Child> children_;
  std::vector<Split> splits_;
  std::vector<Split> lower_splits_;
  std::vector<MergeRequest> merge_requests_;
  std::vector<const TreeWrite*> stamp_resets_;
};

}  // namespace hexad::engine
