// Isolation, output barriers, limits and failed commits.
#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

using TransactionTest = SimulatedEngineTest;

const std::string kRow(100, 'r');

TEST_F(TransactionTest, PutNewIsVisibleToLookupsAndUndoneBySavepoints) {
  RunTest([&] {
    constexpr int kKeyCount = 1000;
    const auto session = writer->Begin();
    session->Put(tree, "first", "1");
    const size_t savepoint = session->CreateSavepoint();
    for (int index = 0; index < kKeyCount; ++index) {
      session->PutNew(tree, std::to_string(index), kRow);
      // The second half of the keys is never hashed.
      if (index == kKeyCount / 2) {
        EXPECT_FALSE(session->Insert(tree, "7", "duplicate"));
      }
    }
    session->RollbackToSavepoint(savepoint);
    for (int index = 0; index < kKeyCount; ++index) {
      EXPECT_EQ(GetValue(*session, tree, std::to_string(index)), std::nullopt);
    }
    session->PutNew(tree, "second", "2");
    EXPECT_EQ(GetValue(*session, tree, "second"), "2");
    session->PutNew(tree, "third", "3");
    session->Put(tree, "third", "4");
    session->Commit();

    session->Begin();
    EXPECT_EQ(GetValue(*session, tree, "first"), "1");
    EXPECT_EQ(GetValue(*session, tree, "third"), "4");
    EXPECT_EQ(GetValue(*session, tree, "7"), std::nullopt);
  });
}

TEST_F(TransactionTest, PlainReadsSeeOnlyDurableAndOwnCommits) {
  RunTest([&] {
    storage->SetDurabilityPaused(true);
    const auto session = writer->Begin();
    session->Put(tree, "key", "value");
    const Lsn lsn = session->Commit();

    const auto other = writer->Begin();
    EXPECT_EQ(GetValue(*other, tree, "key"), std::nullopt);
    EXPECT_TRUE(writer->engine->IsSatisfied({.lsn = other->TakeOutputBarrier().lsn}));

    session->Begin();
    EXPECT_EQ(GetValue(*session, tree, "key"), "value");
    const OutputBarrier barrier = session->TakeOutputBarrier();
    EXPECT_EQ(barrier.lsn, lsn);
    EXPECT_EQ(GetSqlState([&] { writer->engine->WaitForBarrier(barrier, GetTime() + 1s); }), "08007");
    storage->MakeDurable();
    EXPECT_TRUE(writer->engine->IsSatisfied({.lsn = barrier.lsn}));
  });
}

TEST_F(TransactionTest, LockedReadsAndDuplicatesRaiseTheBarrier) {
  RunTest([&] {
    storage->SetDurabilityPaused(true);
    const Lsn lsn = writer->Run([&](Transaction& transaction) { PutRange(transaction, tree, 0, 1000, kRow); });
    const auto reader = writer->Begin();
    EXPECT_EQ(LockValue(*reader, tree, MakeKey(0)), kRow);
    EXPECT_EQ(reader->TakeOutputBarrier().lsn, lsn);
    // Having seen part of a commit, the session sees all of it.
    EXPECT_EQ(CountEntries(*reader, tree), 1000);

    const auto inserter = writer->Begin();
    EXPECT_FALSE(inserter->Insert(tree, MakeKey(500), "other"));
    EXPECT_EQ(inserter->TakeOutputBarrier().lsn, lsn);
  });
}

TEST_F(TransactionTest, AbsenceRaisesTheBarrierAfterItsLeafIsFreed) {
  RunTest([&] {
    writer->Run([&](Transaction& transaction) { PutRange(transaction, tree, 0, 1000, kRow); });
    storage->SetDurabilityPaused(true);
    const Lsn lsn = writer->Run([&](Transaction& transaction) { EraseRange(transaction, tree, 0, 660); });
    Sleep(100ms);
    EXPECT_GT(simulator.GetProbeCount("engine.nodes_merged"), 0);
    const auto reader = writer->Begin();
    EXPECT_EQ(LockValue(*reader, tree, MakeKey(100)), std::nullopt);
    EXPECT_GE(reader->TakeOutputBarrier().lsn, lsn);
  });
}

