#include <list>
#include <map>

#include "runtime/metrics.h"
#include "runtime/synchronization.h"
#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

// The tree has the even numbers below kKeyLimit, in about 250 leaves. The cache has about 60 frames.
constexpr uint64_t kKeyLimit = 32'000;
// More than one leaf's range of keys.
constexpr uint64_t kLeafKeySpan = 160;
// These three are in one leaf, which has the keys from 134 to 263.
constexpr uint64_t kPresentKey = 200;
constexpr uint64_t kAbsentKey = 201;
constexpr uint64_t kOtherKey = 196;
// EvictLeaves reads the keys from here on.
constexpr uint64_t kFirstFillerKey = 4000;
const std::string kRow(100, 'r');

// No value means an erasure.
struct Change {
  uint64_t key;
  std::optional<std::string> value;
  // Of the test that it is the parameter of.
  std::string_view name;
};

void PrintTo(const Change& change, std::ostream* stream) { *stream << change.name; }

class CellReadTest : public SimulatedEngineTest {
 protected:
  CellReadTest() { options.cache_bytes = size_t{512} << 10; }

  // Runs `body` with a full cache that lacks the first leaves. Then compares the stored tree with the changes made.
  void RunCellTest(const std::function<void()>& body) {
    RunTest([&] {
      for (uint64_t begin = 0; begin < kKeyLimit; begin += 2000) {
        // A full leaf has 65 of the larger rows. Shrinking them leaves it 555 free bytes.
        for (const std::string& value : {kRow + "12345678", kRow}) {
          writer->Run([&](Transaction& transaction) {
            for (uint64_t key = begin; key < begin + 2000; key += 2) ApplyChange(transaction, {key, value});
          });
        }
      }
      EvictLeaves(*writer);
      ResetCounts();
      body();
      storage->SetReadHook(nullptr);
      storage->SetDurabilityPaused(false);
      ExpectStoredRows(*writer);
      ExpectStoredRows(database->RestartWriter());
    });
  }

  void ExpectStoredRows(TestServer& server) {
    server.WaitForRole(Role::kWriter);
    const auto reader = server.Begin();
    EXPECT_TRUE(ReadRemainingEntries(*reader->Scan(tree, {}, false)) == Entries(rows.begin(), rows.end()));
    EXPECT_FALSE(server.VerifyContents().empty());
  }

  void ApplyChange(Transaction& transaction, const Change& change) {
    if (change.value) {
      transaction.Put(tree, MakeKey(change.key), rows[MakeKey(change.key)] = *change.value);
    } else {
      transaction.Erase(tree, MakeKey(change.key));
      rows.erase(MakeKey(change.key));
    }
  }

  void CommitChange(const Change& change) {
    writer->Run([&](Transaction& transaction) {
      EXPECT_EQ(LockValue(transaction, tree, MakeKey(change.key)), FindRow(change.key));
      ApplyChange(transaction, change);
    });
  }

  std::optional<std::string> FindRow(uint64_t key) {
    const auto row = rows.find(MakeKey(key));
    return row == rows.end() ? std::nullopt : std::optional(row->second);
  }

  // In the latest committed state, durable or not.
  void ExpectLockedRow(uint64_t key) { EXPECT_EQ(LockValue(*writer->Begin(), tree, MakeKey(key)), FindRow(key)); }
  void ExpectRow(TestServer& server, uint64_t key) {
    EXPECT_EQ(GetValue(*server.Begin(), tree, MakeKey(key)), FindRow(key));
  }

  // Replaces every leaf that may be evicted, and the history of misses.
  void EvictLeaves(TestServer& server) {
    // Two keys of a leaf load it whole, and one takes a partial frame.
    for (const uint64_t key_count : {2, 1, 1}) {
      for (uint64_t key = kFirstFillerKey; key < kKeyLimit; key += kLeafKeySpan) {
        for (uint64_t index = 0; index < key_count; ++index) GetValue(*server.Begin(), tree, MakeKey(key + index));
      }
    }
  }

  // Ends the next read with the result of `hook`, which runs after storage has produced the page.
  void InterceptNextRead(std::function<absl::Status()> hook) {
    storage->SetReadHook([this, hook = std::move(hook)](PageId) {
      storage->SetReadHook(nullptr);
      return hook();
    });
  }

  // Locks kOtherKey, and runs `during_read` while the reply to that call's first read is on its way.
  void LockOtherKeyDuring(const std::function<void()>& during_read, const absl::Status& read_status = {}) {
    Event reply;
    InterceptNextRead([&] {
      reply.Wait();
      return read_status;
    });
    BackgroundCall read([&] { ExpectLockedRow(kOtherKey); });
    during_read();
    EXPECT_FALSE(read.IsFinished());
    reply.Notify();
    EXPECT_EQ(read.WaitForSqlState(), "00000");
  }

