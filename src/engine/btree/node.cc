#include "engine/btree/node.h"

#include <algorithm>
#include <cstring>

#include "engine/btree/key_order.h"
#include "runtime/check.h"
#include "runtime/processor.h"

namespace hexad::engine {
namespace {

constexpr size_t kWayCount = 8;

size_t GetPivot(size_t begin, size_t end, size_t way) { return begin + (end - begin) * way / kWayCount; }

std::string_view BuildCell(Arena& arena, std::string_view key, bool is_overflow, std::string_view first_field,
                           std::string_view second_field) {
  const size_t header = key.size() << 1 | static_cast<size_t>(is_overflow);
  const size_t size = (header < 0x80 ? 1 : 2) + key.size() + first_field.size() + second_field.size();
  char* const cell = arena.Allocate(size);
  char* end = cell;
  if (header < 0x80) {
    *end++ = static_cast<char>(header);
  } else {
    *end++ = static_cast<char>(header | 0x80);
    *end++ = static_cast<char>(header >> 7);
  }
  end = std::copy(key.begin(), key.end(), end);
  end = std::copy(first_field.begin(), first_field.end(), end);
  std::copy(second_field.begin(), second_field.end(), end);
  return {cell, size};
}

}  // namespace

Stamp GetStamp(std::string_view leaf_cell) {
  Stamp stamp = 0;
  std::memcpy(&stamp, ParseLeafCell(leaf_cell).value.data() - sizeof(stamp), sizeof(stamp));
  return stamp;
}

std::string_view BuildLeafCell(Arena& arena, const LeafEntry& entry, Stamp stamp) {
  return BuildCell(arena, entry.key, entry.is_overflow, {reinterpret_cast<const char*>(&stamp), sizeof(stamp)},
                   entry.value);
}

std::string_view BuildInnerCell(Arena& arena, std::string_view key, PageId child) {
  return BuildCell(arena, key, false, EncodePageId(child), {});
}

// A binary search of a page that is not in the processor's cache is a chain of dependent misses. This one divides
// its range into eight parts at a time and prefetches all their boundaries, which overlaps three misses in one.
CellPosition SearchCells(const Page& node, std::string_view key) {
  if (IsPartialPage(node)) {
    const std::optional<CellPosition> position = FindPartialKey(node, key);
    HEXAD_CHECK(position.has_value(), "a partial page was searched for another key");
    return *position;
  }
  size_t begin = 0;
  size_t end = GetCellCount(node);
  while (begin < end) {
    const size_t round_begin = begin;
    const size_t round_end = end;
    for (size_t way = 1; way < kWayCount; ++way) PrefetchLine(GetCell(node, GetPivot(begin, end, way)).data());
    size_t way = 0;
    for (size_t step = kWayCount / 2; step > 0 && begin < end; step /= 2) {
      const size_t pivot = std::clamp(GetPivot(round_begin, round_end, way + step), begin, end - 1);
      const int order = CompareKeys(GetKey(node, pivot), key);
      if (order == 0) return {static_cast<uint16_t>(pivot), true};
      if (order < 0) {
        begin = pivot + 1;
        way += step;
      } else {
        end = pivot;
      }
    }
  }
  return {static_cast<uint16_t>(begin), false};
}

}  // namespace hexad::engine