TEST_F(TransactionTest, ReadsNeedLeadership) {
  RunTest([&] {
    storage->SetLeadershipConfirmed(false);
    const auto snapshot_reader = writer->Begin();
    GetValue(*snapshot_reader, tree, "key");
    const auto locking_reader = writer->Begin();
    LockValue(*locking_reader, tree, "key");
    EXPECT_TRUE(locking_reader->TakeOutputBarrier().needs_leadership);
    const OutputBarrier barrier = snapshot_reader->TakeOutputBarrier();
    EXPECT_FALSE(writer->engine->IsSatisfied(barrier));

    BackgroundCall wait([&] { writer->engine->WaitForBarrier(barrier, kNoDeadline); });
    storage->CrashWriter();
    EXPECT_EQ(wait.WaitForSqlState(), "08007");
    const auto late_session = writer->Begin();
    EXPECT_EQ(GetSqlState([&] { late_session->CheckWriteAvailability(); }), "57P03");
    GetValue(*late_session, tree, "key");
    EXPECT_EQ(GetSqlState([&] { writer->engine->WaitForBarrier(late_session->TakeOutputBarrier(), kNoDeadline); }),
              "08007");
  });
}

TEST_F(TransactionTest, ATransactionThatSpansAPromotionNeedsLeadershipFromThenOn) {
  RunTest([&] {
    TestServer& replica = database->StartServer();
    storage->SetLeadershipConfirmed(false);
    const auto session = replica.Begin();
    const auto read_needs_leadership = [&] {
      session->BeginStatement(Isolation::kReadCommitted, kNoDeadline, {});
      GetValue(*session, tree, "key");
      return session->TakeOutputBarrier().needs_leadership;
    };
    EXPECT_FALSE(read_needs_leadership());
    replica.volume.Promote();
    replica.WaitForRole(Role::kWriter);
    EXPECT_TRUE(read_needs_leadership());
    EXPECT_EQ(GetSqlState([&] { session->Put(tree, "key", ""); }), "25006");
    storage->CrashWriter();
    EXPECT_TRUE(read_needs_leadership());
  });
}

TEST_F(TransactionTest, OnlyTheFirstErasureOfAKeyConcernsTheSnapshotsRow) {
  RunTest([&] {
    for (const bool is_deletion_first : {true, false}) {
      const auto insert_row = [&] { writer->Run([&](Transaction& transaction) { transaction.Put(tree, "key", ""); }); };
      const auto erase_row = [&](bool is_deletion) {
        writer->Run([&](Transaction& transaction) {
          is_deletion ? transaction.Erase(tree, "key") : transaction.EraseForKeyChange(tree, "key");
        });
      };
      insert_row();
      const auto session = writer->Begin();
      GetValue(*session, tree, "key");
      erase_row(is_deletion_first);
      insert_row();
      erase_row(!is_deletion_first);
      std::string value;
      EXPECT_EQ(GetSqlState([&] { EXPECT_FALSE(session->LockAndGetSameEntry(tree, "key", value)); }),
                is_deletion_first ? "00000" : "40001");
    }
  });
}

TEST_F(TransactionTest, RunsOnAsManyLoopsAsAServerMayHaveSessionThreads) {
  constexpr int kLoopCount = 256;
  RunTest([&] {
    for (int index = 0; index < kLoopCount; ++index) {
      RunOnLoop(database->GetEnvironment().CreateEventLoop("session"),
                [&] { writer->Run([&](Transaction& transaction) { transaction.Put(tree, MakeKey(index), ""); }); });
    }
    EXPECT_EQ(CountEntries(*writer->Begin(), tree), kLoopCount);
  });
}

TEST_F(TransactionTest, RepeatableReadConflictsAreExactlyPerRow) {
  RunTest([&] {
    const auto put = [&](std::string_view key, std::string_view value) {
      writer->Run([&](Transaction& transaction) { transaction.Put(tree, key, value); });
    };
    const auto erase = [&](std::string_view key) {
      writer->Run([&](Transaction& transaction) { transaction.Erase(tree, key); });
    };
    for (const char* key : {"unchanged", "locked", "updated", "reverted", "rewritten", "erased", "reinserted"}) {
      put(key, "old");
    }
    const auto session = writer->Begin(Isolation::kRepeatableRead);
    writer->Run([&](Transaction& transaction) { LockValue(transaction, tree, "locked"); });
    put("updated", "new");
    put("reverted", "new");
    put("reverted", "old");
    put("rewritten", "old");
    erase("erased");
    erase("reinserted");
    put("reinserted", "old");
    put("inserted", "new");
    put("transient", "new");
    erase("transient");
    // Splits move every row to another page.
    writer->Run([&](Transaction& transaction) { PutRange(transaction, tree, 0, 1000, kRow); });

    for (const char* key : {"unchanged", "locked", "absent", "transient"}) {
      EXPECT_EQ(GetSqlState([&] { LockValue(*session, tree, key); }), "00000") << key;
    }
    for (const char* key : {"updated", "reverted", "rewritten", "erased", "reinserted", "inserted"}) {
      EXPECT_EQ(GetSqlState([&] { LockValue(*session, tree, key); }), "40001") << key;
    }
  });
}

