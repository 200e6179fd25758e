#include "engine/maintenance/node_merger.h"

#include <algorithm>

#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// A fuller result would soon split again.
constexpr size_t kMaxMergedBytes = kSlottedCapacityBytes * 3 / 4;

struct SiblingPair {
  PageId left;
  PageId right;
  // The right node's lower bound.
  std::string separator;
};

bool ShouldMerge(const Page& left, const Page& right) {
  const size_t merged_bytes = GetUsedBytes(left) + GetUsedBytes(right);
  // An empty leaf, or an inner node with one child, is merged whenever the result fits in a page.
  const bool has_degenerate_node = std::min(GetCellCount(left), GetCellCount(right)) <= (GetLevel(left) == 0 ? 0 : 1);
  return merged_bytes <= (has_degenerate_node ? kSlottedCapacityBytes : kMaxMergedBytes);
}

class NodeMerger {
 public:
  NodeMerger(Components& engine, const CallContext& context, const MergeRequest& request, PageId root)
      : engine_(engine), context_(context), request_(request), root_(root) {}

  void ServeRequest() {
    if (request_.page_id == root_) {
      CollapseRoot();
    } else if (GetLevel(engine_.pool.LatchShared(root_, context_).GetPage()) > request_.level) {
      for (const SiblingPair& pair : ListSiblingPairs()) {
        if (Commit({pair.left, pair.right}, [&](AtomicWrite& write) { DescribeMerge(write, pair); })) break;
      }
    }
  }

 private:
  std::vector<SiblingPair> ListSiblingPairs() {
    const SharedLatch latch = LatchNodeShared(engine_.pool, context_, root_, request_.key, request_.level + 1);
    const Page& parent = latch.GetPage();
    std::vector<SiblingPair> pairs;
    for (size_t index = 1; index < GetCellCount(parent); ++index) {
      if (GetChild(parent, index - 1) != request_.page_id && GetChild(parent, index) != request_.page_id) continue;
      pairs.push_back({GetChild(parent, index - 1), GetChild(parent, index), std::string(GetKey(parent, index))});
    }
    if (GetCellCount(parent) == 1) {
      engine_.maintenance.AddMergeRequest(
          {request_.tree, latch.GetFrame().GetPageId(), GetLevel(parent), request_.key});
    }
    return pairs;
  }

  void DescribeMerge(AtomicWrite& write, const SiblingPair& pair) {
    Frame& left = write.LatchPage(pair.left);
    Frame& right = write.LatchPage(pair.right);
    Frame& parent = LatchNodeExclusive(engine_.pool, write, root_, pair.separator, request_.level + 1);
    const auto right_index = static_cast<uint16_t>(FindChildIndex(*parent.page, pair.separator));
    const auto left_index = static_cast<uint16_t>(right_index - 1);
    // Since the pair was listed, a split of either node or of their parent may have separated them.
    const bool are_siblings = right_index > 0 && GetChild(*parent.page, left_index) == pair.left &&
                              GetChild(*parent.page, right_index) == pair.right;
    if (!are_siblings || !ShouldMerge(*left.page, *right.page)) {
      for (Frame* const frame : {&parent, &right, &left}) write.ReleaseLatch(*frame);
      return;
    }

    // The smaller node moves. The other gets a record even if no cell does, because it takes over a range of keys.
    const bool keeps_left = GetUsedBytes(*left.page) >= GetUsedBytes(*right.page);
    Frame& kept = keeps_left ? left : right;
    Frame& freed = keeps_left ? right : left;
    ListEditedCells(*freed.page, {}, cells_);
    write.AddRecord(kept, encoder_.EncodeInsertion(keeps_left ? GetCellCount(*left.page) : 0, cells_));
    write.FreeLatchedPage(freed);

    const std::string_view left_key = GetKey(*parent.page, left_index);
    std::vector<CellEdit> edits;
    if (!keeps_left)
      edits.push_back({CellEdit::Kind::kReplace, left_index, BuildInnerCell(arena_, left_key, pair.right)});
    edits.push_back({CellEdit::Kind::kRemove, right_index});
    write.AddRecord(parent, encoder_.EncodeEdits(*parent.page, edits));

    if (GetUsedBytes(*left.page) + GetUsedBytes(*right.page) < kSparseNodeBytes) {
      AddFollowUp(kept.GetPageId(), request_.level, left_key);
    }
    if (GetEditedBytes(*parent.page, edits) < kSparseNodeBytes || GetCellCount(*parent.page) == 2) {
      AddFollowUp(parent.GetPageId(), request_.level + 1, left_key);
    }
    // Two children have become siblings.
    if (request_.level > 0) AddFollowUp(GetChild(*right.page, 0), request_.level - 1, pair.separator);
    RecordProbe("engine.nodes_merged");
  }

  void CollapseRoot() {
    const auto get_only_child = [](const Page& root) {
      return GetLevel(root) > 0 && GetCellCount(root) == 1 ? GetChild(root, 0) : kReservedPage;
    };
    const PageId child_id = get_only_child(engine_.pool.LatchShared(root_, context_).GetPage());
    if (child_id == kReservedPage) return;
    Commit({child_id, root_}, [&](AtomicWrite& write) {
      Frame& child = write.LatchPage(child_id);
      Frame& root = write.LatchPage(root_);
      if (get_only_child(*root.page) != child_id) {
        write.ReleaseLatch(root);
        write.ReleaseLatch(child);
        return;
      }
      ListEditedCells(*child.page, {}, cells_);
      write.AddRecord(root, encoder_.EncodeRoot(*root.page, GetLevel(*child.page), cells_));
      write.FreeLatchedPage(child);
      AddFollowUp(root_, GetLevel(*child.page), "");
      RecordProbe("engine.root_collapsed");
    });
  }

  // Returns true if the commit changed something.
  bool Commit(std::initializer_list<PageId> pages, absl::FunctionRef<void(AtomicWrite&)> describe) {
    const auto load_pages = [&](PageLoader& loader) {
      for (const PageId page_id : pages) loader.LoadPage(page_id);
    };
    const auto describe_changes = [&](AtomicWrite& write) {
      follow_ups_.clear();
      describe(write);
    };
    const Lsn commit_lsn = engine_.committer.Commit(context_, {load_pages, describe_changes});
    for (MergeRequest& follow_up : follow_ups_) engine_.maintenance.AddMergeRequest(std::move(follow_up));
    return commit_lsn != Lsn();
  }

  void AddFollowUp(PageId page_id, size_t level, std::string_view key) {
    follow_ups_.push_back({request_.tree, page_id, level, std::string(key)});
  }

  Components& engine_;
  const CallContext& context_;
  const MergeRequest& request_;
  const PageId root_;
  NodeEncoder encoder_;
  Arena arena_;
  std::vector<EditedCell> cells_;
  std::vector<MergeRequest> follow_ups_;
};

}  // namespace

void MergeNode(Components& engine, const CallContext& context, const MergeRequest& request) {
  SnapshotReader reader(engine.pool, context);
  if (const std::optional<PageId> root = engine.directory.FindLatestRoot(reader, request.tree)) {
    NodeMerger(engine, context, request, *root).ServeRequest();
  }
}

}  // namespace hexad::engine
