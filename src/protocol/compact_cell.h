// The result of a cell read, to which the later records of the whole page are applied before it becomes a partial page.
#pragma once

#include <string_view>

#include "absl/container/inlined_vector.h"
#include "protocol/partial_page.h"
#include "protocol/redo_record.h"

namespace hexad {

class CompactCell {
 public:
  CompactCell(const PageSummary& summary, std::string_view key);

  // True if BuildPage may be called.
  [[nodiscard]] bool IsValid() const { return IsValidSummary(GetSummary(), GetKey()); }
  void BuildPage(Page& page) const { BuildPartialPage(GetSummary(), GetKey(), page); }

  // False if ApplyRecord is certain to fail: `operations` do more than insert and splice single cells.
  static bool CanApplyOperations(std::string_view operations);
  // Follows a record of the whole page, whichever cells it changes, unless the page already includes it. Returns false,
  // leaving the contents unspecified, if the effect on the key depends on the hidden cells. Safe on arbitrary input.
  [[nodiscard]] bool ApplyRecord(const RedoRecord& record);

 private:
  [[nodiscard]] std::string_view GetKey() const { return {bytes_.data(), key_bytes_}; }
  [[nodiscard]] PageSummary GetSummary() const;
  bool InsertCell(size_t index, std::string_view cell);
  bool SpliceCell(size_t index, size_t offset, size_t removed_bytes, std::string_view bytes);
  bool ChangeUsedBytes(size_t added_bytes, size_t removed_bytes);

  // Its `cell` is unused.
  PageSummary summary_;
  size_t key_bytes_;
  // The key, and then its cell.
  absl::InlinedVector<char, 128> bytes_;
};

}  // namespace hexad
