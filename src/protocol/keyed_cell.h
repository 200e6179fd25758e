// Cells that start with a key, which lets a storage node find one of them for a cell read.
//
// Such a cell has a header and then the key. The header is (key size << 1 | a flag of the engine), in one byte if below
// 128 and otherwise in two. In a page, the cells are in the bytewise order of their keys.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace hexad {

inline constexpr size_t kMaxCellHeaderBytes = 2;

// `cell` must be well-formed.
inline std::string_view GetCellKey(std::string_view cell) {
  const size_t first = static_cast<uint8_t>(cell[0]);
  if (first < 0x80) [[likely]] {
    return {cell.data() + 1, first >> 1};
  }
  return {cell.data() + 2, ((first & 0x7f) | size_t{static_cast<uint8_t>(cell[1])} << 7) >> 1};
}

// Safe on any bytes.
inline bool IsKeyedCell(std::string_view cell) {
  if (cell.size() < kMaxCellHeaderBytes) return false;
  const std::string_view key = GetCellKey(cell);
  return static_cast<size_t>(key.data() - cell.data()) + key.size() <= cell.size();
}

struct CellPosition {
  bool operator==(const CellPosition&) const = default;

  // The first cell whose key is not less than the search key, or the cell count.
  uint16_t index = 0;
  bool is_match = false;
};

}  // namespace hexad
