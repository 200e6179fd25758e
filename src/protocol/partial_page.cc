#include "protocol/partial_page.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "runtime/injected_bug.h"
#include "runtime/processor.h"

namespace hexad {
namespace {

// The payload has the header of a slotted page, and then for each key, in order, one of these, the key and its cell.
// Page::checksum is the offset of their end.
struct KeyEntry {
  [[nodiscard]] size_t GetBytes() const { return sizeof(KeyEntry) + key_bytes + cell_bytes; }
  [[nodiscard]] CellPosition GetPosition() const { return {index, cell_bytes != 0}; }

  // The page's LSN before the last insertion or removal of the key's cell.
  Lsn previous_lsn;
  // Of those insertions and removals, up to 2.
  uint16_t change_count = 0;
  uint16_t index = 0;
  uint16_t key_bytes = 0;
  // Zero if the key is absent.
  uint16_t cell_bytes = 0;
};
static_assert(sizeof(KeyEntry) == kPartialKeyOverheadBytes);

// A copy of an entry, and views of the page.
struct KnownKey : KeyEntry {
  KnownKey(const Page& page, size_t entry_offset)
      : KeyEntry(LoadPayloadInteger<KeyEntry>(page, entry_offset)),
        offset(entry_offset),
        key(page.payload.data() + offset + sizeof(KeyEntry), key_bytes) {}

  [[nodiscard]] std::string_view GetCell() const { return {key.end(), cell_bytes}; }
  [[nodiscard]] size_t GetEndOffset() const { return offset + GetBytes(); }