  // The next two count from the last call of this one.
  void ResetCounts() {
    initial_probe_counts_ = simulator.GetProbeCounts();
    initial_read_count_ = storage->GetStatistics().page_read_count;
  }
  uint64_t CountProbe(const std::string& name) {
    return simulator.GetProbeCount("engine." + name) - initial_probe_counts_["engine." + name];
  }
  size_t CountReads() { return storage->GetStatistics().page_read_count - initial_read_count_; }

  std::map<std::string, std::string> rows;

 private:
  std::map<std::string, uint64_t, std::less<>> initial_probe_counts_;
  size_t initial_read_count_ = 0;
};

class CellChangeTest : public CellReadTest, public testing::WithParamInterface<Change> {
 protected:
  const Change change = GetParam();
};

INSTANTIATE_TEST_SUITE_P(Changes, CellChangeTest,
                         testing::Values(Change{kPresentKey, std::string(100, 'n'), "Overwrite"},
                                         Change{kPresentKey, std::string(150, 'n'), "Growth"},
                                         Change{kPresentKey, "n", "Shrinkage"},
                                         Change{kPresentKey, std::nullopt, "Erasure"},
                                         Change{kAbsentKey, kRow, "Insertion"}),
                         testing::PrintToStringParamName());

TEST_P(CellChangeTest, CommitNeedsOnlyTheCell) {
  RunCellTest([&] {
    CommitChange(change);
    ExpectRow(*writer, change.key);
    EXPECT_EQ(CountReads(), 1);
    EXPECT_EQ(CountProbe("partial_frame"), 1);
  });
}

TEST_P(CellChangeTest, SecondKeyUpgradesFrameWithUndurableChange) {
  RunCellTest([&] {
    storage->SetDurabilityPaused(true);
    CommitChange(change);
    // Its index depends on the first change.
    CommitChange({kPresentKey + 3, "later"});
    EXPECT_EQ(CountProbe("upgrade_merged"), 1);
    for (uint64_t key = kOtherKey; key < kPresentKey + 6; ++key) ExpectLockedRow(key);
    EXPECT_EQ(CountReads(), 2);
  });
}

TEST_P(CellChangeTest, UpgradeIncludesCommitDuringItsRead) {
  RunCellTest([&] {
    ExpectLockedRow(change.key);
    LockOtherKeyDuring([&] { CommitChange(change); });
    EXPECT_EQ(CountProbe("upgrade_merged"), 1);
    ExpectLockedRow(change.key);
    EXPECT_EQ(CountReads(), 2);
  });
}

TEST_P(CellChangeTest, UpgradeIsRepeatedIfItsVersionIsCollected) {
  RunCellTest([&] {
    ExpectLockedRow(change.key);
    LockOtherKeyDuring([&] { CommitChange(change); }, absl::OutOfRangeError("collected"));
    EXPECT_EQ(CountProbe("load_repeated"), 1);
    EXPECT_EQ(CountProbe("frame_upgraded"), 1);
  });
}

TEST_P(CellChangeTest, FrameIsNotEvictedDuringItsUpgrade) {
  RunCellTest([&] {
    ExpectLockedRow(change.key);
    LockOtherKeyDuring([&] {
      CommitChange(change);
      EvictLeaves(*writer);
      ResetCounts();
      ExpectLockedRow(change.key);
      EXPECT_EQ(CountReads(), 0);
    });
  });
}

TEST_P(CellChangeTest, FrameIsEvictedOnlyOnceItIsDurable) {
  RunCellTest([&] {
    storage->SetDurabilityPaused(true);
    CommitChange(change);
    for (const size_t expected_read_count : {0, 1}) {
      EvictLeaves(*writer);
      ResetCounts();
      ExpectLockedRow(change.key);
      EXPECT_EQ(CountReads(), expected_read_count);
      storage->MakeDurable();
    }
  });
}

TEST_P(CellChangeTest, UndurableCommitsInMoreLeavesThanFramesKeepTheirCellsAndBeforeImages) {
  RunCellTest([&] {
    const std::optional<std::string> old_value = FindRow(change.key);
    const auto reader = writer->Begin(Isolation::kRepeatableRead);
    reader->ExistsAtSnapshot(tree);
    storage->SetDurabilityPaused(true);
    for (uint64_t key = kFirstFillerKey; key < kKeyLimit; key += kLeafKeySpan) {
      if (key == kFirstFillerKey + 10 * kLeafKeySpan) CommitChange(change);
      CommitChange({key, "changed"});
    }
    EXPECT_GT(CountProbe("partial_frame"), 100);
    ResetCounts();
    EXPECT_EQ(GetValue(*reader, tree, MakeKey(change.key)), old_value);
    ExpectLockedRow(change.key);
    EXPECT_EQ(CountReads(), 0);
    ExpectLockedRow(kOtherKey);
    EXPECT_EQ(CountProbe("upgrade_merged"), 1);
  });
}

