// Loading a tree, and prewriting the leaves of a bulk insertion.
#include <gmock/gmock.h>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

using testing::HasSubstr;

const std::string kRow(100, 'r');
constexpr uint64_t kFirstKey = 100000;
constexpr uint64_t kRowCount = 5000;
constexpr size_t kRunBytes = kRowCount * 100;

class BulkLoadTest : public SimulatedEngineTest {
 protected:
  BulkLoadTest() { options.bulk_batch_bytes = size_t{16} << 10; }

  // Returns a transaction that has inserted every second key from kFirstKey on.
  std::unique_ptr<Transaction> BeginRun() {
    auto transaction = writer->Begin();
    InsertRun(*transaction);
    return transaction;
  }

  void InsertRun(Transaction& transaction) {
    for (uint64_t row = 0; row < kRowCount; ++row) {
      EXPECT_TRUE(transaction.Insert(tree, MakeKey(kFirstKey + 2 * row), kRow));
    }
  }

  size_t MeasureCommitBytes(Transaction& transaction) {
    const size_t start_bytes = storage->GetStatistics().operation_bytes;
    transaction.Commit();
    return storage->GetStatistics().operation_bytes - start_bytes;
  }

  // Also checks that no private tree or page is left.
  void ExpectEntryCount(size_t expected_count) {
    Sleep(1s);
    EXPECT_EQ(CountEntries(*writer->Begin(), tree), expected_count);
    EXPECT_THAT(writer->VerifyContents(), HasSubstr(" 0 dropped trees"));
  }
};

TEST_F(BulkLoadTest, CommitGraftsARunIntoAnEmptyTree) {
  RunTest([&] {
    const auto transaction = BeginRun();
    EXPECT_EQ(CountEntries(*transaction, tree), kRowCount);
    EXPECT_EQ(CountEntries(*writer->Begin(), tree), 0);
    EXPECT_LT(MeasureCommitBytes(*transaction), kRunBytes / 10);
    writer = &database->RestartWriter();
    ExpectEntryCount(kRowCount);
  });
}

TEST_F(BulkLoadTest, CommitGraftsARunBetweenTheEntriesOfALeaf) {
  RunTest([&] {
    writer->Run([&](Transaction& transaction) {
      PutRange(transaction, tree, 0, 100, kRow);
      PutRange(transaction, tree, 200000, 200100, kRow);
    });
    const auto transaction = BeginRun();
    EraseRange(*transaction, tree, 98, 100);
    PutRange(*transaction, tree, 100, 300, kRow);
    EXPECT_LT(MeasureCommitBytes(*transaction), kRunBytes / 5);
    ExpectEntryCount(kRowCount + 398);
  });
}

TEST_F(BulkLoadTest, InsertionDuringTheCommitOfUnorderedInsertionsIsKept) {
  RunTest([&] {
    const auto transaction = writer->Begin();
    for (uint64_t row = 0; row < kRowCount; ++row) transaction->Insert(tree, MakeKey(row * 7919 % kRowCount), kRow);
    // The commit paces itself by durability, which keeps it running during the other transaction.
    storage->SetDurabilityPaused(true);
    BackgroundCall commit([&] { transaction->Commit(); });
    EXPECT_FALSE(commit.IsFinished());
    writer->Run([&](Transaction& other) { other.Insert(tree, MakeKey(5) + "x", "other"); });
    storage->SetDurabilityPaused(false);
    EXPECT_EQ(commit.WaitForSqlState(), sql_state::kSuccessfulCompletion);
    ExpectEntryCount(kRowCount + 1);
  });
}

TEST_F(BulkLoadTest, GraftIsInvisibleToAnOlderSnapshot) {
  RunTest([&] {
    const auto transaction = BeginRun();
    // This snapshot is newer than the prewritten leaves.
    const auto reader = writer->Begin(Isolation::kRepeatableRead);
    EXPECT_EQ(CountEntries(*reader, tree), 0);
    transaction->Commit();
    reader->Prefetch(tree, MakeKey(kFirstKey));
    EXPECT_EQ(GetValue(*reader, tree, MakeKey(kFirstKey)), std::nullopt);
    EXPECT_EQ(CountEntries(*reader, tree), 0);
    EXPECT_EQ(GetSqlState([&] { LockValue(*reader, tree, MakeKey(kFirstKey)); }), sql_state::kSerializationFailure);
  });
}

TEST_F(BulkLoadTest, DuplicateOfAGraftedKeyWaitsForTheCommitAndItsDurability) {
  RunTest([&] {
    const auto transaction = BeginRun();
    const auto other = writer->Begin();
    BackgroundCall insertion([&] { EXPECT_FALSE(other->Insert(tree, MakeKey(kFirstKey + 2), "other")); });
    EXPECT_FALSE(insertion.IsFinished());
    storage->SetDurabilityPaused(true);
    const Lsn commit_lsn = transaction->Commit();
    EXPECT_EQ(insertion.WaitForSqlState(), sql_state::kSuccessfulCompletion);
    EXPECT_GE(other->TakeOutputBarrier().lsn, commit_lsn);
  });
}

