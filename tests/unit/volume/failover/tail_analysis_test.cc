#include "volume/failover/tail_analysis.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>
#include <set>

#include "simulation/simulator.h"
#include "volume/writer/redo_buffer.h"

namespace hexad::volume {
namespace {

constexpr SegmentId kSegmentCount = 4;
constexpr Lsn kOpenedLsn(2, 0);

struct SealedLog {
  std::vector<BatchPointer> batches;
  std::set<Lsn> transaction_ends;
};

// Batches are so small that many transactions span several.
SealedLog SealRandomLog(Environment& environment, std::mt19937_64& random) {
  RedoBuffer buffer(environment.GetClock(), kOpenedLsn, 200, /*announces_splits=*/false);
  DataBatchEncoder encoder({});
  SealedLog log;
  for (int group = 0; group < 5; ++group) {
    for (uint64_t count = 1 + random() % 4; count > 0; --count) {
      RedoTransaction transaction;
      for (uint64_t record = 1 + random() % 12; record > 0; --record) {
        transaction.AddRecord({static_cast<SegmentId>(random() % kSegmentCount), 1}, 0, "operations");
      }
      log.transaction_ends.insert(buffer.Append(transaction) + (transaction.GetEntries().size() - 1));
    }
    do {
      log.batches.push_back(buffer.SealBatch(encoder));
    } while (buffer.HasUnsealedRecords());
  }
  return log;
}

// What remains of a log when each segment's chain survives up to a random point.
struct SurvivingLog {
  SurvivingLog(const SealedLog& log, std::mt19937_64& random) {
    std::set<SegmentId> broken_segments;
    std::string buffer;
    for (const BatchPointer& batch : log.batches) {
      EXPECT_EQ(batch->ends_transaction, log.transaction_ends.contains(batch->end));
      for (const ChunkRange& location : batch->chunks) {
        if (random() % 40 == 0) broken_segments.insert(location.segment);
        if (broken_segments.contains(location.segment)) continue;
        std::string_view encoded = batch->GetChunk(location);
        std::vector<RedoRecord> records;
        EXPECT_TRUE(DecodeRecords(chunks.emplace_back(*ConsumeChunk(encoded)), buffer, records).ok());
        ends[location.segment] = {batch->end, ends[location.segment].record_count + records.size()};
      }
      if (broken_segments.empty() && batch->ends_transaction) {
        expected_cut = batch->end;
        std::ranges::transform(ends, expected_segment_lsns.begin(), &ChainPoint::lsn);
      }
    }
  }

  // Returns the number of chunks that `tail` did not have yet.
  size_t AddTo(TailAnalysis& tail) const {
    tail.SetSegmentEnds(ends);
    size_t added_count = 0;
    for (const Chunk& chunk : chunks) {
      if (chunk.end <= tail.GetReadLsn(chunk.segment)) continue;
      EXPECT_TRUE(tail.AddChunk(chunk).ok());
      ++added_count;
    }
    return added_count;
  }

  std::vector<Chunk> chunks;
  std::vector<ChainPoint> ends = std::vector<ChainPoint>(kSegmentCount);
  Lsn expected_cut = kOpenedLsn;
  std::vector<Lsn> expected_segment_lsns = std::vector<Lsn>(kSegmentCount);
};

void ForEachRandomLog(const std::function<void(const SealedLog&, std::mt19937_64&)>& check_log) {
  simulation::RunSimulated([&](Environment& environment) {
    std::mt19937_64 random(1);
    for (int iteration = 0; iteration < 2000 && !testing::Test::HasFailure(); ++iteration) {
      check_log(SealRandomLog(environment, random), random);
    }
  });
}

TEST(TailAnalysisTest, CutsAtTheLastWholeTransactionBeforeTheFirstMissingChunk) {
  ForEachRandomLog([](const SealedLog& log, std::mt19937_64& random) {
    const SurvivingLog surviving(log, random);
    TailAnalysis tail(kOpenedLsn);
    surviving.AddTo(tail);
    EXPECT_EQ(tail.FindCut({}), surviving.expected_cut);
    EXPECT_EQ(tail.GetSegmentLsns(surviving.expected_cut), surviving.expected_segment_lsns);
  });
}

TEST(TailAnalysisTest, LaterAttemptReusesChunksButCutsOnlyWhatItsCopiesHold) {
  ForEachRandomLog([](const SealedLog& log, std::mt19937_64& random) {
    TailAnalysis tail(kOpenedLsn);
    const SurvivingLog first(log, random);
    first.AddTo(tail);
    const SurvivingLog second(log, random);
    const auto is_new = [&](const Chunk& chunk) { return chunk.end > first.ends[chunk.segment].lsn; };
    EXPECT_EQ(second.AddTo(tail), std::ranges::count_if(second.chunks, is_new));
    EXPECT_EQ(tail.FindCut({}), second.expected_cut);
    EXPECT_EQ(tail.GetSegmentLsns(second.expected_cut), second.expected_segment_lsns);
  });
}

TEST(TailAnalysisTest, RecordCountMatchesExactlyIfNothingBelowTheDurableLsnIsMissing) {
  ForEachRandomLog([](const SealedLog& log, std::mt19937_64& random) {
    const SurvivingLog surviving(log, random);
    TailAnalysis tail(kOpenedLsn);
    for (const BatchPointer& batch : log.batches) {
      if (!batch->ends_transaction) continue;
      tail.RaiseDurableLsn(batch->end);
      surviving.AddTo(tail);
      EXPECT_EQ(tail.CountDurableRecords() == batch->end.GetCounter(), batch->end <= surviving.expected_cut);
    }
  });
}

TEST(TailAnalysisTest, RejectsATailWhoseStartWasCollected) {
  TailAnalysis tail(Lsn(2, 5));
  tail.SetSegmentEnds({{Lsn(2, 9), 9}});
  EXPECT_FALSE(tail.AddChunk({.previous = Lsn(2, 7), .first = Lsn(2, 8), .end = Lsn(2, 9)}).ok());
}

}  // namespace
}  // namespace hexad::volume