TEST_P(CellChangeTest, OldSnapshotRollsBackPartialAndUpgradedFrame) {
  RunCellTest([&] {
    const std::optional<std::string> old_value = FindRow(change.key);
    const auto reader = writer->Begin(Isolation::kRepeatableRead);
    reader->ExistsAtSnapshot(tree);
    CommitChange(change);
    EXPECT_EQ(GetValue(*reader, tree, MakeKey(change.key)), old_value);
    EXPECT_EQ(CountReads(), 1);
    // The rolled-back partial page must not serve this key.
    EXPECT_EQ(GetValue(*reader, tree, MakeKey(kOtherKey)), kRow);
    EXPECT_EQ(GetValue(*reader, tree, MakeKey(change.key)), old_value);
    EXPECT_EQ(CountReads(), 2);
    EXPECT_EQ(GetSqlState([&] { LockValue(*reader, tree, MakeKey(kOtherKey)); }), "00000");
    EXPECT_EQ(GetSqlState([&] { LockValue(*reader, tree, MakeKey(change.key)); }), "40001");
  });
}

TEST_P(CellChangeTest, ReplyForOldSnapshotDoesNotBecomeFrame) {
  RunCellTest([&] {
    const std::optional<std::string> old_value = FindRow(change.key);
    const auto reader = writer->Begin(Isolation::kRepeatableRead);
    reader->ExistsAtSnapshot(tree);
    CommitChange(change);
    EvictLeaves(*writer);
    ExpectLockedRow(change.key);
    InterceptNextRead([&] {
      EvictLeaves(*writer);
      return absl::OkStatus();
    });
    EXPECT_EQ(GetValue(*reader, tree, MakeKey(change.key)), old_value);
    EXPECT_EQ(CountProbe("old_version_read"), 1);
    ExpectLockedRow(change.key);
  });
}

TEST_P(CellChangeTest, ReplicaDoesNotUseCellNewerThanItsSnapshot) {
  RunCellTest([&] {
    TestServer& replica = database->StartServer();
    EvictLeaves(replica);
    const std::optional<std::string> old_value = FindRow(change.key);
    const auto reader = replica.Begin(Isolation::kRepeatableRead);
    reader->ExistsAtSnapshot(tree);
    CommitChange(change);
    replica.volume.DeliverRedo();
    EXPECT_EQ(GetValue(*reader, tree, MakeKey(change.key)), old_value);
    ExpectRow(replica, change.key);
  });
}

// Leaves a partial frame for `key` on the replica of `reader`, or the load of one.
void AnnounceKeys(Transaction& reader, TreeId tree, uint64_t key) {
  EXPECT_TRUE(reader.Prefetch(tree, MakeKey(key)) && reader.Prefetch(tree, MakeKey(kFirstFillerKey / 2)));
  GetValue(reader, tree, MakeKey(kFirstFillerKey / 2));
}

TEST_P(CellChangeTest, ReplicaDiscardsCellWhoseLeafChanges) {
  RunCellTest([&] {
    const uint64_t key = change.key;
    TestServer& replica = database->StartServer();
    EvictLeaves(replica);
    ResetCounts();
    const auto reader = replica.Begin(Isolation::kRepeatableRead);
    const std::optional<std::string> old_value = FindRow(key);
    AnnounceKeys(*reader, tree, key);
    EXPECT_EQ(CountProbe("partial_frame"), 2);
    CommitChange(change);
    replica.volume.DeliverRedo();
    EXPECT_EQ(CountProbe("replica_cell_outdated"), 1);
    ExpectRow(replica, key);
    EXPECT_EQ(GetValue(*reader, tree, MakeKey(key)), old_value);
  });
}

TEST_P(CellChangeTest, ReplicaDiscardsCellWhoseLeafChangesDuringItsRead) {
  RunCellTest([&] {
    TestServer& replica = database->StartServer();
    EvictLeaves(replica);
    ResetCounts();
    Event reply;
    bool is_first_read = true;
    InterceptNextRead([&] {
      if (std::exchange(is_first_read, false)) reply.Wait();
      return absl::OkStatus();
    });
    AnnounceKeys(*replica.Begin(), tree, change.key);
    CommitChange(change);
    replica.volume.DeliverRedo();
    reply.Notify();
    ExpectRow(replica, change.key);
    EXPECT_EQ(CountProbe("load_discarded"), 1);
  });
}

TEST_P(CellChangeTest, PromotedReplicaChangesItsPartialFrame) {
  RunCellTest([&] {
    TestServer& replica = database->StartServer();
    EvictLeaves(replica);
    AnnounceKeys(*replica.Begin(), tree, change.key);
    replica.volume.Promote();
    replica.WaitForRole(Role::kWriter);
    writer = &replica;
    ResetCounts();
    ExpectLockedRow(change.key);
    EXPECT_EQ(CountReads(), 0);
    CommitChange(change);
    ExpectLockedRow(kOtherKey);
  });
}

