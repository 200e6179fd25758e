// The cells of B+tree nodes, and searching them.
//
//   leaf cell:   header, key, stamp, value (or an overflow reference)
//   inner cell:  header, key, child page id
//
// The header and the key are as in protocol/keyed_cell.h, whose flag is `is_overflow`. An inner cell's key is the
// inclusive lower bound of its child, so a node's first key is its own lower bound. Nodes have no sibling links.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "engine/cache/layout.h"
#include "protocol/partial_page.h"
#include "runtime/arena.h"

namespace hexad::engine {

// Changes with every write of an entry, so that a value that was changed back still differs from the old version.
// StampResetLog covers the cases in which a stamp repeats.
using Stamp = uint16_t;

// A larger value moves to overflow pages, so that any two cells fit in a leaf.
inline constexpr size_t kMaxLeafCellBytes = kSlottedCapacityBytes / 2 - kSlotBytes;

static_assert(3 * (kMaxCellHeaderBytes + kMaxKeyBytes + kPageIdBytes + kSlotBytes) <= kSlottedCapacityBytes);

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

// Of a key and a value together that need no overflow pages.
inline constexpr size_t kMaxInlineEntryBytes = kMaxLeafCellBytes - kMaxCellHeaderBytes - sizeof(Stamp);

inline bool FitsInLeaf(std::string_view key, std::string_view value) {
  return key.size() + value.size() <= kMaxInlineEntryBytes;
}

std::string_view BuildLeafCell(Arena& arena, const LeafEntry& entry, Stamp stamp);
std::string_view BuildInnerCell(Arena& arena, std::string_view key, PageId child);

// In an inner node, the cell whose child covers the search key.
inline size_t GetChildIndex(CellPosition position) {
  return position.is_match || position.index == 0 ? position.index : position.index - 1;
}

// `node` may be a partial page that covers `key`.
CellPosition SearchCells(const Page& node, std::string_view key);

inline size_t FindChildIndex(const Page& node, std::string_view key) { return GetChildIndex(SearchCells(node, key)); }

}  // namespace hexad::engine