TEST_F(TransactionTest, AnOverflowOfErasuresFailsOnlyStatementsOnTheSameTree) {
  RunTest([&] {
    constexpr uint64_t kBatchRowCount = 5000;
    TreeId other_tree = 0;
    writer->Run([&](Transaction& transaction) { other_tree = transaction.CreateTree(); });
    const auto put_rows = [&](Transaction& transaction) {
      for (const TreeId target : {tree, other_tree}) transaction.Put(target, "updated", "");
    };
    writer->Run(put_rows);
    writer->Run([&](Transaction& transaction) { transaction.Put(tree, "erased", ""); });
    const auto session = writer->Begin();
    EXPECT_EQ(CountEntries(*session, tree), 2);

    writer->Run([&](Transaction& transaction) { transaction.Erase(tree, "erased"); });
    for (int batch = 0; batch < 5; ++batch) {
      const uint64_t begin = batch * kBatchRowCount;
      writer->Run([&](Transaction& transaction) { PutRange(transaction, tree, begin, begin + kBatchRowCount, ""); });
      writer->Run([&](Transaction& transaction) { EraseRange(transaction, tree, begin, begin + kBatchRowCount); });
    }
    writer->Run(put_rows);
    std::string value;
    EXPECT_TRUE(session->LockAndGetSameEntry(other_tree, "updated", value));
    EXPECT_FALSE(session->LockAndGetSameEntry(tree, "erased", value));
    EXPECT_EQ(GetSqlState([&] { session->LockAndGetSameEntry(tree, "updated", value); }), "40001");
  });
}

class StampWraparoundTest : public SimulatedEngineTest {
 protected:
  static constexpr size_t kStampCount = size_t{1} << 16;

  void PutValue(std::string_view key, std::string_view value) {
    writer->Run([&](Transaction& transaction) { transaction.Put(tree, key, value); });
  }
  // Each write is a commit with one record, unless `value` needs overflow pages.
  void RepeatWrite(std::string_view key, std::string_view value, size_t write_count) {
    const auto transaction = writer->Begin();
    for (size_t index = 0; index < write_count; ++index, transaction->Begin()) {
      transaction->Put(tree, key, value);
      transaction->Commit();
    }
  }
};

TEST_F(StampWraparoundTest, RewrittenRowConflicts) {
  RunTest([&] {
    PutValue("unchanged", "");
    PutValue("rewritten", "");
    const auto session = writer->Begin(Isolation::kRepeatableRead);
    RepeatWrite("rewritten", "", kStampCount);
    EXPECT_EQ(GetSqlState([&] { LockValue(*session, tree, "unchanged"); }), "00000");
    EXPECT_EQ(GetSqlState([&] { LockValue(*session, tree, "rewritten"); }), "40001");
  });
}

// The cell of a large value holds only its size and page ids, and freed pages are reused.
TEST_F(StampWraparoundTest, ChangedOverflowValueConflicts) {
  RunTest([&] {
    PutValue("key", std::string(5000, 'a'));
    const auto session = writer->Begin(Isolation::kRepeatableRead);
    // The third of these gets the first value's page.
    constexpr size_t kOverflowWriteCount = 3;
    RepeatWrite("key", "", kStampCount - kOverflowWriteCount);
    RepeatWrite("key", std::string(5000, 'b'), kOverflowWriteCount);
    EXPECT_EQ(GetSqlState([&] { LockValue(*session, tree, "key"); }), "40001");
  });
}

// An insertion takes its stamp from its leaf's LSN.
TEST_F(StampWraparoundTest, ReinsertedRowConflicts) {
  RunTest([&] {
    PutValue("other", "");
    PutValue("key", "");
    const auto session = writer->Begin(Isolation::kRepeatableRead);
    writer->Run([&](Transaction& transaction) { transaction.Erase(tree, "key"); });
    RepeatWrite("other", "", kStampCount - 2);
    PutValue("key", "");
    EXPECT_EQ(GetSqlState([&] { LockValue(*session, tree, "key"); }), "40001");
  });
}

