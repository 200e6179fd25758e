// Commits and page reads end: their work is proportional to their size, and their waits have a timeout and can be
// interrupted.

#include <map>

#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

// The cache has about 480 frames, so a commit may change about 360 pages.
constexpr uint64_t kRowsPerLeaf = 8;
const std::string kRow(990, 'r');

class CommitWaitsTest : public SimulatedEngineTest {
 protected:
  // The keys are the even numbers.
  void LoadLeaves(TreeId target, uint64_t leaf_count) {
    for (uint64_t begin = 0; begin < leaf_count * kRowsPerLeaf; begin += 200) {
      writer->Run([&](Transaction& transaction) {
        for (uint64_t row = begin; row < begin + 200; ++row) transaction.Put(target, MakeKey(2 * row), kRow);
      });
    }
  }
  static std::string MakeLeafKey(uint64_t leaf_index, uint64_t offset = 0) {
    return MakeKey(2 * kRowsPerLeaf * leaf_index + offset);
  }
  // Returns a transaction that has written to `leaf_count` leaves of `tree`.
  std::unique_ptr<Transaction> WriteLeaves(uint64_t first_leaf_index, uint64_t leaf_count) {
    auto transaction = writer->Begin();
    for (uint64_t index = 0; index < leaf_count; ++index) {
      transaction->Put(tree, MakeLeafKey(first_leaf_index + index), "changed");
    }
    return transaction;
  }
  uint64_t CountRestarts() { return simulator.GetProbeCount("engine.commit_restarted"); }
  size_t CountReads() { return storage->GetStatistics().page_read_count; }

  // Runs `body` with two large commits, of which one holds the turn while its read stalls for ten minutes.
  void RunWithStalledLargeCommit(const std::function<void(Transaction&, BackgroundCall&)>& body) {
    RunTest([&] {
      LoadLeaves(tree, 2000);
      bool has_stalled = false;
      storage->SetReadHook([&](PageId) {
        const bool stalls = simulator.GetProbeCount("engine.large_commit") > 0 && !std::exchange(has_stalled, true);
        Sleep(stalls ? Duration(10min) : 1ms);
        return absl::OkStatus();
      });
      const auto holder = WriteLeaves(0, 340);
      const auto competitor = WriteLeaves(400, 250);
      BackgroundCall holder_commit([&] { holder->Commit(); });
      BackgroundCall competitor_commit([&] { competitor->Commit(); });
      Sleep(1s);
      ASSERT_TRUE(has_stalled);
      const auto waiter = WriteLeaves(800, 300);
      BackgroundCall waiter_commit([&] { waiter->Commit(); });
      Sleep(1s);
      ASSERT_FALSE(waiter_commit.IsFinished());
      body(*waiter, waiter_commit);
      waiter_commit.WaitForSqlState();
      EXPECT_EQ(holder_commit.WaitForSqlState(), "00000");
      EXPECT_EQ(competitor_commit.WaitForSqlState(), "00000");
      EXPECT_EQ(GetValue(*writer->Begin(), tree, MakeLeafKey(800)), kRow);
      EXPECT_EQ(GetSqlState([&] { WriteLeaves(800, 300)->Commit(); }), "00000");
    });
  }
};

TEST_F(CommitWaitsTest, ReusesPagesThatHavePartialFramesWithoutReadingThem) {
  RunTest([&] {
    constexpr uint64_t kLeafCount = 250;
    const TreeId dropped_tree = writer->CreateTree();
    LoadLeaves(dropped_tree, kLeafCount);
    LoadLeaves(tree, 1000);
    const auto old_reader = writer->Begin(Isolation::kRepeatableRead);
    for (uint64_t index = 0; index < kLeafCount; ++index) GetValue(*writer->Begin(), dropped_tree, MakeLeafKey(index));
    writer->Run([&](Transaction& transaction) { transaction.DropBoundedTree(dropped_tree, 1000); });
    Sleep(1s);

    const uint64_t restart_count = CountRestarts();
    const std::string value(230 * kPageBytes, 'v');
    EXPECT_EQ(GetSqlState([&] { writer->Run([&](Transaction& transaction) { transaction.Put(tree, "key", value); }); }),
              "00000");
    EXPECT_LE(CountRestarts() - restart_count, 4);
    EXPECT_TRUE(GetValue(*writer->Begin(), tree, "key") == value);
    EXPECT_EQ(CountEntries(*old_reader, dropped_tree), kLeafCount * kRowsPerLeaf);
    EXPECT_FALSE(writer->VerifyContents().empty());
  });
}

