#include <gmock/gmock.h>

#include <list>

#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

using LockTest = SimulatedEngineTest;

TEST_F(LockTest, WaitersFollowALongHolderInOrderAndSeeItsWrites) {
  RunTest([&] {
    const auto holder = writer->Begin();
    holder->Insert(tree, "key", "");
    std::list<BackgroundCall> calls;
    for (const char* suffix : {"a", "b", "c", "d", "e", "f"}) {
      calls.emplace_back([&, suffix] {
        writer->Run([&](Transaction& transaction) {
          transaction.Put(tree, "key", *LockValue(transaction, tree, "key") + suffix);
          Sleep(1ms);
        });
      });
    }
    // Locks are released before the commit is durable.
    storage->SetDurabilityPaused(true);
    holder->Commit();
    for (BackgroundCall& call : calls) EXPECT_EQ(call.WaitForSqlState(), "00000");
    EXPECT_EQ(LockValue(*writer->Begin(), tree, "key"), "abcdef");
  });
}

TEST_F(LockTest, AWaiterIsNotStarvedByShortHolders) {
  RunTest([&] {
    const auto holder = writer->Begin();
    LockValue(*holder, tree, "key");
    BackgroundCall waiter([&] { LockValue(*writer->Begin(), tree, "key"); });
    // Each round releases the lock and takes it again before the waiter can run.
    for (int round = 0; round < 20 && !waiter.IsFinished(); ++round) {
      holder->Rollback();
      holder->Begin();
      LockValue(*holder, tree, "key");
      Sleep(50us);
    }
    EXPECT_TRUE(waiter.IsFinished());
    holder->Rollback();
    waiter.WaitForSqlState();
  });
}

TEST_F(LockTest, AWaiterThatBlocksOthersGoesFirst) {
  RunTest([&] {
    const auto holder = writer->Begin();
    const auto early = writer->Begin();
    const auto blocking = writer->Begin();
    LockValue(*holder, tree, "key");
    LockValue(*blocking, tree, "other");
    BackgroundCall early_call([&] { LockValue(*early, tree, "key"); });
    BackgroundCall blocking_call([&] { LockValue(*blocking, tree, "key"); });
    BackgroundCall blocked_call([&] { LockValue(*writer->Begin(), tree, "other"); });
    holder->Rollback();
    EXPECT_EQ(blocking_call.WaitForSqlState(), "00000");
    EXPECT_FALSE(early_call.IsFinished());
    blocking->Rollback();
    EXPECT_EQ(early_call.WaitForSqlState(), "00000");
    EXPECT_EQ(blocked_call.WaitForSqlState(), "00000");
  });
}

class LockReservationTest : public SimulatedEngineTest {
 protected:
  // Returns a transaction that has announced the rows "first" and "second", of which `holder` has locked the second.
  std::unique_ptr<Transaction> AnnounceBehindHolder() {
    writer->Run([&](Transaction& transaction) {
      for (const char* key : {"first", "second"}) transaction.Insert(tree, key, "");
    });
    holder = writer->Begin();
    LockValue(*holder, tree, "second");
    auto transaction = writer->Begin();
    for (const char* key : {"first", "second"}) transaction->PrefetchForUpdate(tree, key);
    return transaction;
  }

  bool IsLocked(const char* key) {
    const auto transaction = writer->Begin();
    transaction->BeginStatement(Isolation::kReadCommitted, kNoDeadline, 1ms);
    return GetSqlState([&] { LockValue(*transaction, tree, key); }) == "55P03";
  }

  std::unique_ptr<Transaction> holder;
};

TEST_F(LockReservationTest, WaitsWithNoLockHeldAndKeepsNoUnusedLock) {
  RunTest([&] {
    const auto transaction = AnnounceBehindHolder();
    BackgroundCall call([&] { LockValue(*transaction, tree, "first"); });
    Sleep(20ms);
    EXPECT_FALSE(IsLocked("first"));
    holder.reset();
    EXPECT_EQ(call.WaitForSqlState(), "00000");
    EXPECT_TRUE(IsLocked("first"));
    EXPECT_FALSE(IsLocked("second"));
  });
}

