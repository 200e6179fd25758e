// A page of keyed cells of which only some keys are known. A cell read returns one with a single key.
//
// A partial page has the whole page's LSN, version, cell count and used bytes. In place of the slots and the heap it
// lists the known keys, each with its true index and its cell, if any. Redo that inserts, changes or removes only those
// cells is the same as for the whole page, and ApplyRedo accepts it. No other change may be made.
//
// It occupies only the first GetPartialPageBytes of a Page, and the rest need not exist. The functions that make it
// grow need memory for the result, which is at most a Page. See journal/decisions/partial_frames.md.
#pragma once

#include <optional>
#include <string_view>

#include "absl/container/inlined_vector.h"
#include "protocol/keyed_cell.h"
#include "protocol/slotted_page.h"

namespace hexad {

// What a partial page has of the whole one.
struct PageSummary {
  Lsn lsn;
  uint16_t version = 0;
  uint16_t cell_count = 0;
  uint16_t used_bytes = 0;
  CellPosition position;
  // Empty unless `position` is a match.
  std::string_view cell;
};

// Returns nothing unless `page` is a well-formed page of keyed cells whose engine header is zero, and a partial page
// can stand for it. Safe on any payload. The result's cell is a view of `page`.
std::optional<PageSummary> SummarizePage(const Page& page, std::string_view key);

// What a partial page stores for each key, besides the key and its cell. The hidden cells and their slots must be at
// least as large as these and the keys together, so that it fits in a Page whenever the whole page does.
inline constexpr size_t kPartialKeyOverheadBytes = 16;

// True if BuildPartialPage accepts the arguments. Safe on any values.
bool IsValidSummary(const PageSummary& summary, std::string_view key);
void BuildPartialPage(const PageSummary& summary, std::string_view key, Page& page);
// Brings the memory that BuildPartialPage is about to use into the processor's cache.
void PrefetchPartialPage(const PageSummary& summary, const Page& page);

// For the memory of a page that is about to be overwritten by redo.
inline void ClearPartialMark(Page& page) { page.reserved = page.checksum = 0; }

inline size_t GetPartialPageBytes(const Page& page) { return kPageBytes - kPagePayloadBytes + page.checksum; }
// `page` is whole or partial.
inline void CopyPage(const Page& page, Page& result) {
  std::memcpy(&result, &page, IsPartialPage(page) ? GetPartialPageBytes(page) : kPageBytes);
}

struct PartialKey {
  std::string_view key;
  CellPosition position;
};
// These two need a partial page. The first returns views of it, in the order of the keys.
absl::InlinedVector<PartialKey, 2> ListPartialKeys(const Page& page);
std::optional<CellPosition> FindPartialKey(const Page& page, std::string_view key);

inline bool CoversKey(const Page& page, std::string_view key) {
  return !IsPartialPage(page) || FindPartialKey(page, key).has_value();
}

// These three serve ApplyRedo, which sets the page's LSN afterwards. They return false if the cell is not that of a
// known key at `index`, or the whole page would overflow.
bool InsertPartialCell(Page& page, size_t index, std::string_view cell);
bool RemovePartialCell(Page& page, size_t index);
bool SplicePartialCell(Page& page, size_t index, size_t offset, size_t removed_bytes, std::string_view bytes);

// Makes the one key of `other` known to `partial`. `other` is the same page at any LSN since the first key of `partial`
// was read. Returns false, and changes nothing, if a partial page cannot stand for the result, or the key's index is
// uncertain because another key has been both inserted and removed.
[[nodiscard]] bool AddPartialKey(const Page& other, Page& partial);

// Brings `whole`, which is the same page at any LSN since `partial` was read, to the state of `partial`. Returns false
// if the two disagree about a key's index or the hidden cells.
[[nodiscard]] bool MergePartialPage(const Page& partial, Page& whole);

}  // namespace hexad