TEST_F(CommitWaitsTest, LoadsAllPartialLeavesThatItSplitsAtOnce) {
  RunTest([&] {
    LoadLeaves(tree, 1000);
    const std::string larger_row(3500, 'l');
    const uint64_t restart_count = CountRestarts();
    writer->Run([&](Transaction& transaction) {
      for (uint64_t index = 0; index < 100; ++index) {
        GetValue(transaction, tree, MakeLeafKey(index));
        transaction.Put(tree, MakeLeafKey(index), larger_row);
      }
    });
    EXPECT_GE(simulator.GetProbeCount("engine.commit_needs_whole_page"), 50);
    EXPECT_LE(CountRestarts() - restart_count, 4);
    EXPECT_EQ(GetValue(*writer->Begin(), tree, MakeLeafKey(99)), larger_row);
    EXPECT_FALSE(writer->VerifyContents().empty());
  });
}

TEST_F(CommitWaitsTest, PinsItsLeavesOnceOtherReadsHaveEvictedThem) {
  RunTest([&] {
    constexpr uint64_t kLeafCount = 100;
    LoadLeaves(tree, 2000);
    storage->SetReadHook([](PageId) {
      Sleep(5ms);
      return absl::OkStatus();
    });
    const auto transaction = writer->Begin();
    for (uint64_t row = 0; row < kLeafCount * kRowsPerLeaf; ++row) transaction->Put(tree, MakeKey(2 * row), "changed");
    std::atomic<bool> has_committed = false;
    std::deque<BackgroundCall> readers;
    for (uint64_t first_index = 0; first_index < 100; ++first_index) {
      readers.emplace_back([&, first_index] {
        for (uint64_t index = first_index; !has_committed; index += 100) {
          GetValue(*writer->Begin(), tree, MakeLeafKey(2 * kLeafCount + index % 1800));
          Sleep(1ms);
        }
      });
    }
    Sleep(100ms);
    const uint64_t restart_count = CountRestarts();
    EXPECT_EQ(GetSqlState([&] { transaction->Commit(); }), "00000");
    has_committed = true;
    for (BackgroundCall& reader : readers) EXPECT_EQ(reader.WaitForSqlState(), "00000");
    EXPECT_LE(CountRestarts() - restart_count, 2);
  });
}

TEST_F(CommitWaitsTest, LoadsLeavesConcurrentlyThatEachHaveManyWrites) {
  RunTest([&] {
    constexpr uint64_t kRowCount = 6000;
    const TreeId dense_tree = writer->CreateTree();
    writer->Run(
        [&](Transaction& transaction) { PutRange(transaction, dense_tree, 0, kRowCount, std::string(100, 'a')); });
    LoadLeaves(tree, 2000);
    size_t read_count = 0;
    size_t max_read_count = 0;
    const auto transaction = writer->Begin();
    PutRange(*transaction, dense_tree, 0, kRowCount, std::string(100, 'b'));
    storage->SetReadHook([&](PageId) {
      max_read_count = std::max(max_read_count, ++read_count);
      Sleep(5ms);
      --read_count;
      return absl::OkStatus();
    });
    EXPECT_EQ(GetSqlState([&] { transaction->Commit(); }), "00000");
    storage->SetReadHook([](PageId) { return absl::OkStatus(); });
    EXPECT_GE(max_read_count, 6);
  });
}

