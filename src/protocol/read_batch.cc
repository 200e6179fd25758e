#include "protocol/read_batch.h"

#include <algorithm>
#include <cstring>

#include "protocol/encoding.h"

namespace hexad {
namespace {

enum class Kind : uint8_t { kPage, kCell, kCellForInsertion };

// Neither side knows the new cell yet. It is assumed to be about as large as the page's largest.
bool MayNeedSplit(const Page& page) {
  constexpr size_t kMarginBytes = 8;
  size_t max_cell_bytes = 0;
  for (size_t index = 0; index < GetCellCount(page); ++index) {
    max_cell_bytes = std::max(max_cell_bytes, GetCell(page, index).size());
  }
  return GetUsedBytes(page) + kSlotBytes + max_cell_bytes + kMarginBytes > kSlottedCapacityBytes;
}

void AppendSizedBytes(std::string_view bytes, std::string& output) {
  AppendVarint(bytes.size(), output);
  output.append(bytes);
}

bool ConsumeSizedBytes(std::string_view& input, std::string_view& bytes) {
  uint64_t size = 0;
  return ConsumeVarint(input, size) && ConsumeBytes(input, size, bytes);
}

}  // namespace

Lsn ReadResult::GetLsn() const {
  if (const auto* const summary = std::get_if<PageSummary>(&contents)) return summary->lsn;
  Lsn lsn;
  std::memcpy(&lsn, std::get<std::string_view>(contents).data(), sizeof lsn);
  return lsn;
}

bool ReadResult::IsValid(const std::optional<CellQuery>& query) const {
  const auto* const summary = std::get_if<PageSummary>(&contents);
  return summary == nullptr || (query && IsValidSummary(*summary, query->key));
}

void ReadResult::BuildPage(const std::optional<CellQuery>& query, Page& page) const {
  if (const auto* const summary = std::get_if<PageSummary>(&contents); summary != nullptr && query) {
    BuildPartialPage(*summary, query->key, page);
  } else {
    std::memcpy(&page, std::get<std::string_view>(contents).data(), kPageBytes);
    ClearPartialMark(page);
  }
}

void ReadResult::PrefetchPage(const Page& page) const {
  if (const auto* const summary = std::get_if<PageSummary>(&contents)) PrefetchPartialPage(*summary, page);
}

void AppendRead(const BatchedRead& read, std::string& output) {
  AppendVarint(read.version_index, output);
  AppendVarint(read.page_index, output);
  AppendFixed(!read.query ? Kind::kPage : read.query->may_insert ? Kind::kCellForInsertion : Kind::kCell, output);
  if (read.query) AppendSizedBytes(read.query->key, output);
}

void AppendReadResult(size_t read_index, const Page& page, const std::optional<CellQuery>& query, std::string& output) {
  AppendVarint(read_index, output);
  const std::optional<PageSummary> summary = query ? SummarizePage(page, query->key) : std::nullopt;
  if (!query || !summary || (query->may_insert && !summary->position.is_match && MayNeedSplit(page))) {
    AppendFixed(Kind::kPage, output);
    output.append(reinterpret_cast<const char*>(&page), kPageBytes);
    return;
  }
  AppendFixed(Kind::kCell, output);
  AppendFixed(summary->lsn.GetValue(), output);
  for (const uint16_t field : {summary->version, summary->cell_count, summary->used_bytes, summary->position.index}) {
    AppendFixed(field, output);
  }
  AppendSizedBytes(summary->cell, output);
}

std::optional<BatchedRead> ConsumeRead(std::string_view& input) {
  uint64_t version_index = 0;
  uint64_t page_index = 0;
  Kind kind{};
  if (!ConsumeVarint(input, version_index) || !ConsumeVarint(input, page_index) || page_index > UINT32_MAX ||
      !ConsumeFixed(input, kind) || kind > Kind::kCellForInsertion) {
    return std::nullopt;
  }
  BatchedRead read{version_index, static_cast<PageIndex>(page_index)};
  if (kind == Kind::kPage) return read;
  CellQuery& query = read.query.emplace(CellQuery{.may_insert = kind == Kind::kCellForInsertion});
  return ConsumeSizedBytes(input, query.key) ? std::optional(read) : std::nullopt;
}

std::optional<ReadResult> ConsumeReadResult(std::string_view& input) {
  uint64_t read_index = 0;
  Kind kind{};
  if (!ConsumeVarint(input, read_index) || !ConsumeFixed(input, kind)) return std::nullopt;
  if (std::string_view bytes; kind == Kind::kPage && ConsumeBytes(input, kPageBytes, bytes)) {
    return ReadResult{read_index, bytes};
  }
  PageSummary summary;
  uint64_t lsn = 0;
  if (kind != Kind::kCell || !ConsumeFixed(input, lsn) || !ConsumeFixed(input, summary.version) ||
      !ConsumeFixed(input, summary.cell_count) || !ConsumeFixed(input, summary.used_bytes) ||
      !ConsumeFixed(input, summary.position.index) || !ConsumeSizedBytes(input, summary.cell)) {
    return std::nullopt;
  }
  summary.lsn = Lsn::FromValue(lsn);
  summary.position.is_match = !summary.cell.empty();
  return ReadResult{read_index, summary};
}

}  // namespace hexad
