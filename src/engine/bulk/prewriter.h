// Writes the leaves of a bulk insertion while its transaction is still running.
//
// A run is a transaction's first writes to one tree, for as long as their keys ascend. Once it is large, it is copied
// to a private tree, batch by batch. The commit then grafts that tree's leaves into the real one, instead of logging
// the entries itself. The write set keeps every entry, so reads, locks and savepoints are as without this, and a run
// can be discarded at any time. Insertions in any other order become a run at the commit, once they are sorted. See
// journal/decisions/bulk_load.md.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "engine/bulk/tree_loader.h"
#include "engine/transaction/write_set.h"

namespace hexad::engine {

// Its session's fiber owns it.
class Prewriter {
 public:
  Prewriter(Components& engine, const CallContext& context, SnapshotReader& reader, const WriteSet& write_set);

  // Whether the write set has grown enough for PrewriteRuns.
  [[nodiscard]] bool IsDue() const { return write_set_.GetPosition().total_bytes >= due_bytes_; }
  // May suspend, and throws as Transaction::Commit does.
  void PrewriteRuns(absl::FunctionRef<PageId(TreeId)> get_root);
  // Call before the write set is truncated to `write_count` writes.
  void Truncate(size_t write_count);

  // For the commit. Appends a graft to `writes` for each run that no later write has touched. May suspend.
  void AddGrafts(std::vector<TreeWrite>& writes);
  // For the commit, after AddGrafts. Turns into a run each tree's writes that are many and all fall into one gap.
  // Returns true if there is a new run, and `writes` must then be listed again. May reorder them, suspend and throw.
  bool PrewriteRemainder(std::span<TreeWrite> writes);
  // Whether a graft holds the row's last write.
  [[nodiscard]] bool IsGrafted(const WriteSet::Row& row) const {
    return std::ranges::any_of(runs_,
                               [&](const Run& run) { return run.tree == row.tree && row.last_write < run.write_end; });
  }
  // Discards the run of `tree`, if any, so that its entries are committed as ordinary writes.
  void DiscardRun(TreeId tree);

  // Ends the transaction. Unless `is_committed`, the private trees are freed in the background.
  void Clear(bool is_committed);

 private:
  struct Run {
    TreeId tree = 0;
    PageId root;
    // A closed run takes no more writes.
    bool is_open = true;
    std::string_view last_key;
    // The indexes of the writes that are not in the private tree yet.
    std::vector<uint32_t> pending_writes;
    size_t pending_bytes = 0;
    // The private tree, if any, holds all writes to `tree` with an index below `write_end`, and no others.
    std::unique_ptr<TreeLoader> loader;
    size_t write_end = 0;
    Graft graft;
    std::string directory_key;
  };

  [[nodiscard]] std::string_view GetWrittenKey(size_t write_index) const;
  void ExtendRun(uint32_t write_index);
  // True if the committed tree has no key in the range, and one leaf covers all of it. The commit checks this again.
  bool IsGap(PageId root, std::string_view first_key, std::string_view last_key);
  void LoadPendingWrites(Run& run);
  bool TryLoadSortedWrites(std::span<const TreeWrite> writes);
  std::unique_ptr<TreeLoader> CreateLoader();
  [[nodiscard]] bool IsOverwritten(const Run& run) const;
  void ListPages(PageId page_id, Graft& graft);
  static void CloseRun(Run& run);
  void DiscardRun(Run& run);

  Components& engine_;
  const CallContext& context_;
  SnapshotReader& reader_;
  const WriteSet& write_set_;
  const size_t batch_bytes_;
  const size_t min_run_bytes_;

  size_t due_bytes_;
  // The runs cover this prefix of the writes.
  size_t examined_write_count_ = 0;
  // One for each written tree.
  std::vector<Run> runs_;
};

}  // namespace hexad::engine