TEST_F(LockReservationTest, KeepsAReservedLockOnceItIsUsed) {
  RunTest([&] {
    const auto transaction = AnnounceBehindHolder();
    BackgroundCall call([&] {
      LockValue(*transaction, tree, "first");
      EXPECT_EQ(LockValue(*transaction, tree, "second"), "changed");
    });
    Sleep(20ms);
    holder->Put(tree, "second", "changed");
    std::exchange(holder, nullptr)->Commit();
    EXPECT_EQ(call.WaitForSqlState(), "00000");
    EXPECT_TRUE(IsLocked("second"));
    transaction->Rollback();
    EXPECT_FALSE(IsLocked("second"));
  });
}

TEST_F(LockReservationTest, WaitForAnUnusedKeyIsNoDeadlock) {
  RunTest([&] {
    const auto transaction = AnnounceBehindHolder();
    transaction->LockTree(tree, TreeLockMode::kShared);
    BackgroundCall exclusive_call([&] { holder->LockTree(tree, TreeLockMode::kExclusive); });
    EXPECT_EQ(GetSqlState([&] { LockValue(*transaction, tree, "first"); }), "00000");
    transaction->Rollback();
    EXPECT_EQ(exclusive_call.WaitForSqlState(), "00000");
    holder.reset();
  });
}

TEST_F(LockReservationTest, WaitForAnUnusedKeyIsBounded) {
  RunTest([&] {
    const auto transaction = AnnounceBehindHolder();
    EXPECT_EQ(LockValue(*transaction, tree, "first"), "");
    holder.reset();
  });
}

TEST_F(LockTest, WaitEndsOnLockTimeoutDeadlineOrInterruption) {
  RunTest([&] {
    const auto holder = writer->Begin();
    LockValue(*holder, tree, "key");
    const auto waiter = writer->Begin();
    const auto lock_row = [&] { LockValue(*waiter, tree, "key"); };
    waiter->BeginStatement(Isolation::kReadCommitted, kNoDeadline, 50ms);
    EXPECT_EQ(GetSqlState(lock_row), "55P03");
    waiter->BeginStatement(Isolation::kReadCommitted, GetTime() + 50ms, {});
    EXPECT_EQ(GetSqlState(lock_row), "57014");

    waiter->BeginStatement(Isolation::kReadCommitted, kNoDeadline, {});
    BackgroundCall call(lock_row);
    Sleep(1s);
    EXPECT_THAT(writer->engine->ListLockWaits(),
                testing::ElementsAre(testing::FieldsAre(writer->last_session, writer->last_session - 1)));
    waiter->Interrupt();
    EXPECT_EQ(call.WaitForSqlState(), "57014");
    EXPECT_THAT(writer->engine->ListLockWaits(), testing::IsEmpty());
  });
}

TEST_F(LockTest, NoWaitRequestWaitsForARowThatIsProvisionallyLockedBeforeItsIndexEntry) {
  RunTest([&] {
    const auto examiner = writer->Begin();
    const auto requester = writer->Begin();
    examiner->SetLocksProvisional(true);
    LockValue(*examiner, tree, "row");
    LockValue(*examiner, tree, "entry");
    requester->BeginStatement(Isolation::kReadCommitted, kNoDeadline, kNoWaitLockTimeout);
    BackgroundCall call([&] { LockValue(*requester, tree, "row"); });
    Sleep(100ms);
    examiner->Rollback();
    EXPECT_EQ(call.WaitForSqlState(), "00000");
  });
}

