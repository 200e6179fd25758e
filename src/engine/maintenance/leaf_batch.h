#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/synchronization.h"
#include "volume/volume.h"

namespace hexad::engine {

// The keys that a node may hold, by its parent's separators.
struct KeyBounds {
  [[nodiscard]] bool IsBelowUpper(std::string_view key) const { return !upper || key < *upper; }

  std::string_view lower;
  std::optional<std::string_view> upper;
};

// An inner node just above the leaves, with a copy of its own upper bound.
struct LeafParent {
  Page node;
  std::optional<std::string> upper_bound;
};

// Consecutive leaves of one tree, which the storage nodes check. For one fiber, and it may outlive the verification.
class LeafBatch : public std::enable_shared_from_this<LeafBatch> {
 public:
  struct Leaf {
    PageId page_id;
    // Views of its parent.
    KeyBounds bounds;
    // Set if its outline shows no fault. Otherwise the page must be read, which also names the fault.
    std::optional<uint16_t> cell_count;
    bool has_overflow_cells = false;
  };

  void ReserveLeaves(size_t leaf_count);
  // Adds the child at `index`. Without `requests_outline`, the page must be read.
  void AddLeaf(const std::shared_ptr<const LeafParent>& parent, size_t index, bool requests_outline);
  [[nodiscard]] size_t GetLeafCount() const { return leaves_.size(); }

  // Call it once, after the last AddLeaf. Never suspends.
  void StartOutlineReads(volume::Volume& volume, Lsn snapshot);
  // Returns the leaves in key order. Suspends.
  const std::vector<Leaf>& WaitForLeaves();
  // For ConsumeFlaggedCell. The leaf at `index` has overflow cells.
  [[nodiscard]] std::string_view GetOverflowCells(size_t index) const { return overflow_cells_.at(index); }

 private:
  void CheckOutline(size_t index, const PageOutline& outline);

  std::vector<std::shared_ptr<const LeafParent>> parents_;
  std::vector<Leaf> leaves_;
  // Of the leaves whose outlines are requested, and their indexes in `leaves_`.
  std::vector<PageId> outlined_page_ids_;
  std::vector<size_t> outlined_indexes_;
  std::map<size_t, std::string> overflow_cells_;
  Event finished_;
};

// The bounds of the child at `index` of `node`, whose own upper bound is `upper_bound`.
KeyBounds GetChildBounds(const Page& node, size_t index, std::optional<std::string_view> upper_bound);

}  // namespace hexad::engine
