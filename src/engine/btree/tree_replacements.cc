#include "engine/btree/tree_replacements.h"

#include <algorithm>

namespace hexad::engine {

void TreeReplacements::AddReplacement(TreeId tree, TreeId replacement) {
  const std::scoped_lock lock(mutex_);
  replacements_[tree] = replacement;
  predecessors_[replacement] = tree;
}

void TreeReplacements::CancelReplacement(TreeId replacement) {
  const std::scoped_lock lock(mutex_);
  RemoveLink(replacement);
}

void TreeReplacements::ForgetDroppedTree(TreeId tree) {
  const std::scoped_lock lock(mutex_);
  if (replacements_.contains(tree)) return;
  while (tree != 0) tree = RemoveLink(tree);
}

std::vector<TreeId> TreeReplacements::ListPredecessors(TreeId tree) const {
  const std::scoped_lock lock(mutex_);
  std::vector<TreeId> trees;
  AppendChain(predecessors_, tree, trees);
  std::ranges::reverse(trees);
  return trees;
}

std::vector<TreeId> TreeReplacements::ListEquivalentTrees(TreeId tree) const {
  const std::scoped_lock lock(mutex_);
  std::vector<TreeId> trees;
  AppendChain(predecessors_, tree, trees);
  AppendChain(replacements_, tree, trees);
  return trees;
}

TreeId TreeReplacements::RemoveLink(TreeId replacement) {
  const auto link = predecessors_.extract(replacement);
  if (link.empty()) return 0;
  // After a rollback has released its lock, another transaction may have replaced the same tree.
  if (const auto entry = replacements_.find(link.mapped());
      entry != replacements_.end() && entry->second == replacement)
    replacements_.erase(entry);
  return link.mapped();
}

void TreeReplacements::AppendChain(const TreeMap& links, TreeId tree, std::vector<TreeId>& trees) {
  for (auto link = links.find(tree); link != links.end(); link = links.find(link->second))
    trees.push_back(link->second);
}

}  // namespace hexad::engine
