// The cells of B+tree nodes, and searching them.
//
//   leaf cell:   header, key, stamp, value (or an overflow reference)
//   inner cell:  header, key, child page id
//
// The header is (key size << 1 | is_overflow), in one byte if below 128 and otherwise in two. An inner cell's key is
// the inclusive lower bound of its child, so a node's first key is its own lower bound. Nodes have no sibling links.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "engine/cache/layout.h"
#include "runtime/arena.h"

namespace hexad::engine {

// Changes with every write of an entry, so that a value that was changed back still differs from the old version.
// StampResetLog covers the cases in which a stamp repeats.
using Stamp = uint16_t;

// A larger value moves to overflow pages, so that any two cells fit in a leaf.
inline constexpr size_t kMaxLeafCellBytes = kSlottedCapacityBytes / 2 - kSlotBytes;
inline constexpr size_t kMaxCellHeaderBytes = 2;

static_assert(3 * (kMaxCellHeaderBytes + kMaxKeyBytes + kPageIdBytes + kSlotBytes) <= kSlottedCapacityBytes);

inline std::string_view GetCellKey(std::string_view cell) {
  const size_t first = static_cast<uint8_t>(cell[0]);
  if (first < 0x80) [[likely]] {
    return {cell.data() + 1, first >> 1};
  }
  return {cell.data() + 2, ((first & 0x7f) | size_t{static_cast<uint8_t>(cell[1])} << 7) >> 1};
}

inline std::string_view GetKey(const Page& node, size_t index) { return GetCellKey(GetCell(node, index)); }

inline PageId GetChild(const Page& node, size_t index) {
  const std::string_view cell = GetCell(node, index);
  return DecodePageId(cell.substr(cell.size() - kPageIdBytes));
}

struct LeafEntry {
  std::string_view key;
  // An overflow reference if `is_overflow`.
  std::string_view value;
  bool is_overflow = false;
};

inline LeafEntry ParseLeafCell(std::string_view cell) {
  const std::string_view key = GetCellKey(cell);
  const bool is_overflow = (cell[0] & 1) != 0;
  cell.remove_prefix(key.data() + key.size() + sizeof(Stamp) - cell.data());
  return {key, cell, is_overflow};
}

Stamp GetStamp(std::string_view leaf_cell);

// At most this much of a leaf holds the entry, unless it needs overflow pages.
inline size_t GetStoredLeafBytes(std::string_view key, std::string_view value) {
  return kSlotBytes + kMaxCellHeaderBytes + key.size() + sizeof(Stamp) + value.size();
}

inline bool FitsInLeaf(std::string_view key, std::string_view value) {
  return GetStoredLeafBytes(key, value) <= kMaxLeafCellBytes + kSlotBytes;
}

std::string_view BuildLeafCell(Arena& arena, const LeafEntry& entry, Stamp stamp);
std::string_view BuildInnerCell(Arena& arena, std::string_view key, PageId child);

struct CellPosition {
  // In an inner node, the cell whose child covers the search key.
  [[nodiscard]] size_t GetChildIndex() const { return is_match || index == 0 ? index : index - 1; }

  // The first cell whose key is not less than the search key, or the cell count.
  uint16_t index = 0;
  bool is_match = false;
};

// A binary search of a page that is not in the processor's cache is a chain of dependent misses. This one divides
// its range into eight parts at a time and prefetches all their boundaries, which overlaps three misses in one. For one
// fiber.
class CellSearch {
 public:
  CellSearch() = default;
  explicit CellSearch(const Page& node) : end_(GetCellCount(node)) {}

  [[nodiscard]] bool IsFinished() const { return begin_ == end_; }
  [[nodiscard]] CellPosition GetPosition() const { return {begin_, is_match_}; }

  // One round is a call of each. The node must not change between rounds.
  void PrefetchPivots(const Page& node) const;
  void NarrowRange(const Page& node, std::string_view key);

 private:
  uint16_t begin_ = 0;
  uint16_t end_ = 0;
  bool is_match_ = false;
};

CellPosition SearchCells(const Page& node, std::string_view key);

inline size_t FindChildIndex(const Page& node, std::string_view key) { return SearchCells(node, key).GetChildIndex(); }

}  // namespace hexad::engine
