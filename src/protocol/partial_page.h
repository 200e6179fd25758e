// A page of keyed cells of which only one key is known: what a cell read returns.
//
// A partial page is a well-formed slotted page with the whole page's LSN, version, cell count and used bytes, and with
// the key's cell, if any, at its true index. The other slots are empty, except one that spans all hidden bytes and
// starts with the key. Redo that inserts, changes or removes that one cell therefore applies as it does to the whole
// page, and is the same for both. No other change may be made, so the key's index never shifts.
#pragma once

#include <optional>
#include <string_view>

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

// True if BuildPartialPage accepts the arguments. Safe on any values.
bool IsValidSummary(const PageSummary& summary, std::string_view key);
void BuildPartialPage(const PageSummary& summary, std::string_view key, Page& page);
// Brings the memory that BuildPartialPage is about to use into the processor's cache.
void PrefetchPartialPage(const PageSummary& summary, const Page& page);

inline bool IsPartialPage(const Page& page) { return page.reserved != 0; }
// For the memory of a page that is about to be overwritten by redo.
inline void ClearPartialMark(Page& page) { page.reserved = page.checksum = 0; }

// These two need a partial page.
CellPosition GetPartialPosition(const Page& page);
std::string_view GetPartialKey(const Page& page);

inline bool CoversKey(const Page& page, std::string_view key) {
  return !IsPartialPage(page) || GetPartialKey(page) == key;
}

// Brings `whole`, which is the same page at any LSN since `partial` was read, to the state of `partial`. Returns false
// if the two disagree about the key's index or the hidden cells.
[[nodiscard]] bool MergePartialPage(const Page& partial, Page& whole);

}  // namespace hexad
