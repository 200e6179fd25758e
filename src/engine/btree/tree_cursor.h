#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "engine/btree/scan_read_ahead.h"
#include "engine/btree/snapshot_reader.h"
#include "engine/maintenance/maintenance_queue.h"
#include "runtime/processor.h"

namespace hexad::engine {

// Streams the committed entries of a range at a snapshot, which the caller holds.
//
// Each descent lists the next leaves under one parent, twice as many as the last time, so a short scan touches few
// pages and a long one reads ahead. The current leaf is a private copy, so no latch is held between calls. For one
// fiber.
class TreeCursor {
 public:
  // Empty leaves are reported to `maintenance`, unless it is null.
  TreeCursor(SnapshotReader& reader, TreeId tree, PageId root, Lsn snapshot, KeyRange range, bool is_reverse,
             MaintenanceQueue* maintenance = nullptr);

  // As Cursor::ExpectFullRead.
  void ExpectFullRead();

  // As Cursor::GetBufferBytes.
  [[nodiscard]] size_t GetBufferBytes() const { return sizeof(leaf_) + overflow_value_.capacity(); }

  // As Cursor::ReadNext.
  bool ReadNext(std::string_view& key, std::string_view& value) {
    while (begin_index_ >= end_index_) {
      if (!ReadNextLeaf()) return false;
    }
    for (size_t line = 0; line < kPrefetchedLinesPerEntry && prefetch_begin_ < prefetch_end_; ++line) {
      PrefetchLine(std::exchange(prefetch_begin_, prefetch_begin_ + kCacheLineBytes));
    }
    const LeafEntry entry = ParseLeafCell(GetCell(leaf_, is_reverse_ ? --end_index_ : begin_index_++));
    // Field by field: GCC copies a whole view through the stack, and stalls on store forwarding.
    key = {entry.key.data(), entry.key.size()};
    value = {entry.value.data(), entry.value.size()};
    if (entry.is_overflow) value = ReadOverflowValue(value);
    return true;
  }

 private:
  static constexpr size_t kPrefetchedLinesPerEntry = 4;

  // A key that the parent of some listed leaves covers, and the number of the leaf after them.
  struct Parent {
    std::string key;
    size_t end_leaf_number = 0;
  };

  bool ReadNextLeaf();
  void PrepareLaterLeaves();
  // Appends to `leaves_`.
  void ListLeaves();
  // The child after the one at `index`, in the scan's direction, if the range reaches it.
  [[nodiscard]] std::optional<PageId> FindNextChild(const Page& node, size_t index) const;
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
  size_t next_leaf_index_ = 0;
  size_t read_leaf_count_ = 0;
  // Only with `maintenance_`.
  absl::InlinedVector<Parent, 1> parents_;
  ScanReadAhead read_ahead_;
  // The part of the next leaf that is still to be moved into the processor's cache, while this one is read.
  const char* prefetch_begin_ = nullptr;
  const char* prefetch_end_ = nullptr;

  // The cells of `leaf_` that remain.
  size_t begin_index_ = 0;
  size_t end_index_ = 0;
  std::string overflow_value_;
  Page leaf_;
};

}  // namespace hexad::engine
