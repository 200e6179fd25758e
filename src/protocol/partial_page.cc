#include "protocol/partial_page.h"

#include <algorithm>

#include "runtime/injected_bug.h"
#include "runtime/processor.h"

namespace hexad {
namespace {

// A partial page keeps its key's size plus 1 in Page::reserved, and the next two values in Page::checksum.
size_t GetKeyIndex(const Page& page) { return page.checksum & 0xffff; }
size_t GetHiddenCellCount(const Page& page) { return page.checksum >> 16; }

// The first slot that is not the key's.
size_t GetHiddenSlotIndex(CellPosition position) { return position.is_match && position.index == 0 ? 1 : 0; }

// `page` is a well-formed slotted page. Returns nothing if the search meets a cell that has no key.
std::optional<CellPosition> FindKey(const Page& page, std::string_view key) {
  uint16_t begin = 0;
  for (auto end = static_cast<uint16_t>(GetCellCount(page)); begin < end;) {
    const auto middle = static_cast<uint16_t>((begin + end) / 2);
    const std::string_view cell = GetCell(page, middle);
    if (!IsKeyedCell(cell)) return std::nullopt;
    const int order = GetCellKey(cell).compare(key);
    if (order == 0) return CellPosition{middle, true};
    order < 0 ? begin = middle + 1 : end = middle;
  }
  if (IsBugInjected("wrong_cell_index") && begin > 0) --begin;
  return CellPosition{begin, false};
}

}  // namespace

std::optional<PageSummary> SummarizePage(const Page& page, std::string_view key) {
  const std::string_view engine_header(page.payload.data() + kEngineHeaderOffset, kEngineHeaderBytes);
  if (engine_header.find_first_not_of('\0') != std::string_view::npos || !IsWellFormedSlottedPage(page)) {
    return std::nullopt;
  }
  const std::optional<CellPosition> position = FindKey(page, key);
  if (!position) return std::nullopt;
  const PageSummary summary{.lsn = page.lsn,
                            .version = page.version,
                            .cell_count = static_cast<uint16_t>(GetCellCount(page)),
                            .used_bytes = static_cast<uint16_t>(GetUsedBytes(page)),
                            .position = *position,
                            .cell = position->is_match ? GetCell(page, position->index) : std::string_view()};
  return IsValidSummary(summary, key) ? std::optional(summary) : std::nullopt;
}

bool IsValidSummary(const PageSummary& summary, std::string_view key) {
  const size_t key_cell_count = summary.position.is_match ? 1 : 0;
  const bool has_expected_cell =
      summary.position.is_match ? IsKeyedCell(summary.cell) && GetCellKey(summary.cell) == key : summary.cell.empty();
  return has_expected_cell && summary.cell_count > key_cell_count &&
         summary.position.index + key_cell_count <= summary.cell_count && summary.used_bytes <= kSlottedCapacityBytes &&
         summary.cell_count * kSlotBytes + summary.cell.size() + key.size() <= summary.used_bytes;
}

void BuildPartialPage(const PageSummary& summary, std::string_view key, Page& page) {
  const CellPosition position = summary.position;
  page.lsn = summary.lsn;
  page.version = summary.version;
  page.reserved = key.size() + 1;
  page.checksum = position.index | static_cast<uint32_t>(summary.cell_count - (position.is_match ? 1 : 0)) << 16;

  std::fill_n(page.payload.begin(), kSlotArrayOffset, 0);
  const size_t heap_bytes = summary.used_bytes - summary.cell_count * kSlotBytes;
  InsertSlots(page, 0, summary.cell_count, heap_bytes);
  // The rest of the hidden cell is never read, so it stays out of the processor's cache.
  std::ranges::copy(key, AllocateCell(page, GetHiddenSlotIndex(position), heap_bytes - summary.cell.size()));
  if (position.is_match) FillCell(page, position.index, summary.cell);
}

void PrefetchPartialPage(const PageSummary& summary, const Page& page) {
  const char* const payload = page.payload.data();
  const size_t slot_bytes = summary.cell_count * kSlotBytes;
  PrefetchBytes<PrefetchLineToWrite>({reinterpret_cast<const char*>(&page), payload + kSlotArrayOffset + slot_bytes});
  // The key's cell starts the heap, and the hidden cell follows it.
  const char* const heap = payload + kPagePayloadBytes - (summary.used_bytes - slot_bytes);
  PrefetchBytes<PrefetchLineToWrite>({heap, summary.cell.size() + 1});
  PrefetchBytes(summary.cell);
}

CellPosition GetPartialPosition(const Page& page) {
  return {static_cast<uint16_t>(GetKeyIndex(page)), GetCellCount(page) > GetHiddenCellCount(page)};
}

std::string_view GetPartialKey(const Page& page) {
  return GetCell(page, GetHiddenSlotIndex(GetPartialPosition(page))).substr(0, page.reserved - 1);
}

bool MergePartialPage(const Page& partial, Page& whole) {
  const CellPosition position = GetPartialPosition(partial);
  const CellPosition expected{position.index, GetCellCount(whole) > GetHiddenCellCount(partial)};
  if (!IsWellFormedSlottedPage(whole) || FindKey(whole, GetPartialKey(partial)) != expected) return false;
  whole.lsn = partial.lsn;
  whole.version = partial.version;
  if (IsBugInjected("upgrade_drops_cell")) return true;
  if (expected.is_match && !RemoveCells(whole, position.index, 1)) return false;
  if (position.is_match) {
    const std::string_view cell = GetCell(partial, position.index);
    if (!InsertSlots(whole, position.index, 1, cell.size())) return false;
    FillCell(whole, position.index, cell);
  }
  return GetCellCount(whole) == GetCellCount(partial) && GetUsedBytes(whole) == GetUsedBytes(partial);
}

}  // namespace hexad
