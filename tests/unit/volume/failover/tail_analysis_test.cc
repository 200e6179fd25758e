#include "volume/failover/tail_analysis.h"

#include <gtest/gtest.h>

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
  RedoBuffer buffer(environment.GetClock(), kOpenedLsn, {}, 200);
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
      log.batches.push_back(buffer.SealBatch());
    } while (buffer.HasUnsealedRecords());
  }
  return log;
}

TEST(TailAnalysisTest, CutsAtTheLastWholeTransactionBeforeTheFirstMissingChunk) {
  simulation::RunSimulated([](Environment& environment) {
    std::mt19937_64 random(1);
    for (int iteration = 0; iteration < 2000; ++iteration) {
      const SealedLog log = SealRandomLog(environment, random);
      // Each segment's chain survives up to a random point.
      std::vector<Chunk> surviving_chunks;
      std::vector<Lsn> scls(kSegmentCount);
      std::set<SegmentId> broken_segments;
      Lsn expected_cut = kOpenedLsn;
      std::vector<Lsn> expected_segment_lsns = scls;
      for (const BatchPointer& batch : log.batches) {
        ASSERT_EQ(batch->ends_transaction, log.transaction_ends.contains(batch->end));
        for (const Batch::ChunkRange& location : batch->chunks) {
          if (random() % 40 == 0) broken_segments.insert(location.segment);
          if (broken_segments.contains(location.segment)) continue;
          std::string_view encoded = batch->GetChunk(location);
          surviving_chunks.push_back(*ConsumeChunk(encoded));
          scls[location.segment] = batch->end;
        }
        if (broken_segments.empty() && batch->ends_transaction) {
          expected_cut = batch->end;
          expected_segment_lsns = scls;
        }
      }
      TailAnalysis tail(kOpenedLsn, scls);
      for (const Chunk& chunk : surviving_chunks) ASSERT_TRUE(tail.AddChunk(chunk).ok());
      ASSERT_EQ(tail.FindCut(), expected_cut);
      ASSERT_EQ(tail.GetSegmentLsns(expected_cut), expected_segment_lsns);
    }
  });
}

TEST(TailAnalysisTest, RejectsATailWhoseStartWasCollected) {
  TailAnalysis tail(Lsn(2, 5), {Lsn(2, 9)});
  EXPECT_FALSE(tail.AddChunk({.previous = Lsn(2, 7), .first = Lsn(2, 8), .end = Lsn(2, 9)}).ok());
}

}  // namespace
}  // namespace hexad::volume
