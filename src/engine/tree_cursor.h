#pragma once

#include <optional>
#include <string>
#include <vector>

#include "engine/maintenance_queue.h"
#include "engine/snapshot_reader.h"

namespace hexad::engine {

// Streams the committed entries of a range at a snapshot, which the caller holds.
//
// Each descent lists the next leaves under one parent, twice as many as the last time, so a short scan touches few
// pages and a long one reads ahead. The current leaf is a private copy, so no latch is held between calls.
class TreeCursor {
 public:
  // Empty leaves are reported to `maintenance`, unless it is null.
  TreeCursor(SnapshotReader& reader, TreeId tree, PageId root, Lsn snapshot, KeyRange range, bool is_reverse,
             MaintenanceQueue* maintenance = nullptr);

  // As Cursor::ReadNext.
  bool ReadNext(std::string_view& key, std::string_view& value) {
    while (begin_index_ >= end_index_) {
      if (!ReadNextLeaf()) return false;
    }
    const LeafEntry entry = ParseLeafCell(GetCell(leaf_, is_reverse_ ? --end_index_ : begin_index_++));
    key = entry.key;
    value = entry.is_overflow ? ReadOverflowValue(entry.value) : entry.value;
    return true;
  }

 private:
  bool ReadNextLeaf();
  void ListLeaves();
  [[nodiscard]] size_t FindFirstChild(const Page& node) const;
  void ListLeavesForward(const Page& parent, size_t index, std::optional<std::string> upper_bound);
  void ListLeavesReverse(const Page& parent, size_t index);
  std::string_view ReadOverflowValue(std::string_view reference);

  SnapshotReader& reader_;
  MaintenanceQueue* const maintenance_;
  const TreeId tree_;
  const PageId root_;
  const Lsn snapshot_;
  const KeyRange range_;
  const bool is_reverse_;

  // The part of the range whose leaves have not been listed yet.
  std::optional<KeyRange> unlisted_range_;
  size_t max_leaf_count_ = 1;
  std::vector<PageId> leaves_;
  // A key that the parent of `leaves_` covers.
  std::string parent_key_;
  size_t next_leaf_index_ = 0;
  ReadAhead read_ahead_;

  // The cells of `leaf_` that remain.
  size_t begin_index_ = 0;
  size_t end_index_ = 0;
  std::string overflow_value_;
  Page leaf_;
};

}  // namespace hexad::engine
