// Fills a new tree with entries in any order, in bounded memory. Entries that do not fit are written as sorted *runs*,
// each a temporary tree, and merged. So a build needs no local disk, and a failover frees its runs as it does any tree
// that was never committed. See journal/decisions/index_builds.md.
#pragma once

#include <vector>

#include "engine/bulk/entry_sorter.h"
#include "engine/bulk/tree_loader.h"

namespace hexad::engine {

// For one fiber. Methods may suspend, and throw as Transaction::Commit does.
class TreeBuilder {
 public:
  // `transaction` is only checked for interruption.
  TreeBuilder(Components& engine, Transaction& transaction, SnapshotReader& reader, const CallContext& context,
              size_t max_memory_bytes, DuplicateHandler handle_duplicate);
  TreeBuilder(const TreeBuilder&) = delete;
  TreeBuilder& operator=(const TreeBuilder&) = delete;
  ~TreeBuilder();

  void AddEntry(std::string_view key, std::string_view value);
  // Call once, last. `location` is an empty tree in the state kDropped.
  void Finish(TreeLocation location);

 private:
  struct Run {
    TreeLocation location;
    // How many merges its entries have been through.
    int level = 0;
  };

  void SpillEntries();
  void WriteSortedEntries(TreeLocation location);
  // Replaces the last `run_count` runs by their entries in `location`.
  void MergeRuns(size_t run_count, TreeLocation location);

  Components& engine_;
  Transaction& transaction_;
  SnapshotReader& reader_;
  const CallContext& context_;
  const size_t max_memory_bytes_;
  const DuplicateHandler handle_duplicate_;
  MemoryCharge charge_{engine_.write_set_quota};
  EntrySorter<uint16_t> sorter_;
  size_t sorter_bytes_ = 0;
  // Their levels do not ascend.
  std::vector<Run> runs_;
};

}  // namespace hexad::engine
