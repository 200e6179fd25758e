#include "storage/deltas/delta_format.h"

#include <algorithm>
#include <vector>

#include "protocol/chunk.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// Measured in a RedoIndex. Indexing a chunk then takes the main loop about 50 µs.
constexpr uint64_t kChunkRedoBytes = uint64_t{64} << 10;

}  // namespace

DeltaSource::DeltaSource(SegmentId segment, const RedoIndex& redo, Lsn begin, ChainPoint end)
    : segment_(segment),
      begin_(begin),
      end_(end),
      redo_(redo.GetSnapshot()),
      begin_address_(redo.FindEnd(begin)),
      end_address_(redo.FindEnd(end.lsn)) {}

Delta DeltaSource::EncodeDelta() const {
  Delta delta{.begin = begin_, .end = end_};
  ChunkBuilder builder;
  Lsn previous_end = begin_;
  Lsn last_lsn;
  uint64_t chunk_redo_bytes = 0;
  const auto finish_chunk = [&] {
    if (builder.IsEmpty()) return;
    builder.FinishChunk(segment_, previous_end, last_lsn, /*should_compress=*/true, delta.contents);
    previous_end = last_lsn;
    delta.redo_bytes += std::exchange(chunk_redo_bytes, 0);
    Yield();
  };
  redo_.VisitRecords(begin_address_, end_address_, [&](RedoAddress, const RedoRecord& record) {
    if (chunk_redo_bytes >= kChunkRedoBytes || record.lsn.GetEpoch() != last_lsn.GetEpoch()) finish_chunk();
    builder.AddRecord(record);
    last_lsn = record.lsn;
    chunk_redo_bytes += RedoIndex::GetRecordBytes(record);
    ++delta.record_count;
  });
  finish_chunk();
  return delta;
}

absl::Status DecodeDelta(SegmentId segment, Lsn begin, Lsn end, std::string_view contents,
                         absl::FunctionRef<void(std::span<const RedoRecord>)> visit) {
  std::string buffer;
  std::vector<RedoRecord> records;
  for (Lsn previous_end = begin; !contents.empty(); Yield()) {
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(contents));
    records.clear();
    HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, buffer, records));
    const auto has_valid_page = [](const RedoRecord& record) { return record.page.index < kMaxSegmentPageCount; };
    if (chunk.segment != segment || chunk.previous != std::exchange(previous_end, chunk.end) || chunk.end > end ||
        !std::ranges::all_of(records, has_valid_page)) {
      return MakeError(absl::StatusCode::kDataLoss,
                       "the chunk of segment {} from {} to {} does not belong to the delta of segment {} from {} to {}",
                       chunk.segment, chunk.previous, chunk.end, segment, begin, end);
    }
    visit(records);
  }
  return absl::OkStatus();
}

absl::StatusOr<Delta> ParseDelta(SegmentId segment, Lsn begin, ChainPoint end, std::string contents) {
  Delta delta{begin, end, std::move(contents)};
  HEXAD_RETURN_IF_ERROR(DecodeDelta(segment, begin, end.lsn, delta.contents, [&](std::span<const RedoRecord> records) {
    delta.record_count += records.size();
    for (const RedoRecord& record : records) delta.redo_bytes += RedoIndex::GetRecordBytes(record);
  }));
  if (delta.record_count == 0) {
    return MakeError(absl::StatusCode::kDataLoss, "the delta of segment {} from {} to {} has no record", segment, begin,
                     end.lsn);
  }
  return delta;
}

}  // namespace hexad::storage
