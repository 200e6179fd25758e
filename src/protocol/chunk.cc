#include "protocol/chunk.h"

#include <lz4.h>

#include <algorithm>
#include <limits>

#include "protocol/chunk_encoding.h"
#include "protocol/log_segment.h"
#include "runtime/check.h"
#include "runtime/processor.h"

// Layout, in varints except where stated:
//   chunk   segment, end.epoch, end.counter, end - previous, end - first, decompressed size or 0, body size, body
//   body    records, LZ4-compressed or not
//   record  (lsn - the preceding record's lsn, or 0) * 2 + ends_transaction, page index, page version (2 bytes),
//           operations size, operations

namespace hexad {
namespace {

// Below this size LZ4 finds too few matches to pay for itself.
constexpr size_t kMinCompressedBytes = 256;
constexpr size_t kMaxRecordHeaderBytes = 3 * kMaxVarintBytes + sizeof(uint16_t);
constexpr size_t kTypicalRecordHeaderBytes = 8;
// The processor's own prefetcher takes over from there.
constexpr size_t kMaxPrefetchedBytes = 1024;
// The compressed form of a larger body goes after its records.
constexpr size_t kMaxStackBufferBytes = 4096;

absl::Status MakeMalformedError(const Chunk& chunk) {
  return MakeError(absl::StatusCode::kDataLoss, "the records of segment {}'s chunk at LSN {} are malformed",
                   chunk.segment, chunk.end);
}

}  // namespace

absl::StatusOr<Chunk> ConsumeChunk(std::string_view& input) {
  std::string_view rest = input;
  uint64_t segment = 0;
  uint64_t epoch = 0;
  uint64_t counter = 0;
  uint64_t previous_distance = 0;
  uint64_t first_distance = 0;
  uint64_t body_bytes = 0;
  Chunk chunk;
  if (!ConsumeVarint(rest, segment) || !ConsumeVarint(rest, epoch) || !ConsumeVarint(rest, counter) ||
      !ConsumeVarint(rest, previous_distance) || !ConsumeVarint(rest, first_distance) ||
      !ConsumeVarint(rest, chunk.decompressed_bytes) || !ConsumeVarint(rest, body_bytes) ||
      !ConsumeBytes(rest, body_bytes, chunk.body)) {
    return absl::DataLossError("a chunk is truncated");
  }
  chunk.end = Lsn(static_cast<Epoch>(epoch), counter);
  if (segment > std::numeric_limits<SegmentId>::max() || epoch > Lsn::kMaxEpoch || counter > Lsn::kMaxCounter ||
      previous_distance > chunk.end.GetValue() || first_distance >= previous_distance || first_distance >= counter ||
      body_bytes == 0 || body_bytes > kMaxChunkRecordBytes || chunk.decompressed_bytes > kMaxChunkRecordBytes) {
    return absl::DataLossError("a chunk's header has a field out of range");
  }
  chunk.segment = static_cast<SegmentId>(segment);
  chunk.previous = Lsn::FromValue(chunk.end.GetValue() - previous_distance);
  chunk.first = Lsn::FromValue(chunk.end.GetValue() - first_distance);
  chunk.encoded = input.substr(0, input.size() - rest.size());
  input = rest;
  return chunk;
}

bool DecompressBody(const Chunk& chunk, std::string& buffer, std::string_view& body) {
  body = chunk.body;
  if (chunk.decompressed_bytes == 0) return true;
  if (buffer.size() < chunk.decompressed_bytes) buffer.resize(chunk.decompressed_bytes);
  const int expected_bytes = static_cast<int>(chunk.decompressed_bytes);
  body = {buffer.data(), chunk.decompressed_bytes};
  return LZ4_decompress_safe(chunk.body.data(), buffer.data(), static_cast<int>(chunk.body.size()), expected_bytes) ==
         expected_bytes;
}

absl::Status DecodeRecords(const Chunk& chunk, std::string& buffer, std::vector<RedoRecord>& records) {
  if (chunk.segment == kLogSegment) return DecodeLogRecords(chunk, buffer, records, /*batch=*/nullptr);
  std::string_view input;
  if (!DecompressBody(chunk, buffer, input)) return MakeMalformedError(chunk);
  RedoRecord record{.lsn = chunk.first, .page = {chunk.segment, 0}};
  for (bool is_first = true; !input.empty(); is_first = false) {
    uint64_t distance_and_mark = 0;
    if (!ConsumeVarint(input, distance_and_mark) || !ConsumeRecordChange(input, record)) {
      return MakeMalformedError(chunk);
    }
    const uint64_t distance = distance_and_mark / 2;
    if ((distance == 0) != is_first || distance > chunk.end.GetValue() - record.lsn.GetValue()) {
      return MakeMalformedError(chunk);
    }
    record.lsn = record.lsn + distance;
    record.ends_transaction = distance_and_mark % 2 != 0;
    records.push_back(record);
  }
  return absl::OkStatus();
}

void ChunkBuilder::AddRecord(const RedoRecord& record) {
  if (records_.empty()) first_lsn_ = last_lsn_ = record.lsn;
  char header[kMaxRecordHeaderBytes];
  char* end =
      WriteVarint((record.lsn.GetValue() - last_lsn_.GetValue()) * 2 + (record.ends_transaction ? 1 : 0), header);
  end = WriteRecordChangeHeader(record, end);
  records_.append(header, static_cast<size_t>(end - header)).append(record.operations);
  last_lsn_ = record.lsn;
}

void ChunkBuilder::PrefetchSpace(const RedoRecord& record) const {
  const size_t space_bytes = std::min(records_.capacity() - records_.size(), kMaxPrefetchedBytes);
  PrefetchBytes<PrefetchLineToWrite>(
      {records_.data() + records_.size(), std::min(space_bytes, kTypicalRecordHeaderBytes + record.operations.size())});
}

void ChunkBuilder::PrefetchRecords() const { PrefetchBytes(std::string_view(records_).substr(0, kMaxPrefetchedBytes)); }

void ChunkBuilder::FinishChunk(SegmentId segment, Lsn previous, Lsn end, bool should_compress, std::string& output) {
  HEXAD_CHECK(last_lsn_ <= end);
  EncodeChunk({.segment = segment, .previous = previous, .first = first_lsn_, .end = end}, records_, should_compress,
              output);
}

void EncodeChunk(const Chunk& chunk, std::string& body, bool should_compress, std::string& output) {
  HEXAD_CHECK(!body.empty() && body.size() <= kMaxChunkRecordBytes && chunk.previous < chunk.first);
  const size_t record_bytes = body.size();
  int compressed_bytes = 0;
  char stack_buffer[kMaxStackBufferBytes];
  char* compressed = stack_buffer;
  if (should_compress && record_bytes >= kMinCompressedBytes) {
    if (record_bytes > sizeof stack_buffer) {
      body.resize(2 * record_bytes);
      compressed = body.data() + record_bytes;
    }
    // LZ4 returns 0 unless the result is smaller than the records.
    compressed_bytes = LZ4_compress_default(body.data(), compressed, static_cast<int>(record_bytes),
                                            static_cast<int>(record_bytes - 4));
  }
  const std::string_view stored = compressed_bytes > 0 ? std::string_view(compressed, compressed_bytes)
                                                       : std::string_view(body.data(), record_bytes);
  const Lsn end = chunk.end;
  char header[7 * kMaxVarintBytes];
  char* header_end = header;
  for (const uint64_t field :
       {uint64_t{chunk.segment}, uint64_t{end.GetEpoch()}, end.GetCounter(), end.GetValue() - chunk.previous.GetValue(),
        end.GetValue() - chunk.first.GetValue(), compressed_bytes > 0 ? record_bytes : 0, stored.size()}) {
    header_end = WriteVarint(field, header_end);
  }
  // A seal time follows a log batch, which must not be copied for that.
  if (output.empty()) output.reserve(2 * sizeof header + stored.size());
  output.append(header, static_cast<size_t>(header_end - header)).append(stored);
  body.clear();
}

}  // namespace hexad
