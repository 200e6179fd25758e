#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/btree/erasure.h"
#include "engine/btree/node_edits.h"
#include "engine/btree/tree_search.h"
#include "engine/error.h"
#include "engine/maintenance/maintenance_queue.h"

namespace hexad::engine {

// The pages of a private tree. Its leaves move into another tree, and its inner nodes are freed.
struct Graft {
  struct Leaf {
    // Unused for the first leaf.
    std::string lower_bound;
    PageId page_id;
  };

  std::string_view first_key;
  std::string_view last_key;
  std::vector<Leaf> leaves;
  std::vector<PageId> inner_pages;
};

// A graft's tree has an entry, or the boundary of a leaf, within the graft's range of keys.
struct GraftConflict : Error {
  explicit GraftConflict(TreeId target_tree)
      : Error(sql_state::kInternalError, "the range of a graft is not a gap of tree {}", target_tree),
        tree(target_tree) {}

  TreeId tree;
};

struct TreeWrite {
  TreeId tree = 0;
  PageId root;
  std::string_view key;
  std::string_view value;
  bool is_erase = false;
  LeafHint hint;
  // If set, the write inserts all entries of the graft, and `key` is its first. No other write is within its range.
  const Graft* graft = nullptr;
  // How the transaction first erased the key, even if it has inserted it again.
  Erasure erasure = is_erase ? Erasure::kDeletion : Erasure::kNone;
};

// Describes a set of writes as page changes: first the leaves, then, level by level, the parents of the nodes that
// split. It never removes a node; it reports sparse ones, to be merged in the background. Reused by one loop.
class TreePlanner {
 public:
  // `writes` are sorted by tree and key, with no key twice and at most one graft for each tree. Never suspends.
  // Throws GraftConflict.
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
  void AddGraft(Frame& leaf, const TreeWrite& tree_write);
  void DescribeParents(size_t level);
  void AddParentEdits(const Page& parent, const Split& split);

  // Turns `edits_` into records for `frame` and any new pages. `tree_write` is any write below the node.
  void DescribeNode(Frame& frame, const TreeWrite& tree_write);
  void SplitNode(Frame& frame, const TreeWrite& tree_write);
  void SplitRoot(Frame& root);
  void GraftLeaves(Frame& leaf, const Graft& graft, const TreeWrite& tree_write);
  // Makes `root` the ancestor of `children_` from `child_begin` on, which are nodes of `child_level`.
  void ReplaceRoot(Frame& root, size_t child_level, size_t child_begin);
  // Adds new nodes that hold `cells_`, which came from `node`, to `children_`.
  void CreateNodes(const Page& node, size_t level);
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
  // For the current leaf, or null.
  const Graft* graft_ = nullptr;
  std::vector<EditedCell> cells_;
  std::vector<size_t> piece_ends_;
  std::vector<Child> children_;
  std::vector<Split> splits_;
  std::vector<Split> lower_splits_;
  std::vector<MergeRequest> merge_requests_;
  // The leaves that must be whole to split. One failure reports them all.
  std::vector<PageId> partial_leaves_;
  std::vector<const TreeWrite*> stamp_resets_;
};

}  // namespace hexad::engine
