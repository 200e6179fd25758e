#include "protocol/log_batch.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>

#include "protocol/distribution_batch.h"

namespace hexad {
namespace {

Chunk ParseChunk(std::string_view encoded) {
  const Chunk chunk = ConsumeChunk(encoded).value();
  EXPECT_TRUE(encoded.empty());
  return chunk;
}

std::string FinishChunks(DistributionBatchBuilder& builder) {
  std::string encoded;
  std::vector<ChunkRange> ranges;
  builder.FinishBatch(encoded, ranges);
  for (const ChunkRange& range : ranges) {
    EXPECT_EQ(ParseChunk(std::string_view(encoded).substr(range.offset, range.size)).segment, range.segment);
  }
  return encoded;
}

// Seals as the writer does.
class Sealer {
 public:
  void AddRecord(SegmentId segment, std::string_view operations, bool ends_transaction = true) {
    last_lsn_ = last_lsn_ + 1;
    const RedoRecord record{last_lsn_, {segment, segment * 1000}, 7, ends_transaction, operations};
    const Lsn previous = chain_ends_[segment];
    log_.AddRecord(record, distribution_.AddRecord(record, previous) ? std::optional(previous) : std::nullopt);
    touched_segments_.push_back(segment);
  }

  std::string SealLogBatch(bool is_marked) {
    std::string encoded;
    log_.FinishBatch(std::exchange(log_end_, last_lsn_), is_marked, /*should_compress=*/true, encoded);
    return encoded;
  }

  std::string SealDistributionBatch() {
    for (const SegmentId segment : std::exchange(touched_segments_, {})) chain_ends_[segment] = last_lsn_;
    return FinishChunks(distribution_);
  }

 private:
  Lsn last_lsn_{4, 0};
  Lsn log_end_{2, 17};
  std::map<SegmentId, Lsn> chain_ends_ = {{1, Lsn(2, 9)}};
  std::vector<SegmentId> touched_segments_;
  LogBatchBuilder log_;
  DistributionBatchBuilder distribution_;
};

TEST(LogBatchTest, RoundTripsRecordsMarkAndPreviousChunkEnds) {
  Sealer sealer;
  sealer.AddRecord(1, "first", /*ends_transaction=*/false);
  sealer.AddRecord(3999, "");
  sealer.AddRecord(1, std::string(1000, 'x'));
  const std::string encoded = sealer.SealLogBatch(/*is_marked=*/true);
  EXPECT_LT(encoded.size(), 200);

  std::string buffer;
  LogBatch batch;
  ASSERT_EQ(DecodeLogBatch(ParseChunk(encoded), buffer, batch), absl::OkStatus());
  EXPECT_EQ(batch.previous, Lsn(2, 17));
  EXPECT_EQ(batch.end, Lsn(4, 3));
  EXPECT_TRUE(batch.is_marked);
  EXPECT_EQ(batch.previous_chunk_ends, (std::vector<LogBatch::PreviousChunkEnd>{{1, Lsn(2, 9)}, {3999, Lsn()}}));

  std::vector<RedoRecord> records;
  ASSERT_EQ(DecodeRecords(ParseChunk(encoded), buffer, records), absl::OkStatus());
  ASSERT_EQ(records.size(), 3);
  EXPECT_EQ(records[0].operations, "first");
  EXPECT_FALSE(records[0].ends_transaction);
  EXPECT_EQ(records[1].lsn, Lsn(4, 2));
  EXPECT_EQ(records[1].page, (PageId{3999, 3'999'000}));
  EXPECT_EQ(records[1].page_version, 7);
  EXPECT_EQ(records[2].operations, std::string(1000, 'x'));
}

TEST(LogBatchTest, ReadersOfTheLogBuildTheWritersChunks) {
  std::mt19937 random(1);
  Sealer sealer;
  DistributionBatchBuilder reader;
  std::string buffer;
  LogBatch batch;
  for (int batch_count = 0; batch_count < 2000; ++batch_count) {
    for (size_t count = 1 + random() % 20; count > 0; --count) {
      sealer.AddRecord(random() % 50, std::string(random() % 100, static_cast<char>(random())), random() % 2 == 0);
    }
    const std::string encoded = sealer.SealLogBatch(random() % 8 == 0);
    ASSERT_EQ(DecodeLogBatch(ParseChunk(encoded), buffer, batch), absl::OkStatus());
    ASSERT_EQ(reader.AddLogBatch(batch), absl::OkStatus());
    if (!batch.is_marked) continue;
    ASSERT_EQ(FinishChunks(reader), sealer.SealDistributionBatch());
    EXPECT_TRUE(reader.IsEmpty());
  }
}

TEST(LogBatchTest, BuilderRefusesLogBatchesThatAreNoDistributionBatch) {
  Sealer sealer;
  std::vector<std::string> encoded;
  for (int count = 0; count < 40; ++count) {
    sealer.AddRecord(1, std::string(kMaxRedoOperationBytes, 'x'));
    encoded.push_back(sealer.SealLogBatch(/*is_marked=*/false));
  }
  const auto add_batches = [&](const std::vector<size_t>& indexes) {
    DistributionBatchBuilder builder;
    std::string buffer;
    LogBatch batch;
    for (const size_t index : indexes) {
      EXPECT_EQ(DecodeLogBatch(ParseChunk(encoded[index]), buffer, batch), absl::OkStatus());
      if (!builder.AddLogBatch(batch).ok()) return false;
    }
    return true;
  };
  EXPECT_TRUE(add_batches({0, 1, 2}));
  EXPECT_FALSE(add_batches({1}));
  EXPECT_FALSE(add_batches({0, 2}));
  std::vector<size_t> all_indexes(encoded.size());
  std::iota(all_indexes.begin(), all_indexes.end(), 0);
  EXPECT_FALSE(add_batches(all_indexes));
}

TEST(LogBatchTest, PublishedCutEndsADistributionBatch) {
  pb::VolumeEpoch volume_epoch;
  for (const auto& [opened_epoch, last_lsn] : {std::pair{4, Lsn(2, 17)}, {6, Lsn(4, 0)}}) {
    pb::Cut& cut = *volume_epoch.add_cuts();
    cut.set_opened_epoch(opened_epoch);
    cut.set_last_lsn(last_lsn.GetValue());
  }
  EXPECT_TRUE(EndsDistributionBatch({.end = Lsn(2, 17)}, volume_epoch));
  EXPECT_FALSE(EndsDistributionBatch({.end = Lsn(2, 16)}, volume_epoch));
  EXPECT_FALSE(EndsDistributionBatch({.end = Lsn(6, 17)}, volume_epoch));
  EXPECT_TRUE(EndsDistributionBatch({.end = Lsn(6, 17), .is_marked = true}, volume_epoch));
}

}  // namespace
}  // namespace hexad