TEST_F(CellReadTest, ReplicaReplacesPartialFrameForAnotherKey) {
  RunCellTest([&] {
    TestServer& replica = database->StartServer();
    EvictLeaves(replica);
    AnnounceKeys(*replica.Begin(), tree, kPresentKey);
    ResetCounts();
    for (const uint64_t key : {kOtherKey, kPresentKey, kAbsentKey}) ExpectRow(replica, key);
    EXPECT_EQ(CountReads(), 1);
    EXPECT_EQ(CountProbe("frame_upgraded"), 0);
  });
}

TEST_F(CellReadTest, CacheWithFreeFramesLoadsWholePages) {
  RunCellTest([&] {
    writer = &database->RestartWriter();
    ExpectLockedRow(kPresentKey);
    EXPECT_EQ(CountProbe("partial_frame"), 0);
  });
}

TEST_F(CellReadTest, ScanUpgradesFrame) {
  RunCellTest([&] {
    CommitChange({kAbsentKey, "new"});
    const auto reader = writer->Begin();
    EXPECT_EQ(ReadRemainingEntries(*reader->Scan(tree, {MakeKey(kAbsentKey), MakeKey(kAbsentKey + 2)}, false)),
              (Entries{{MakeKey(kAbsentKey), "new"}, {MakeKey(kAbsentKey + 1), kRow}}));
    EXPECT_EQ(CountProbe("frame_upgraded"), 1);
  });
}

TEST_F(CellReadTest, SplitUpgradesFrame) {
  RunCellTest([&] {
    storage->SetDurabilityPaused(true);
    CommitChange({kPresentKey, "undurable"});
    CommitChange({kPresentKey, std::string(3000, 'n')});
    EXPECT_EQ(CountProbe("commit_needs_whole_page"), 1);
    EXPECT_EQ(CountProbe("upgrade_merged"), 1);
  });
}

TEST_F(CellReadTest, MergeUpgradesSibling) {
  RunCellTest([&] {
    storage->SetDurabilityPaused(true);
    CommitChange({kAbsentKey, "undurable"});
    // Empties the next leaf.
    writer->Run([&](Transaction& transaction) {
      for (uint64_t key = 264; key < 264 + kLeafKeySpan; key += 2) ApplyChange(transaction, {key, std::nullopt});
    });
    Sleep(1s);
    EXPECT_GT(CountProbe("nodes_merged"), 0);
    EXPECT_EQ(CountProbe("upgrade_merged"), 1);
  });
}

TEST_F(CellReadTest, InsertionIntoFullLeafReadsWholePageAtOnce) {
  RunCellTest([&] {
    // Leaves fewer bytes free than this cell has.
    CommitChange({kPresentKey, std::string(450, 'n')});
    EvictLeaves(*writer);
    ResetCounts();
    CommitChange({kAbsentKey, std::string(450, 'n')});
    EXPECT_EQ(CountProbe("partial_frame"), 0);
  });
}

TEST_F(CellReadTest, ReadsOfMoreCellsThanFramesTakeOneRound) {
  RunCellTest([&] {
    constexpr uint64_t kTransactionCount = 25;
    constexpr uint64_t kKeysPerTransaction = 4;
    constexpr Duration kReadDuration = 100ms;
    storage->SetReadHook([&](PageId) {
      Sleep(kReadDuration);
      return absl::OkStatus();
    });
    const TimePoint start_time = GetTime();
    RunConcurrently(kTransactionCount, kTransactionCount, [&](size_t index) {
      writer->Run([&](Transaction& transaction) {
        std::vector<uint64_t> keys;
        while (keys.size() < kKeysPerTransaction)
          keys.push_back((keys.size() * kTransactionCount + index) * kLeafKeySpan);
        for (const uint64_t key : keys) transaction.PrefetchForUpdate(tree, MakeKey(key));
        for (const uint64_t key : keys) {
          EXPECT_EQ(LockValue(transaction, tree, MakeKey(key)), kRow);
          ApplyChange(transaction, {key, std::string(kRow.size(), 'n')});
        }
      });
    });
    EXPECT_EQ((GetTime() - start_time) / kReadDuration, 1);
    EXPECT_EQ(CountReads(), kTransactionCount * kKeysPerTransaction);
  });
}

