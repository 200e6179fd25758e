#include "engine/btree/tree_search.h"

#include "engine/btree/key_order.h"

namespace hexad::engine {

using Outcome = NodeSearch::Outcome;

NodeSearch SearchNode(BufferPool& pool, LoopIndex loop, PageId root, std::string_view key, size_t level,
                      const Frame* held_frame) {
  NodeSearch search{.page_id = root};
  for (bool is_at_level = false;;) {
    search.frame = pool.FindFrame(search.page_id);
    if (search.frame == nullptr || search.frame->is_loading) {
      search.outcome = Outcome::kMissing;
      search.is_leaf_missing = is_at_level && level == 0;
      return search;
    }
    // The held frame is met above `level` only through a stale pointer, and then it counts as contended.
    if (is_at_level || (search.frame == held_frame && search.parent == nullptr)) break;
    const SharedLatch latch = pool.TryLatchShared(*search.frame, search.page_id, loop);
    if (!latch || (search.parent != nullptr && search.parent->GetLatchVersion() != search.parent_version)) {
      return search;
    }
    const Page& node = latch.GetPage();
    if (GetLevel(node) == level) break;
    HEXAD_CHECK(GetLevel(node) > level && GetCellCount(node) > 0);
    is_at_level = GetLevel(node) == level + 1;
    search.parent = search.frame;
    search.parent_page_id = search.page_id;
    search.parent_version = latch.GetVersion();
    search.page_id = GetChild(node, FindChildIndex(node, key));
  }
  const bool lacks_key = search.frame == held_frame ? !CoversKey(*held_frame->page, key)
                                                    : pool.LacksKey(*search.frame, search.page_id, key, loop);
  search.outcome = lacks_key ? Outcome::kMissing : Outcome::kFound;
  return search;
}

void LoadMissingNode(BufferPool& pool, const CallContext& context, const NodeSearch& search, std::string_view key) {
  search.is_leaf_missing ? pool.LoadLeaf(search.page_id, {key, /*may_insert=*/true}, context)
                         : pool.LoadPage(search.page_id, context);
}

void PrefetchMissingNode(BufferPool& pool, LoopIndex loop, const NodeSearch& search, std::string_view key) {
  search.is_leaf_missing ? pool.PrefetchLeaf(search.page_id, {key, /*may_insert=*/true}, loop)
                         : pool.PrefetchPage(search.page_id, loop);
}

SharedLatch LatchNodeShared(BufferPool& pool, const CallContext& context, PageId root, std::string_view key,
                            size_t level) {
  return LatchNodeShared(pool, context, root, key, level, SearchNode(pool, context.loop, root, key, level));
}

SharedLatch LatchNodeShared(BufferPool& pool, const CallContext& context, PageId root, std::string_view key,
                            size_t level, NodeSearch search) {
  for (FiberBackoff spin_wait;; search = SearchNode(pool, context.loop, root, key, level)) {
    if (search.outcome == Outcome::kMissing) {
      LoadMissingNode(pool, context, search, key);
      continue;
    }
    if (search.outcome == Outcome::kFound) {
      SharedLatch latch = pool.TryLatchShared(*search.frame, search.page_id, context.loop);
      if (latch && search.IsStillValid(key, level)) return latch;
    }
    spin_wait.Wait();
  }
}

Frame& LatchNodeExclusive(BufferPool& pool, AtomicWrite& write, PageId root, std::string_view key, size_t level,
                          Frame* held_frame) {
  for (SpinWait spin_wait;; write.WaitForLatch(spin_wait)) {
    const NodeSearch search = SearchNode(pool, write.GetLoop(), root, key, level, held_frame);
    if (search.outcome == Outcome::kMissing) AtomicWrite::FailWithMiss(search.page_id);
    if (search.outcome == Outcome::kContended) continue;
    if (search.frame == held_frame) return *held_frame;
    if (!pool.TryLatchExclusive(*search.frame, search.page_id)) continue;
    if (search.IsStillValid(key, level)) {
      write.AdoptLatch(*search.frame);
      return *search.frame;
    }
    search.frame->UnlatchExclusive();
  }
}

void FindNextCell(BufferPool& pool, LoopIndex loop, const LeafHint& previous, std::string_view key, LeafHint& result) {
  if (!previous.position.is_match || !previous.IsValid()) return;
  const SharedLatch leaf = pool.TryLatchShared(*previous.frame, previous.frame->GetPageId(), loop);
  if (!leaf || !previous.IsValid() || IsPartialPage(leaf.GetPage())) return;
  const auto index = static_cast<uint16_t>(previous.position.index + 1);
  if (index < GetCellCount(leaf.GetPage()) && AreKeysEqual(GetKey(leaf.GetPage(), index), key)) {
    result.SetLeaf(leaf, {index, true});
  }
}

}  // namespace hexad::engine
