#pragma once

#include <span>

#include "engine/btree/batch_descender.h"
#include "engine/btree/committer.h"
#include "engine/btree/stamp_reset_log.h"
#include "engine/btree/tree_planner.h"

namespace hexad::engine {

// By tree and key.
void SortWrites(std::span<TreeWrite> writes);

// Commits writes to trees. For the writer. Thread-safe.
class TreeWriter {
 public:
  TreeWriter(LoopRegistry& loops, BufferPool& pool, PerLoop<BatchDescender>& descenders, Committer& committer,
             MaintenanceQueue& maintenance, StampResetLog& stamp_resets)
      : loops_(loops),
        pool_(pool),
        descenders_(descenders),
        committer_(committer),
        maintenance_(maintenance),
        stamp_resets_(stamp_resets) {}

  // Commits `writes`, which have no key twice, in any order. `describe_more` adds other changes to the same commit; it
  // runs first in each attempt, must not latch a node of the written trees, and may set the bytes of the values.
  Lsn CommitWrites(const CallContext& context, std::span<TreeWrite> writes,
                   absl::FunctionRef<void(AtomicWrite&)> describe_more);

  void CollectMetrics(MetricSink& sink);

 private:
  struct LoopState {
    TreePlanner planner;
    std::vector<Descent> descents;
    LoopCounter commit_count;
    LoopCounter write_count;
  };

  // Gives each write a hint, loading pages in parallel where it can. Throws 54000 instead of loading too many.
  void LocateLeaves(std::span<TreeWrite> writes, PageLoader& loader);
  // Descends for the first writes that lack a valid hint, all at once, and gives hints to those whose leaves are
  // cached. Returns how many writes it has passed. Never suspends.
  size_t LocateCachedLeaves(std::span<TreeWrite> writes, LoopIndex loop);
  void LoadGraftedLeaves(const Graft& graft, PageLoader& loader);
  // Repeats the searches within changed leaves, and takes the processor cache misses, before any leaf is latched.
  void RefreshHints(std::span<TreeWrite> writes, LoopIndex loop);
  void PinPath(const TreeWrite& write, PageLoader& loader);

  LoopRegistry& loops_;
  BufferPool& pool_;
  PerLoop<BatchDescender>& descenders_;
  Committer& committer_;
  MaintenanceQueue& maintenance_;
  StampResetLog& stamp_resets_;
  PerLoop<LoopState> states_;
};

}  // namespace hexad::engine