TEST_F(CellReadTest, ReadOfSecondKeyOverlapsThatOfFirstAndDelaysNoOtherTransaction) {
  RunCellTest([&] {
    constexpr uint64_t kLeafCount = 8;
    constexpr Duration kReadDuration = 100ms;
    std::map<PageId, int> read_counts;
    storage->SetReadHook([&](PageId page_id) {
      // One after another, the two reads of a leaf would take three times as long as the first.
      Sleep(++read_counts[page_id] * kReadDuration);
      return absl::OkStatus();
    });
    const TimePoint start_time = GetTime();
    RunConcurrently(2, 2, [&](size_t index) {
      Sleep(index * 1ms);
      std::vector<uint64_t> keys;
      keys.reserve(kLeafCount + index);
      // Each pair of keys is in one leaf.
      for (uint64_t leaf = 0; leaf < kLeafCount + index; ++leaf) keys.push_back(kPresentKey + leaf * 260 + 2 * index);
      writer->Run([&](Transaction& transaction) {
        for (const uint64_t key : keys) transaction.PrefetchForUpdate(tree, MakeKey(key));
        for (const uint64_t key : keys) {
          EXPECT_EQ(LockValue(transaction, tree, MakeKey(key)), kRow);
          ApplyChange(transaction, {key, std::string(kRow.size(), 'n')});
        }
      });
      EXPECT_EQ((GetTime() - start_time) / kReadDuration, index + 1);
    });
    EXPECT_EQ(CountReads(), 2 * kLeafCount + 1);
  });
}

class AnnouncedKeyTest : public CellReadTest {
 protected:
  // Changes the key in a transaction that has announced it, after other misses have replaced its leaf's history.
  void StartChange(const Change& change, const std::function<absl::Status()>& read_hook = nullptr) {
    EvictLeaves(*writer);
    ResetCounts();
    if (read_hook) InterceptNextRead(read_hook);
    calls_.emplace_back([this, change] {
      writer->Run([&](Transaction& transaction) {
        transaction.PrefetchForUpdate(tree, MakeKey(change.key));
        const std::optional<std::string> value = LockValue(transaction, tree, MakeKey(change.key));
        EXPECT_EQ(value, FindRow(change.key));
        ApplyChange(transaction, change);
      });
    });
    Sleep(100ms);
  }

  // The same, and the reply to its read waits for `reply`.
  void StartDelayedChange(const Change& change, Event& reply, const absl::Status& read_status = {}) {
    StartChange(change, [&reply, read_status] {
      reply.Wait();
      return read_status;
    });
  }

  void FinishChanges() {
    storage->SetDurabilityPaused(false);
    for (BackgroundCall& call : calls_) EXPECT_EQ(call.WaitForSqlState(), "00000");
    calls_.clear();
  }

 private:
  std::list<BackgroundCall> calls_;
};

TEST_F(AnnouncedKeyTest, EightKeysOfColdLeafReadOnlyTheirCellsAndNinthReadsPage) {
  RunCellTest([&] {
    const auto reader = writer->Begin(Isolation::kRepeatableRead);
    reader->ExistsAtSnapshot(tree);
    const std::map<std::string, std::string> old_rows = rows;
    // The frame stays, since its commits are not durable. Each key's index depends on the earlier changes.
    storage->SetDurabilityPaused(true);
    const std::vector<Change> changes = {{197, "inserted"}, {200, "changed"},  {196, std::nullopt},
                                         {231, kRow},       {151, "first"},    {198, std::nullopt},
                                         {199, "between"},  {240, kRow + kRow}};
    for (const Change& change : changes) {
      StartChange(change);
      EXPECT_EQ(CountProbe(&change == changes.data() ? "partial_frame" : "partial_key_added"), 1);
      EXPECT_EQ(CountProbe("frame_upgraded"), 0);
      EXPECT_EQ(CountReads(), 1);
    }
    for (const Change& change : changes) {
      const std::string key = MakeKey(change.key);
      EXPECT_EQ(GetValue(*reader, tree, key), old_rows.contains(key) ? std::optional(kRow) : std::nullopt);
    }
    EXPECT_EQ(CountReads(), 1);
    StartChange({kAbsentKey, "ninth"});
    EXPECT_EQ(CountProbe("frame_upgraded"), 1);
    EXPECT_EQ(CountReads(), 1);
    FinishChanges();
  });
}

TEST_F(AnnouncedKeyTest, CellIsAddedAfterCommitDuringItsRead) {
  RunCellTest([&] {
    Event reply;
    ExpectLockedRow(kOtherKey + 1);
    StartDelayedChange({kPresentKey, std::nullopt}, reply);
    CommitChange({kOtherKey + 1, "inserted"});
    // The load keeps the frame, although its commit is durable.
    EvictLeaves(*writer);
    ResetCounts();
    reply.Notify();
    FinishChanges();
    EXPECT_EQ(CountProbe("partial_key_added"), 1);
    EXPECT_EQ(CountReads(), 0);
  });
}

TEST_F(AnnouncedKeyTest, WholePageIsReadIfAnotherKeyIsInsertedAndErasedDuringTheRead) {
  RunCellTest([&] {
    Event reply;
    ExpectLockedRow(kOtherKey + 1);
    StartDelayedChange({kPresentKey, std::nullopt}, reply);
    CommitChange({kOtherKey + 1, "inserted"});
    CommitChange({kOtherKey + 1, std::nullopt});
    reply.Notify();
    FinishChanges();
    EXPECT_EQ(CountProbe("partial_key_refused"), 1);
  });
}

