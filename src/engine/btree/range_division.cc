#include "engine/btree/range_division.h"

#include <algorithm>

#include "engine/btree/node.h"

namespace hexad::engine {
namespace {

// A smaller range takes about as long to read as to hand to other threads.
constexpr size_t kMinLeafCount = 512;
// A scan needs this many to read ahead at full speed.
constexpr size_t kMinLeavesPerPart = 64;
// Enough that readers of different speeds end at about the same time.
constexpr size_t kPartCount = 64;

}  // namespace

std::vector<KeyRange> DivideKeyRange(SnapshotReader& reader, PageId root, const KeyRange& range, Lsn snapshot) {
  // The nodes of one level that overlap the range.
  std::vector<PageId> nodes = {root};
  const auto find_children = [&range](const Page& node) {
    return std::pair(FindChildIndex(node, range.start),
                     range.end ? FindChildIndex(node, *range.end) + 1 : GetCellCount(node));
  };
  size_t nodes_per_part = 0;
  while (true) {
    std::vector<PageId> children;
    bool has_leaves = false;
    for (const PageId node : nodes) {
      const PageView view = reader.ReadPage(node, snapshot);
      if (GetLevel(view.page) == 0) return {};
      has_leaves = GetLevel(view.page) == 1;
      for (auto [index, end] = find_children(view.page); index < end; ++index)
        children.push_back(GetChild(view.page, index));
    }
    if (has_leaves && children.size() < kMinLeafCount) return {};
    nodes_per_part = std::max(children.size() / kPartCount, has_leaves ? kMinLeavesPerPart : 0);
    if (nodes_per_part > 0) break;
    if (children.empty()) return {};
    nodes = std::move(children);
  }

  std::vector<KeyRange> parts = {range};
  size_t child_count = 0;
  for (const PageId node : nodes) {
    const PageView view = reader.ReadPage(node, snapshot);
    const auto [first, end] = find_children(view.page);
    for (size_t index = first; index < end; ++index) {
      // The key of a node's first child is in its parent.
      if (++child_count <= nodes_per_part || index == first) continue;
      child_count = 1;
      const std::string key(GetKey(view.page, index));
      parts.back().end = key;
      parts.push_back({key, range.end});
    }
  }
  return parts;
}

}  // namespace hexad::engine
