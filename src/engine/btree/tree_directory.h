// The engine's own tree, kDirectoryTree, which lists the others:
//
//   't' + tree id  ->  root page id, for a tree that exists
//   'd' + tree id  ->  root page id, for a tree whose pages are to be freed, and 'n' if it has no overflow pages
//   'i'            ->  the end of the unique ids that have been reserved
//
// A new tree starts with a 'd' entry, and the commit of its transaction turns that into a 't' entry. So a rollback or
// a crash leaks nothing. A tree's root keeps its page id for life.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "engine/btree/snapshot_reader.h"
#include "engine/btree/tree_writer.h"

namespace hexad::engine {

enum class TreeState : char { kLive = 't', kDropped = 'd' };

std::string EncodeDirectoryKey(TreeState state, TreeId tree);

struct TreeLocation {
  TreeId tree = 0;
  PageId root;
};

struct DroppedTree {
  PageId root;
  bool may_have_overflow_pages = true;
};

// The value of a 'd' entry.
std::string EncodeDroppedTree(const DroppedTree& tree);

// Thread-safe. Methods may suspend and throw Error, except FindCachedRoot.
class TreeDirectory {
 public:
  TreeDirectory(SnapshotManager& snapshots, TreeWriter& writer) : snapshots_(snapshots), writer_(writer) {}

  // The root of a live tree in the latest schema, if `loop` has looked it up before, or else kReservedPage. An
  // optional would pass through memory.
  PageId FindCachedRoot(LoopIndex loop, TreeId tree) {
    if (tree <= kCatalogTree) return tree == kCatalogTree ? kCatalogRootPage : kDirectoryRootPage;
    RootCache& cache = caches_[loop];
    if (cache.schema_lsn != snapshots_.GetSchemaLsn()) return kReservedPage;
    const TreeLocation& recent = cache.recent_trees[tree % cache.recent_trees.size()];
    if (recent.tree != tree && !cache.TryAddRecentTree(tree)) return kReservedPage;
    return recent.root;
  }
  std::optional<PageId> FindRoot(SnapshotReader& reader, TreeId tree, Lsn snapshot);
  static std::vector<TreeLocation> ListTrees(SnapshotReader& reader, TreeState state, Lsn snapshot);

  // The methods below are for the writer.

  // Call once, first, with a snapshot at the end of the log.
  void OpenForWriting(SnapshotReader& reader, Lsn snapshot);
  std::optional<PageId> FindLatestRoot(SnapshotReader& reader, TreeId tree);
  std::optional<DroppedTree> FindDroppedTree(SnapshotReader& reader, TreeId tree);
  uint64_t GenerateUniqueId(const CallContext& context);
  // Commits an empty tree in the state kDropped.
  TreeLocation CreateTree(const CallContext& context);
  // Commits the removal of a dropped tree's entry, together with freeing its last pages.
  void RemoveDroppedTree(const CallContext& context, TreeId tree, std::span<const PageId> pages);

 private:
  struct RootCache {
    // Returns false if `roots` lacks `tree`.
    bool TryAddRecentTree(TreeId tree);

    Lsn schema_lsn;
    absl::flat_hash_map<TreeId, PageId> roots;
    // Some entries of `roots`, which are found without hashing.
    std::array<TreeLocation, 32> recent_trees;
  };

  void CommitEntry(const CallContext& context, TreeWrite write, absl::FunctionRef<void(AtomicWrite&)> describe_more);

  SnapshotManager& snapshots_;
  TreeWriter& writer_;
  PerLoop<RootCache> caches_;

  alignas(kCacheLineBytes) std::atomic<uint64_t> next_id_ = 0;
  std::atomic<uint64_t> reserved_id_end_ = 0;
  InterruptibleMutex reservation_mutex_;
};

}  // namespace hexad::engine