TEST_F(AnnouncedKeyTest, WholePageSupersedesCellRead) {
  RunCellTest([&] {
    Event reply;
    StartDelayedChange({kPresentKey, "changed"}, reply);
    const auto reader = writer->Begin();
    EXPECT_EQ(ReadRemainingEntries(*reader->Scan(tree, {MakeKey(kOtherKey), MakeKey(kOtherKey + 1)}, false)).size(), 1);
    FinishChanges();
    EXPECT_EQ(CountProbe("load_superseded"), 1);
    // The late reply finds another page in its frame.
    EvictLeaves(*writer);
    reply.Notify();
    Sleep(100ms);
  });
}

TEST_F(AnnouncedKeyTest, FailedReadLeavesFrameToOtherKey) {
  RunCellTest([&] {
    Event first_reply;
    Event second_reply;
    StartDelayedChange({kPresentKey, "changed"}, first_reply, absl::UnavailableError("refused"));
    StartDelayedChange({kOtherKey, std::nullopt}, second_reply);
    first_reply.Notify();
    Sleep(100ms);
    EXPECT_EQ(CountProbe("load_discarded"), 1);
    second_reply.Notify();
    FinishChanges();
  });
}

TEST_F(CellReadTest, CellThatAwaitsChangeOutlastsOtherCells) {
  RunCellTest([&] {
    writer->Run([&](Transaction& transaction) {
      EXPECT_EQ(LockValue(transaction, tree, MakeKey(kPresentKey)), kRow);
      ApplyChange(transaction, {kPresentKey, std::string(kRow.size(), 'n')});
      EvictLeaves(*writer);
      ResetCounts();
    });
    EXPECT_EQ(CountReads(), 0);
  });
}

TEST_F(CellReadTest, InnerNodeOutlastsManyPassesOfTheClock) {
  RunCellTest([&] {
    const TreeId other_tree = writer->CreateTree();
    writer->Run([&](Transaction& transaction) { PutRange(transaction, other_tree, 0, 300, kRow); });
    // A root that has grown from a leaf counts as an inner node only once it has been loaded again.
    for (int count = 0; count < 2; ++count) EvictLeaves(*writer);
    EXPECT_EQ(GetValue(*writer->Begin(), other_tree, MakeKey(0)), kRow);
    for (int count = 0; count < 2; ++count) EvictLeaves(*writer);
    ResetCounts();
    EXPECT_EQ(GetValue(*writer->Begin(), other_tree, MakeKey(0)), kRow);
    EXPECT_EQ(CountReads(), 1);
  });
}

TEST_F(CellReadTest, InnerNodesStayWhileTheyTakeMostOfTheCache) {
  RunCellTest([&] {
    // Eight of these keys fill a node, so about 40 of the 58 frames have inner nodes.
    constexpr uint64_t kLeafCount = 270;
    const auto make_long_key = [](uint64_t number) { return std::string(950, 'k') + MakeKey(number); };
    const TreeId long_tree = writer->CreateTree();
    for (uint64_t leaf = 0; leaf < kLeafCount; ++leaf) {
      writer->Run([&](Transaction& transaction) {
        for (uint64_t index = 0; index < 8; ++index) transaction.Put(long_tree, make_long_key(8 * leaf + index), "v");
      });
    }
    for (int round = 0; round < 8; ++round) {
      ResetCounts();
      for (uint64_t step = 0; step < kLeafCount; ++step) {
        const std::string key = make_long_key(step * 101 % kLeafCount * 8 + 3);
        EXPECT_EQ(ReadRemainingEntries(*writer->Begin()->Scan(long_tree, {key, key + '\0'}, false)).size(), 1);
      }
    }
    EXPECT_LE(CountReads(), kLeafCount);
  });
}

TEST_F(CellReadTest, LargeCellsOfManyReadsTakeBoundedMemory) {
  RunCellTest([&] {
    constexpr uint64_t kRowCount = 2000;
    const std::string value(3000, 'v');
    const TreeId wide_tree = writer->CreateTree();
    for (uint64_t key = 0; key < kRowCount; key += 10) {
      writer->Run([&](Transaction& transaction) { PutRange(transaction, wide_tree, key, key + 10, value); });
    }
    ResetCounts();
    // No commit follows these reads, so only the clock evicts their frames.
    for (uint64_t key = 0; key < kRowCount; key += 2)
      EXPECT_EQ(LockValue(*writer->Begin(), wide_tree, MakeKey(key)), value);
    EXPECT_GT(CountProbe("partial_frame"), kRowCount / 4);
    const std::string metrics = database->GetEnvironment().GetMetrics().RenderMetrics();
    constexpr std::string_view kPrefix = "\nhexad_engine_partial_frame_bytes ";
    EXPECT_LT(std::stod(metrics.substr(metrics.find(kPrefix) + kPrefix.size())), options.cache_bytes);
  });
}

