// Descents in the latest committed state of a tree, on the writer.
//
// A descent holds one latch at a time. A child is the right one if its parent has not been latched exclusively
// between reading the pointer and latching the child; otherwise the descent starts again.
#pragma once

#include <string_view>

#include "engine/btree/node.h"
#include "engine/cache/atomic_write.h"

namespace hexad::engine {

struct NodeSearch {
  enum class Outcome { kFound, kContended, kMissing };

  // Call with `frame` latched.
  [[nodiscard]] bool IsStillValid(std::string_view key, size_t level) const {
    return (parent != nullptr ? parent->GetLatchVersion() == parent_version : GetLevel(*frame->page) == level) &&
           CoversKey(*frame->page, key);
  }

  Outcome outcome = Outcome::kContended;
  // The node that was found, or the page that has to be loaded first.
  PageId page_id;
  // The missing page is a leaf, so the key's cell will do.
  bool is_leaf_missing = false;
  Frame* frame = nullptr;
  // Null for the root.
  Frame* parent = nullptr;
  PageId parent_page_id;
  uint64_t parent_version = 0;
};

// Finds the node of `level` that covers `key`, without latching it. The root's level must be at least `level`.
// `held_frame` is a node of that level whose latch the caller holds, or null. Never suspends.
NodeSearch SearchNode(BufferPool& pool, LoopIndex loop, PageId root, std::string_view key, size_t level,
                      const Frame* held_frame = nullptr);

// Both take a search for `key` whose outcome is kMissing. The second never suspends.
void LoadMissingNode(BufferPool& pool, const CallContext& context, const NodeSearch& search, std::string_view key);
void PrefetchMissingNode(BufferPool& pool, LoopIndex loop, const NodeSearch& search, std::string_view key);

// Latches the node that covers `key`, loading pages as needed. A leaf may be partial.
SharedLatch LatchNodeShared(BufferPool& pool, const CallContext& context, PageId root, std::string_view key,
                            size_t level = 0);

// The same, given the result of an earlier search for that node, which may no longer hold.
SharedLatch LatchNodeShared(BufferPool& pool, const CallContext& context, PageId root, std::string_view key,
                            size_t level, NodeSearch search);

// Latches that node for `write`, unless it is `held_frame`.
Frame& LatchNodeExclusive(BufferPool& pool, AtomicWrite& write, PageId root, std::string_view key, size_t level,
                          Frame* held_frame = nullptr);

// Remembers where a key was found, so that the commit need not search again.
struct LeafHint {
  LeafHint() = default;
  LeafHint(const SharedLatch& leaf, CellPosition cell_position) { SetLeaf(leaf, cell_position); }

  // Faster than assigning a temporary, whose fields the processor cannot forward to the wider loads of a copy.
  void SetLeaf(const SharedLatch& leaf, CellPosition cell_position) {
    frame = &leaf.GetFrame();
    structure_version = frame->structure_version.load(std::memory_order_relaxed);
    latch_version = leaf.GetVersion();
    page_lsn = leaf.GetPage().lsn;
    position = cell_position;
  }

  // True if `frame` is still the key's leaf. Stays true while the caller holds its latch.
  [[nodiscard]] bool IsValid() const { return frame != nullptr && frame->structure_version == structure_version; }

  // The key's position in `leaf`, which the caller has latched and which covers the key.
  [[nodiscard]] CellPosition FindPosition(const Frame& leaf, std::string_view key) const {
    return frame == &leaf && IsValid() && page_lsn == leaf.page->lsn ? position : SearchCells(*leaf.page, key);
  }

  Frame* frame = nullptr;
  uint64_t structure_version = 0;
  // The frame is unchanged as long as its latch has this version.
  uint64_t latch_version = 0;
  // `position` holds as long as the page has this LSN.
  Lsn page_lsn;
  CellPosition position;
};

// Sets `result` if `key` is in the cell that follows the one of `previous`, a hint of the same tree. Never suspends.
void FindNextCell(BufferPool& pool, LoopIndex loop, const LeafHint& previous, std::string_view key, LeafHint& result);

}  // namespace hexad::engine
