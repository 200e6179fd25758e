// Engine-neutral page operations, and the one function that applies them on writer, replica and storage node.
//
// An operation is a RedoOperationCode byte and its arguments. A number is one byte if below 128, and otherwise two
// (the low seven bits with the top bit set, then the rest). A string is its size as a number, then its bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "protocol/redo_record.h"

namespace hexad {

class OperationWriter;

// These values are stored on disk.
enum class RedoOperationCode : uint8_t {
  kInitialize = 1,
  kWriteBytes = 2,     // offset, string
  kMoveBytes = 3,      // target offset, source offset, size
  kInsertCell = 4,     // index, string
  kInsertCells = 5,    // index, count, `count` strings
  kRemoveCells = 6,    // index, count
  kOverwriteCell = 7,  // index, offset, string
  kSpliceCell = 8,     // index, offset, removed size, string
};

// Each appends one encoded operation to `operations`. Offsets are relative to Page::payload. An argument or a size
// above kPagePayloadBytes makes the operation malformed.

// Zeroes the payload and restarts the page's chain. Valid only as a record's first operation.
void AppendInitialize(std::string& operations);
void AppendWriteBytes(std::string& operations, size_t offset, std::string_view bytes);
void AppendMoveBytes(std::string& operations, size_t target_offset, size_t source_offset, size_t size);

// These treat the payload as protocol/slotted_page.h describes. A splice's `offset` is relative to the cell.
void AppendInsertCell(std::string& operations, size_t index, std::string_view cell);
void AppendInsertCells(std::string& operations, size_t index, std::span<const std::string_view> cells);
void AppendRemoveCells(std::string& operations, size_t index, size_t count);
void AppendSpliceCell(std::string& operations, size_t index, size_t offset, size_t removed_bytes,
                      std::string_view bytes);

// True if the result of `operations` does not depend on the page's previous contents.
bool InitializesPage(std::string_view operations);

// False if an operation is unknown or truncated, or exceeds the payload whatever the page contains.
bool AreOperationsWellFormed(std::string_view operations);

// Applies the operations, sets page.lsn and advances page.version. Returns DataLoss if the record does not continue
// the page's chain or is malformed, after which the page's contents are unspecified. Safe on arbitrary input.
absl::Status ApplyRedo(const RedoRecord& record, Page& page);

// ApplyRedo that also prepends the inverse of `record` to `undo`, as ApplyInvertibly does.
absl::Status ApplyRedoInvertibly(const RedoRecord& record, Page& page, OperationWriter& undo);

// The functions below change only the payload, and return false where ApplyRedo would find the record malformed.

bool ApplyOperations(std::string_view operations, Page& page);

// Also prepends the inverse of `operations` to `undo`. Applying the inverse restores the bytes that were written or
// moved over and the sequence of cells, but not the cells' offsets, so the result may be read but takes no redo.
// kInitialize has no inverse, and adds nothing to `undo`. `page` must be well-formed for the operations used.
bool ApplyInvertibly(std::string_view operations, Page& page, std::string& undo);

// Page::version after a record with `operations` is applied to a page at `version`.
inline uint16_t GetNextPageVersion(uint16_t version, std::string_view operations) {
  return InitializesPage(operations) ? 1 : version + 1;
}

}  // namespace hexad