TEST_F(BulkLoadTest, ConcurrentInsertionWithinARunIsKept) {
  RunTest([&] {
    const auto transaction = BeginRun();
    writer->Run([&](Transaction& other) { other.Insert(tree, MakeKey(kFirstKey + 1), "other"); });
    EXPECT_GT(MeasureCommitBytes(*transaction), kRunBytes);
    ExpectEntryCount(kRowCount + 1);
  });
}

TEST_F(BulkLoadTest, LaterWritesWithinARunAreKept) {
  RunTest([&] {
    const auto transaction = BeginRun();
    transaction->Put(tree, MakeKey(kFirstKey), "changed");
    transaction->Erase(tree, MakeKey(kFirstKey + 2));
    transaction->Commit();
    EXPECT_EQ(GetValue(*writer->Begin(), tree, MakeKey(kFirstKey)), "changed");
    ExpectEntryCount(kRowCount - 1);
  });
}

TEST_F(BulkLoadTest, RollbackAndCrashFreeThePrewrittenLeaves) {
  RunTest([&] {
    BeginRun()->Rollback();
    ExpectEntryCount(0);

    auto transaction = writer->Begin();
    transaction->Put(tree, MakeKey(0), kRow);
    const size_t savepoint = transaction->CreateSavepoint();
    InsertRun(*transaction);
    transaction->RollbackToSavepoint(savepoint);
    transaction->Commit();
    ExpectEntryCount(1);

    transaction = BeginRun();
    writer = &database->RestartWriter();
    ExpectEntryCount(1);
  });
}

TEST_F(BulkLoadTest, LargeWriteSetFindsItsEarlierKeys) {
  options.cache_bytes = size_t{16} << 20;
  RunTest([&] {
    const auto transaction = writer->Begin();
    for (uint64_t number = 0; number < 20000; ++number) EXPECT_TRUE(transaction->Insert(tree, MakeKey(number), ""));
    for (const uint64_t number : {19999, 0, 18000}) EXPECT_FALSE(transaction->Insert(tree, MakeKey(number), ""));
  });
}

TEST_F(BulkLoadTest, LoadedTreeIsSortedAndReadableByItsTransaction) {
  options.cache_bytes = size_t{16} << 20;
  RunTest([&] {
    // Several chunks, with keys that differ both within and after their first eight bytes.
    constexpr uint64_t kEntryCount = 100000;
    Entries entries = {{"", "empty"}, {std::string(1, '\0'), "zero"}};
    for (uint64_t row = 0; row < kEntryCount; ++row) entries.emplace_back(MakeKey(row * 7919 % kEntryCount), "value");
    const auto transaction = writer->Begin();
    tree = transaction->CreateTree();
    EntryListCursor source(entries);
    transaction->LoadTree(tree, source,
                          [](std::string_view key, std::string_view) { ADD_FAILURE() << "duplicate " << key; });
    std::ranges::sort(entries);
    EXPECT_TRUE(ReadRemainingEntries(*transaction->Scan(tree, {}, false)) == entries);
    EXPECT_FALSE(transaction->Insert(tree, MakeKey(5), "duplicate"));
    EXPECT_TRUE(transaction->Insert(tree, MakeKey(kEntryCount), "new"));
    transaction->Commit();
    ExpectEntryCount(entries.size() + 1);
  });
}

TEST_F(BulkLoadTest, LoadMergesMoreRunsThanItsWidthAndReportsEachDuplicate) {
  options.max_transaction_bytes = size_t{32} << 10;
  RunTest([&] {
    // Each of about 100 runs has 16 KiB. One duplicate is within a run, and one is between the first and the last.
    constexpr uint64_t kEntryCount = 15000;
    const std::string value(100, 'v');
    Entries entries;
    for (uint64_t row = 0; row < kEntryCount; ++row) entries.emplace_back(MakeKey(row * 7919 % kEntryCount), value);
    Entries source_entries = entries;
    source_entries.insert(source_entries.begin(), entries[1]);
    source_entries.push_back(entries[0]);
    const auto transaction = writer->Begin();
    tree = transaction->CreateTree();
    EntryListCursor source(source_entries);
    Entries duplicates;
    transaction->LoadTree(tree, source,
                          [&](std::string_view key, std::string_view row) { duplicates.emplace_back(key, row); });
    EXPECT_TRUE(duplicates == Entries({entries[1], entries[0]}));
    std::ranges::sort(entries);
    EXPECT_TRUE(ReadRemainingEntries(*transaction->Scan(tree, {}, false)) == entries);
    transaction->Commit();
    ExpectEntryCount(entries.size());
  });
}

TEST_F(BulkLoadTest, FailedLoadFreesItsRuns) {
  options.max_transaction_bytes = size_t{32} << 10;
  RunTest([&] {
    const auto transaction = writer->Begin();
    Entries entries;
    for (uint64_t row = 0; row <= 200; ++row) entries.emplace_back(MakeKey(row % 200), kRow);
    EntryListCursor source(entries);
    const auto refuse = [](std::string_view, std::string_view) {
      throw Error(sql_state::kUniqueViolation, "duplicate key");
    };
    EXPECT_EQ(GetSqlState([&] { transaction->LoadTree(transaction->CreateTree(), source, refuse); }),
              sql_state::kUniqueViolation);
    transaction->Rollback();
    ExpectEntryCount(0);
  });
}

}  // namespace
}  // namespace hexad::engine
