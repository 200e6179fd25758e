#include "protocol/redo_operations.h"

#include <algorithm>
#include <cstring>

#include "protocol/operation_reader.h"
#include "protocol/operation_writer.h"
#include "protocol/partial_page.h"
#include "runtime/check.h"
#include "runtime/flatten.h"

namespace hexad {
namespace {

using Code = RedoOperationCode;

template <typename Add>
void AppendOperations(std::string& operations, const Add& add) {
  OperationWriter writer(std::move(operations));
  add(writer);
  operations = std::move(writer).TakeOperations();
}

// In the functions below, `undo` is null, or else receives the operation's inverse at its end.

bool ApplyWrite(Page& page, size_t offset, std::string_view bytes, OperationWriter* undo) {
  if (offset + bytes.size() > kPagePayloadBytes || IsPartialPage(page)) return false;
  char* const target = page.payload.data() + offset;
  if (undo != nullptr) undo->AddWriteBytes(offset, {target, bytes.size()});
  if (!bytes.empty()) std::memmove(target, bytes.data(), bytes.size());
  return true;
}

bool ApplyInsert(Page& page, size_t index, size_t count, OperationReader& reader, OperationWriter* undo) {
  OperationReader cells = reader;
  size_t total_cell_bytes = 0;
  for (size_t cell = 0; cell < count && reader.IsValid(); ++cell) total_cell_bytes += reader.ReadString().size();
  if (!reader.IsValid()) return false;
  if (IsPartialPage(page)) [[unlikely]] {
    for (size_t cell = 0; cell < count; ++cell) {
      if (!InsertPartialCell(page, index + cell, cells.ReadString())) return false;
    }
  } else {
    if (!InsertSlots(page, index, count, total_cell_bytes)) return false;
    for (size_t cell = 0; cell < count; ++cell) FillCell(page, index + cell, cells.ReadString());
  }
  if (undo != nullptr) undo->AddRemoveCells(index, count);
  return true;
}

bool ApplyRemove(Page& page, size_t index, size_t count, OperationWriter* undo) {
  if (undo != nullptr) {
    if (index + count > GetCellCount(page)) return false;
    undo->BeginInsertCells(index, count);
    for (size_t cell = 0; cell < count; ++cell) undo->AddCell(GetCell(page, index + cell));
  }
  if (!IsPartialPage(page)) return RemoveCells(page, index, count);
  while (count > 0 && RemovePartialCell(page, index)) --count;
  return count == 0;
}

bool ApplySplice(Page& page, size_t index, size_t offset, size_t removed_bytes, std::string_view bytes,
                 OperationWriter* undo) {
  if (undo != nullptr) {
    if (index >= GetCellCount(page) || offset + removed_bytes > GetCell(page, index).size() ||
        bytes.size() > kPagePayloadBytes) {
      return false;
    }
    undo->AddSpliceCell(index, offset, bytes.size(), GetCell(page, index).substr(offset, removed_bytes));
  }
  return IsPartialPage(page) ? SplicePartialCell(page, index, offset, removed_bytes, bytes)
                             : SpliceCell(page, index, offset, removed_bytes, bytes);
}

bool ApplyNextOperation(OperationReader& reader, Page& page, OperationWriter* undo) {
  const auto code = static_cast<Code>(reader.ReadByte());
  const size_t position = reader.ReadNumber();
  switch (code) {
    case Code::kWriteBytes:
      return ApplyWrite(page, position, reader.ReadString(), undo);
    case Code::kMoveBytes: {
      const size_t source_offset = reader.ReadNumber();
      const size_t size = reader.ReadNumber();
      return source_offset + size <= kPagePayloadBytes &&
             ApplyWrite(page, position, {page.payload.data() + source_offset, size}, undo);
    }
    case Code::kInsertCell:
      return ApplyInsert(page, position, 1, reader, undo);
    case Code::kInsertCells: {
      const size_t count = reader.ReadNumber();
      return ApplyInsert(page, position, count, reader, undo);
    }
    case Code::kRemoveCells:
      return ApplyRemove(page, position, reader.ReadNumber(), undo);
    case Code::kOverwriteCell: {
      const size_t offset = reader.ReadNumber();
      const std::string_view bytes = reader.ReadString();
      return ApplySplice(page, position, offset, bytes.size(), bytes, undo);
    }
    case Code::kSpliceCell: {
      const size_t offset = reader.ReadNumber();
      const size_t removed_bytes = reader.ReadNumber();
      return ApplySplice(page, position, offset, removed_bytes, reader.ReadString(), undo);
    }
    default:
      return false;
  }
}

// Consumes one operation, and returns the least payload size that it needs.
size_t SkipNextOperation(OperationReader& reader) {
  const auto code = static_cast<Code>(reader.ReadByte());
  const size_t position = reader.ReadNumber();
  switch (code) {
    case Code::kWriteBytes:
    case Code::kInsertCell:
      return position + reader.ReadString().size();
    case Code::kMoveBytes: {
      const size_t source_offset = reader.ReadNumber();
      return std::max(position, source_offset) + reader.ReadNumber();
    }
    case Code::kInsertCells: {
      size_t size = position;
      for (size_t count = reader.ReadNumber(); count > 0; --count) size += 1 + reader.ReadString().size();
      return size;
    }
    case Code::kRemoveCells:
      return position + reader.ReadNumber();
    case Code::kOverwriteCell:
    case Code::kSpliceCell: {
      const size_t offset = reader.ReadNumber();
      const size_t removed_bytes = code == Code::kSpliceCell ? reader.ReadNumber() : 0;
      return position + offset + std::max(removed_bytes, reader.ReadString().size());
    }
    default:
      return SIZE_MAX;
  }
}

bool ApplyToPayload(std::string_view operations, Page& page, OperationWriter* undo) {
  if (InitializesPage(operations)) {
    if (IsPartialPage(page)) return false;
    page.payload.fill(0);
    operations.remove_prefix(1);
  }
  OperationReader reader(operations);
  while (!reader.IsAtEnd()) {
    const size_t old_undo_bytes = undo != nullptr ? undo->GetOperations().size() : 0;
    if (!ApplyNextOperation(reader, page, undo) || !reader.IsValid()) return false;
    if (old_undo_bytes > 0) undo->MoveSuffixToFront(old_undo_bytes);
  }
  return true;
}

absl::Status ApplyRecord(const RedoRecord& record, Page& page, OperationWriter* undo) {
  if (record.page_version != page.version && !InitializesPage(record.operations)) [[unlikely]] {
    return MakeError(absl::StatusCode::kDataLoss,
                     "record {} for page {}:{} expects page version {}, but the page has version {} at LSN {}",
                     record.lsn, record.page.segment, record.page.index, record.page_version, page.version, page.lsn);
  }
  if (!ApplyToPayload(record.operations, page, undo)) [[unlikely]] {
    return MakeError(absl::StatusCode::kDataLoss, "record {} for page {}:{} has a malformed operation", record.lsn,
                     record.page.segment, record.page.index);
  }
  page.lsn = record.lsn;
  page.version = GetNextPageVersion(page.version, record.operations);
  return absl::OkStatus();
}

}  // namespace

void AppendInitialize(std::string& operations) {
  AppendOperations(operations, [](OperationWriter& writer) { writer.AddInitialize(); });
}

void AppendWriteBytes(std::string& operations, size_t offset, std::string_view bytes) {
  AppendOperations(operations, [&](OperationWriter& writer) { writer.AddWriteBytes(offset, bytes); });
}

void AppendMoveBytes(std::string& operations, size_t target_offset, size_t source_offset, size_t size) {
  AppendOperations(operations,
                   [&](OperationWriter& writer) { writer.AddMoveBytes(target_offset, source_offset, size); });
}

void AppendInsertCell(std::string& operations, size_t index, std::string_view cell) {
  AppendOperations(operations, [&](OperationWriter& writer) { writer.AddInsertCell(index, cell); });
}

void AppendInsertCells(std::string& operations, size_t index, std::span<const std::string_view> cells) {
  AppendOperations(operations, [&](OperationWriter& writer) {
    writer.BeginInsertCells(index, cells.size());
    for (const std::string_view cell : cells) writer.AddCell(cell);
  });
}

void AppendRemoveCells(std::string& operations, size_t index, size_t count) {
  AppendOperations(operations, [&](OperationWriter& writer) { writer.AddRemoveCells(index, count); });
}

void AppendSpliceCell(std::string& operations, size_t index, size_t offset, size_t removed_bytes,
                      std::string_view bytes) {
  AppendOperations(operations,
                   [&](OperationWriter& writer) { writer.AddSpliceCell(index, offset, removed_bytes, bytes); });
}

bool InitializesPage(std::string_view operations) {
  return !operations.empty() && operations.front() == static_cast<char>(Code::kInitialize);
}

bool AreOperationsWellFormed(std::string_view operations) {
  OperationReader reader(operations.substr(InitializesPage(operations) ? 1 : 0));
  while (!reader.IsAtEnd()) {
    if (SkipNextOperation(reader) > kPagePayloadBytes) return false;
  }
  return reader.IsValid();
}

absl::Status ApplyRedo(const RedoRecord& record, Page& page) { return ApplyRecord(record, page, nullptr); }

HEXAD_FLATTEN absl::Status ApplyRedoInvertibly(const RedoRecord& record, Page& page, OperationWriter& undo) {
  return ApplyRecord(record, page, &undo);
}

bool ApplyOperations(std::string_view operations, Page& page) { return ApplyToPayload(operations, page, nullptr); }

bool ApplyInvertibly(std::string_view operations, Page& page, std::string& undo) {
  bool is_applied = false;
  AppendOperations(undo, [&](OperationWriter& writer) { is_applied = ApplyToPayload(operations, page, &writer); });
  return is_applied;
}

}  // namespace hexad
