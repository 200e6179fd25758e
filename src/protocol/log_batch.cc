#include "protocol/log_batch.h"

#include "protocol/chunk_encoding.h"
#include "runtime/check.h"

// The body of the chunk, in varints except where stated:
//   body    is_marked (1 byte), records
//   record  segment * 4 + has_previous_chunk_end * 2 + ends_transaction, lsn - previous chunk end (if it has one),
//           page index, page version (2 bytes), operations size, operations

namespace hexad {
namespace {

constexpr uint64_t kEndsTransactionBit = 1;
constexpr uint64_t kHasPreviousBit = 2;
constexpr int kSegmentShift = 2;
constexpr size_t kMaxRecordHeaderBytes = 4 * kMaxVarintBytes + sizeof(uint16_t);

// Requires that `record.lsn` is set.
bool ConsumeRecord(std::string_view& input, RedoRecord& record, LogBatch* batch) {
  uint64_t segment_and_bits = 0;
  if (!ConsumeVarint(input, segment_and_bits) || segment_and_bits >> kSegmentShift >= kLogSegment) return false;
  record.page.segment = static_cast<SegmentId>(segment_and_bits >> kSegmentShift);
  record.ends_transaction = (segment_and_bits & kEndsTransactionBit) != 0;
  if ((segment_and_bits & kHasPreviousBit) != 0) {
    uint64_t distance = 0;
    if (!ConsumeVarint(input, distance) || distance == 0 || distance > record.lsn.GetValue()) return false;
    const Lsn previous = Lsn::FromValue(record.lsn.GetValue() - distance);
    if (batch != nullptr) batch->previous_chunk_ends.push_back({record.page.segment, previous});
  }
  return ConsumeRecordChange(input, record);
}

}  // namespace

absl::Status DecodeLogBatch(const Chunk& chunk, std::string& buffer, LogBatch& batch) {
  batch.previous = chunk.previous;
  batch.end = chunk.end;
  batch.records.clear();
  batch.previous_chunk_ends.clear();
  return DecodeLogRecords(chunk, buffer, batch.records, &batch);
}

absl::Status DecodeLogRecords(const Chunk& chunk, std::string& buffer, std::vector<RedoRecord>& records,
                              LogBatch* batch) {
  std::string_view input;
  uint8_t mark = 0;
  // Within an epoch, no LSN lies between two log batches.
  bool is_valid = chunk.segment == kLogSegment &&
                  (chunk.previous + 1 == chunk.first || chunk.first.GetCounter() == 1) &&
                  DecompressBody(chunk, buffer, input) && ConsumeFixed(input, mark) && mark <= 1;
  if (batch != nullptr) batch->is_marked = mark != 0;
  RedoRecord record{.lsn = chunk.first};
  for (; is_valid && !input.empty(); record.lsn = record.lsn + 1) {
    is_valid = record.lsn <= chunk.end && ConsumeRecord(input, record, batch);
    if (is_valid) records.push_back(record);
  }
  if (is_valid && record.lsn == chunk.end + 1) return absl::OkStatus();
  return MakeError(absl::StatusCode::kDataLoss, "the log batch that ends at LSN {} is malformed", chunk.end);
}

void LogBatchBuilder::AddRecord(const RedoRecord& record, std::optional<Lsn> previous_chunk_end) {
  if (body_.empty()) {
    // For the mark.
    body_.push_back('\0');
    first_lsn_ = record.lsn;
  } else {
    HEXAD_CHECK(record.lsn == last_lsn_ + 1);
  }
  last_lsn_ = record.lsn;
  char header[kMaxRecordHeaderBytes];
  char* end = WriteVarint(uint64_t{record.page.segment} << kSegmentShift | (previous_chunk_end ? kHasPreviousBit : 0) |
                              (record.ends_transaction ? kEndsTransactionBit : 0),
                          header);
  if (previous_chunk_end) end = WriteVarint(record.lsn.GetValue() - previous_chunk_end->GetValue(), end);
  end = WriteRecordChangeHeader(record, end);
  body_.append(header, static_cast<size_t>(end - header)).append(record.operations);
}

void LogBatchBuilder::FinishBatch(Lsn previous, bool is_marked, bool should_compress, std::string& output) {
  HEXAD_CHECK(!body_.empty());
  body_.front() = is_marked ? 1 : 0;
  EncodeChunk({.segment = kLogSegment, .previous = previous, .first = first_lsn_, .end = last_lsn_}, body_,
              should_compress, output);
}

}  // namespace hexad
