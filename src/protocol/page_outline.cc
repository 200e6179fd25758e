#include "protocol/page_outline.h"

#include <algorithm>
#include <utility>

#include "protocol/encoding.h"
#include "protocol/keyed_cell.h"
#include "protocol/slotted_page.h"

namespace hexad {
namespace {

void AppendSizedBytes(std::string_view bytes, std::string& output) {
  AppendVarint(bytes.size(), output);
  output += bytes;
}

bool ConsumeSizedBytes(std::string_view& input, std::string_view& bytes) {
  uint64_t size = 0;
  return ConsumeVarint(input, size) && ConsumeBytes(input, size, bytes);
}

}  // namespace

std::string EncodePageOutline(const Page& page) {
  if (!IsWellFormedSlottedPage(page)) return {};
  const size_t cell_count = GetCellCount(page);
  size_t min_value_bytes = kPagePayloadBytes;
  std::string_view last_key;
  std::string flagged_cells;
  for (size_t index = 0; index < cell_count; ++index) {
    const std::string_view cell = GetCell(page, index);
    if (!IsKeyedCell(cell)) return {};
    const std::string_view key = GetCellKey(cell);
    if (index > 0 && key <= last_key) return {};
    last_key = key;
    min_value_bytes = std::min<size_t>(min_value_bytes, cell.end() - key.end());
    if ((cell[0] & 1) != 0) AppendSizedBytes(cell, flagged_cells);
  }
  std::string output(page.payload.data() + kEngineHeaderOffset, kEngineHeaderBytes);
  AppendVarint(cell_count, output);
  AppendVarint(min_value_bytes, output);
  AppendSizedBytes(cell_count == 0 ? last_key : GetCellKey(GetCell(page, 0)), output);
  AppendSizedBytes(last_key, output);
  return output += flagged_cells;
}

std::optional<PageOutline> DecodePageOutline(std::string_view input) {
  PageOutline outline;
  if (!ConsumeBytes(input, kEngineHeaderBytes, outline.engine_header) || !ConsumeVarint(input, outline.cell_count) ||
      !ConsumeVarint(input, outline.min_value_bytes) || !ConsumeSizedBytes(input, outline.first_key) ||
      !ConsumeSizedBytes(input, outline.last_key)) {
    return std::nullopt;
  }
  outline.flagged_cells = input;
  while (!input.empty()) {
    const std::optional<std::string_view> cell = ConsumeFlaggedCell(input);
    if (!cell || std::cmp_less(cell->end() - GetCellKey(*cell).end(), outline.min_value_bytes)) return std::nullopt;
  }
  return outline;
}

std::optional<std::string_view> ConsumeFlaggedCell(std::string_view& input) {
  std::string_view cell;
  if (!ConsumeSizedBytes(input, cell) || !IsKeyedCell(cell)) return std::nullopt;
  return cell;
}

}  // namespace hexad