TEST_F(TransactionTest, SnapshotsFollowObservedSchemaChangesAndExclusiveLocks) {
  RunTest([&] {
    const auto old_reader = writer->Begin(Isolation::kRepeatableRead);
    const uint64_t old_version = old_reader->GetCatalogVersion();
    storage->SetDurabilityPaused(true);
    TreeId index = 0;
    writer->Run([&](Transaction& transaction) {
      index = transaction.CreateTree();
      transaction.Put(index, "key", "");
      transaction.Put(kCatalogTree, "index", "");
    });
    const auto new_reader = writer->Begin();
    Lsn change_lsn;
    std::string entry;
    EXPECT_TRUE(new_reader->GetCatalogEntry("index", entry, change_lsn));
    new_reader->ObserveCatalogChange(change_lsn);
    EXPECT_EQ(CountEntries(*new_reader, index), 1);
    EXPECT_EQ(GetSqlState([&] { CountEntries(*writer->Begin(), index); }), "40001")
        << "a snapshot that has not observed the change is durable";
    EXPECT_NE(old_reader->GetCatalogVersion(), old_version);
    EXPECT_EQ(ReadRemainingEntries(*old_reader->ScanCatalog(change_lsn)).size(), 1);
    EXPECT_FALSE(old_reader->ExistsAtSnapshot(index));
    EXPECT_EQ(GetSqlState([&] { CountEntries(*old_reader, index); }), "40001");
    EXPECT_EQ(GetSqlState([&] { old_reader->Get(index, "key", entry); }), "40001");
    old_reader->DeclareEmptyAtSnapshot(index);
    EXPECT_EQ(CountEntries(*old_reader, index), 0);

    writer->Run([&](Transaction& transaction) { transaction.Put(tree, "key", ""); });
    const auto builder = writer->Begin();
    EXPECT_EQ(CountEntries(*builder, tree), 0);
    builder->LockTree(tree, TreeLockMode::kExclusive);
    EXPECT_EQ(CountEntries(*builder, tree), 1);
  });
}

TEST_F(TransactionTest, RefusedCommitChangesNothingAndReleasesLocks) {
  RunTest([&] {
    const auto session = writer->Begin();
    session->Insert(tree, "key", "value");
    const size_t record_count = storage->GetStatistics().record_count;
    EXPECT_NO_THROW(session->CheckWriteAvailability());
    storage->SetWritesRefused(true);
    EXPECT_EQ(GetSqlState([&] { session->CheckWriteAvailability(); }), "57P03");
    EXPECT_EQ(GetSqlState([&] { session->Commit(); }), "57P03");
    EXPECT_EQ(storage->GetStatistics().record_count, record_count);
    EXPECT_EQ(LockValue(*writer->Begin(), tree, "key"), std::nullopt);
  });
}

TEST_F(TransactionTest, DiscardsOnlyObservationsThatAreNeitherRetainedNorItsOwnCommits) {
  RunTest([&] {
    storage->SetDurabilityPaused(true);
    const auto session = writer->Begin();
    session->Insert(tree, "own", "value");
    const Lsn own_lsn = session->Commit();
    const auto other_session = writer->Begin();
    other_session->Insert(tree, "other", "value");
    const Lsn other_lsn = other_session->Commit();

    session->Begin();
    EXPECT_EQ(LockValue(*session, tree, "other"), "value");
    session->Rollback();
    session->DiscardObservations(session->GetObservations());
    EXPECT_EQ(session->TakeOutputBarrier().lsn, other_lsn);
    session->DiscardObservations({});
    EXPECT_EQ(session->TakeOutputBarrier().lsn, own_lsn);
    session->Begin();
    EXPECT_EQ(CountEntries(*session, tree), 1);
  });
}

TEST_F(TransactionTest, ReadErrorDuringCommitChangesNothing) {
  RunTest([&] {
    writer->Run([&](Transaction& transaction) { PutRange(transaction, tree, 0, 2000, kRow); });
    writer = &database->RestartWriter();
    const auto session = writer->Begin();
    LockValue(*session, tree, MakeKey(0));
    EraseRange(*session, tree, 0, 2000);
    storage->SetReadHook([](PageId) { return absl::UnavailableError("no copy answers"); });
    EXPECT_EQ(GetSqlState([&] { session->Commit(); }), "58030");
    storage->SetReadHook(nullptr);
    EXPECT_EQ(CountEntries(*writer->Begin(), tree), 2000);
  });
}

