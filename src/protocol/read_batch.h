// The reads of a pb::ReadBatchRequest, and their results. Integers are varints unless a size is given.
//
//   read     version index, page index, kind (1), and for a cell read the key's size and the key
//   result   read index, kind (1), and then either a whole Page, or
//            LSN (8), version (2), cell count (2), used bytes (2), index (2), the cell's size, the cell
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "protocol/partial_page.h"

namespace hexad {

// Bounds a reply to about 2 MiB.
inline constexpr size_t kMaxBatchReadCount = 256;

// Asks for one keyed cell of a page. The result is still the whole page if no partial page can stand for it.
struct CellQuery {
  std::string_view key;
  // If the key is absent and the page is nearly full, the result is the whole page, which a split would need.
  bool may_insert = false;
};

struct BatchedRead {
  size_t version_index = 0;
  PageIndex page_index = 0;
  std::optional<CellQuery> query;
};

struct ReadResult {
  [[nodiscard]] Lsn GetLsn() const;
  // True if this can be the result of a read with `query`.
  [[nodiscard]] bool IsValid(const std::optional<CellQuery>& query) const;
  // Needs IsValid(query). `page` becomes whole or partial.
  void BuildPage(const std::optional<CellQuery>& query, Page& page) const;
  // Brings the memory that BuildPage is about to use into the processor's cache.
  void PrefetchPage(const Page& page) const;

  size_t read_index = 0;
  // The bytes of a whole Page, or a summary.
  std::variant<std::string_view, PageSummary> contents;
};

void AppendRead(const BatchedRead& read, std::string& output);
void AppendReadResult(size_t read_index, const Page& page, const std::optional<CellQuery>& query, std::string& output);

// Both return nothing if `input` is malformed. Their results are views of it.
std::optional<BatchedRead> ConsumeRead(std::string_view& input);
std::optional<ReadResult> ConsumeReadResult(std::string_view& input);

}  // namespace hexad
