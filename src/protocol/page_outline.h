// What remains to be checked of a page of keyed cells (protocol/keyed_cell.h) once a storage node has checked its slots
// and the order of its keys. Integers are varints.
//
//   engine header, cell count, minimum value size, and the first key, last key and flagged cells, each after its size
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/page.h"

namespace hexad {

// Bounds a reply to about 4 MiB.
inline constexpr size_t kMaxOutlineCount = 256;

struct PageOutline {
  // Has kEngineHeaderBytes.
  std::string_view engine_header;
  uint64_t cell_count = 0;
  // The fewest bytes that follow the key in any cell. This and the keys are meaningless without cells.
  uint64_t min_value_bytes = 0;
  std::string_view first_key;
  std::string_view last_key;
  // The cells whose flag is set, for ConsumeFlaggedCell.
  std::string_view flagged_cells;
};

// Empty unless `page` is a well-formed slotted page of keyed cells whose keys ascend strictly. Safe on any page.
std::string EncodePageOutline(const Page& page);

// Both return nothing if `input` is empty or malformed. Their results are views of it.
std::optional<PageOutline> DecodePageOutline(std::string_view input);
std::optional<std::string_view> ConsumeFlaggedCell(std::string_view& input);

}  // namespace hexad
