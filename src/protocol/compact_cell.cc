#include "protocol/compact_cell.h"

#include <algorithm>
#include <optional>

#include "protocol/operation_reader.h"
#include "protocol/redo_operations.h"

namespace hexad {
namespace {

struct CellOperation {
  bool is_insertion = false;
  size_t index = 0;
  size_t offset = 0;
  size_t removed_bytes = 0;
  std::string_view bytes;
};

std::optional<CellOperation> ReadCellOperation(OperationReader& reader) {
  using enum RedoOperationCode;
  const auto code = static_cast<RedoOperationCode>(reader.ReadByte());
  if (code != kInsertCell && code != kOverwriteCell && code != kSpliceCell) return std::nullopt;
  CellOperation operation{.is_insertion = code == kInsertCell, .index = reader.ReadNumber()};
  if (code != kInsertCell) operation.offset = reader.ReadNumber();
  if (code == kSpliceCell) operation.removed_bytes = reader.ReadNumber();
  operation.bytes = reader.ReadString();
  if (code == kOverwriteCell) operation.removed_bytes = operation.bytes.size();
  return reader.IsValid() ? std::optional(operation) : std::nullopt;
}

}  // namespace

CompactCell::CompactCell(const PageSummary& summary, std::string_view key) : summary_(summary), key_bytes_(key.size()) {
  // InlinedVector::insert copies byte by byte.
  bytes_.resize(key.size() + summary.cell.size());
  std::ranges::copy(summary.cell, std::ranges::copy(key, bytes_.data()).out);
}

PageSummary CompactCell::GetSummary() const {
  PageSummary summary = summary_;
  summary.cell = {bytes_.data() + key_bytes_, bytes_.size() - key_bytes_};
  return summary;
}

bool CompactCell::CanApplyOperations(std::string_view operations) {
  for (OperationReader reader(operations); !reader.IsAtEnd();) {
    if (!ReadCellOperation(reader)) return false;
  }
  return true;
}

bool CompactCell::ApplyRecord(const RedoRecord& record) {
  if (record.lsn <= summary_.lsn) return true;
  if (record.page_version != summary_.version) return false;
  for (OperationReader reader(record.operations); !reader.IsAtEnd();) {
    const std::optional<CellOperation> operation = ReadCellOperation(reader);
    if (!operation) return false;
    const auto& [is_insertion, index, offset, removed_bytes, bytes] = *operation;
    if (!(is_insertion ? InsertCell(index, bytes) : SpliceCell(index, offset, removed_bytes, bytes))) return false;
  }
  summary_.lsn = record.lsn;
  ++summary_.version;
  return true;
}

bool CompactCell::InsertCell(size_t index, std::string_view cell) {
  if (index > summary_.cell_count || !IsKeyedCell(cell) || !ChangeUsedBytes(cell.size() + kSlotBytes, 0)) return false;
  ++summary_.cell_count;
  CellPosition& position = summary_.position;
  const int order = GetCellKey(cell).compare(GetKey());
  if (order < 0) return index <= position.index++;
  if (order > 0) return index >= position.index + (position.is_match ? 1U : 0U);
  bytes_.insert(bytes_.end(), cell.begin(), cell.end());
  return index == position.index && !std::exchange(position.is_match, true);
}

bool CompactCell::SpliceCell(size_t index, size_t offset, size_t removed_bytes, std::string_view bytes) {
  if (index >= summary_.cell_count || !ChangeUsedBytes(bytes.size(), removed_bytes)) return false;
  const CellPosition position = summary_.position;
  // A neighbour's new key could equal or pass an absent one.
  if (!position.is_match) return index != position.index && index + 1 != position.index;
  if (index != position.index) return true;
  if (key_bytes_ + offset + removed_bytes > bytes_.size()) return false;
  const char* const first = bytes_.data() + key_bytes_ + offset;
  bytes_.insert(bytes_.erase(first, first + removed_bytes), bytes.begin(), bytes.end());
  return true;
}

bool CompactCell::ChangeUsedBytes(size_t added_bytes, size_t removed_bytes) {
  // An underflow wraps to a larger value.
  const size_t used_bytes = summary_.used_bytes + added_bytes - removed_bytes;
  summary_.used_bytes = static_cast<uint16_t>(used_bytes);
  return used_bytes <= kSlottedCapacityBytes;
}

}  // namespace hexad
