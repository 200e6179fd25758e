#include "backup/archiver/log_encoder.h"

#include <algorithm>
#include <deque>

#include "protocol/chunk.h"
#include "protocol/encoding.h"
#include "protocol/seal_time.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::backup {
namespace {

// No volume has more. It bounds what a malformed chunk makes the encoder allocate.
constexpr SegmentId kMaxSegmentCount = SegmentId{1} << 24;

// Archivers request a commit every second, so two points are further apart only after an outage or a jump of a clock.
constexpr Duration kMinIdleDuration = 5s;

struct Point {
  Lsn lsn;
  std::optional<WallTime> seal_time;
};

struct DecodedLog {
  // By segment, and then in LSN order.
  std::vector<std::vector<RedoRecord>> records;
  std::vector<Point> points;
  std::deque<std::string> buffers;
};

absl::Status MakeCountError(const LogPiece& piece, Lsn begin) {
  return MakeError(absl::StatusCode::kDataLoss, "the redo from LSN {} to {} lacks a record", begin, piece.end);
}

absl::Status DecodePiece(const LogPiece& piece, Lsn archived_lsn, DecodedLog& log) {
  const Lsn begin = std::max(piece.begin, archived_lsn);
  if (piece.end.GetCounter() == 0) {
    log.points.push_back({piece.end});
    return absl::OkStatus();
  }
  const uint64_t expected_count = piece.end.GetValue() - begin.GetValue();
  // No record compresses to under a bit.
  if (expected_count / 8 > piece.chunks.size()) return MakeCountError(piece, begin);
  std::vector<bool> is_decoded(expected_count);
  std::vector<RedoRecord> records;
  for (std::string_view input = piece.chunks; !input.empty();) {
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(input));
    if (chunk.end <= begin) continue;
    if (chunk.segment == kSealTimeSegment) {
      if (!log.points.empty() && log.points.back().lsn == chunk.end)
        log.points.back().seal_time = DecodeSealTime(chunk);
      continue;
    }
    if (log.buffers.empty() || !log.buffers.back().empty()) log.buffers.emplace_back();
    records.clear();
    HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, log.buffers.back(), records));
    for (const RedoRecord& record : records) {
      if (record.page.segment >= kMaxSegmentCount || record.lsn > piece.end) {
        return absl::DataLossError("a record has an invalid segment or LSN");
      }
      // The chunks that a new writer has taken from the storage nodes may overlap earlier batches.
      const uint64_t index = record.lsn.GetValue() - begin.GetValue() - 1;
      if (record.lsn <= begin || is_decoded[index]) continue;
      is_decoded[index] = true;
      if (record.page.segment >= log.records.size()) log.records.resize(record.page.segment + 1);
      log.records[record.page.segment].push_back(record);
      if (record.lsn == chunk.end && record.ends_transaction) log.points.push_back({record.lsn});
    }
  }
  const bool is_complete =
      std::find(is_decoded.begin(), is_decoded.end(), false) == is_decoded.end() && !log.points.empty();
  return is_complete ? absl::OkStatus() : MakeCountError(piece, begin);
}

// Sets the times of a log run's points, in LSN order, and records where they do not map a time to an LSN.
class PointTimer {
 public:
  PointTimer(const pb::LogPoint& head, bool follows_gap, pb::LogEntry& entry) : previous_(head), entry_(entry) {
    if (follows_gap) previous_.clear_time_us();
    is_first_after_gap_ = follows_gap;
  }