// See journal/bugs/small_commits_queue_to_pin_pages.md.
TEST_F(CommitWaitsTest, SmallCommitsPinTheirLeavesConcurrently) {
  options.cache_bytes = size_t{8} << 20;
  RunTest([&] {
    constexpr uint64_t kCommitCount = 40;
    constexpr uint64_t kLeavesPerCommit = 3;
    constexpr uint64_t kWrittenLeafCount = kCommitCount * kLeavesPerCommit;
    constexpr uint64_t kReadLeafCount = 2500;
    LoadLeaves(tree, kWrittenLeafCount + kReadLeafCount);
    // The written leaves take longer to read than the readers take to replace the cache.
    std::map<PageId, Duration> read_latencies;
    storage->SetReadHook([&](PageId page_id) {
      read_latencies.emplace(page_id, 50ms * (1 + read_latencies.size() % 3));
      return absl::OkStatus();
    });
    for (uint64_t index = 0; index < kWrittenLeafCount; ++index) GetValue(*writer->Begin(), tree, MakeLeafKey(index));
    storage->SetReadHook([read_latencies](PageId page_id) {
      Sleep(read_latencies.contains(page_id) ? read_latencies.at(page_id) : 1ms);
      return absl::OkStatus();
    });
    std::vector<std::unique_ptr<Transaction>> transactions;
    for (uint64_t index = 0; index < kCommitCount; ++index) {
      transactions.push_back(writer->Begin());
      // Several keys of one commit load their leaf whole. A single cell would stay in a partial frame.
      for (uint64_t row = 0; row < 3 * kLeavesPerCommit; ++row) {
        transactions.back()->Put(tree, MakeLeafKey(index * kLeavesPerCommit + row / 3, 2 * (row % 3)), "changed");
      }
    }
    // The new pages of this value exceed the commit's claim, so it must change to the exclusive mutex.
    const std::string large_value(100 * kPageBytes, 'v');
    transactions.front()->Put(tree, MakeLeafKey(0), large_value);
    std::atomic<bool> have_committed = false;
    uint64_t read_count = 0;
    std::deque<BackgroundCall> readers;
    for (int index = 0; index < 48; ++index) {
      readers.emplace_back([&] {
        while (!have_committed) {
          // Only a whole page displaces another, so the second key is needed.
          const uint64_t leaf_index = kWrittenLeafCount + read_count++ % kReadLeafCount;
          for (const uint64_t offset : {0, 2}) GetValue(*writer->Begin(), tree, MakeLeafKey(leaf_index, offset));
          Sleep(1ms);
        }
      });
    }
    Sleep(200ms);
    const TimePoint start_time = GetTime();
    std::deque<BackgroundCall> commits;
    for (const auto& transaction : transactions) commits.emplace_back([&] { transaction->Commit(); });
    for (BackgroundCall& commit : commits) EXPECT_EQ(commit.WaitForSqlState(), "00000");
    // In virtual time. One at a time, they took 18 s.
    EXPECT_LT(GetTime() - start_time, 10s);
    have_committed = true;
    for (BackgroundCall& reader : readers) EXPECT_EQ(reader.WaitForSqlState(), "00000");

    EXPECT_GE(simulator.GetProbeCount("engine.small_commit_pins_pages"), kCommitCount / 2);
    EXPECT_EQ(simulator.GetProbeCount("engine.commit_pins_pages"), 1);
    EXPECT_TRUE(GetValue(*writer->Begin(), tree, MakeLeafKey(0)) == large_value);
    for (uint64_t index = 0; index < kWrittenLeafCount; ++index) {
      EXPECT_EQ(GetValue(*writer->Begin(), tree, MakeLeafKey(index, 4)), "changed");
    }
    EXPECT_FALSE(writer->VerifyContents().empty());
  });
}

TEST_F(CommitWaitsTest, RefusesAnOversizedCommitAfterReadingAtMostOneCacheOfLeaves) {
  RunTest([&] {
    LoadLeaves(tree, 2000);
    const auto transaction = WriteLeaves(0, 2000);
    const size_t read_count = CountReads();
    EXPECT_EQ(GetSqlState([&] { transaction->Commit(); }), "54000");
    EXPECT_LE(CountReads() - read_count, options.cache_bytes / kPageBytes);
  });
}

TEST_F(CommitWaitsTest, AWaitForAnotherLargeCommitTimesOut) {
  RunWithStalledLargeCommit([&](Transaction&, BackgroundCall& commit) {
    Sleep(options.commit_timeout);
    EXPECT_TRUE(commit.IsFinished());
    EXPECT_EQ(commit.WaitForSqlState(), "53200");
  });
}

TEST_F(CommitWaitsTest, AWaitForAnotherLargeCommitCanBeInterrupted) {
  RunWithStalledLargeCommit([&](Transaction& transaction, BackgroundCall& commit) {
    transaction.Interrupt();
    Sleep(1s);
    EXPECT_TRUE(commit.IsFinished());
    EXPECT_EQ(commit.WaitForSqlState(), "57014");
  });
}

TEST_F(CommitWaitsTest, APageReadCanBeInterrupted) {
  RunTest([&] {
    LoadLeaves(tree, 1000);
    storage->SetReadsPaused(true);
    const auto committer = WriteLeaves(0, 10);
    const auto owner = writer->Begin();
    const auto waiter = writer->Begin();
    const auto uninterrupted_reader = writer->Begin();
    const auto read_row = [&](Transaction& transaction) {
      EXPECT_EQ(GetValue(transaction, tree, MakeLeafKey(20)), kRow);
    };
    BackgroundCall calls[] = {BackgroundCall([&] { committer->Commit(); }), BackgroundCall([&] { read_row(*owner); }),
                              BackgroundCall([&] { read_row(*waiter); })};
    Sleep(10s);
    BackgroundCall uninterrupted_call([&] { read_row(*uninterrupted_reader); });
    for (Transaction* const transaction : {committer.get(), owner.get(), waiter.get()}) transaction->Interrupt();
    Sleep(1s);
    for (const BackgroundCall& call : calls) EXPECT_TRUE(call.IsFinished());
    storage->SetReadsPaused(false);
    for (BackgroundCall& call : calls) EXPECT_EQ(call.WaitForSqlState(), "57014");
    EXPECT_EQ(uninterrupted_call.WaitForSqlState(), "00000");
  });
}