TEST_F(CellReadTest, TwoAnnouncedKeysOfOneLeafTakeOneRead) {
  RunCellTest([&] {
    writer->Run([&](Transaction& transaction) {
      for (const uint64_t key : {kPresentKey, kOtherKey}) transaction.PrefetchForUpdate(tree, MakeKey(key));
      for (const uint64_t key : {kPresentKey, kOtherKey}) EXPECT_EQ(LockValue(transaction, tree, MakeKey(key)), kRow);
    });
    EXPECT_EQ(CountReads(), 1);
  });
}

TEST_F(CellReadTest, DescentsRestartIfSiblingSplitsDuringTheirReads) {
  RunCellTest([&] {
    const std::array<uint64_t, 2> keys = {kAbsentKey, kPresentKey + 4 * kLeafKeySpan};
    storage->SetReadHook([](PageId) {
      Sleep(1s);
      return absl::OkStatus();
    });
    BackgroundCall change([&] {
      writer->Run([&](Transaction& transaction) {
        for (const uint64_t key : keys) transaction.PrefetchForUpdate(tree, MakeKey(key));
        for (const uint64_t key : keys) {
          EXPECT_EQ(LockValue(transaction, tree, MakeKey(key)), FindRow(key));
          ApplyChange(transaction, {key, std::string(kRow.size(), 'n')});
        }
      });
    });
    storage->SetReadHook(nullptr);
    writer->Run([&](Transaction& transaction) {
      for (uint64_t key = 2001; key < 2201; key += 2) ApplyChange(transaction, {key, kRow});
    });
    EXPECT_FALSE(change.IsFinished());
    EXPECT_EQ(change.WaitForSqlState(), "00000");
    EXPECT_EQ(CountProbe("descent_restarted"), keys.size());
  });
}

TEST_F(CellReadTest, CommitFindsItsKeyAfterFrameIsReplacedForAnother) {
  RunCellTest([&] {
    writer->Run([&](Transaction& transaction) {
      // A cell that was read for a change would stay.
      ExpectRow(*writer, kAbsentKey);
      EXPECT_EQ(LockValue(transaction, tree, MakeKey(kAbsentKey)), std::nullopt);
      EvictLeaves(*writer);
      ResetCounts();
      // Otherwise the other key's frame is reclaimed before this commit meets it.
      storage->SetDurabilityPaused(true);
      CommitChange({kOtherKey, std::nullopt});
      ApplyChange(transaction, {kAbsentKey, "new"});
      Spawn([&] {
        Sleep(100ms);
        storage->SetDurabilityPaused(false);
      });
    });
    EXPECT_EQ(CountProbe("frame_upgraded"), 1);
  });
}

TEST_F(CellReadTest, CommittedPartialFramesAreEvictedBeforeWholePages) {
  RunCellTest([&] {
    // From here on, each load can take the frame of the preceding commit.
    CommitChange({kFirstFillerKey, "new"});
    for (const uint64_t key : {kPresentKey, kOtherKey}) ExpectLockedRow(key);
    for (uint64_t key = kFirstFillerKey; key < kKeyLimit; key += kLeafKeySpan) CommitChange({key, "newer"});
    ResetCounts();
    ExpectLockedRow(kPresentKey);
    EXPECT_EQ(CountReads(), 0);
  });
}

TEST_F(CellReadTest, FailedCellReadFallsBackToWholePage) {
  RunCellTest([&] {
    InterceptNextRead([] { return absl::UnavailableError("refused"); });
    CommitChange({kPresentKey, "new"});
    EXPECT_EQ(CountReads(), 2);
    EXPECT_EQ(CountProbe("partial_frame"), 0);
  });
}

TEST_F(CellReadTest, FailedUpgradeKeepsUndurableChange) {
  RunCellTest([&] {
    storage->SetDurabilityPaused(true);
    CommitChange({kPresentKey, "undurable"});
    InterceptNextRead([] { return absl::UnavailableError("refused"); });
    EXPECT_EQ(GetSqlState([&] { ExpectLockedRow(kOtherKey); }), "58030");
    for (const uint64_t key : {kPresentKey, kOtherKey}) ExpectLockedRow(key);
  });
}

// To the reader, a jump of the clock is an attempt that times out after the length of the jump.
TEST_F(CellReadTest, ReadSurvivesClockJumps) {
  RunCellTest([&] {
    const Duration timeout = options.page_read_timeout;
    for (std::vector<Duration> jumps : {std::vector<Duration>{timeout / 2}, {timeout}, {timeout + 1s, 100s, 100s}}) {
      EvictLeaves(*writer);
      ExpectLockedRow(kPresentKey);
      storage->SetReadHook([&](PageId) {
        if (jumps.empty()) return absl::OkStatus();
        Sleep(jumps.back());
        jumps.pop_back();
        return absl::DeadlineExceededError("no copy replied in time");
      });
      ExpectLockedRow(kOtherKey);
      storage->SetReadHook(nullptr);
      EXPECT_TRUE(jumps.empty());
    }
  });
}

