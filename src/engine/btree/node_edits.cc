#include "engine/btree/node_edits.h"

#include <algorithm>
#include <bit>
#include <optional>

#include "engine/btree/key_order.h"
#include "protocol/checksum.h"

namespace hexad::engine {
namespace {

using Kind = CellEdit::Kind;

// Bulk insertion leaves free space for rows to grow.
constexpr size_t kBulkFillBytes = kSlottedCapacityBytes * 15 / 16;
// A separate overwrite costs about this much, so a shorter run of equal bytes is rewritten instead.
constexpr size_t kOverwriteOverheadBytes = 4;

size_t GetStoredBytes(const EditedCell& cell) { return cell.cell.size() + kSlotBytes; }

size_t CountCommonPrefix(std::string_view left, std::string_view right) {
  const size_t max_count = std::min(left.size(), right.size());
  size_t count = 0;
  for (; count + sizeof(uint64_t) <= max_count; count += sizeof(uint64_t)) {
    const uint64_t difference = LoadOrderedWord(&left[count]) ^ LoadOrderedWord(&right[count]);
    if (difference != 0) return count + std::countl_zero(difference) / 8;
  }
  while (count < max_count && left[count] == right[count]) ++count;
  return count;
}

size_t CountCommonSuffix(std::string_view left, std::string_view right) {
  const size_t max_count = std::min(left.size(), right.size());
  size_t count = 0;
  for (; count + sizeof(uint64_t) <= max_count; count += sizeof(uint64_t)) {
    const uint64_t difference = LoadOrderedWord(&left[left.size() - count - sizeof(uint64_t)]) ^
                                LoadOrderedWord(&right[right.size() - count - sizeof(uint64_t)]);
    if (difference != 0) return count + std::countr_zero(difference) / 8;
  }
  while (count < max_count && left[left.size() - count - 1] == right[right.size() - count - 1]) ++count;
  return count;
}

// How far to fill a node of a bulk insertion that starts with `cells`. Later keys fall between sparse ones, such as
// UUIDs, so equally full leaves would all split at about the same time. Those leaves get the fill levels of a tree that
// has grown by random insertions, where splits come at a steady rate: see journal/decisions/bulk_load.md.
size_t ChooseBulkFillBytes(std::span<const EditedCell> cells) {
  // Consecutive integers differ in their last byte, or seldom in one of the few before it.
  constexpr size_t kMinSparseSuffixBytes = 5;
  if (cells.size() < 2) return kBulkFillBytes;
  const std::string_view key = GetCellKey(cells[1].cell);
  if (key.size() - CountCommonPrefix(GetCellKey(cells[0].cell), key) < kMinSparseSuffixBytes) return kBulkFillBytes;
  // Such a tree has a density of 1 / level^2, from half full to full.
  const double fraction = ComputeChecksum(key) / 0x1p32;
  // Inner nodes with one child each would make every level of the tree as wide as the one below it.
  const size_t min_bytes = std::min(GetStoredBytes(cells[0]) + GetStoredBytes(cells[1]), kBulkFillBytes);
  return std::max(static_cast<size_t>(kSlottedCapacityBytes / (1 + fraction)), min_bytes);
}

// True if old cell `index` is the one that was placed in the heap last.
bool IsNewestCell(const Page& node, size_t index) {
  for (size_t other = 0; other < GetCellCount(node); ++other) {
    if (GetCell(node, other).data() < GetCell(node, index).data()) return false;
  }
  return true;
}

// Every moved cell is redo, so a split moves few. Returns the end of the left piece, if two pieces are enough.
std::optional<size_t> ChooseSingleSplitPoint(const Page& node, std::span<const EditedCell> cells) {
  size_t total_bytes = 0;
  size_t bytes_before_new_cells = 0;
  size_t first_new = cells.size();
  size_t new_count = 0;
  bool are_new_cells_adjacent = true;
  for (size_t index = 0; index < cells.size(); total_bytes += GetStoredBytes(cells[index++])) {
    if (!cells[index].is_new) continue;
    if (new_count == 0) {
      first_new = index;
      bytes_before_new_cells = total_bytes;
    }
    are_new_cells_adjacent &= index == first_new + new_count++;
  }
  if (total_bytes > 2 * kSlottedCapacityBytes) return std::nullopt;

  // In the general case a third moves, on the side of the insertion: see journal/decisions/redo_format.md.
  size_t target_left_bytes = bytes_before_new_cells < total_bytes / 2 ? total_bytes / 3 : total_bytes * 2 / 3;
  if (new_count > 0 && are_new_cells_adjacent && first_new > 0) {
    if (first_new + new_count == cells.size()) {
      // Appending: the old cells stay, and nothing moves.
      target_left_bytes = bytes_before_new_cells;
    } else if (IsNewestCell(node, cells[first_new - 1].old_index)) {
      // An ascending run within the node: after this split it continues at the end of a node.
      target_left_bytes = bytes_before_new_cells;
      for (size_t index = first_new; index < first_new + new_count; ++index) {
        target_left_bytes += GetStoredBytes(cells[index]);
      }
    }
  }

  std::optional<size_t> split_point;
  size_t left_bytes = 0;
  for (size_t end = 1; end < cells.size(); ++end) {
    left_bytes += GetStoredBytes(cells[end - 1]);
    if (left_bytes > kSlottedCapacityBytes) break;
    if (total_bytes - left_bytes > kSlottedCapacityBytes) continue;
    split_point = end;
    if (left_bytes >= target_left_bytes) break;
  }
  return split_point;
}

}  // namespace

size_t GetEditedBytes(const Page& node, std::span<const CellEdit> edits) {
  size_t bytes = GetUsedBytes(node);
  for (const CellEdit& edit : edits) {
    if (edit.kind != Kind::kRemove) bytes += edit.cell.size() + kSlotBytes;
    if (edit.kind != Kind::kInsert) bytes -= GetCell(node, edit.index).size() + kSlotBytes;
  }
  return bytes;
}

void ListEditedCells(const Page& node, std::span<const CellEdit> edits, std::vector<EditedCell>& cells) {
  cells.clear();
  uint32_t old_index = 0;
  for (uint32_t edit_index = 0; edit_index <= edits.size(); ++edit_index) {
    const size_t unchanged_end = edit_index < edits.size() ? edits[edit_index].index : GetCellCount(node);
    for (; old_index < unchanged_end; ++old_index) {
      cells.push_back({GetCell(node, old_index), old_index, edit_index, false});
    }
    if (edit_index == edits.size()) break;
    const CellEdit& edit = edits[edit_index];
    if (edit.kind != Kind::kRemove) cells.push_back({edit.cell, old_index, edit_index, edit.kind == Kind::kInsert});
    if (edit.kind != Kind::kInsert) ++old_index;
  }
}

bool FitsInNode(std::span<const EditedCell> cells) {
  size_t used_bytes = 0;
  return std::ranges::all_of(
      cells, [&](const EditedCell& cell) { return (used_bytes += GetStoredBytes(cell)) <= kSlottedCapacityBytes; });
}

void ChooseSplitPoints(const Page& node, std::span<const EditedCell> cells, std::vector<size_t>& piece_ends) {
  piece_ends.clear();
  if (const std::optional<size_t> split_point = ChooseSingleSplitPoint(node, cells)) {
    piece_ends.push_back(*split_point);
  } else {
    size_t piece_bytes = 0;
    size_t fill_bytes = ChooseBulkFillBytes(cells);
    for (size_t index = 0; index < cells.size(); piece_bytes += GetStoredBytes(cells[index++])) {
      const size_t max_bytes = cells[index].is_new ? fill_bytes : kSlottedCapacityBytes;
      if (piece_bytes + GetStoredBytes(cells[index]) > max_bytes) {
        piece_ends.push_back(index);
        piece_bytes = 0;
        fill_bytes = ChooseBulkFillBytes(cells.subspan(index));
      }
    }
  }
  piece_ends.push_back(cells.size());
}

// Most leaves of a commit have one edit.
std::string_view NodeEncoder::EncodeEdits(const Page& node, std::span<const CellEdit> edits) {
  writer_.Clear();
  if (edits.size() == 1 && edits[0].kind == Kind::kReplace) {
    AppendReplacement(edits[0].index, GetCell(node, edits[0].index), edits[0].cell);
  } else if (edits.size() == 1 && edits[0].kind == Kind::kInsert) {
    AppendInsertion(edits[0].index, edits);
  } else {
    AppendEdits(node, edits, 0);
  }
  return writer_.GetOperations();
}

std::string_view NodeEncoder::EncodePiece(const Page& node, std::span<const CellEdit> edits,
                                          std::span<const EditedCell> cells, size_t begin, size_t end) {
  writer_.Clear();
  const size_t old_begin = cells[begin].old_index;
  const size_t old_end = end < cells.size() ? cells[end].old_index : GetCellCount(node);
  const size_t edit_begin = cells[begin].edit_index;
  const size_t edit_end = end < cells.size() ? cells[end].edit_index : edits.size();
  if (old_end < GetCellCount(node)) writer_.AddRemoveCells(old_end, GetCellCount(node) - old_end);
  if (old_begin > 0) writer_.AddRemoveCells(0, old_begin);
  AppendEdits(node, edits.subspan(edit_begin, edit_end - edit_begin), old_begin);
  return writer_.GetOperations();
}

std::string_view NodeEncoder::EncodeNewNode(size_t level, std::span<const EditedCell> cells) {
  writer_.Clear();
  writer_.AddInitialize();
  if (level > 0) AppendLevel(level);
  AppendInsertion(0, cells);
  return writer_.GetOperations();
}

std::string_view NodeEncoder::EncodeRoot(const Page& root, size_t level, std::span<const EditedCell> cells) {
  writer_.Clear();
  writer_.AddRemoveCells(0, GetCellCount(root));
  AppendLevel(level);
  AppendInsertion(0, cells);
  return writer_.GetOperations();
}

std::string_view NodeEncoder::EncodeInsertion(size_t index, std::span<const EditedCell> cells) {
  writer_.Clear();
  AppendInsertion(index, cells);
  return writer_.GetOperations();
}

// Two passes, the first for the edits that free space, so that the page is never overfull in between.
void NodeEncoder::AppendEdits(const Page& node, std::span<const CellEdit> edits, size_t removed_prefix_count) {
  for (const bool is_growth_pass : {false, true}) {
    size_t removed_count = removed_prefix_count;
    size_t inserted_count = 0;
    for (size_t begin = 0, end = 1; begin < edits.size(); begin = end++) {
      const CellEdit& edit = edits[begin];
      const size_t index = edit.index + inserted_count - removed_count;
      const auto continues_run = [&](size_t expected_index) {
        return end < edits.size() && edits[end].kind == edit.kind && edits[end].index == expected_index;
      };
      if (edit.kind == Kind::kRemove) {
        while (continues_run(edit.index + end - begin)) ++end;
        if (!is_growth_pass) writer_.AddRemoveCells(index, end - begin);
        removed_count += end - begin;
      } else if (edit.kind == Kind::kReplace) {
        const std::string_view old_cell = GetCell(node, edit.index);
        if (is_growth_pass == (edit.cell.size() > old_cell.size())) AppendReplacement(index, old_cell, edit.cell);
      } else if (is_growth_pass) {
        while (continues_run(edit.index)) ++end;
        AppendInsertion(index, edits.subspan(begin, end - begin));
        inserted_count += end - begin;
      }
    }
  }
}

// Aligns the cells at their ends, where what follows a resized field is equal, and overwrites the differences before
// that. A row whose stamp and one column changed thus costs those bytes, however far apart they are.
void NodeEncoder::AppendReplacement(size_t index, std::string_view old_cell, std::string_view new_cell) {
  const size_t suffix_bytes = CountCommonSuffix(old_cell, new_cell);
  old_cell.remove_suffix(suffix_bytes);
  new_cell.remove_suffix(suffix_bytes);
  const size_t common_size = std::min(old_cell.size(), new_cell.size());

  size_t begin = CountCommonPrefix(old_cell, new_cell);
  for (size_t offset = begin; offset < common_size; ++offset) {
    if (old_cell[offset] != new_cell[offset]) continue;
    const size_t equal_bytes = CountCommonPrefix(old_cell.substr(offset), new_cell.substr(offset));
    if (equal_bytes > kOverwriteOverheadBytes) {
      writer_.AddSpliceCell(index, begin, offset - begin, new_cell.substr(begin, offset - begin));
      begin = offset + equal_bytes;
    }
    offset += equal_bytes;
  }
  writer_.AddSpliceCell(index, begin, old_cell.size() - begin, new_cell.substr(begin));
}

void NodeEncoder::AppendLevel(size_t level) {
  const auto level_byte = static_cast<char>(level);
  writer_.AddWriteBytes(kLevelOffset, {&level_byte, 1});
}

template <typename Cells>
void NodeEncoder::AppendInsertion(size_t index, const Cells& cells) {
  if (cells.size() == 1) {
    writer_.AddInsertCell(index, cells.front().cell);
    return;
  }
  writer_.BeginInsertCells(index, cells.size());
  for (const auto& cell : cells) writer_.AddCell(cell.cell);
}

}  // namespace hexad::engine