TEST_F(LockTest, DeadlockOfRowAndTreeLocksHasOneVictim) {
  RunTest([&] {
    const auto first = writer->Begin();
    const auto second = writer->Begin();
    const auto third = writer->Begin();
    LockValue(*first, tree, "first");
    LockValue(*second, tree, "second");
    third->LockTree(tree, TreeLockMode::kShared);
    BackgroundCall first_call([&] { LockValue(*first, tree, "second"); });
    BackgroundCall second_call([&] { second->LockTree(tree, TreeLockMode::kExclusive); });
    Sleep(1s);
    EXPECT_EQ(GetSqlState([&] { LockValue(*third, tree, "first"); }), "40P01");
    third->Rollback();
    EXPECT_EQ(second_call.WaitForSqlState(), "00000");
    second->Rollback();
    EXPECT_EQ(first_call.WaitForSqlState(), "00000");
  });
}

TEST_F(LockTest, WriteExclusiveLockAdmitsOnlyReaders) {
  RunTest([&] {
    const auto reader = writer->Begin();
    const auto builder = writer->Begin();
    const auto late = writer->Begin();
    reader->LockTree(tree, TreeLockMode::kRead);
    builder->LockTree(tree, TreeLockMode::kWriteExclusive);
    BackgroundCall late_call([&] { late->LockTree(tree, TreeLockMode::kShared); });
    writer->Begin()->LockTree(tree, TreeLockMode::kRead);

    // The upgrade waits for the reader, and not for the writer that is waiting for its owner.
    const size_t savepoint = builder->CreateSavepoint();
    BackgroundCall upgrade([&] { builder->LockTree(tree, TreeLockMode::kExclusive); });
    Sleep(1s);
    EXPECT_FALSE(upgrade.IsFinished());
    reader->Rollback();
    EXPECT_EQ(upgrade.WaitForSqlState(), "00000");

    BackgroundCall read_call([&] { reader->LockTree(tree, TreeLockMode::kRead); });
    EXPECT_FALSE(read_call.IsFinished());
    builder->RollbackToSavepoint(savepoint);
    EXPECT_EQ(read_call.WaitForSqlState(), "00000");
    EXPECT_FALSE(late_call.IsFinished());
    builder->Rollback();
    EXPECT_EQ(late_call.WaitForSqlState(), "00000");
  });
}

TEST_F(LockTest, TreeLocksAreGrantedInOrderExceptForUpgrades) {
  RunTest([&] {
    const auto first = writer->Begin();
    const auto exclusive = writer->Begin();
    const auto late = writer->Begin();
    first->LockTree(tree, TreeLockMode::kShared);
    BackgroundCall exclusive_call([&] { exclusive->LockTree(tree, TreeLockMode::kExclusive); });
    BackgroundCall late_call([&] { late->LockTree(tree, TreeLockMode::kShared); });
    writer->Begin()->LockTree(kCatalogTree, TreeLockMode::kShared);
    first->LockTree(tree, TreeLockMode::kExclusive);
    Sleep(1s);
    EXPECT_FALSE(exclusive_call.IsFinished());

    first->Rollback();
    EXPECT_EQ(exclusive_call.WaitForSqlState(), "00000");
    EXPECT_FALSE(late_call.IsFinished());
    exclusive->Rollback();
    EXPECT_EQ(late_call.WaitForSqlState(), "00000");
  });
}

TEST_F(LockTest, RollbackToSavepointReleasesOnlyLaterLocks) {
  RunTest([&] {
    const auto holder = writer->Begin();
    // More locks than the shards hold inline.
    for (uint64_t number = 0; number < 1000; ++number) LockValue(*holder, tree, MakeKey(number));
    const size_t savepoint = holder->CreateSavepoint();
    for (uint64_t number = 0; number < 2000; ++number) LockValue(*holder, tree, MakeKey(number));
    holder->RollbackToSavepoint(savepoint);

    const auto other = writer->Begin();
    other->BeginStatement(Isolation::kReadCommitted, kNoDeadline, 1ms);
    for (uint64_t number = 0; number < 2000; ++number) {
      ASSERT_EQ(GetSqlState([&] { LockValue(*other, tree, MakeKey(number)); }), number < 1000 ? "55P03" : "00000");
    }
  });
}

}  // namespace
}  // namespace hexad::engine
