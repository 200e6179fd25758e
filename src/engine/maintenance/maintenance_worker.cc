#include "engine/maintenance/maintenance_worker.h"

#include <spdlog/spdlog.h>

#include "engine/btree/overflow.h"
#include "engine/error.h"
#include "engine/maintenance/node_merger.h"
#include "engine/maintenance/page_read_queue.h"
#include "protocol/redo_operations.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// A step frees about this many pages.
constexpr size_t kPagesPerStep = 256;
constexpr size_t kLeavesPerYield = 32;
// About this many leaves are read at once, in rounds that overlap. Merges wait meanwhile.
constexpr size_t kLeavesPerScan = 8 * PageReadQueue::kMaxReadCount;

bool HasOverflowEntries(const Page& leaf) {
  for (size_t index = 0; index < GetCellCount(leaf); ++index) {
    if (ParseLeafCell(GetCell(leaf, index)).is_overflow) return true;
  }
  return false;
}

void AppendChildrenInReverse(const Page& node, size_t end_index, std::vector<PageId>& children) {
  while (end_index > 0) children.push_back(GetChild(node, --end_index));
}

// Frees a dropped tree from its last leaf backward. Nothing else reads or writes the tree's current pages.
class TreeReclaimer {
 public:
  TreeReclaimer(Components& engine, const CallContext& context)
      : engine_(engine), context_(context), reader_(engine.pool, context) {}

  // Returns true once the tree is gone.
  bool FreeSomePages(TreeId tree) {
    const std::optional<DroppedTree> dropped_tree = engine_.directory.FindDroppedTree(reader_, tree);
    reader_.DiscardOldVersions();
    if (std::exchange(tree_, tree) != tree) scanned_leaves_.clear();
    if (!dropped_tree) return true;
    const PageId root = dropped_tree->root;
    may_have_overflow_pages_ = dropped_tree->may_have_overflow_pages;
    pages_.clear();
    reader_.CopyPage(root, kCurrentVersion, Access::kNormal, node_);
    if (GetLevel(node_) == 0 || GetCellCount(node_) == 0) {
      AddNode(root, node_);
      engine_.directory.RemoveDroppedTree(context_, tree, pages_);
      RecordProbe("engine.dropped_tree_freed");
      return true;
    }
    PageId node_id = root;
    parent_.reset();
    while (GetLevel(node_) > 1) {
      const PageId child_id = GetChild(node_, GetCellCount(node_) - 1);
      reader_.CopyPage(child_id, kCurrentVersion, Access::kNormal, child_);
      if (GetCellCount(child_) == 0) break;
      node_id = child_id;
      parent_ = node_;
      node_ = child_;
    }
    FreeLastChildren(node_id);
    return false;
  }

 private:
  // The children of `node_` are leaves, or else its last child is an emptied inner node.
  void FreeLastChildren(PageId node_id) {
    const size_t cell_count = GetCellCount(node_);
    const size_t freed_count = GetLevel(node_) == 1 ? AddLastLeaves() : 1;
    if (GetLevel(node_) > 1) pages_.push_back(GetChild(node_, cell_count - 1));

    std::string operations;
    AppendRemoveCells(operations, cell_count - freed_count, freed_count);
    const auto load_pages = [&](PageLoader& loader) { loader.LoadPage(node_id); };
    const auto describe_changes = [&](AtomicWrite& write) {
      write.AddRecord(write.LatchPage(node_id), operations);
      for (const PageId page_id : pages_) write.FreePage(page_id);
    };
    engine_.committer.Commit(context_, {load_pages, describe_changes});
    for (const PageId page_id : pages_) scanned_leaves_.erase(page_id);
  }

  // Adds the last children of `node_` to `pages_`, and returns their number.
  size_t AddLastLeaves() {
    std::vector<PageId> leaves;
    AppendChildrenInReverse(node_, GetCellCount(node_), leaves);
    if (!may_have_overflow_pages_) {
      pages_ = std::move(leaves);
      PrefetchSiblings();
      return pages_.size();
    }
    if (!scanned_leaves_.contains(leaves.back())) ScanLeaves(leaves);
    // Their page lists can be thousands of times their size, so they are read again when their turn comes.
    std::vector<PageId> overflowing_leaves;
    std::ranges::copy_if(leaves, std::back_inserter(overflowing_leaves),
                         [&](PageId leaf) { return scanned_leaves_.at(leaf); });
    ReadAhead read_ahead(engine_.pool, context_.loop, Access::kScan);
    size_t leaf_count = 0;
    for (size_t read_count = 0; leaf_count < leaves.size() && pages_.size() < kPagesPerStep; ++leaf_count) {
      if (!scanned_leaves_.at(leaves[leaf_count])) {
        pages_.push_back(leaves[leaf_count]);
        continue;
      }
      read_ahead.PrefetchAfter(overflowing_leaves, read_count++);
      reader_.CopyPage(leaves[leaf_count], kCurrentVersion, Access::kScan, child_);
      AddNode(leaves[leaf_count], child_);
    }
    return leaf_count;
  }

