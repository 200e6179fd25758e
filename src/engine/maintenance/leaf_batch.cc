#include "engine/maintenance/leaf_batch.h"

#include "engine/btree/node.h"
#include "runtime/fiber.h"

namespace hexad::engine {

KeyBounds GetChildBounds(const Page& node, size_t index, std::optional<std::string_view> upper_bound) {
  return {GetKey(node, index), index + 1 < GetCellCount(node) ? GetKey(node, index + 1) : upper_bound};
}

void LeafBatch::ReserveLeaves(size_t leaf_count) {
  leaves_.reserve(leaf_count);
  outlined_page_ids_.reserve(leaf_count);
  outlined_indexes_.reserve(leaf_count);
}

void LeafBatch::AddLeaf(const std::shared_ptr<const LeafParent>& parent, size_t index, bool requests_outline) {
  if (parents_.empty() || parents_.back() != parent) parents_.push_back(parent);
  const PageId page_id = GetChild(parent->node, index);
  if (requests_outline) {
    outlined_page_ids_.push_back(page_id);
    outlined_indexes_.push_back(leaves_.size());
  }
  leaves_.push_back({page_id, GetChildBounds(parent->node, index, parent->upper_bound)});
}

void LeafBatch::StartOutlineReads(volume::Volume& volume, Lsn snapshot) {
  if (outlined_page_ids_.empty()) return finished_.Notify();
  Spawn([self = shared_from_this(), &volume, snapshot] {
    volume.ReadOutlines(self->outlined_page_ids_, snapshot, [&](size_t rank, const PageOutline& outline) {
      self->CheckOutline(self->outlined_indexes_[rank], outline);
    });
    self->finished_.Notify();
  });
}

const std::vector<LeafBatch::Leaf>& LeafBatch::WaitForLeaves() {
  finished_.Wait();
  return leaves_;
}

void LeafBatch::CheckOutline(size_t index, const PageOutline& outline) {
  Leaf& leaf = leaves_[index];
  if (outline.engine_header[kLevelOffset - kEngineHeaderOffset] != 0) return;
  if (outline.cell_count > 0 && (outline.min_value_bytes < sizeof(Stamp) || outline.first_key < leaf.bounds.lower ||
                                 !leaf.bounds.IsBelowUpper(outline.last_key))) {
    return;
  }
  leaf.cell_count = outline.cell_count;
  leaf.has_overflow_cells = outline.cell_count > 0 && !outline.flagged_cells.empty();
  if (leaf.has_overflow_cells) overflow_cells_[index] = outline.flagged_cells;
}

}  // namespace hexad::engine