TEST_F(CellReadTest, ReadFailsOnceItsAttemptsHaveTakenThePageReadTimeout) {
  RunCellTest([&] {
    ExpectLockedRow(kPresentKey);
    storage->SetReadHook([&](PageId) {
      Sleep(options.page_read_timeout / 2);
      return absl::DeadlineExceededError("no copy replied in time");
    });
    const TimePoint start_time = GetTime();
    EXPECT_EQ(GetSqlState([&] { ExpectLockedRow(kOtherKey); }), "58030");
    EXPECT_EQ((GetTime() - start_time) / 1s, options.page_read_timeout / 1s);
  });
}

// As on a writer that does not know that it is deposed.
TEST_F(CellReadTest, UpgradeIsNotRepeatedAtTheSamePosition) {
  RunCellTest([&] {
    ExpectLockedRow(kPresentKey);
    storage->SetReadHook([](PageId) {
      Sleep(1ms);
      return absl::OutOfRangeError("collected");
    });
    EXPECT_EQ(GetSqlState([&] { ExpectLockedRow(kOtherKey); }), "72000");
    EXPECT_EQ(CountReads(), 2);
  });
}

// As when a descent has followed a pointer to a page that is then freed and discarded.
TEST_F(CellReadTest, LoadIsRepeatedIfItsVersionIsCollected) {
  RunCellTest([&] {
    const auto collect_version = [&] {
      CommitChange({kFirstFillerKey, "new"});
      return absl::OutOfRangeError("collected");
    };
    // The scan's batched read fails, and then so does the read that replaces it.
    InterceptNextRead([&] {
      const absl::Status status = collect_version();
      InterceptNextRead(collect_version);
      return status;
    });
    const auto reader = writer->Begin();
    EXPECT_EQ(ReadRemainingEntries(*reader->Scan(tree, {MakeKey(kOtherKey), MakeKey(kOtherKey + 1)}, false)).size(), 1);
    EXPECT_EQ(CountProbe("load_repeated"), 1);
  });
}

TEST_F(CellReadTest, PageOfDroppedTreeIsReusedWhileItsFrameIsPartial) {
  RunCellTest([&] {
    const TreeId old_tree = std::exchange(tree, writer->CreateTree());
    const auto reader = writer->Begin(Isolation::kRepeatableRead);
    reader->ExistsAtSnapshot(old_tree);
    // Only the drop becomes durable, so loads return the freed pages as they were before their discarding.
    storage->SetDurabilityPaused(true);
    writer->Run([&](Transaction& transaction) {
      transaction.LockTree(old_tree, TreeLockMode::kExclusive);
      transaction.DropTree(old_tree);
    });
    storage->MakeDurable();
    Sleep(1s);
    ResetCounts();
    for (uint64_t key = 0; key < kKeyLimit; key += kLeafKeySpan) {
      EXPECT_EQ(GetValue(*reader, old_tree, MakeKey(key)), kRow);
    }
    EXPECT_GT(CountProbe("partial_frame"), 0);
    storage->SetDurabilityPaused(false);
    Sleep(1s);
    rows.clear();
    for (uint64_t begin = 0; begin < 20000; begin += 100) {
      writer->Run([&](Transaction& transaction) {
        for (uint64_t key = begin; key < begin + 100; ++key) ApplyChange(transaction, {key, kRow});
      });
    }
    EXPECT_GT(CountProbe("partial_frame_reused"), 0);
    EXPECT_EQ(GetValue(*reader, old_tree, MakeKey(kKeyLimit - kLeafKeySpan)), kRow);
  });
}

TEST_F(CellReadTest, ReplicaCachesNoCellAndKeepsItsCacheWhenPromoted) {
  RunCellTest([&] {
    TestServer& replica = database->StartServer();
    EvictLeaves(replica);
    ResetCounts();
    ExpectRow(replica, kPresentKey);
    EXPECT_EQ(CountProbe("uncached_cell_read"), 1);
    // The second miss caches the whole page.
    for (const uint64_t key : {kPresentKey, kOtherKey}) ExpectRow(replica, key);
    EXPECT_EQ(CountReads(), 2);
    EXPECT_EQ(CountProbe("partial_frame"), 0);

    CommitChange({kOtherKey, std::nullopt});
    replica.volume.Promote();
    replica.WaitForRole(Role::kWriter);
    writer = &replica;
    CommitChange({kAbsentKey, "new"});
  });
}

}  // namespace
}  // namespace hexad::engine
