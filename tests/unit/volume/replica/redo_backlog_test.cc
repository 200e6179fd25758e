#include "volume/replica/redo_backlog.h"

#include <gtest/gtest.h>

#include "runtime/fiber.h"
#include "simulation/simulator.h"

namespace hexad::volume {
namespace {

constexpr size_t kMiB = size_t{1} << 20;
constexpr Lsn kStart(2, 0);

// Each batch has one record and 1 MiB. Ten fit, with their overhead, beside twice the largest transaction.
class RedoBacklogTest : public testing::Test {
 protected:
  void RunTest(const std::function<void()>& body) {
    simulation::RunSimulated([&](Environment&) {
      backlog_.ContinueAt(kStart);
      Spawn([this] { backlog_.RunTrimming(); });
      body();
    });
  }

  void AddTransactions(size_t transaction_count, size_t batch_count = 1) {
    for (size_t index = 1; index <= transaction_count * batch_count; ++index) {
      end_ = end_ + 1;
      const bool is_last = index % batch_count == 0;
      backlog_.AddBatch(std::make_shared<Batch>(Batch{.end = end_, .ends_transaction = is_last, .record_bytes = kMiB}));
      if (is_last) durable_lsn_.Raise(end_);
    }
  }

  [[nodiscard]] size_t CountRetainedBatches() const {
    uint64_t counter = 0;
    while (!backlog_.HasRedoAfter(kStart + counter)) ++counter;
    return end_.GetCounter() - counter;
  }

  LsnWatermark durable_lsn_;
  SegmentPositions positions_;
  TailIndex tail_index_{positions_};
  RedoBacklog backlog_{durable_lsn_, tail_index_, 10 * kMiB + kMiB / 2, 200ms};
  Lsn end_ = kStart;
};

TEST_F(RedoBacklogTest, RetainsItsSizeAndTwiceTheLargestTransaction) {
  RunTest([&] {
    AddTransactions(30);
    EXPECT_EQ(CountRetainedBatches(), 12);
    AddTransactions(2, 100);
    EXPECT_EQ(CountRetainedBatches(), 210);
    AddTransactions(3, 100);
    EXPECT_EQ(CountRetainedBatches(), 210);
    AddTransactions(210);
    Sleep(2s);
    EXPECT_EQ(CountRetainedBatches(), 12);
  });
}

TEST_F(RedoBacklogTest, RetainsRedoThatNoArchiverHasUpToALimit) {
  RunTest([&] {
    AddTransactions(5);
    for (const Lsn lsn : {kStart + 5, kStart + 1, kStart + 1000}) backlog_.RaiseArchiverLsn(lsn);
    AddTransactions(90);
    EXPECT_EQ(CountRetainedBatches(), 90);
    backlog_.RaiseArchiverLsn(kStart + 55);
    Sleep(2s);
    EXPECT_EQ(CountRetainedBatches(), 40);
    AddTransactions(60);
    Sleep(2s);
    EXPECT_EQ(CountRetainedBatches(), 12);
  });
}

TEST_F(RedoBacklogTest, ReleasesExpiredRedoWhileIdle) {
  RunTest([&] {
    AddTransactions(1, 100);
    Sleep(kMaxBacklogAge - 1s);
    EXPECT_EQ(CountRetainedBatches(), 100);
    Sleep(3s);
    EXPECT_EQ(CountRetainedBatches(), 0);
  });
}

TEST_F(RedoBacklogTest, RetainsOnlyUndurableRedoUntilAReplicaNeedsIt) {
  RunTest([&] {
    backlog_.SetIsNeeded(false);
    AddTransactions(3, 2);
    EXPECT_EQ(CountRetainedBatches(), 2);
    backlog_.SetIsNeeded(true);
    AddTransactions(3, 2);
    EXPECT_EQ(CountRetainedBatches(), 8);
  });
}

TEST_F(RedoBacklogTest, ContinuesAcrossACutButNotFromAVoidPosition) {
  RunTest([&] {
    AddTransactions(3);
    backlog_.AddCut(Lsn(4, 0));
    backlog_.ContinueAt(Lsn(4, 0));
    EXPECT_TRUE(backlog_.HasRedoAfter(kStart + 1));
    EXPECT_TRUE(backlog_.HasRedoAfter(kStart + 3));
    EXPECT_FALSE(backlog_.HasRedoAfter(kStart + 4));
    EXPECT_FALSE(backlog_.HasRedoAfter(Lsn()));

    backlog_.ContinueAt(Lsn(4, 1));
    EXPECT_FALSE(backlog_.HasRedoAfter(Lsn(4, 0)));
    EXPECT_TRUE(backlog_.HasRedoAfter(Lsn(4, 1)));
  });
}

}  // namespace
}  // namespace hexad::volume
