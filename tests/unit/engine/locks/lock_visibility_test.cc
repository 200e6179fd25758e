// Locks are released before a commit is durable. The next holder must still see all that the previous one saw.
#include <gtest/gtest.h>

#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

using LockVisibilityTest = SimulatedEngineTest;

TEST_F(LockVisibilityTest, WriterSeesTheCommitOfAnExclusiveTreeLockHolder) {
  for (const TreeLockMode mode : {TreeLockMode::kWriteExclusive, TreeLockMode::kExclusive}) {
    for (const bool waits : {false, true}) {
      RunTest([&] {
        const auto holder = writer->Begin();
        const auto next = writer->Begin();
        holder->LockTree(tree, mode);
        holder->Put(tree, "key", "value");
        std::optional<BackgroundCall> call;
        if (waits) call.emplace([&] { next->LockTree(tree, TreeLockMode::kShared); });
        storage->SetDurabilityPaused(true);
        holder->Commit();
        EXPECT_TRUE(waits ? call->WaitForSqlState() == "00000" : next->TryLockTree(tree, TreeLockMode::kShared));
        next->ObserveExclusiveHolders(tree);
        EXPECT_EQ(GetValue(*next, tree, "key"), "value");
      });
    }
  }
}

TEST_F(LockVisibilityTest, NextHolderSeesWhatAHolderWithoutACommitHasSeen) {
  const std::function<void(Transaction&)> releases[] = {[](Transaction& holder) { holder.Commit(); },
                                                        [](Transaction& holder) { holder.Rollback(); },
                                                        [](Transaction& holder) { holder.RollbackToSavepoint(0); }};
  for (const auto& release : releases) {
    RunTest([&] {
      TreeId other_tree = 0;
      writer->Run([&](Transaction& transaction) { other_tree = transaction.CreateTree(); });
      Sleep(1s);
      storage->SetDurabilityPaused(true);
      const auto inserter = writer->Begin();
      inserter->Insert(tree, "key", "value");
      inserter->Commit();

      const auto holder = writer->Begin();
      holder->CreateSavepoint();
      LockValue(*holder, other_tree, "mutex");
      EXPECT_EQ(LockValue(*holder, tree, "key"), "value");
      release(*holder);

      const auto next = writer->Begin();
      LockValue(*next, other_tree, "mutex");
      EXPECT_EQ(GetValue(*next, tree, "key"), "value");
    });
  }
}

constexpr uint64_t kRowCount = 20;

// The rows share one leaf.
void InsertDurableRows(TestServer& server, TreeId tree) {
  const Lsn lsn = server.Run([&](Transaction& transaction) {
    for (uint64_t number = 0; number < kRowCount; ++number) transaction.Insert(tree, MakeKey(number), "old");
  });
  server.engine->WaitForBarrier({.lsn = lsn}, kNoDeadline);
}

// Erases row 0 and updates row 1.
Lsn ChangeLockedRows(TestServer& server, TreeId tree) {
  return server.Run([&](Transaction& transaction) {
    LockValue(transaction, tree, MakeKey(0));
    transaction.Erase(tree, MakeKey(0));
    LockValue(transaction, tree, MakeKey(1));
    transaction.Put(tree, MakeKey(1), "new");
  });
}

TEST_F(LockVisibilityTest, HolderObservesTheChangesOfItsRowAndNotThoseOfItsLeaf) {
  options.cache_bytes = size_t{64} << 20;
  RunTest([&] {
    InsertDurableRows(*writer, tree);
    storage->SetDurabilityPaused(true);
    const Lsn lsn = ChangeLockedRows(*writer, tree);
    for (uint64_t number = 0; number <= kRowCount; ++number) {
      const auto holder = writer->Begin();
      std::string value;
      if (number < kRowCount) {
        EXPECT_EQ(holder->LockAndGetIfPresent(tree, MakeKey(number), value), number > 0);
      } else {
        EXPECT_TRUE(holder->Insert(tree, MakeKey(number), "new"));
      }
      EXPECT_EQ(holder->TakeOutputBarrier().lsn >= lsn, number < 2) << "row " << number;
    }
  });
}

TEST_F(LockVisibilityTest, HolderObservesAChangeThatWasMadeWithoutARowLock) {
  for (const bool locks_tree : {false, true}) {
    RunTest([&] {
      InsertDurableRows(*writer, tree);
      storage->SetDurabilityPaused(true);
      const Lsn lsn = writer->Run([&](Transaction& transaction) {
        if (locks_tree) transaction.LockTree(tree, TreeLockMode::kWriteExclusive);
        transaction.Put(tree, MakeKey(1), "new");
      });
      const auto holder = writer->Begin();
      EXPECT_EQ(LockValue(*holder, tree, MakeKey(1)), "new");
      EXPECT_EQ(holder->TakeOutputBarrier().lsn, lsn);
    });
  }
}

TEST_F(LockVisibilityTest, RowsOfAnUndurableCommitAreSkippedAsLocked) {
  options.cache_bytes = size_t{64} << 20;
  RunTest([&] {
    InsertDurableRows(*writer, tree);
    storage->SetDurabilityPaused(true);
    const Lsn lsn = ChangeLockedRows(*writer, tree);
    const auto worker = writer->Begin();
    std::string value;
    EXPECT_EQ(CountEntries(*worker, tree), kRowCount);
    EXPECT_FALSE(worker->TryLockAndGetSameEntry(tree, MakeKey(0), value));
    EXPECT_FALSE(worker->TryLockAndGetSameEntry(tree, MakeKey(1), value));
    EXPECT_TRUE(worker->TryLockAndGetSameEntry(tree, MakeKey(2), value));
    EXPECT_LT(worker->TakeOutputBarrier().lsn, lsn);

    storage->MakeDurable();
    EXPECT_TRUE(worker->TryLockAndGetSameEntry(tree, MakeKey(1), value));
    EXPECT_EQ(value, "new");
  });
}

TEST_F(LockVisibilityTest, UnchangedRowIsNotSkippedBesideAnUndurableCommit) {
  RunTest([&] {
    InsertDurableRows(*writer, tree);
    storage->SetDurabilityPaused(true);
    // Without a row lock, so that every holder observes the leaf's last commit.
    const Lsn lsn = writer->Run([&](Transaction& transaction) { transaction.Put(tree, MakeKey(1), "new"); });
    const auto worker = writer->Begin();
    std::string value;
    EXPECT_EQ(CountEntries(*worker, tree), kRowCount);
    EXPECT_TRUE(worker->TryLockAndGetSameEntry(tree, MakeKey(2), value));
    EXPECT_EQ(worker->TakeOutputBarrier().lsn, lsn);
  });
}

}  // namespace
}  // namespace hexad::engine
