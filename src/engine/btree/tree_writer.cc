#include "engine/btree/tree_writer.h"

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "engine/btree/key_order.h"
#include "engine/transaction/key_hash.h"
#include "runtime/fiber.h"

namespace hexad::engine {
namespace {

constexpr size_t kSearchesPerYield = 1024;
// A descent that is alone is faster with latches, since that search prefetches more.
constexpr size_t kMinBatchDescentCount = 2;
constexpr size_t kMaxBatchDescentCount = 32;
constexpr size_t kRefreshesPerYield = 2048;
constexpr size_t kMinLargeCommitLeafCount = 256;
constexpr size_t kMaxInsertionSortCount = 24;
// The redo of a write, beyond a new entry's key and value.
constexpr size_t kEstimatedOverheadBytes = 16;

inline bool IsOrderedBefore(const TreeWrite& left, const TreeWrite& right) {
  return left.tree != right.tree ? left.tree < right.tree : CompareKeys(left.key, right.key) < 0;
}

// Sorts indexes, and then moves each write once.
void SortFewWrites(std::span<TreeWrite> writes) {
  std::array<uint8_t, kMaxInsertionSortCount> order;
  for (size_t index = 0; index < writes.size(); ++index) {
    size_t position = index;
    for (; position > 0 && IsOrderedBefore(writes[index], writes[order[position - 1]]); --position) {
      order[position] = order[position - 1];
    }
    order[position] = index;
  }
  for (size_t first = 0; first < writes.size(); ++first) {
    if (order[first] == first) continue;
    const TreeWrite first_write = writes[first];
    size_t position = first;
    for (; order[position] != first; position = std::exchange(order[position], position)) {
      writes[position] = writes[order[position]];
    }
    writes[position] = first_write;
    order[position] = position;
  }
}

bool HasEvictedLeaf(BufferPool& pool, const Graft& graft) {
  return std::ranges::any_of(graft.leaves,
                             [&](const Graft::Leaf& leaf) { return pool.FindFrame(leaf.page_id) == nullptr; });
}

// Only whole pages are pinned, and they would otherwise be read one after another.
void PrefetchWholeLeaves(BufferPool& pool, LoopIndex loop, std::span<const TreeWrite> writes) {
  for (const TreeWrite& write : writes) {
    const NodeSearch search = SearchNode(pool, loop, write.root, write.key, 0);
    if (search.outcome != NodeSearch::Outcome::kContended) pool.PrefetchPage(search.page_id, loop);
  }
}

size_t CountLeaves(std::span<const TreeWrite> writes) {
  size_t leaf_count = 0;
  const Frame* leaf = nullptr;
  for (const TreeWrite& write : writes) leaf_count += std::exchange(leaf, write.hint.frame) != write.hint.frame ? 1 : 0;
  return leaf_count;
}

// Starts the loads of the missing nodes that a commit's next writes need. Never suspends.
class CommitReadAhead {
 public:
  CommitReadAhead(BufferPool& pool, LoopIndex loop, std::span<const TreeWrite> writes)
      : pool_(pool), loop_(loop), writes_(writes) {}

  // `index` is that of the write being located, and never decreases.
  void PrefetchLeaves(size_t index) {
    const size_t read_ahead_count = pool_.GetReadAheadCount();
    // A large commit is likely to have many keys in a leaf, so it reads whole pages, and its window counts those.
    const bool is_large = writes_.size() >= kMinLargeCommitLeafCount;
    const size_t window_end =
        std::min(writes_.size(), index + 1 + read_ahead_count * (is_large ? kMaxWritesPerLeaf : 1));
    load_indexes_.erase(load_indexes_.begin(), std::ranges::lower_bound(load_indexes_, index));
    for (end_ = std::max(end_, index); end_ < window_end && load_indexes_.size() <= read_ahead_count; ++end_) {
      const TreeWrite& write = writes_[end_];
      if (write.hint.IsValid()) continue;
      const NodeSearch search = SearchNode(pool_, loop_, write.root, write.key, 0);
      if (search.outcome != NodeSearch::Outcome::kMissing) continue;
      if (!is_large) {
        PrefetchMissingNode(pool_, loop_, search, write.key);
        continue;
      }
      pool_.PrefetchPage(search.page_id, loop_);
      // The leaves below a missing inner node can be requested once that has arrived.
      if (!search.is_leaf_missing && end_ > index + read_ahead_count) return;
      if (std::exchange(last_page_id_, search.page_id) != search.page_id) load_indexes_.push_back(end_);
    }
  }

 private:
  // Bounds the searches of one call.
  static constexpr size_t kMaxWritesPerLeaf = 32;