  // Those that are freed next.
  void PrefetchSiblings() {
    if (!parent_) return;
    std::vector<PageId> nodes;
    AppendChildrenInReverse(*parent_, GetCellCount(*parent_), nodes);
    ReadAhead(engine_.pool, context_.loop, Access::kScan).PrefetchAfter(nodes, 0);
  }

  // Reads the children of `node_`, which are `leaves`, and those of the siblings that are freed next.
  void ScanLeaves(std::vector<PageId> leaves) {
    PageReadQueue reads(engine_.volume, reader_);
    if (parent_) {
      std::vector<PageId> siblings;
      AppendChildrenInReverse(*parent_, GetCellCount(*parent_) - 1, siblings);
      siblings.resize(
          std::min(siblings.size(), kLeavesPerScan / std::max(leaves.size(), PageReadQueue::kMaxReadCount)));
      reads.VisitPages(siblings, kCurrentVersion,
                       [&](size_t, const Page& node) { AppendChildrenInReverse(node, GetCellCount(node), leaves); });
    }
    std::erase_if(leaves, [&](PageId leaf) { return scanned_leaves_.contains(leaf); });
    reads.VisitPages(leaves, kCurrentVersion, [&](size_t index, const Page& leaf) {
      scanned_leaves_[leaves[index]] = HasOverflowEntries(leaf);
      if (index % kLeavesPerYield == 0) Yield();
    });
  }

  // Adds a leaf with its overflow pages, or an inner node that has no cells, to `pages_`.
  void AddNode(PageId page_id, const Page& node) {
    pages_.push_back(page_id);
    for (size_t index = 0; index < GetCellCount(node); ++index) {
      const LeafEntry entry = ParseLeafCell(GetCell(node, index));
      if (!entry.is_overflow) continue;
      const OverflowPages overflow = reader_.ListOverflowPages(entry.value, kCurrentVersion);
      pages_.insert(pages_.end(), overflow.data_pages.begin(), overflow.data_pages.end());
      pages_.insert(pages_.end(), overflow.list_pages.begin(), overflow.list_pages.end());
    }
  }

  Components& engine_;
  const CallContext& context_;
  SnapshotReader reader_;
  std::vector<PageId> pages_;
  TreeId tree_ = kDirectoryTree;
  bool may_have_overflow_pages_ = true;
  // Whether a leaf of `tree_` that has been read, and not yet freed, has overflow pages.
  absl::flat_hash_map<PageId, bool> scanned_leaves_;
  // Of `node_`, unless that is the root.
  std::optional<Page> parent_;
  Page node_{};
  Page child_{};
};

}  // namespace

void RunMaintenance(Components& engine) {
  const CallContext context{.loop = engine.loops.GetCurrentIndex()};
  TreeReclaimer reclaimer(engine, context);
  std::optional<MergeRequest> merge_request;
  // The directory is never dropped, so it stands for none.
  TreeId dropped_tree = kDirectoryTree;
  bool is_discovering = true;
  while (engine.role == Role::kWriter) {
    if (!merge_request) merge_request = engine.maintenance.TakeMergeRequest();
    if (dropped_tree == kDirectoryTree) dropped_tree = engine.maintenance.TakeDroppedTree().value_or(kDirectoryTree);
    const bool has_dropped_tree = dropped_tree != kDirectoryTree;
    if (!merge_request && !has_dropped_tree && !is_discovering && engine.maintenance.TryStopWorker()) return;
    Duration pause{};
    try {
      is_discovering = is_discovering && engine.allocator.DiscoverFreePages(context);
      if (merge_request) MergeNode(engine, context, *merge_request);
      merge_request.reset();
      if (has_dropped_tree && reclaimer.FreeSomePages(dropped_tree)) dropped_tree = kDirectoryTree;
    } catch (const Error& error) {
      spdlog::debug("engine maintenance will be retried: {}", error.what());
      pause = engine.options.retry_period;
    }
    if (pause > Duration::zero()) {
      Sleep(pause);
    } else {
      Yield();
    }
  }
}

}  // namespace hexad::engine
