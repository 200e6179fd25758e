// A page of keyed cells of which only one or two keys are known. A cell read returns one.
//
// A partial page is a well-formed slotted page with the whole page's LSN, version, cell count and used bytes, and with
// the key's cell, if any, at its true index. The other slots are empty, except one that spans all hidden bytes and
// starts with the key. Redo that inserts, changes or removes that one cell therefore applies as it does to the whole
// page, and is the same for both. No other change may be made, so the key's index never shifts.
//
// AddPartialKey makes a second key known. The spanning cell then lists both, with the number of hidden cells before
// each.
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

// True if BuildPartialPage accepts the arguments. Safe on any values.
bool IsValidSummary(const PageSummary& summary, std::string_view key);
void BuildPartialPage(const PageSummary& summary, std::string_view key, Page& page);
// Brings the memory that BuildPartialPage is about to use into the processor's cache.
void PrefetchPartialPage(const PageSummary& summary, const Page& page);

// In Page::reserved.
inline constexpr uint16_t kTwoKeyMark = 0xffff;

inline bool IsOneKeyPage(const Page& page) { return page.reserved != 0 && page.reserved != kTwoKeyMark; }
inline bool IsPartialPage(const Page& page) { return page.reserved != 0; }
// For the memory of a page that is about to be overwritten by redo.
inline void ClearPartialMark(Page& page) { page.reserved = page.checksum = 0; }

// These two need IsOneKeyPage.
CellPosition GetPartialPosition(const Page& page);
std::string_view GetPartialKey(const Page& page);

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

// Adds the key of `other` to `partial`. `other` is the same page at any LSN since `partial` was read. Returns false,
// and changes nothing, unless both have one key, and a partial page can stand for the result.
[[nodiscard]] bool AddPartialKey(const Page& other, Page& partial);

// Brings `whole`, which is the same page at any LSN since `partial` was read, to the state of `partial`. Returns false
// if the two disagree about a key's index or the hidden cells.
[[nodiscard]] bool MergePartialPage(const Page& partial, Page& whole);

}  // namespace hexad