  const pb::LogPoint& AddPoint(const Point& point) {
    pb::LogPoint current;
    current.set_lsn(point.lsn.GetValue());
    if (point.seal_time) current.set_time_us(std::max<int64_t>(point.seal_time->time_since_epoch().count(), 0));
    // It has the same pages as its cut.
    if (point.lsn.GetCounter() == 0) current.set_time_us(previous_.time_us());
    const bool has_previous_point = !std::exchange(is_first_after_gap_, false);
    if (current.time_us() == 0 || current.time_us() < previous_.time_us() ||
        (has_previous_point && previous_.time_us() == 0)) {
      const bool is_span_open = previous_.time_us() == 0 && !entry_.untimed_spans().empty();
      if (!is_span_open) *entry_.add_untimed_spans()->mutable_before() = previous_;
      *entry_.mutable_untimed_spans()->rbegin()->mutable_after() = current;
    } else if (has_previous_point && current.time_us() - previous_.time_us() > kMinIdleDuration / 1us) {
      pb::LogSpan& span = *entry_.add_idle_spans();
      *span.mutable_before() = previous_;
      *span.mutable_after() = current;
    }
    return previous_ = current;
  }

 private:
  pb::LogPoint previous_;
  bool is_first_after_gap_ = false;
  pb::LogEntry& entry_;
};

}  // namespace

absl::Status EncodeLogRun(const ArchiveStore& store, uint64_t log_number, std::span<const LogPiecePointer> pieces,
                          const pb::LogPoint& head, ObjectContents& log_object) {
  const Lsn archived_lsn = Lsn::FromValue(head.lsn());
  DecodedLog log;
  for (const LogPiecePointer& piece : pieces) {
    HEXAD_RETURN_IF_ERROR(DecodePiece(*piece, archived_lsn, log));
    Yield();
  }
  std::ranges::stable_sort(log.points, {}, &Point::lsn);
  if (log.points.back().lsn != pieces.back()->end) {
    return MakeError(absl::StatusCode::kDataLoss, "LSN {} does not end a transaction", pieces.back()->end);
  }

  pb::SortedRun run;
  run.set_log_number(log_number);
  run.set_id(log_object.header.id());
  RunWriter writer(store, run, {});
  pb::LogEntry& entry = *log_object.header.mutable_log_entry();
  std::string value;
  for (std::vector<RedoRecord>& records : log.records) {
    std::ranges::sort(records, {}, [](const RedoRecord& record) { return std::pair(record.page.index, record.lsn); });
    uint64_t segment_bytes = 0;
    for (const RedoRecord& record : records) {
      value.clear();
      AppendFixed(record.page_version, value);
      value += record.operations;
      segment_bytes += value.size();
      HEXAD_RETURN_IF_ERROR(writer.AddEntry({record.page, record.lsn, value}));
    }
    entry.add_segment_log_bytes(segment_bytes);
  }

  pb::LogRun& log_run = *entry.mutable_log_run();
  log_run.set_begin_lsn(std::max(pieces.front()->begin, archived_lsn).GetValue());
  PointTimer timer(head, /*follows_gap=*/log_run.begin_lsn() != head.lsn(), entry);
  for (const Point& point : log.points) {
    *log_run.mutable_last() = timer.AddPoint(point);
    if (!log_run.has_first()) *log_run.mutable_first() = log_run.last();
    value.clear();
    AppendFixed<int64_t>(log_run.last().time_us(), value);
    HEXAD_RETURN_IF_ERROR(writer.AddEntry({kPointPage, point.lsn, value}));
  }
  HEXAD_ASSIGN_OR_RETURN(*log_run.mutable_run(), writer.Finish(&log_object));
  return absl::OkStatus();
}

std::optional<RedoRecord> DecodeRecordEntry(const RunEntry& entry) {
  RedoRecord record{.lsn = entry.lsn, .page = entry.page, .operations = entry.value};
  return ConsumeFixed(record.operations, record.page_version) ? std::optional(record) : std::nullopt;
}

std::optional<pb::LogPoint> DecodePointEntry(const RunEntry& entry) {
  int64_t time_us = 0;
  if (std::string_view value = entry.value; !ConsumeFixed(value, time_us)) return std::nullopt;
  pb::LogPoint point;
  point.set_lsn(entry.lsn.GetValue());
  point.set_time_us(time_us);
  return point;
}

}  // namespace hexad::backup