  BufferPool& pool_;
  const LoopIndex loop_;
  const std::span<const TreeWrite> writes_;
  // The first write that has not been visited.
  size_t end_ = 0;
  // Of a large commit: the first write of each node that was requested and has not been reached.
  std::vector<size_t> load_indexes_;
  PageId last_page_id_ = kReservedPage;
};

}  // namespace

// Sorts a large batch by small records that hold the start of each key, instead of chasing pointers to the keys.
void SortWrites(std::span<TreeWrite> writes) {
  constexpr size_t kMaxDirectSortCount = 256;
  if (writes.size() <= kMaxInsertionSortCount) return SortFewWrites(writes);
  if (std::ranges::is_sorted(writes, IsOrderedBefore)) return;
  if (writes.size() <= kMaxDirectSortCount) {
    std::ranges::sort(writes, IsOrderedBefore);
    return;
  }
  struct SortKey {
    // The tree, then the key's first bytes as big-endian words, padded with zeros.
    std::array<uint64_t, 3> prefix;
    size_t index;
  };
  std::vector<SortKey> keys;
  keys.reserve(writes.size());
  for (const TreeWrite& write : writes) {
    std::array<uint64_t, 2> words{};
    write.key.copy(reinterpret_cast<char*>(words.data()), sizeof(words));
    keys.push_back({{write.tree, __builtin_bswap64(words[0]), __builtin_bswap64(words[1])}, keys.size()});
  }
  std::ranges::sort(keys, [&](const SortKey& left, const SortKey& right) {
    const auto order = left.prefix <=> right.prefix;
    return order != 0 ? order < 0 : writes[left.index].key < writes[right.index].key;
  });
  std::vector<TreeWrite> sorted_writes;
  sorted_writes.reserve(writes.size());
  for (const SortKey& key : keys) sorted_writes.push_back(writes[key.index]);
  std::ranges::copy(sorted_writes, writes.begin());
}

Lsn TreeWriter::CommitWrites(const CallContext& context, std::span<TreeWrite> writes,
                             absl::FunctionRef<void(AtomicWrite&)> describe_more) {
  const LoopIndex loop = context.loop;
  SortWrites(writes);
  size_t added_bytes = 0;
  bool may_grow_volume = false;
  std::vector<const Graft*> grafts;
  for (const TreeWrite& write : writes) {
    // Even an update of equal size can make its page less compressible. Dropping a tree changes the first two trees.
    may_grow_volume |= !write.is_erase && write.tree > kCatalogTree;
    if (!write.is_erase && !write.hint.position.is_match) added_bytes += GetStoredLeafBytes(write.key, write.value);
    if (write.graft == nullptr) continue;
    added_bytes += write.graft->leaves.size() * (write.key.size() + kEstimatedOverheadBytes);
    grafts.push_back(write.graft);
  }
  LoopState& state = states_[loop];
  const auto load_pages = [&](PageLoader& loader) {
    // Otherwise concurrent bulk insertions would each reload their leaves, and evict those of the others, many times.
    for (const Graft* const graft : grafts) {
      if (loader.IsLargeForCache(graft->leaves.size()) && HasEvictedLeaf(pool_, *graft)) loader.StartPinning();
    }
    if (loader.UsesSharedBudget()) PrefetchWholeLeaves(pool_, loop, writes);
    LocateLeaves(writes, loader);
    if (writes.size() < kMinLargeCommitLeafCount || CountLeaves(writes) < kMinLargeCommitLeafCount) return;
    loader.WaitForLargeCommits();
    // The preceding large commit has split some of the leaves.
    LocateLeaves(writes, loader);
    RefreshHints(writes, loop);
  };
  const auto describe_changes = [&](AtomicWrite& write) {
    write.ReserveRedo(added_bytes + writes.size() * kEstimatedOverheadBytes);
    describe_more(write);
    state.planner.DescribeWrites(pool_, write, writes);
  };
  // A leaf and its parent for each write.
  const size_t max_pinned_count = grafts.empty() && writes.size() < kMinLargeCommitLeafCount ? 2 * writes.size() : 0;
  const Lsn commit_lsn =
      committer_.Commit(context, {load_pages, describe_changes, added_bytes, may_grow_volume, max_pinned_count});
  for (MergeRequest& request : state.planner.GetMergeRequests()) maintenance_.AddMergeRequest(std::move(request));
  for (const TreeWrite* const write : state.planner.GetStampResets()) {
    stamp_resets_.AddReset(write->tree, write->key, write->erasure, commit_lsn);
  }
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
  const auto is_located = [&](const TreeWrite& write) {
    return write.hint.IsValid() && (!loader.IsPinning() || loader.IsPinned(write.hint.frame));
  };
  size_t batch_end = 0;
  CommitReadAhead read_ahead(pool_, context.loop, writes);
  size_t search_count = 0;
  // The distinct leaves that this call has searched for one by one. The writes are sorted, so those of a leaf are
  // adjacent.
  size_t leaf_count = 0;
  PageId previous_leaf_id = kReservedPage;
  // Held from the first miss on. Without it, commits whose leaves were evicted would evict each other's again.
  std::optional<LoadThrottle::Reservation> reservation;
  for (size_t index = 0; index < writes.size(); ++index) {
    TreeWrite& write = writes[index];
    if (write.graft != nullptr) LoadGraftedLeaves(*write.graft, loader);
    if (is_located(write)) continue;
    if (search_count >= kSearchesPerYield) {
      search_count = 0;
      Yield();
      ThrowIfCancelled(context);
    }
    // While pages are being loaded, most descents would fail, and `leaf_count` would omit the others.
    if (!reservation && index >= batch_end) {
      batch_end = index + LocateCachedLeaves(writes.subspan(index), context.loop);
      search_count += kMaxBatchDescentCount;
      if (is_located(write)) continue;
    }
    ++search_count;
    const NodeSearch search = SearchNode(pool_, context.loop, write.root, write.key, 0);
    if (!reservation && search.outcome == NodeSearch::Outcome::kMissing) {
      pool_.ReserveLoads({std::min(writes.size() - index, pool_.GetReadAheadCount())}, context, reservation,
                         LoadThrottle::Priority::kCommit);
    }
    if (reservation) {
      loader.CheckPageCount(leaf_count);
      read_ahead.PrefetchLeaves(index);
    }
    if (loader.IsPinning()) PinPath(write, loader);
    const SharedLatch leaf = LatchNodeShared(pool_, context, write.root, write.key, 0, search);
    write.hint = LeafHint(leaf, SearchCells(leaf.GetPage(), write.key));
    if (std::exchange(previous_leaf_id, leaf.GetFrame().GetPageId()) != leaf.GetFrame().GetPageId()) ++leaf_count;
  }
  if (reservation && writes.size() >= kMinLargeCommitLeafCount) loader.AddLoadedLeaves(leaf_count);
}

size_t TreeWriter::LocateCachedLeaves(std::span<TreeWrite> writes, LoopIndex loop) {
  std::vector<Descent>& descents = states_[loop].descents;
  descents.clear();
  std::array<TreeWrite*, kMaxBatchDescentCount> located_writes;
  size_t write_count = 0;
  for (; write_count < writes.size() && descents.size() < kMaxBatchDescentCount; ++write_count) {
    TreeWrite& write = writes[write_count];
    if (write.hint.IsValid()) continue;
    located_writes[descents.size()] = &write;
    descents.emplace_back(write.key, write.root);
  }
  if (descents.size() < kMinBatchDescentCount) return write_count;
  for (Descent& descent : descents) descenders_[loop].AddDescent(descent);
  descenders_[loop].RunDescents(pool_, loop);
  for (size_t index = 0; index < descents.size(); ++index) located_writes[index]->hint = descents[index].hint;
  return write_count;
}

void TreeWriter::LoadGraftedLeaves(const Graft& graft, PageLoader& loader) {
  std::vector<PageId> page_ids(graft.leaves.size());
  std::ranges::transform(graft.leaves, page_ids.begin(), &Graft::Leaf::page_id);
  // The commit frees the inner pages.
  for (const PageId page_id : graft.inner_pages) page_ids.push_back(PageGroup::FindContaining(page_id).GetBitmapPage());
  loader.LoadPages(page_ids);
}

void TreeWriter::RefreshHints(std::span<TreeWrite> writes, LoopIndex loop) {
  constexpr size_t kPrefetchDistance = 8;
  FramePool& frames = pool_.GetFrames();
  for (size_t index = 0; index < writes.size(); ++index) {
    if (index % kRefreshesPerYield == 0) Yield();
    if (index + kPrefetchDistance < writes.size()) {
      const TreeWrite& later_write = writes[index + kPrefetchDistance];
      frames.PrefetchFrame(later_write.hint.frame);
      PrefetchSlots(frames.GetPage(*later_write.hint.frame));
      PrefetchLine(later_write.key.data());
      PrefetchCell(later_write.value.begin());
    }
    TreeWrite& write = writes[index];
    if (!write.hint.IsValid()) continue;
    const SharedLatch leaf = pool_.TryLatchShared(*write.hint.frame, write.hint.frame->GetPageId(), loop);
    if (!leaf || !write.hint.IsValid()) continue;
    write.hint = LeafHint(leaf, write.hint.FindPosition(leaf.GetFrame(), write.key));
    const CellPosition position = write.hint.position;
    PrefetchCell(position.is_match ? GetCell(leaf.GetPage(), position.index).data() : PredictNextCell(leaf.GetPage()));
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
