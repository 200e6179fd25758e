// An ordered sequence of opaque cells in a page's payload, for engines that want compact redo.
//
//   0  cell count     2  heap bytes     4  dead bytes in the heap     6  engine header (kEngineHeaderBytes)
//   16 slots, each a cell's offset and size ... free space ... heap of cells, growing down from the payload's end
//
// All fields are little-endian 16-bit integers, and a zero payload is an empty slotted page. The result of every
// function depends only on the payload's bytes, so all copies of a page stay identical.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "protocol/page.h"

namespace hexad {

static_assert(std::endian::native == std::endian::little);

inline constexpr size_t kEngineHeaderOffset = 6;
inline constexpr size_t kEngineHeaderBytes = 10;
inline constexpr size_t kSlotArrayOffset = kEngineHeaderOffset + kEngineHeaderBytes;
inline constexpr size_t kSlotBytes = 4;
// Shared by the cells and their slots.
inline constexpr size_t kSlottedCapacityBytes = kPagePayloadBytes - kSlotArrayOffset;

template <typename Integer>
Integer LoadPayloadInteger(const Page& page, size_t offset) {
  Integer value;
  std::memcpy(&value, page.payload.data() + offset, sizeof(value));
  return value;
}

// In Page::reserved.
inline constexpr uint16_t kPartialPageMark = 0xffff;

inline bool IsPartialPage(const Page& page) { return page.reserved == kPartialPageMark; }

// The accessors assume a well-formed slotted page, or a partial one (protocol/partial_page.h).

inline size_t GetCellCount(const Page& page) { return LoadPayloadInteger<uint16_t>(page, 0); }

// Empty if the cell is hidden.
[[gnu::pure]] std::string_view GetPartialCell(const Page& page, size_t index);

inline std::string_view GetCell(const Page& page, size_t index) {
  if (IsPartialPage(page)) [[unlikely]] {
    return GetPartialCell(page, index);
  }
  const auto slot = LoadPayloadInteger<uint32_t>(page, kSlotArrayOffset + index * kSlotBytes);
  return {page.payload.data() + (slot & 0xffff), slot >> 16};
}

// The next cell is placed just before this address, unless the heap is compacted first.
inline const char* GetHeapStart(const Page& page) {
  return page.payload.data() + kPagePayloadBytes - LoadPayloadInteger<uint16_t>(page, 2);
}

// The bytes that the cells and their slots occupy.
inline size_t GetUsedBytes(const Page& page) {
  return GetCellCount(page) * kSlotBytes + LoadPayloadInteger<uint16_t>(page, 2) -
         LoadPayloadInteger<uint16_t>(page, 4);
}

// The functions below are safe on any payload. They return false if it is malformed, an argument is out of range or
// the result does not fit. The mutators serve ApplyRedo; their views must not point into `page`.

// True if every slot, and the header, is within bounds and consistent.
bool IsWellFormedSlottedPage(const Page& page);

// Inserts `count` empty cells before `index`, and makes `total_cell_bytes` of heap contiguous for FillCell.
bool InsertSlots(Page& page, size_t index, size_t count, size_t total_cell_bytes);
// Sets a cell that InsertSlots has just created, within the `total_cell_bytes` that it was given.
void FillCell(Page& page, size_t index, std::string_view cell);
// The same for a cell of `size` bytes, which the caller then writes at the returned address.
char* AllocateCell(Page& page, size_t index, size_t size);

bool RemoveCells(Page& page, size_t index, size_t count);

// Replaces `removed_bytes` at `offset` in cell `index` with `bytes`.
bool SpliceCell(Page& page, size_t index, size_t offset, size_t removed_bytes, std::string_view bytes);

}  // namespace hexad
