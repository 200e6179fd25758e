#include "engine/tree_writer.h"

#include <algorithm>
#include <tuple>

#include "runtime/fiber.h"

namespace hexad::engine {
namespace {

constexpr size_t kSearchesPerYield = 1024;

bool IsOrderedBefore(const TreeWrite& left, const TreeWrite& right) {
  return left.tree != right.tree ? left.tree < right.tree : left.key < right.key;
}

}  // namespace

Lsn TreeWriter::CommitWrites(LoopIndex loop, std::span<TreeWrite> writes,
                             absl::FunctionRef<void(AtomicWrite&)> describe_more) {
  if (!std::ranges::is_sorted(writes, IsOrderedBefore)) std::ranges::sort(writes, IsOrderedBefore);
  size_t added_bytes = 0;
  for (const TreeWrite& write : writes) {
    if (!write.is_erase && !write.hint.position.is_match) added_bytes += write.key.size() + write.value.size();
  }
  LoopState& state = states_[loop];
  const auto load_pages = [&](PageLoader& loader) { LocateLeaves(writes, loader); };
  const auto describe_changes = [&](AtomicWrite& write) {
    describe_more(write);
    state.planner.DescribeWrites(pool_, write, writes);
  };
  const Lsn commit_lsn = committer_.Commit(loop, {load_pages, describe_changes, added_bytes});
  for (MergeRequest& request : state.planner.GetMergeRequests()) maintenance_.AddMergeRequest(std::move(request));
  state.commit_count.Add(1);
  state.write_count.Add(writes.size());
  return commit_lsn;
}

void TreeWriter::CollectMetrics(MetricSink& sink) {
  sink.AddCounter("hexad_engine_commits_total", "Commits that wrote to trees.",
                  states_.SumCounters(loops_, &LoopState::commit_count));
  sink.AddCounter("hexad_engine_entry_writes_total", "Committed changes to rows and index entries.",
                  states_.SumCounters(loops_, &LoopState::write_count));
}

void TreeWriter::LocateLeaves(std::span<TreeWrite> writes, PageLoader& loader) {
  const CallContext& context = loader.GetContext();
  size_t prefetch_end = 0;
  size_t search_count = 0;
  bool has_missed = false;
  for (size_t index = 0; index < writes.size(); ++index) {
    TreeWrite& write = writes[index];
    if (write.hint.IsValid() && !loader.IsPinning()) continue;
    if (++search_count % kSearchesPerYield == 0) Yield();
    if (has_missed) {
      const size_t window_end = std::min(writes.size(), index + 1 + pool_.GetReadAheadCount());
      for (prefetch_end = std::max(prefetch_end, index); prefetch_end < window_end; ++prefetch_end) {
        const TreeWrite& later_write = writes[prefetch_end];
        if (!later_write.hint.IsValid()) PrefetchPath(pool_, context.loop, later_write.root, later_write.key);
      }
    }
    const uint64_t load_count = pool_.GetLoadCount(context.loop);
    if (loader.IsPinning()) PinPath(write, loader);
    const SharedLatch leaf = LatchNodeShared(pool_, context, write.root, write.key);
    write.hint = LeafHint(leaf, SearchCells(leaf.GetPage(), write.key));
    has_missed |= pool_.GetLoadCount(context.loop) != load_count;
  }
}

// Pins the leaf, and the parent that its split would need.
void TreeWriter::PinPath(const TreeWrite& write, PageLoader& loader) {
  for (FiberBackoff backoff;;) {
    const NodeSearch search = SearchNode(pool_, loader.GetContext().loop, write.root, write.key, 0);
    if (search.outcome == NodeSearch::Outcome::kContended) {
      backoff.Wait();
      continue;
    }
    if (search.parent != nullptr) loader.LoadPage(search.parent_page_id);
    loader.LoadPage(search.page_id);
    if (search.outcome == NodeSearch::Outcome::kFound) return;
  }
}

}  // namespace hexad::engine
