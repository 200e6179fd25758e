#include "protocol/slotted_page.h"

#include <algorithm>
#include <array>
#include <span>

namespace hexad {
namespace {

struct Header {
  uint16_t cell_count;
  uint16_t heap_bytes;
  uint16_t dead_bytes;

  [[nodiscard]] bool IsValid() const {
    return cell_count * kSlotBytes + heap_bytes <= kSlottedCapacityBytes && dead_bytes <= heap_bytes;
  }
  [[nodiscard]] size_t GetContiguousBytes() const {
    return kSlottedCapacityBytes - cell_count * kSlotBytes - heap_bytes;
  }
};
static_assert(sizeof(Header) == kEngineHeaderOffset);

struct Slot {
  uint16_t offset;
  uint16_t size;

  [[nodiscard]] bool IsInHeap(const Header& header) const {
    return offset >= kPagePayloadBytes - header.heap_bytes && size_t{offset} + size <= kPagePayloadBytes;
  }
};
static_assert(sizeof(Slot) == kSlotBytes);

constexpr Slot kEmptySlot{kPagePayloadBytes, 0};

char* GetSlotAddress(Page& page, size_t index) { return page.payload.data() + kSlotArrayOffset + index * kSlotBytes; }
// Field by field, because a compiler copies a struct of six bytes through the stack, which stalls the processor.
Header LoadHeader(const Page& page) {
  return {LoadPayloadInteger<uint16_t>(page, 0), LoadPayloadInteger<uint16_t>(page, 2),
          LoadPayloadInteger<uint16_t>(page, 4)};
}
Slot LoadSlot(const Page& page, size_t index) {
  return LoadPayloadInteger<Slot>(page, kSlotArrayOffset + index * kSlotBytes);
}
void StoreHeader(Page& page, const Header& header) {
  const auto store = [&](size_t offset, uint16_t field) {
    std::memcpy(page.payload.data() + offset, &field, sizeof(field));
  };
  store(0, header.cell_count);
  store(2, header.heap_bytes);
  store(4, header.dead_bytes);
}
void StoreSlot(Page& page, size_t index, Slot slot) { std::memcpy(GetSlotAddress(page, index), &slot, sizeof(slot)); }

// Rewrites the heap in slot order, without dead bytes. Inlined, its buffer would move the caller's other variables to a
// part of the fiber's stack that is not in the processor's cache.
[[gnu::noinline]] bool CompactHeap(Page& page) {
  if (!IsWellFormedSlottedPage(page)) return false;
  Header header = LoadHeader(page);
  std::array<char, kPagePayloadBytes> heap;
  size_t offset = kPagePayloadBytes;
  for (size_t index = 0; index < header.cell_count; ++index) {
    const Slot slot = LoadSlot(page, index);
    offset -= slot.size;
    std::memcpy(heap.data() + offset, page.payload.data() + slot.offset, slot.size);
    StoreSlot(page, index, {static_cast<uint16_t>(offset), slot.size});
  }
  std::memcpy(page.payload.data() + offset, heap.data() + offset, kPagePayloadBytes - offset);
  header.heap_bytes = kPagePayloadBytes - offset;
  header.dead_bytes = 0;
  StoreHeader(page, header);
  return true;
}

bool ReserveContiguousBytes(Page& page, size_t size) {
  const Header header = LoadHeader(page);
  if (header.GetContiguousBytes() >= size) return true;
  return header.GetContiguousBytes() + header.dead_bytes >= size && CompactHeap(page);
}

bool AddDeadBytes(Header& header, size_t size) {
  if (header.dead_bytes + size > header.heap_bytes) return false;
  header.dead_bytes += size;
  return true;
}

void ConcatenateParts(std::span<const std::string_view> parts, char* output) {
  for (const std::string_view part : parts) output = std::copy(part.begin(), part.end(), output);
}

// Sets the empty cell `index` to `parts`, which may be dead bytes of the heap. Not inlined, like CompactHeap.
[[gnu::noinline]] bool CompactAndFillCell(Page& page, size_t index, std::span<const std::string_view> parts,
                                          size_t size) {
  std::array<char, kSlottedCapacityBytes> cell;
  ConcatenateParts(parts, cell.data());
  if (!ReserveContiguousBytes(page, size)) return false;
  FillCell(page, index, {cell.data(), size});
  return true;
}

}  // namespace

bool IsWellFormedSlottedPage(const Page& page) {
  const Header header = LoadHeader(page);
  if (!header.IsValid()) return false;
  size_t live_bytes = 0;
  for (size_t index = 0; index < header.cell_count; ++index) {
    const Slot slot = LoadSlot(page, index);
    if (!slot.IsInHeap(header)) return false;
    live_bytes += slot.size;
  }
  return live_bytes + header.dead_bytes == header.heap_bytes;
}

bool InsertSlots(Page& page, size_t index, size_t count, size_t total_cell_bytes) {
  Header header = LoadHeader(page);
  if (!header.IsValid() || index > header.cell_count ||
      !ReserveContiguousBytes(page, count * kSlotBytes + total_cell_bytes)) {
    return false;
  }
  header = LoadHeader(page);
  std::memmove(GetSlotAddress(page, index + count), GetSlotAddress(page, index),
               (header.cell_count - index) * kSlotBytes);
  for (size_t added = 0; added < count; ++added) StoreSlot(page, index + added, kEmptySlot);
  header.cell_count += count;
  StoreHeader(page, header);
  return true;
}

void FillCell(Page& page, size_t index, std::string_view cell) {
  std::copy(cell.begin(), cell.end(), AllocateCell(page, index, cell.size()));
}

char* AllocateCell(Page& page, size_t index, size_t size) {
  Header header = LoadHeader(page);
  header.heap_bytes += size;
  const size_t offset = kPagePayloadBytes - header.heap_bytes;
  StoreSlot(page, index, {static_cast<uint16_t>(offset), static_cast<uint16_t>(size)});
  StoreHeader(page, header);
  return page.payload.data() + offset;
}

bool RemoveCells(Page& page, size_t index, size_t count) {
  Header header = LoadHeader(page);
  if (!header.IsValid() || index + count > header.cell_count) return false;
  size_t removed_bytes = 0;
  for (size_t removed = 0; removed < count; ++removed) removed_bytes += LoadSlot(page, index + removed).size;
  if (!AddDeadBytes(header, removed_bytes)) return false;
  std::memmove(GetSlotAddress(page, index), GetSlotAddress(page, index + count),
               (header.cell_count - index - count) * kSlotBytes);
  header.cell_count -= count;
  StoreHeader(page, header);
  return true;
}

bool SpliceCell(Page& page, size_t index, size_t offset, size_t removed_bytes, std::string_view bytes) {
  Header header = LoadHeader(page);
  if (!header.IsValid() || index >= header.cell_count) return false;
  const Slot slot = LoadSlot(page, index);
  if (!slot.IsInHeap(header) || offset + removed_bytes > slot.size) return false;
  char* const cell = page.payload.data() + slot.offset;
  const size_t suffix_bytes = slot.size - offset - removed_bytes;
  const size_t new_size = offset + bytes.size() + suffix_bytes;

  if (new_size <= slot.size) {
    std::copy(bytes.begin(), bytes.end(), cell + offset);
    if (new_size == slot.size) return true;
    if (!AddDeadBytes(header, slot.size - new_size)) return false;
    std::memmove(cell + offset + bytes.size(), cell + offset + removed_bytes, suffix_bytes);
    StoreSlot(page, index, {slot.offset, static_cast<uint16_t>(new_size)});
    StoreHeader(page, header);
    return true;
  }

  if (new_size > kSlottedCapacityBytes || !AddDeadBytes(header, slot.size)) return false;
  const std::array<std::string_view, 3> parts{{{cell, offset}, bytes, {cell + offset + removed_bytes, suffix_bytes}}};
  StoreSlot(page, index, kEmptySlot);
  StoreHeader(page, header);
  if (header.GetContiguousBytes() < new_size) return CompactAndFillCell(page, index, parts, new_size);
  ConcatenateParts(parts, AllocateCell(page, index, new_size));
  return true;
}

}  // namespace hexad
