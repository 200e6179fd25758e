// The parts of the layout in chunk.cc that log batches share. Only for chunk.cc and log_batch.cc.
#pragma once

#include <cstring>
#include <limits>
#include <string>
#include <string_view>

#include "protocol/chunk.h"
#include "protocol/encoding.h"

namespace hexad {

struct LogBatch;

// DecodeRecords for a log batch. Also adds the mark and the previous chunk ends to `batch`, unless that is null.
absl::Status DecodeLogRecords(const Chunk& chunk, std::string& buffer, std::vector<RedoRecord>& records,
                              LogBatch* batch);

// Appends a chunk with the segment and the LSNs of `chunk` to `output`, and empties `body`.
void EncodeChunk(const Chunk& chunk, std::string& body, bool should_compress, std::string& output);

// Sets `body`, which refers to `chunk.encoded` or to `buffer`. Returns false if the chunk is malformed.
[[nodiscard]] bool DecompressBody(const Chunk& chunk, std::string& buffer, std::string_view& body);

// Writes the page index, the page version and the size of the operations. Returns the end of what it wrote.
inline char* WriteRecordChangeHeader(const RedoRecord& record, char* output) {
  output = WriteVarint(record.page.index, output);
  std::memcpy(output, &record.page_version, sizeof record.page_version);
  return WriteVarint(record.operations.size(), output + sizeof record.page_version);
}

// Reads those fields and the operations. Returns false if one is truncated or out of range.
[[nodiscard]] inline bool ConsumeRecordChange(std::string_view& input, RedoRecord& record) {
  uint64_t page_index = 0;
  uint64_t operation_bytes = 0;
  if (!ConsumeVarint(input, page_index) || !ConsumeFixed(input, record.page_version) ||
      !ConsumeVarint(input, operation_bytes) || !ConsumeBytes(input, operation_bytes, record.operations)) {
    return false;
  }
  record.page.index = static_cast<PageIndex>(page_index);
  return page_index <= std::numeric_limits<PageIndex>::max() && operation_bytes <= kMaxRedoOperationBytes;
}

}  // namespace hexad