TEST_F(CommitWaitsTest, AStatementsOwnCommitsEndAtAnInterruptionOrItsDeadline) {
  const std::function<void(Transaction&)> statements[] = {
      [](Transaction& transaction) { transaction.CreateTree(); },
      [](Transaction& transaction) {
        while (true) transaction.GenerateUniqueId();
      },
      [&](Transaction& transaction) { PutRange(transaction, tree, 0, 1500, kRow); },
  };
  options.bulk_batch_bytes = size_t{64} << 10;
  RunTest([&] {
    storage->SetAdmissionPaused(true);
    for (const auto& run_statement : statements) {
      SCOPED_TRACE(&run_statement - statements);
      const auto interrupted_session = writer->Begin();
      const auto limited_session = writer->Begin();
      limited_session->BeginStatement(Isolation::kReadCommitted, GetTime() + 1s, {});
      BackgroundCall interrupted_call([&] { run_statement(*interrupted_session); });
      BackgroundCall limited_call([&] { run_statement(*limited_session); });
      Sleep(2s);
      EXPECT_TRUE(limited_call.IsFinished());
      interrupted_session->Interrupt();
      Sleep(1s);
      EXPECT_TRUE(interrupted_call.IsFinished());
      EXPECT_EQ(interrupted_call.WaitForSqlState(), "57014");
      EXPECT_EQ(limited_call.WaitForSqlState(), "57014");
    }
  });
}

TEST_F(CommitWaitsTest, ACancelledReadDoesNotRestartThePageReadTimeout) {
  RunTest([&] {
    LoadLeaves(tree, 1000);
    const auto owner = writer->Begin();
    owner->BeginStatement(Isolation::kReadCommitted, GetTime() + options.page_read_timeout, {});
    storage->SetReadsPaused(true);
    BackgroundCall cancelled_read([&] { CountEntries(*owner, tree); });
    Sleep(10s);
    BackgroundCall read([&] { GetValue(*writer->Begin(), tree, MakeLeafKey(0)); });
    Sleep(options.page_read_timeout + 5s);
    EXPECT_TRUE(read.IsFinished());
    EXPECT_EQ(cancelled_read.WaitForSqlState(), "57014");
    EXPECT_EQ(read.WaitForSqlState(), "58030");
  });
}

TEST_F(CommitWaitsTest, ACancelledReadWithoutWaitersDoesNotShortenALaterRead) {
  RunTest([&] {
    LoadLeaves(tree, 1000);
    storage->SetReadsPaused(true);
    const auto owner = writer->Begin();
    owner->BeginStatement(Isolation::kReadCommitted, GetTime() + options.page_read_timeout - 1s, {});
    EXPECT_EQ(GetSqlState([&] { GetValue(*owner, tree, MakeLeafKey(0)); }), "57014");
    BackgroundCall read([&] { GetValue(*writer->Begin(), tree, MakeLeafKey(0)); });
    Sleep(options.page_read_timeout - 1s);
    storage->SetReadsPaused(false);
    EXPECT_EQ(read.WaitForSqlState(), "00000");
  });
}

TEST_F(CommitWaitsTest, AllWhoWaitForOnePageShareItsTimeout) {
  RunTest([&] {
    LoadLeaves(tree, 1000);
    // The leaf is absent, or cached for another key.
    for (const bool is_leaf_partial : {false, true}) {
      SCOPED_TRACE(is_leaf_partial);
      const uint64_t leaf_index = is_leaf_partial ? 10 : 0;
      if (is_leaf_partial) GetValue(*writer->Begin(), tree, MakeLeafKey(leaf_index, 2));
      storage->SetReadsPaused(true);
      std::deque<BackgroundCall> reads;
      for (int index = 0; index < 4; ++index)
        reads.emplace_back([&] { GetValue(*writer->Begin(), tree, MakeLeafKey(leaf_index)); });
      Sleep(options.page_read_timeout + 10s);
      for (const BackgroundCall& read : reads) EXPECT_TRUE(read.IsFinished());
      storage->SetReadsPaused(false);
      for (BackgroundCall& read : reads) EXPECT_EQ(read.WaitForSqlState(), "58030");
    }
  });
}

}  // namespace
}  // namespace hexad::engine
