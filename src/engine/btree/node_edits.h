// Turns changes to a node's cells into redo operations, and decides how to split a node that they overfill.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "engine/btree/node.h"
#include "protocol/operation_writer.h"

namespace hexad::engine {

// A node's edits are in key order.
struct CellEdit {
  enum class Kind : uint8_t { kInsert, kReplace, kRemove };

  Kind kind;
  // In the node as it is before any edit. An insertion goes before this cell.
  uint16_t index;
  std::string_view cell;
};

// GetUsedBytes after the edits, which may exceed a page.
size_t GetEditedBytes(const Page& node, std::span<const CellEdit> edits);

// A cell of an edited node.
struct EditedCell {
  std::string_view cell;
  // How many of the node's old cells, and how many of the edits, come before it.
  uint32_t old_index;
  uint32_t edit_index;
  bool is_new;
};

void ListEditedCells(const Page& node, std::span<const CellEdit> edits, std::vector<EditedCell>& cells);

bool FitsInNode(std::span<const EditedCell> cells);

// Divides `cells`, which overfill `node`, into pieces that each fit in a page. Sets `piece_ends` to their end indexes.
void ChooseSplitPoints(const Page& node, std::span<const EditedCell> cells, std::vector<size_t>& piece_ends);

// Reusable, so that encoding allocates nothing. Each result is valid until the next call. One loop owns it.
class NodeEncoder {
 public:
  // The result must fit in the page.
  std::string_view EncodeEdits(const Page& node, std::span<const CellEdit> edits);
  // Leaves the node with only `cells[begin]` to `cells[end - 1]`.
  std::string_view EncodePiece(const Page& node, std::span<const CellEdit> edits, std::span<const EditedCell> cells,
                               size_t begin, size_t end);
  std::string_view EncodeNewNode(size_t level, std::span<const EditedCell> cells);
  // Replaces the level and all cells of a root, in a way that can be undone.
  std::string_view EncodeRoot(const Page& root, size_t level, std::span<const EditedCell> cells);
  std::string_view EncodeInsertion(size_t index, std::span<const EditedCell> cells);

 private:
  // `removed_prefix_count` cells at the start of the node are already gone.
  void AppendEdits(const Page& node, std::span<const CellEdit> edits, size_t removed_prefix_count);
  void AppendReplacement(size_t index, std::string_view old_cell, std::string_view new_cell);
  void AppendLevel(size_t level);
  template <typename Cells>
  void AppendInsertion(size_t index, const Cells& cells);

  OperationWriter writer_;
};

}  // namespace hexad::engine
