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

#include "engine/arena.h"
#include "engine/layout.h"

namespace hexad::engine {

// Changes with every write of an entry, so that a value that was changed back still differs from the old version.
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
  return DecodePageId(cell.data() + cell.size() - kPageIdBytes);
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

inline bool FitsInLeaf(std::string_view key, std::string_view value) {
  return kMaxCellHeaderBytes + key.size() + sizeof(Stamp) + value.size() <= kMaxLeafCellBytes;
}

std::string_view BuildLeafCell(Arena& arena, const LeafEntry& entry, Stamp stamp);
std::string_view BuildInnerCell(Arena& arena, std::string_view key, PageId child);

struct CellPosition {
  // The first cell whose key is not less than the search key, or the cell count.
  uint16_t index = 0;
  bool is_match = false;
};

CellPosition SearchCells(const Page& node, std::string_view key);

// The cell of an inner node whose child covers `key`.
inline size_t FindChildIndex(const Page& node, std::string_view key) {
  const CellPosition position = SearchCells(node, key);
  return position.is_match || position.index == 0 ? position.index : position.index - 1;
}

}  // namespace hexad::engine
