#include "backup/archiver/log_encoder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "backup/restore/restore_target.h"
#include "protocol/seal_time.h"
#include "simulation/simulated_object_store.h"
#include "simulation/simulator.h"

namespace hexad::backup {
namespace {

using testing::ElementsAre;
using testing::Pair;

// One transaction, as a chunk of segment 0 and, unless `time_us` is 0, its seal time.
std::string EncodeBatch(uint64_t first_counter, uint64_t last_counter, int64_t time_us) {
  ChunkBuilder builder;
  for (uint64_t counter = first_counter; counter <= last_counter; ++counter) {
    builder.AddRecord({.lsn = Lsn(2, counter), .ends_transaction = counter == last_counter, .operations = "x"});
  }
  std::string chunks;
  builder.FinishChunk(0, Lsn(), Lsn(2, last_counter), /*should_compress=*/false, chunks);
  if (time_us != 0) AppendSealTime(Lsn(2, last_counter), WallTime(time_us * 1us), chunks);
  return chunks;
}

// Encodes the counters in (begin, end] after a head at `head_counter` and 100 us. Returns each point's counter and
// time.
absl::StatusOr<std::map<uint64_t, int64_t>> EncodePoints(uint64_t head_counter, uint64_t begin, uint64_t end,
                                                         const std::string& chunks, pb::LogEntry* log_entry = nullptr) {
  simulation::SimulatedObjectStore objects;
  const ArchiveStore store(objects, BackupKey::Parse(BackupKey::GenerateText()).value(), "");
  const std::vector pieces{std::make_shared<const LogPiece>(LogPiece{Lsn(2, begin), Lsn(2, end), chunks})};
  pb::LogPoint head;
  head.set_lsn(Lsn(2, head_counter).GetValue());
  head.set_time_us(100);
  ObjectContents contents;
  absl::Status status;
  simulation::RunSimulated([&](Environment&) { status = EncodeLogRun(store, 1, pieces, head, contents); });
  HEXAD_RETURN_IF_ERROR(status);
  if (log_entry != nullptr) *log_entry = contents.header.log_entry();
  std::string buffer;
  std::vector<RunEntry> entries;
  HEXAD_RETURN_IF_ERROR(DecodeBlock(contents.blocks.at(0), buffer, entries));
  std::map<uint64_t, int64_t> points;
  for (const RunEntry& entry : entries) {
    if (entry.page == kPointPage) points[entry.lsn.GetCounter()] = DecodePointEntry(entry)->time_us();
  }
  EXPECT_EQ(entries.size() - points.size(), end - std::max(begin, head_counter));
  return points;
}

TEST(LogEncoder, OmitsArchivedAndRepeatedRecords) {
  const std::string chunks = EncodeBatch(1, 2, 90) + EncodeBatch(3, 4, 200) + EncodeBatch(1, 6, 0);
  EXPECT_THAT(EncodePoints(2, 0, 6, chunks).value(), ElementsAre(Pair(4, 200), Pair(6, 0)));
}

TEST(LogEncoder, RefusesRedoThatLacksARecord) {
  EXPECT_TRUE(absl::IsDataLoss(EncodePoints(0, 0, 4, EncodeBatch(1, 2, 200) + EncodeBatch(4, 4, 300)).status()));
  EXPECT_TRUE(absl::IsDataLoss(EncodePoints(0, 0, Lsn::kMaxCounter, EncodeBatch(1, 2, 200)).status()));
}

std::vector<std::pair<uint64_t, uint64_t>> ListCounters(const google::protobuf::RepeatedPtrField<pb::LogSpan>& spans) {
  std::vector<std::pair<uint64_t, uint64_t>> counters;
  for (const pb::LogSpan& span : spans) {
    counters.emplace_back(Lsn::FromValue(span.before().lsn()).GetCounter(),
                          Lsn::FromValue(span.after().lsn()).GetCounter());
  }
  return counters;
}

TEST(LogEncoder, KeepsTheSealTimesOfAClockThatJumps) {
  const std::string chunks = EncodeBatch(2, 2, 50) + EncodeBatch(3, 3, INT64_MAX) + EncodeBatch(4, 4, 60);
  pb::LogEntry entry;
  EXPECT_THAT(EncodePoints(1, 1, 4, chunks, &entry).value(), ElementsAre(Pair(2, 50), Pair(3, INT64_MAX), Pair(4, 60)));
  EXPECT_THAT(ListCounters(entry.untimed_spans()), ElementsAre(Pair(1, 2), Pair(3, 4)));
  EXPECT_THAT(ListCounters(entry.idle_spans()), ElementsAre(Pair(2, 3)));
}

TEST(LogEncoder, RecordsEverySpanWithoutSealTimes) {
  const std::string chunks = EncodeBatch(2, 2, 0) + EncodeBatch(3, 3, 0) + EncodeBatch(4, 4, 200) +
                             EncodeBatch(5, 5, 300) + EncodeBatch(6, 6, 0);
  pb::LogEntry entry;
  EXPECT_THAT(EncodePoints(1, 1, 6, chunks, &entry).value(),
              ElementsAre(Pair(2, 0), Pair(3, 0), Pair(4, 200), Pair(5, 300), Pair(6, 0)));
  EXPECT_THAT(ListCounters(entry.untimed_spans()), ElementsAre(Pair(1, 4), Pair(5, 6)));
}

TEST(LogEncoder, GivesNoPointAfterAGapATimeWithinIt) {
  const std::string chunks = EncodeBatch(6, 6, 0) + EncodeBatch(7, 7, 900);
  pb::LogEntry entry;
  EXPECT_THAT(EncodePoints(2, 5, 7, chunks, &entry).value(), ElementsAre(Pair(6, 0), Pair(7, 900)));
  EXPECT_THAT(ListCounters(entry.untimed_spans()), ElementsAre(Pair(2, 7)));
}

TEST(RestoreTarget, ParsesTimesWithAnOffsetAndLsnsInBothForms) {
  EXPECT_EQ(ParseTime("1970-01-01T01:00:01.0000019+01:00"), 1'000'001);
  EXPECT_EQ(ParseTime("1970-01-01 00:00:02+00"), 2'000'000);
  EXPECT_EQ(ParseTime(FormatTime(1'234'567'890'123'456)), 1'234'567'890'123'456);
  for (const char* text : {"", "2030-01-01T00:00:00", "2030-02-30T00:00:00Z", "infinite-future", "yesterday"}) {
    EXPECT_EQ(ParseTime(text), std::nullopt) << text;
  }
  EXPECT_EQ(ParseLsn("4/1024"), Lsn(4, 1024));
  EXPECT_EQ(ParseLsn(std::to_string(Lsn(4, 1024).GetValue())), Lsn(4, 1024));
  for (const char* text : {"", "4/", "-1", "262144/0", "0/70368744177664", "4/A"}) {
    EXPECT_EQ(ParseLsn(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace hexad::backup
