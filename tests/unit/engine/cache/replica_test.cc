#include <list>

#include "runtime/synchronization.h"
#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

const std::string kRow(100, 'r');

class ReplicaTest : public SimulatedEngineTest {
 protected:
  // The replica gets redo only when the test delivers it.
  TestServer& StartReplica() {
    TestServer& replica = database->StartServer();
    replica.volume.SetReplicationPaused(true);
    return replica;
  }

  void PutRows(uint64_t count, std::string_view value) {
    writer->Run([&](Transaction& transaction) { PutRange(transaction, tree, 0, count, value); });
  }

  // Starts a read of row 0 whose first page arrives, with the contents it had at the start, after `during_read`.
  void DelayFirstRead(TestServer& replica, const std::function<void()>& during_read) {
    const auto reader = replica.Begin();
    // Caches everything except the tree's own pages.
    reader->ExistsAtSnapshot(tree);
    Event reply;
    bool is_first_read = true;
    storage->SetReadHook([&](PageId) {
      if (std::exchange(is_first_read, false)) reply.Wait();
      return absl::OkStatus();
    });
    BackgroundCall read([&] { EXPECT_EQ(GetValue(*reader, tree, MakeKey(0)), "old"); });
    during_read();
    EXPECT_FALSE(read.IsFinished());
    reply.Notify();
    EXPECT_EQ(read.WaitForSqlState(), "00000");
    storage->SetReadHook(nullptr);
  }
};

TEST_F(ReplicaTest, PageLoadIncludesASplitAppliedMeanwhile) {
  RunTest([&] {
    PutRows(10, "old");
    TestServer& replica = StartReplica();
    DelayFirstRead(replica, [&] {
      PutRows(500, kRow);
      replica.volume.DeliverRedo();
    });
    EXPECT_GT(simulator.GetProbeCount("engine.redo_during_load"), 0);
    EXPECT_EQ(CountEntries(*replica.Begin(), tree), 500);
  });
}

TEST_F(ReplicaTest, PageLoadFromBeforeAGapIsDiscarded) {
  RunTest([&] {
    PutRows(10, "old");
    TestServer& replica = StartReplica();
    DelayFirstRead(replica, [&] {
      PutRows(10, "new");
      replica.volume.SkipRedo();
    });
    EXPECT_EQ(GetValue(*replica.Begin(), tree, MakeKey(0)), "new");
  });
}

TEST_F(ReplicaTest, CollectedVersionIsAnErrorAndNeverANewerPage) {
  RunTest([&] {
    PutRows(10, "old");
    TestServer& replica = StartReplica();
    const auto reader = replica.Begin(Isolation::kRepeatableRead);
    const Lsn snapshot = reader->TakeOutputBarrier().lsn;
    PutRows(10, "new");
    replica.volume.DeliverRedo();
    EXPECT_EQ(replica.engine->GetOldestSnapshot(), snapshot);
    storage->CollectVersions(true);
    EXPECT_EQ(GetSqlState([&] { GetValue(*reader, tree, MakeKey(0)); }), "72000");
    reader->Rollback();
    EXPECT_EQ(replica.engine->GetOldestSnapshot(), replica.engine->GetVisibleLsn());
  });
}

TEST_F(ReplicaTest, RedoReadsNoPagesAndOldSnapshotsUseBeforeImages) {
  RunTest([&] {
    PutRows(500, kRow);
    TestServer& replica = StartReplica();
    const auto reader = replica.Begin(Isolation::kRepeatableRead);
    const Entries expected = ReadRemainingEntries(*reader->Scan(tree, {}, false));
    PutRows(2000, "new");
    const size_t read_count = storage->GetStatistics().page_read_count;
    replica.volume.DeliverRedo();
    EXPECT_TRUE(ReadRemainingEntries(*reader->Scan(tree, {}, false)) == expected);
    EXPECT_EQ(storage->GetStatistics().page_read_count, read_count);
  });
}

TEST_F(ReplicaTest, CatalogVersionFollowsTheSnapshot) {
  RunTest([&] {
    TestServer& replica = StartReplica();
    const auto old_reader = replica.Begin(Isolation::kRepeatableRead);
    const uint64_t old_version = old_reader->GetCatalogVersion();
    PutRows(10, "row");
    replica.volume.DeliverRedo();
    EXPECT_EQ(replica.Begin()->GetCatalogVersion(), old_version);

    const Lsn lsn = writer->Run([&](Transaction& transaction) { transaction.Put(kCatalogTree, "table", ""); });
    EXPECT_FALSE(replica.engine->WaitUntilVisible(lsn, GetTime() + 1s));
    replica.volume.SetReplicationPaused(false);
    EXPECT_TRUE(replica.engine->WaitUntilVisible(lsn, GetTime() + 1s));
    EXPECT_NE(replica.Begin()->GetCatalogVersion(), old_version);
    EXPECT_EQ(old_reader->GetCatalogVersion(), old_version);
    Lsn change_lsn;
    EXPECT_EQ(ReadRemainingEntries(*old_reader->ScanCatalog(change_lsn)).size(), 0);
  });
}

TEST_F(ReplicaTest, PromotionKeepsTheCacheAndOldTransactionsStayReadOnly) {
  RunTest([&] {
    PutRows(500, kRow);
    TestServer& replica = StartReplica();
    const auto reader = replica.Begin(Isolation::kRepeatableRead);
    EXPECT_EQ(CountEntries(*reader, tree), 500);
    replica.volume.Promote();
    replica.WaitForRole(Role::kWriter);
    writer = &replica;
    PutRows(600, kRow);

    const size_t read_count = storage->GetStatistics().page_read_count;
    EXPECT_EQ(CountEntries(*writer->Begin(), tree), 600);
    EXPECT_EQ(storage->GetStatistics().page_read_count, read_count);
    EXPECT_EQ(CountEntries(*reader, tree), 500);
    EXPECT_EQ(GetSqlState([&] { reader->Put(tree, "key", ""); }), "25006");
  });
}

TEST_F(ReplicaTest, ConcurrentMissesLoadAPageOnce) {
  RunTest([&] {
    PutRows(10, "row");
    TestServer& replica = StartReplica();
    replica.Begin()->ExistsAtSnapshot(tree);
    storage->SetReadHook([](PageId) {
      Sleep(1s);
      return absl::OkStatus();
    });
    const size_t read_count = storage->GetStatistics().page_read_count;
    std::list<BackgroundCall> reads;
    while (reads.size() < 10) reads.emplace_back([&] { EXPECT_EQ(CountEntries(*replica.Begin(), tree), 10); });
    for (BackgroundCall& read : reads) EXPECT_EQ(read.WaitForSqlState(), "00000");
    EXPECT_EQ(storage->GetStatistics().page_read_count, read_count + 1);
  });
}

}  // namespace
}  // namespace hexad::engine