  size_t offset;
  std::string_view key;
};

// Visits the keys from the one at `offset` on, and returns the first for which `predicate` holds.
template <typename Predicate>
std::optional<KnownKey> FindKnownKey(const Page& page, const Predicate& predicate, size_t offset = kSlotArrayOffset) {
  while (offset < page.checksum) {
    const KnownKey known(page, offset);
    if (predicate(known)) return known;
    offset = known.GetEndOffset();
  }
  return std::nullopt;
}

template <typename Visitor>
void VisitKnownKeys(const Page& page, const Visitor& visit, size_t offset = kSlotArrayOffset) {
  const auto visit_and_continue = [&](const KnownKey& known) {
    visit(known);
    return false;
  };
  FindKnownKey(page, visit_and_continue, offset);
}

std::optional<KnownKey> FindKnownCell(const Page& page, size_t index) {
  return FindKnownKey(page, [index](const KnownKey& known) { return known.index == index && known.cell_bytes != 0; });
}

void StoreEntry(Page& page, size_t offset, const KeyEntry& entry) {
  std::memcpy(page.payload.data() + offset, &entry, sizeof entry);
}

void StoreTotals(Page& page, size_t cell_count, size_t used_bytes) {
  const std::array fields = {static_cast<uint16_t>(cell_count),
                             static_cast<uint16_t>(used_bytes - cell_count * kSlotBytes)};
  std::memcpy(page.payload.data(), fields.data(), sizeof fields);
}

// Replaces `removed_bytes` of the payload at `offset` with `bytes`, and moves what follows.
void SpliceBytes(Page& page, size_t offset, size_t removed_bytes, std::string_view bytes) {
  char* const first = page.payload.data() + offset;
  if (bytes.size() != removed_bytes) {
    std::memmove(first + bytes.size(), first + removed_bytes, page.checksum - offset - removed_bytes);
    page.checksum += bytes.size() - removed_bytes;
  }
  std::ranges::copy(bytes, first);
}

// Inserts `cell` for the absent key `known`, or with an empty `cell` removes that of a present one.
void ChangePresence(Page& page, KnownKey known, std::string_view cell) {
  const int count_change = cell.empty() ? -1 : 1;
  StoreTotals(page, GetCellCount(page) + count_change,
              GetUsedBytes(page) + count_change * kSlotBytes + cell.size() - known.cell_bytes);
  SpliceBytes(page, known.GetEndOffset() - known.cell_bytes, known.cell_bytes, cell);
  known.previous_lsn = page.lsn;
  known.change_count = std::min(known.change_count + 1, 2);
  known.cell_bytes = cell.size();
  StoreEntry(page, known.offset, known);
  const auto shift_index = [&](KnownKey later) {
    later.index += count_change;
    StoreEntry(page, later.offset, later);
  };
  VisitKnownKeys(page, shift_index, known.GetEndOffset());
}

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
         summary.cell_count * kSlotBytes + summary.cell.size() <= summary.used_bytes &&
         key_cell_count * kSlotBytes + summary.cell.size() + sizeof(KeyEntry) + key.size() <= summary.used_bytes;
}

void BuildPartialPage(const PageSummary& summary, std::string_view key, Page& page) {
  const KeyEntry entry{.index = summary.position.index,
                       .key_bytes = static_cast<uint16_t>(key.size()),
                       .cell_bytes = static_cast<uint16_t>(summary.cell.size())};
  page.lsn = summary.lsn;
  page.version = summary.version;
  page.reserved = kPartialPageMark;
  page.checksum = kSlotArrayOffset + entry.GetBytes();
  std::fill_n(page.payload.begin(), kSlotArrayOffset, 0);
  StoreTotals(page, summary.cell_count, summary.used_bytes);
  StoreEntry(page, kSlotArrayOffset, entry);
  std::ranges::copy(summary.cell, std::ranges::copy(key, page.payload.data() + kSlotArrayOffset + sizeof entry).out);
}

void PrefetchPartialPage(const PageSummary& summary, const Page& page) {
  PrefetchLineToWrite(&page);
  PrefetchBytes(summary.cell);
}

std::string_view GetPartialCell(const Page& page, size_t index) {
  const std::optional<KnownKey> known = FindKnownCell(page, index);
  return known ? known->GetCell() : std::string_view();
}

absl::InlinedVector<PartialKey, 2> ListPartialKeys(const Page& page) {
  absl::InlinedVector<PartialKey, 2> keys;
  VisitKnownKeys(page, [&](const KnownKey& known) { keys.push_back({known.key, known.GetPosition()}); });
  return keys;
}

std::optional<CellPosition> FindPartialKey(const Page& page, std::string_view key) {
  const std::optional<KnownKey> known = FindKnownKey(page, [key](const KnownKey& other) { return other.key == key; });
  return known ? std::optional(known->GetPosition()) : std::nullopt;
}

bool InsertPartialCell(Page& page, size_t index, std::string_view cell) {
  if (!IsKeyedCell(cell) || GetUsedBytes(page) + kSlotBytes + cell.size() > kSlottedCapacityBytes) return false;
  const std::optional<KnownKey> known =
      FindKnownKey(page, [key = GetCellKey(cell)](const KnownKey& other) { return other.key == key; });
  if (!known || known->index != index || known->cell_bytes != 0) return false;
  ChangePresence(page, *known, cell);
  return true;
}

bool RemovePartialCell(Page& page, size_t index) {
  const std::optional<KnownKey> known = FindKnownCell(page, index);
  if (known) ChangePresence(page, *known, {});
  return known.has_value();
}

bool SplicePartialCell(Page& page, size_t index, size_t offset, size_t removed_bytes, std::string_view bytes) {
  std::optional<KnownKey> known = FindKnownCell(page, index);
  if (!known || offset + removed_bytes > known->cell_bytes) return false;
  const size_t used_bytes = GetUsedBytes(page) + bytes.size() - removed_bytes;
  const size_t cell_bytes = known->cell_bytes + bytes.size() - removed_bytes;
  if (used_bytes > kSlottedCapacityBytes || cell_bytes == 0) return false;
  SpliceBytes(page, known->GetEndOffset() - known->cell_bytes + offset, removed_bytes, bytes);
  known->cell_bytes = cell_bytes;
  StoreEntry(page, known->offset, *known);
  StoreTotals(page, GetCellCount(page), used_bytes);
  return true;
}

bool AddPartialKey(const Page& other, Page& partial) {
  KnownKey added(other, kSlotArrayOffset);
  if (added.GetEndOffset() != other.checksum || other.lsn > partial.lsn) return false;
  if (FindPartialKey(partial, added.key)) return true;
  // Only known keys have changed since `other`, so their insertions and removals are all that has shifted the index.
  size_t cell_count = GetCellCount(other);
  size_t known_cell_count = added.cell_bytes != 0 ? 1 : 0;
  size_t offset = kSlotArrayOffset;
  bool is_index_certain = true;
  VisitKnownKeys(partial, [&](const KnownKey& known) {
    const bool has_changed = known.change_count > 0 && other.lsn <= known.previous_lsn;
    const int count_change = !has_changed ? 0 : known.cell_bytes != 0 ? 1 : -1;
    is_index_certain &= !has_changed || known.change_count == 1;
    cell_count += count_change;
    known_cell_count += known.cell_bytes != 0 ? 1 : 0;
    if (known.key > added.key) return;
    added.index += count_change;
    offset = known.GetEndOffset();
  });
  const size_t entry_bytes = partial.checksum - kSlotArrayOffset + added.GetBytes();
  if (!is_index_certain || cell_count != GetCellCount(partial) ||
      entry_bytes + known_cell_count * kSlotBytes > GetUsedBytes(partial)) {
    return false;
  }
  SpliceBytes(partial, offset, 0, {other.payload.data() + added.offset, added.GetBytes()});
  StoreEntry(partial, offset, added);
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
