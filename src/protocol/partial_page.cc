#include "protocol/partial_page.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <string>

#include "runtime/injected_bug.h"
#include "runtime/processor.h"

namespace hexad {
namespace {

// A page with one key keeps that key's size plus 1 in Page::reserved, and the next two values in Page::checksum.
size_t GetKeyIndex(const Page& page) { return page.checksum & 0xffff; }
size_t GetHiddenCellCount(const Page& page) { return page.checksum >> 16; }

// Starts the spanning cell of a page with two keys, which is in the first hidden slot. The keys follow, in order.
struct KeyDirectory {
  struct Entry {
    uint16_t preceding_hidden_count = 0;
    uint16_t key_bytes = 0;
  };

  // No keyed cell starts with these bytes.
  uint16_t marker = 0xffff;
  std::array<Entry, 2> entries;
};

// A copy of what a page with one key has of that key.
struct KnownKey {
  explicit KnownKey(const Page& page)
      : key(GetPartialKey(page)),
        cell(GetPartialPosition(page).is_match ? GetCell(page, GetKeyIndex(page)) : ""),
        preceding_hidden_count(GetPartialPosition(page).index) {}

  [[nodiscard]] size_t CountCells() const { return cell.empty() ? 0 : 1; }

  std::string key;
  // Empty if the key is absent.
  std::string cell;
  uint16_t preceding_hidden_count;
};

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

absl::InlinedVector<PartialKey, 2> ListPartialKeys(const Page& page) {
  if (IsOneKeyPage(page)) return {{GetPartialKey(page), GetPartialPosition(page)}};
  size_t directory_index = 0;
  while (IsKeyedCell(GetCell(page, directory_index))) ++directory_index;
  const std::string_view cell = GetCell(page, directory_index);
  KeyDirectory directory;
  std::memcpy(&directory, cell.data(), sizeof directory);
  absl::InlinedVector<PartialKey, 2> keys;
  size_t key_offset = sizeof directory;
  size_t present_count = 0;
  for (const KeyDirectory::Entry& entry : directory.entries) {
    const std::string_view key = cell.substr(key_offset, entry.key_bytes);
    const auto index = static_cast<uint16_t>(entry.preceding_hidden_count + present_count);
    const bool is_match =
        index < GetCellCount(page) && IsKeyedCell(GetCell(page, index)) && GetCellKey(GetCell(page, index)) == key;
    keys.push_back({key, {index, is_match}});
    key_offset += entry.key_bytes;
    present_count += is_match ? 1 : 0;
  }
  return keys;
}

std::optional<CellPosition> FindPartialKey(const Page& page, std::string_view key) {
  if (IsOneKeyPage(page)) return GetPartialKey(page) == key ? std::optional(GetPartialPosition(page)) : std::nullopt;
  for (const PartialKey& known : ListPartialKeys(page)) {
    if (known.key == key) return known.position;
  }
  return std::nullopt;
}

bool AddPartialKey(const Page& other, Page& partial) {
  if (!IsOneKeyPage(other) || !IsOneKeyPage(partial)) return false;
  // Only the cell of the key of `partial` differs between the two, so this is 1 if `other` has that.
  const size_t known_cell_count = GetCellCount(other) - GetHiddenCellCount(partial);
  std::array<KnownKey, 2> keys = {KnownKey(partial), KnownKey(other)};
  if (known_cell_count > 1 || keys[0].key == keys[1].key) return false;
  const size_t hidden_count = GetHiddenCellCount(partial) - keys[1].CountCells();
  const size_t cell_count = GetCellCount(partial);
  const size_t heap_bytes = GetUsedBytes(partial) - cell_count * kSlotBytes;
  if (keys[0].key < keys[1].key) {
    keys[1].preceding_hidden_count -= known_cell_count;
  } else {
    keys[0].preceding_hidden_count -= keys[1].CountCells();
    std::swap(keys[0], keys[1]);
  }
  const auto& [lower, upper] = keys;
  const size_t known_bytes = lower.cell.size() + upper.cell.size();
  if (hidden_count == 0 || lower.preceding_hidden_count > upper.preceding_hidden_count ||
      upper.preceding_hidden_count > hidden_count ||
      known_bytes + sizeof(KeyDirectory) + lower.key.size() + upper.key.size() > heap_bytes) {
    return false;
  }

  partial.reserved = kTwoKeyMark;
  partial.checksum = static_cast<uint32_t>(hidden_count) << 16;
  std::fill_n(partial.payload.begin(), kSlotArrayOffset, 0);
  InsertSlots(partial, 0, cell_count, heap_bytes);
  KeyDirectory directory;
  size_t directory_index = 0;
  for (size_t rank = 0; rank < keys.size(); ++rank) {
    const KnownKey& known = keys[rank];
    directory.entries[rank] = {known.preceding_hidden_count, static_cast<uint16_t>(known.key.size())};
    if (known.cell.empty()) continue;
    FillCell(partial, known.preceding_hidden_count + rank * lower.CountCells(), known.cell);
    directory_index += known.preceding_hidden_count == 0 ? 1 : 0;
  }
  char* const output = AllocateCell(partial, directory_index, heap_bytes - known_bytes);
  std::memcpy(output, &directory, sizeof directory);
  std::ranges::copy(upper.key, std::ranges::copy(lower.key, output + sizeof directory).out);
  return true;
}

bool MergePartialPage(const Page& partial, Page& whole) {
  if (!IsWellFormedSlottedPage(whole)) return false;
  const auto keys = ListPartialKeys(partial);
  whole.lsn = partial.lsn;
  whole.version = partial.version;
  if (IsBugInjected("upgrade_drops_cell")) return true;
  // The old cells leave first, since a new one may need the space of both.
  size_t present_count = 0;
  for (const auto& [key, position] : keys) {
    const std::optional<CellPosition> old_position = FindKey(whole, key);
    if (!old_position || old_position->index + present_count != position.index) return false;
    if (old_position->is_match && !RemoveCells(whole, old_position->index, 1)) return false;
    present_count += position.is_match ? 1 : 0;
  }
  for (const auto& [key, position] : keys) {
    if (!position.is_match) continue;
    const std::string_view cell = GetCell(partial, position.index);
    if (!InsertSlots(whole, position.index, 1, cell.size())) return false;
    FillCell(whole, position.index, cell);
  }
  return GetCellCount(whole) == GetCellCount(partial) && GetUsedBytes(whole) == GetUsedBytes(partial);
}

}  // namespace hexad
