#include "engine/maintenance/maintenance_worker.h"

#include <spdlog/spdlog.h>

#include "engine/btree/overflow.h"
#include "engine/error.h"
#include "engine/maintenance/node_merger.h"
#include "protocol/redo_operations.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// A step frees about this many pages.
constexpr size_t kPagesPerStep = 64;

// Frees a dropped tree from its last leaf backward. Nothing else reads or writes the tree's current pages.
class TreeReclaimer {
 public:
  TreeReclaimer(Components& engine, const CallContext& context)
      : engine_(engine), context_(context), reader_(engine.pool, context) {}

  // Returns true once the tree is gone.
  bool FreeSomePages(TreeId tree) {
    const std::optional<PageId> root = engine_.directory.FindDroppedRoot(reader_, tree);
    reader_.DiscardOldVersions();
    if (!root) return true;
    pages_.clear();
    reader_.CopyPage(*root, kCurrentVersion, Access::kNormal, node_);
    if (GetLevel(node_) == 0 || GetCellCount(node_) == 0) {
      AddNode(*root, node_);
      engine_.directory.RemoveDroppedTree(context_.loop, tree, pages_);
      RecordProbe("engine.dropped_tree_freed");
      return true;
    }
    PageId node_id = *root;
    while (GetLevel(node_) > 1) {
      const PageId child_id = GetChild(node_, GetCellCount(node_) - 1);
      reader_.CopyPage(child_id, kCurrentVersion, Access::kNormal, child_);
      if (GetCellCount(child_) == 0) break;
      node_id = child_id;
      node_ = child_;
    }
    FreeLastChildren(node_id);
    return false;
  }

 private:
  // The children of `node_` are leaves, or else its last child is an emptied inner node.
  void FreeLastChildren(PageId node_id) {
    const size_t cell_count = GetCellCount(node_);
    std::vector<PageId> children;
    while (children.size() < std::min(cell_count, GetLevel(node_) == 1 ? kPagesPerStep : 1)) {
      children.push_back(GetChild(node_, cell_count - 1 - children.size()));
    }
    ReadAhead read_ahead(engine_.pool, context_.loop, Access::kScan);
    size_t freed_count = 0;
    for (; freed_count < children.size() && pages_.size() < kPagesPerStep; ++freed_count) {
      read_ahead.PrefetchAfter(children, freed_count);
      reader_.CopyPage(children[freed_count], kCurrentVersion, Access::kScan, child_);
      AddNode(children[freed_count], child_);
    }

    std::string operations;
    AppendRemoveCells(operations, cell_count - freed_count, freed_count);
    const auto load_pages = [&](PageLoader& loader) { loader.LoadPage(node_id); };
    const auto describe_changes = [&](AtomicWrite& write) {
      write.AddRecord(write.LatchPage(node_id), operations);
      for (const PageId page_id : pages_) write.FreePage(page_id);
    };
    engine_.committer.Commit(context_.loop, {load_pages, describe_changes});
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
