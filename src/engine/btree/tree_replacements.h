// The trees that have been replaced while transactions may still read them. A tree and its replacement encode their
// entries alike, and a snapshot has exactly one of the two, so a reader of either can use the one that it has.
// Only the writer's own sessions need this, so it is not stored.
#pragma once

#include <mutex>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "engine/transaction.h"

namespace hexad::engine {

// Thread-safe.
class TreeReplacements {
 public:
  void AddReplacement(TreeId tree, TreeId replacement);
  // For a tree whose creation has been rolled back.
  void CancelReplacement(TreeId replacement);
  // For a tree whose drop has committed. Unless it has a replacement, the trees that it had replaced are forgotten.
  void ForgetDroppedTree(TreeId tree);

  // Oldest first.
  [[nodiscard]] std::vector<TreeId> ListPredecessors(TreeId tree) const;
  // Its predecessors and its replacements, direct or not.
  [[nodiscard]] std::vector<TreeId> ListEquivalentTrees(TreeId tree) const;

 private:
  using TreeMap = absl::flat_hash_map<TreeId, TreeId>;

  // Returns the tree that `replacement` had replaced, or zero.
  TreeId RemoveLink(TreeId replacement);
  static void AppendChain(const TreeMap& links, TreeId tree, std::vector<TreeId>& trees);

  mutable std::mutex mutex_;
  TreeMap replacements_;
  TreeMap predecessors_;
};

}  // namespace hexad::engine
