// Engine-neutral page operations, and the one function that applies them on writer, replica and storage node.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "protocol/redo_record.h"

namespace hexad {

// Each appends one encoded operation to `operations`. Offsets are relative to Page::payload.

// Zeroes the payload and restarts the page's chain. Valid only as a record's first operation.
void AppendInitialize(std::string& operations);
void AppendWriteBytes(std::string& operations, size_t offset, std::string_view bytes);
void AppendMoveBytes(std::string& operations, size_t target_offset, size_t source_offset, size_t size);

// True if the result of `operations` does not depend on the page's previous contents.
bool InitializesPage(std::string_view operations);

// Applies the operations, sets page.lsn and advances page.version. Returns DataLoss if the record does not continue
// the page's chain or is malformed, after which the page's contents are unspecified. Safe on arbitrary input.
absl::Status ApplyRedo(const RedoRecord& record, Page& page);

}  // namespace hexad