TEST_F(TransactionTest, AReleasedSavepointKeepsItsWritesAndFreesItsSlot) {
  RunTest([&] {
    const auto session = writer->Begin();
    const size_t outer = session->CreateSavepoint();
    const size_t inner = session->CreateSavepoint();
    session->Put(tree, "key", "value");
    session->ReleaseSavepoint(inner);
    EXPECT_EQ(session->CreateSavepoint(), inner);
    session->RollbackToSavepoint(inner);
    EXPECT_EQ(GetValue(*session, tree, "key"), "value");
    session->RollbackToSavepoint(outer);
    EXPECT_EQ(GetValue(*session, tree, "key"), std::nullopt);
  });
}

TEST_F(TransactionTest, LargeTransactionsShareOneMemoryLimit) {
  options.total_transaction_bytes = size_t{1} << 20;
  RunTest([&] {
    const std::string large_value(options.total_transaction_bytes, 'v');
    const auto first = writer->Begin();
    const auto second = writer->Begin();
    const size_t savepoint = first->CreateSavepoint();
    first->Put(tree, "first", large_value);
    EXPECT_EQ(GetSqlState([&] { second->Put(tree, "second", large_value); }), "53200");
    writer->Run([&](Transaction& transaction) { transaction.Put(tree, "small", kRow); });
    first->RollbackToSavepoint(savepoint);
    second->Put(tree, "second", large_value);
    second->Commit();
    first->Put(tree, "first", large_value);
  });
}

TEST_F(TransactionTest, RefusesOversizedKeysAndTransactions) {
  RunTest([&] {
    const auto session = writer->Begin();
    EXPECT_EQ(GetSqlState([&] { session->Put(tree, std::string(kMaxKeyBytes + 1, 'k'), ""); }), "54000");
    session->Put(tree, std::string(kMaxKeyBytes, 'k'), "");
    const size_t savepoint = session->CreateSavepoint();
    EXPECT_EQ(GetSqlState([&] { PutRange(*session, tree, 0, options.cache_bytes / 2 / kRow.size(), kRow); }), "54000");
    session->RollbackToSavepoint(savepoint);
    PutRange(*session, tree, 0, 5000, kRow);
    session->Commit();
    EXPECT_EQ(CountEntries(*writer->Begin(), tree), 5001);
  });
}

TEST_F(TransactionTest, InterruptionAndDeadlineStopAScan) {
  RunTest([&] {
    writer->Run([&](Transaction& transaction) { PutRange(transaction, tree, 0, 1000, kRow); });
    const auto session = writer->Begin();
    session->Interrupt();
    EXPECT_EQ(GetSqlState([&] { CountEntries(*session, tree); }), "57014");
    EXPECT_EQ(GetSqlState([&] { session->BeginStatement(Isolation::kReadCommitted, kNoDeadline, {}); }), "57014");
    session->ClearInterrupt();
    session->ResumeStatement(GetTime());
    EXPECT_EQ(GetSqlState([&] { CountEntries(*session, tree); }), "57014");
    session->ResumeStatement(kNoDeadline);
    EXPECT_EQ(CountEntries(*session, tree), 1000);
  });
}

TEST_F(TransactionTest, EstimatesTheFractionOfARange) {
  RunTest([&] {
    EXPECT_EQ(writer->Begin()->EstimateRangeFraction(tree, {}), 0);
    writer->Run([&](Transaction& transaction) { PutRange(transaction, tree, 0, 8000, kRow); });
    const auto session = writer->Begin();
    EXPECT_NEAR(session->EstimateRangeFraction(tree, {}), 1, 0.02);
    EXPECT_NEAR(session->EstimateRangeFraction(tree, {MakeKey(2000), MakeKey(4000)}), 0.25, 0.02);
    EXPECT_EQ(session->EstimateRangeFraction(tree, {MakeKey(4000), MakeKey(2000)}), 0);
  });
}

TEST_F(TransactionTest, UniqueIdsIncreaseAcrossReservationsAndRestarts) {
  RunTest([&] {
    uint64_t last_id = tree;
    for (int restart = 0; restart < 2; ++restart, writer = &database->RestartWriter()) {
      const auto session = writer->Begin();
      for (int count = 0; count < 70000; ++count) {
        const uint64_t id = session->GenerateUniqueId();
        ASSERT_GT(id, last_id);
        last_id = id;
      }
    }
  });
}

}  // namespace
}  // namespace hexad::engine
