// What the engine costs in pages, redo and page reads.
#include <gmock/gmock.h>

#include <list>

#include "engine/btree/node.h"
#include "engine/cache/layout.h"
#include "protocol/redo_operations.h"
#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

using testing::HasSubstr;

const std::string kRow(100, 'r');

// Interrupts a check once, after `interruption_page_count` pages.
class InterruptingMonitor final : public volume::CheckMonitor {
 public:
  InterruptingMonitor(uint64_t interruption_page_count, std::function<bool()> wait_for_resumption)
      : interruption_page_count_(interruption_page_count), wait_for_resumption_(std::move(wait_for_resumption)) {}

  bool ReportProgress(uint64_t checked_page_count) override { return checked_page_count < interruption_page_count_; }
  bool WaitForResumption() override {
    interruption_page_count_ = UINT64_MAX;
    return wait_for_resumption_();
  }

 private:
  uint64_t interruption_page_count_;
  std::function<bool()> wait_for_resumption_;
};

class SpaceTest : public SimulatedEngineTest {
 protected:
  void LoadRows(TreeId target_tree, uint64_t count) {
    for (uint64_t begin = 0; begin < count; begin += 1000) {
      writer->Run([&](Transaction& transaction) { PutRange(transaction, target_tree, begin, begin + 1000, kRow); });
    }
  }

  size_t MeasureRedoBytes(const std::function<void()>& body) {
    const size_t start_bytes = storage->GetStatistics().operation_bytes;
    body();
    return storage->GetStatistics().operation_bytes - start_bytes;
  }

  // Appends a record that bypasses the engine, and restarts the engine so that it reads the page.
  void CorruptPage(PageId page_id, const std::string& operations) {
    Page page;
    ASSERT_TRUE(writer->volume.ReadPage(page_id, writer->volume.GetDurableLsn(), page, kNoDeadline).ok());
    RedoTransaction redo;
    redo.AddRecord(page_id, page.version, operations);
    writer->volume.Append(redo);
    writer = &database->RestartWriter();
  }

  // Verifies with a cold cache while commits split, merge, free and reuse leaves, and old versions are collected.
  absl::StatusOr<std::string> VerifyWhileSnapshotsExpire(uint64_t row_count) {
    writer = &database->RestartWriter();
    // Each round of the verification's reads has a slow one, so the commits evict the before-images meanwhile.
    storage->SetReadHook([](PageId page_id) {
      Sleep(page_id.index == 100 ? 100ms : 1ms);
      return absl::OkStatus();
    });
    absl::StatusOr<std::string> summary;
    BackgroundCall verification([&] { summary = writer->engine->CheckContents(); });
    for (uint64_t round = 0; !verification.IsFinished(); ++round) {
      const uint64_t begin = round * 79193 % (row_count - 500);
      writer->Run([&](Transaction& transaction) { EraseRange(transaction, tree, begin, begin + 500); });
      Sleep(2ms);
      writer->Run([&](Transaction& transaction) { PutRange(transaction, tree, begin, begin + 500, kRow + kRow); });
      storage->CollectVersions(/*ignores_snapshots=*/true);
    }
    storage->SetReadHook(nullptr);
    return summary;
  }

  void SetReadLatency(Duration latency) {
    storage->SetReadHook([latency](PageId) {
      Sleep(latency);
      return absl::OkStatus();
    });
  }

  Page ReadStoredPage(PageId page_id) {
    Page page;
    EXPECT_TRUE(writer->volume.ReadPage(page_id, writer->volume.GetDurableLsn(), page, kNoDeadline).ok());
    return page;
  }

  // Of `tree`, while that is the only one.
  PageId FindRoot() { return DecodePageId(ParseLeafCell(GetCell(ReadStoredPage(kDirectoryRootPage), 1)).value); }

  size_t CountPageReads(const std::function<void()>& body) {
    const size_t start_count = storage->GetStatistics().page_read_count;
    body();
    return storage->GetStatistics().page_read_count - start_count;
  }
};

TEST_F(SpaceTest, UpdateLogsOnlyTheChangedBytes) {
  RunTest([&] {
    LoadRows(tree, 1000);
    for (const std::string& value :
         {kRow.substr(0, 90) + "xx" + kRow.substr(92), kRow.substr(0, 90) + "yyy" + kRow.substr(92)}) {
      const auto update = [&](Transaction& transaction) { transaction.Put(tree, MakeKey(500), value); };
      EXPECT_LE(MeasureRedoBytes([&] { writer->Run(update); }), 14);
    }
  });
}

TEST_F(SpaceTest, AscendingRunsMoveAlmostNoCells) {
  RunTest([&] {
    // The run is in the middle of the tree, like the entries of one account.
    writer->Run([&](Transaction& transaction) { PutRange(transaction, tree, 100000, 100030, kRow); });
    const size_t redo_bytes = MeasureRedoBytes([&] {
      for (uint64_t number = 0; number < 3000; ++number) {
        writer->Run([&](Transaction& transaction) { transaction.Put(tree, MakeKey(number), kRow); });
      }
    });
    EXPECT_LE(redo_bytes / 3000, MakeKey(0).size() + kRow.size() + 10);
  });
}

TEST_F(SpaceTest, DeletedRowsFreeTheirPagesForReuseAfterARestart) {
  RunTest([&] {
    LoadRows(tree, 40000);
    const size_t page_count = storage->GetStatistics().page_count;
    for (uint64_t begin = 0; begin < 40000; begin += 1000) {
      writer->Run([&](Transaction& transaction) { EraseRange(transaction, tree, begin, begin + 1000); });
    }
    Sleep(1s);
    EXPECT_THAT(writer->VerifyContents(), HasSubstr(" 0 entries, 1 pages"));
    writer = &database->RestartWriter();
    Sleep(1s);
    LoadRows(tree, 40000);
    EXPECT_LE(storage->GetStatistics().page_count, page_count * 21 / 20);
  });
}

TEST_F(SpaceTest, MergeIsAbandonedIfItsRightNodeSplitsMeanwhile) {
  RunTest([&] {
    // Three leaves of 65 rows each. The first is then left with 25, which is not sparse.
    writer->Run([&](Transaction& transaction) {
      for (uint64_t row = 0; row < 195; ++row) transaction.Put(tree, MakeKey(row * 1000), kRow);
    });
    const auto erase_rows = [&](Transaction& transaction, uint64_t begin, uint64_t end) {
      for (uint64_t row = begin; row < end; ++row) transaction.Erase(tree, MakeKey(row * 1000));
    };
    writer->Run([&](Transaction& transaction) { erase_rows(transaction, 0, 40); });
    writer = &database->RestartWriter();
    writer->Run([&](Transaction& transaction) { transaction.Put(tree, MakeKey(129000), kRow); });
    Sleep(1s);

    // The second leaf becomes sparse, and its merge waits for the first to load.
    bool is_first_read = true;
    storage->SetReadHook([&](PageId) {
      if (std::exchange(is_first_read, false)) Sleep(1s);
      return absl::OkStatus();
    });
    writer->Run([&](Transaction& transaction) { erase_rows(transaction, 65, 129); });
    Sleep(100ms);
    ASSERT_FALSE(is_first_read);
    // The page keeps only its last rows, and new pages come between it and the first leaf.
    writer->Run([&](Transaction& transaction) { PutRange(transaction, tree, 66000, 66261, kRow); });
    Sleep(2s);
    EXPECT_THAT(writer->VerifyContents(), HasSubstr(" 352 entries"));
  });
}

TEST_F(SpaceTest, FreeingADroppedTreeResumesAfterACrash) {
  RunTest([&] {
    const TreeId dropped_tree = writer->CreateTree();
    LoadRows(dropped_tree, 400000);
    writer->Run([&](Transaction& transaction) { transaction.Put(dropped_tree, "large", std::string(100000, 'v')); });
    const auto uncommitted = writer->Begin();
    uncommitted->CreateTree();
    storage->SetReadHook([](PageId) {
      Sleep(10ms);
      return absl::OkStatus();
    });
    writer->Run([&](Transaction& transaction) { transaction.DropTree(dropped_tree); });
    // Until part of the tree has been freed.
    const size_t record_count = storage->GetStatistics().record_count;
    while (storage->GetStatistics().record_count < record_count + 300) Sleep(1ms);
    EXPECT_EQ(simulator.GetProbeCount("engine.dropped_tree_freed"), 0);
    writer = &database->RestartWriter();
    Sleep(10s);
    EXPECT_THAT(writer->VerifyContents(), HasSubstr("1 trees, 0 entries, 1 pages, 0 dropped trees"));
  });
}

TEST_F(SpaceTest, LargestValuesRoundTripAndFreeTheirPages) {
  options.cache_bytes = size_t{16} << 20;
  RunTest([&] {
    simulation::Random random(1);
    // Around the limits of a leaf, of one page, and of a page list that fits in the leaf.
    for (const size_t size : {4068, 4069, 4070, 8160, 8161, 160 * 8160, 160 * 8160 + 1, 5 << 20}) {
      std::string value(size, '\0');
      for (char& byte : value) byte = static_cast<char>(random.DrawBits());
      writer->Run([&](Transaction& transaction) { transaction.Put(tree, "key", value); });
      writer = &database->RestartWriter();
      EXPECT_TRUE(GetValue(*writer->Begin(), tree, "key") == value) << size;
      EXPECT_TRUE(LockValue(*writer->Begin(), tree, "key") == value) << size;
    }
    writer = &database->RestartWriter();
    writer->Run([&](Transaction& transaction) { transaction.Erase(tree, "key"); });
    EXPECT_THAT(writer->VerifyContents(), HasSubstr(" 1 pages"));
  });
}

TEST_F(SpaceTest, FullVolumeRefusesGrowthButNotUpdates) {
  RunTest([&] {
    storage->SetMaxSegmentCount(0);
    EXPECT_EQ(GetSqlState([&] { LoadRows(tree, 1000000); }), "53100");
    writer->Run([&](Transaction& transaction) { transaction.Put(tree, MakeKey(0), "updated"); });
    EXPECT_EQ(CountEntries(*writer->Begin(), tree) % 1000, 0);
    storage->SetMaxSegmentCount(UINT32_MAX);
    LoadRows(writer->CreateTree(), 10000);
    EXPECT_THAT(writer->VerifyContents(), HasSubstr("2 trees"));
  });
}

TEST_F(SpaceTest, LowDiskSpaceRefusesGrowthWithoutAnLsnAndAdmitsDeletions) {
  RunTest([&] {
    LoadRows(tree, 3000);
    Sleep(1s);
    storage->SetSpaceLow(true);
    const size_t record_count = storage->GetStatistics().record_count;
    for (const uint64_t row : {0, 5000}) {
      const auto erase_and_put = [&](Transaction& transaction) {
        transaction.Erase(tree, MakeKey(1));
        transaction.Put(tree, MakeKey(row), "new");
      };
      EXPECT_EQ(GetSqlState([&] { writer->Run(erase_and_put); }), "53100");
    }
    EXPECT_EQ(storage->GetStatistics().record_count, record_count);
    writer->Run([&](Transaction& transaction) { EraseRange(transaction, tree, 0, 1000); });
    EXPECT_EQ(CountEntries(*writer->Begin(), tree), 2000);
    writer->Run([&](Transaction& transaction) { transaction.DropTree(tree); });
    Sleep(1s);
    EXPECT_THAT(writer->VerifyContents(), HasSubstr("0 trees"));
  });
}

TEST_F(SpaceTest, FreedPagesAreEmptyInTheVolumeAndStillServeOlderSnapshots) {
  RunTest([&] {
    const auto count_nonempty_pages = [&] {
      size_t page_count = 0;
      for (SegmentId segment = 0; segment < writer->volume.GetSegmentCount(); ++segment) {
        for (PageIndex index = 0; index < writer->volume.GetGeometry().pages_per_segment; ++index) {
          Page page;
          EXPECT_TRUE(
              writer->volume.ReadPage({segment, index}, writer->volume.GetDurableLsn(), page, kNoDeadline).ok());
          page_count += page.payload != Page{}.payload ? 1 : 0;
        }
      }
      return page_count;
    };
    const std::string large_value(100 * kPageBytes, 'v');
    LoadRows(tree, 20000);
    writer->Run([&](Transaction& transaction) { transaction.Put(tree, "large", large_value); });
    const size_t full_count = count_nonempty_pages();
    const auto old_reader = writer->Begin();
    ASSERT_EQ(CountEntries(*old_reader, tree), 20001);

    writer->Run([&](Transaction& transaction) { transaction.Erase(tree, "large"); });
    EXPECT_LE(count_nonempty_pages(), full_count - 100);
    writer->Run([&](Transaction& transaction) { EraseRange(transaction, tree, 0, 15000); });
    Sleep(1s);
    EXPECT_LE(count_nonempty_pages(), (full_count - 100) / 3);
    // Evicts the freed pages.
    const TreeId other_tree = writer->CreateTree();
    LoadRows(other_tree, 100000);
    EXPECT_EQ(CountEntries(*old_reader, tree), 20001);
    EXPECT_TRUE(GetValue(*old_reader, tree, "large") == large_value);
    old_reader->Rollback();

    writer->Run([&](Transaction& transaction) {
      transaction.DropTree(tree);
      transaction.DropTree(other_tree);
    });
    Sleep(5s);
    // The format page, the directory and the bitmaps.
    EXPECT_LE(count_nonempty_pages(), 3 + writer->volume.GetSegmentCount());
  });
}

TEST_F(SpaceTest, ScanKeepsTheWorkingSetAndReadsEachPageOnce) {
  RunTest([&] {
    const TreeId large_tree = writer->CreateTree();
    LoadRows(large_tree, 100000);
    LoadRows(tree, 10000);
    const auto read_working_set = [&] {
      const auto reader = writer->Begin();
      for (uint64_t number = 0; number < 10000; number += 20) GetValue(*reader, tree, MakeKey(number));
    };
    writer = &database->RestartWriter();
    read_working_set();
    const size_t page_count = storage->GetStatistics().page_count;
    EXPECT_LE(CountPageReads([&] { CountEntries(*writer->Begin(), large_tree); }), page_count);
    EXPECT_EQ(CountPageReads(read_working_set), 0);
  });
}

TEST_F(SpaceTest, UndurablePagesStayCached) {
  RunTest([&] {
    LoadRows(tree, 100000);
    storage->SetDurabilityPaused(true);
    writer->Run([&](Transaction& transaction) { transaction.Put(tree, MakeKey(0), "undurable"); });
    const auto reader = writer->Begin();
    for (uint64_t number = 100; number < 100000; number += 20) GetValue(*reader, tree, MakeKey(number));
    EXPECT_EQ(LockValue(*reader, tree, MakeKey(0)), "undurable");
  });
}

TEST_F(SpaceTest, CommitOfMorePagesThanTheCacheHoldsIsRefused) {
  RunTest([&] {
    LoadRows(tree, 100000);
    const auto update_scattered_rows = [&](uint64_t step) {
      writer->Run([&](Transaction& transaction) {
        for (uint64_t number = 0; number < 100000; number += step) transaction.Put(tree, MakeKey(number), "new");
      });
    };
    EXPECT_EQ(GetSqlState([&] { update_scattered_rows(100); }), "54000");
    EXPECT_EQ(GetValue(*writer->Begin(), tree, MakeKey(0)), kRow);
    EXPECT_EQ(GetSqlState([&] { update_scattered_rows(400); }), "00000");
  });
}

TEST_F(SpaceTest, VerificationOutlastsItsSnapshotAndStillFindsALeakedPage) {
  constexpr uint64_t kRowCount = 480'000;
  RunTest([&] {
    LoadRows(tree, kRowCount);
    const absl::StatusOr<std::string> summary = VerifyWhileSnapshotsExpire(kRowCount);
    ASSERT_TRUE(summary.ok()) << summary.status();
    EXPECT_THAT(*summary, HasSubstr("at several snapshots"));
    EXPECT_GE(simulator.GetProbeCount("engine.verify_snapshot_renewed"), 3);

    const PageGroup unused_group{.segment = writer->volume.GetSegmentCount() - 1};
    std::string operations;
    AppendWriteBytes(operations, kRawDataOffset + GetBitmapByteIndex(248), "\x01");
    CorruptPage(unused_group.GetBitmapPage(), operations);
    EXPECT_THAT(
        VerifyWhileSnapshotsExpire(kRowCount).status().ToString(),
        HasSubstr(fmt::format("page 248 of segment {} is marked allocated, but unreachable", unused_group.segment)));
  });
}

TEST_F(SpaceTest, VerificationReadsLeavesThatChangedAfterItsSnapshotConcurrently) {
  constexpr uint64_t kRowCount = 200'000;
  RunTest([&] {
    LoadRows(tree, kRowCount);
    const PageId first_inner_node = GetChild(ReadStoredPage(FindRoot()), 0);
    writer = &database->RestartWriter();
    // Stops the verification at its first read below the root.
    bool is_stopped = false;
    bool is_updated = false;
    storage->SetReadHook([&](PageId page_id) {
      if (page_id != first_inner_node || std::exchange(is_stopped, true)) return absl::OkStatus();
      while (!is_updated) Sleep(1ms);
      return absl::OkStatus();
    });
    std::string summary;
    BackgroundCall verification([&] { summary = writer->VerifyContents(); });
    while (!is_stopped) Sleep(1ms);
    for (uint64_t begin = 0; begin < kRowCount; begin += 5000) {
      writer->Run([&](Transaction& transaction) {
        for (uint64_t number = begin; number < begin + 5000; number += 25) transaction.Put(tree, MakeKey(number), "");
      });
    }
    SetReadLatency(10ms);
    is_updated = true;
    const TimePoint start_time = GetTime();
    EXPECT_EQ(verification.WaitForSqlState(), "00000");
    // Reading the 3,000 leaves one by one takes 30 s.
    EXPECT_LT(GetTime() - start_time, 500ms);
    EXPECT_THAT(summary, HasSubstr("200000 entries"));
    EXPECT_THAT(summary, HasSubstr("trees, at LSN"));
  });
}

TEST_F(SpaceTest, InterruptedVerificationHoldsNoSnapshotAndResumesWhereItStopped) {
  RunTest([&] {
    LoadRows(tree, 200'000);
    writer = &database->RestartWriter();
    const size_t page_count = storage->GetStatistics().page_count;
    size_t resumption_read_count = 0;
    InterruptingMonitor monitor(page_count * 3 / 4, [&] {
      const Lsn commit_lsn = writer->Run([&](Transaction& transaction) { transaction.Put(tree, MakeKey(0), "new"); });
      Sleep(1s);
      EXPECT_GE(writer->engine->GetOldestSnapshot(), commit_lsn);
      resumption_read_count = storage->GetStatistics().page_read_count;
      return true;
    });
    EXPECT_THAT(writer->engine->CheckMonitoredContents(monitor).value_or(""), HasSubstr("200000 entries"));
    EXPECT_LT(storage->GetStatistics().page_read_count - resumption_read_count, page_count * 2 / 3);

    InterruptingMonitor abandoning_monitor(1, [] { return false; });
    EXPECT_THAT(writer->engine->CheckMonitoredContents(abandoning_monitor).status().ToString(),
                HasSubstr("not resumed"));

    const PageGroup group{.segment = writer->volume.GetSegmentCount() - 1};
    std::string operations;
    AppendWriteBytes(operations, kRawDataOffset + GetBitmapByteIndex(248), "\x01");
    CorruptPage(group.GetBitmapPage(), operations);
    InterruptingMonitor writing_monitor(page_count / 2, [&] {
      LoadRows(tree, 1000);
      writer->Run([&](Transaction& transaction) { transaction.Put(tree, "!", std::string(100'000, 'v')); });
      Sleep(1s);
      return true;
    });
    EXPECT_THAT(writer->engine->CheckMonitoredContents(writing_monitor).status().ToString(),
                HasSubstr(fmt::format("page 248 of segment {} is marked allocated, but unreachable", group.segment)));
  });
}

TEST_F(SpaceTest, VerificationFindsDamageBelowTheRoot) {
  RunTest([&] {
    LoadRows(tree, 100'000);
    const Page root = ReadStoredPage(FindRoot());
    ASSERT_EQ(GetLevel(root), 2);
    const PageId node_id = GetChild(root, GetCellCount(root) - 1);
    const Page node = ReadStoredPage(node_id);
    const PageId last_leaf = GetChild(node, GetCellCount(node) - 1);
    // Plants damage, and repairs it.
    const auto verify_with_bytes = [&](PageId page_id, size_t offset, std::string_view bytes) {
      const Page page = ReadStoredPage(page_id);
      std::string damage;
      std::string repair;
      AppendWriteBytes(damage, offset, bytes);
      AppendWriteBytes(repair, offset, {page.payload.data() + offset, bytes.size()});
      CorruptPage(page_id, damage);
      const absl::Status status = writer->engine->CheckContents().status();
      EXPECT_TRUE(absl::IsDataLoss(status)) << status;
      CorruptPage(page_id, repair);
      return status.ToString();
    };
    const auto get_offset = [](const Page& page, const char* position) { return position - page.payload.data(); };

    EXPECT_THAT(verify_with_bytes(last_leaf, kLevelOffset, "\x01"), HasSubstr("is not one level below its parent"));
    const Page leaf = ReadStoredPage(last_leaf);
    EXPECT_THAT(verify_with_bytes(last_leaf, get_offset(leaf, GetKey(leaf, 0).data()), MakeKey(0)),
                HasSubstr("has a key outside its parent's separators"));
    EXPECT_THAT(
        verify_with_bytes(node_id, get_offset(node, GetCell(node, 0).end()) - kPageIdBytes, EncodePageId(last_leaf)),
        HasSubstr("is reachable twice"));
    EXPECT_THAT(verify_with_bytes(PageGroup::FindContaining(last_leaf).GetBitmapPage(),
                                  kRawDataOffset + GetBitmapByteIndex(last_leaf.index), std::string(1, '\0')),
                HasSubstr("is reachable, but marked free"));

    // A leaf with both bounds, whose last entry has overflow pages.
    const PageId leaf_id = GetChild(node, 1);
    const std::string last_key(GetKey(ReadStoredPage(leaf_id), GetCellCount(ReadStoredPage(leaf_id)) - 1));
    writer->Run([&](Transaction& transaction) { transaction.Put(tree, last_key, std::string(20'000, 'v')); });
    const Page inner_leaf = ReadStoredPage(leaf_id);
    const LeafEntry entry = ParseLeafCell(GetCell(inner_leaf, GetCellCount(inner_leaf) - 1));
    ASSERT_TRUE(entry.is_overflow);
    const auto verify_with_leaf_bytes = [&](const char* position, std::string_view bytes) {
      return verify_with_bytes(leaf_id, get_offset(inner_leaf, position), bytes);
    };
    EXPECT_THAT(verify_with_leaf_bytes(entry.key.data(), MakeKey(99'999)),
                HasSubstr("outside its parent's separators"));
    EXPECT_THAT(verify_with_leaf_bytes(GetKey(inner_leaf, 2).data(), GetKey(inner_leaf, 1)),
                HasSubstr("has keys out of order"));
    EXPECT_THAT(verify_with_bytes(leaf_id, kSlotArrayOffset, "\xff\xff"), HasSubstr("has a malformed slot array"));
    // The longer key leaves one byte of the stamp.
    const size_t key_bytes = GetCell(inner_leaf, 1).size() - kMaxCellHeaderBytes - 1;
    const std::string header{static_cast<char>(key_bytes << 1 | 0x80), static_cast<char>(key_bytes >> 6)};
    EXPECT_THAT(verify_with_leaf_bytes(GetCell(inner_leaf, 1).data(), header + std::string(GetKey(inner_leaf, 1))),
                HasSubstr("has a truncated cell"));
    EXPECT_THAT(verify_with_leaf_bytes(entry.value.data() + 1, "\x01"), HasSubstr("size does not match its pages"));
    EXPECT_THAT(verify_with_leaf_bytes(entry.value.data() + sizeof(uint32_t), EncodePageId(last_leaf)),
                HasSubstr("is reachable twice"));

    const volume::MemoryStorageStatistics before = storage->GetStatistics();
    EXPECT_THAT(writer->VerifyContents(), HasSubstr("100000 entries"));
    const volume::MemoryStorageStatistics after = storage->GetStatistics();
    EXPECT_GT(after.outline_count - before.outline_count, (after.page_read_count - before.page_read_count) * 0.97);
  });
}

TEST_F(SpaceTest, DroppedTreeWithScatteredOverflowPagesIsReadConcurrently) {
  RunTest([&] {
    LoadRows(tree, 200'000);
    for (uint64_t number = 0; number < 200'000; number += 9973) {
      writer->Run([&](Transaction& transaction) { transaction.Put(tree, MakeKey(number), std::string(500'000, 'v')); });
    }
    writer = &database->RestartWriter();
    Sleep(1s);
    SetReadLatency(10ms);
    const TimePoint start_time = GetTime();
    writer->Run([&](Transaction& transaction) { transaction.DropTree(tree); });
    while (simulator.GetProbeCount("engine.dropped_tree_freed") == 0) Sleep(1ms);
    // 3,000 leaves in rounds of 32 take a second.
    EXPECT_LT(GetTime() - start_time, 600ms);
    Sleep(1s);
    EXPECT_THAT(writer->VerifyContents(), HasSubstr("0 trees, 0 entries, 0 pages, 0 dropped trees"));
  });
}

TEST_F(SpaceTest, TreeOfSmallEntriesIsFreedWithoutReadingItsLeavesAlsoAfterACrash) {
  RunTest([&] {
    LoadRows(tree, 200'000);
    writer->Run(
        [&](Transaction& transaction) { transaction.Put(tree, "k", std::string(kMaxInlineEntryBytes - 1, 'v')); });
    const size_t page_count = storage->GetStatistics().page_count;
    writer = &database->RestartWriter();
    SetReadLatency(10ms);
    const size_t read_count = CountPageReads([&] {
      writer->Run([&](Transaction& transaction) { transaction.DropBoundedTree(tree, kMaxInlineEntryBytes); });
      Sleep(15ms);
      EXPECT_EQ(simulator.GetProbeCount("engine.dropped_tree_freed"), 0);
      writer = &database->RestartWriter();
      Sleep(10s);
    });
    EXPECT_LT(read_count, page_count / 20);
    EXPECT_THAT(writer->VerifyContents(), HasSubstr("0 trees, 0 entries, 0 pages, 0 dropped trees"));

    tree = writer->CreateTree();
    LoadRows(tree, 1000);
    writer->Run([&](Transaction& transaction) { transaction.Put(tree, "k", std::string(kMaxInlineEntryBytes, 'v')); });
    writer->Run([&](Transaction& transaction) { transaction.DropBoundedTree(tree, kMaxInlineEntryBytes + 1); });
    Sleep(10s);
    EXPECT_THAT(writer->VerifyContents(), HasSubstr("0 trees, 0 entries, 0 pages, 0 dropped trees"));
  });
}

TEST_F(SpaceTest, VerificationThatCannotProgressNamesTheRemedy) {
  RunTest([&] {
    LoadRows(tree, 1000);
    writer = &database->RestartWriter();
    storage->SetReadHook([](PageId) { return absl::OutOfRangeError("the version was collected"); });
    const absl::Status status = writer->engine->CheckContents().status();
    EXPECT_TRUE(absl::IsUnavailable(status));
    EXPECT_THAT(status.ToString(), HasSubstr("raise max_snapshot_age"));
    storage->SetReadHook(nullptr);
  });
}

TEST_F(SpaceTest, VerificationFindsALeakedPageAndMisorderedKeys) {
  RunTest([&] {
    std::string operations;
    AppendWriteBytes(operations, kRawDataOffset + GetBitmapByteIndex(200), "\x01");
    CorruptPage(PageGroup().GetBitmapPage(), operations);
    EXPECT_THAT(writer->engine->CheckContents().status().ToString(),
                HasSubstr("page 200 of segment 0 is marked allocated, but unreachable"));

    writer->Run([&](Transaction& transaction) { PutRange(transaction, kCatalogTree, 0, 2, ""); });
    operations.clear();
    AppendSpliceCell(operations, 0, 1, 1, "9");
    CorruptPage(kCatalogRootPage, operations);
    EXPECT_THAT(writer->engine->CheckContents().status().ToString(), HasSubstr("has keys out of order"));
  });
}

// The transactions need more pages than the cache has, and each read takes long enough for others to be evicted.
TEST_F(SpaceTest, ConcurrentTransactionsReadTheirAnnouncedPagesOnce) {
  constexpr uint64_t kTransactionCount = 300;
  constexpr uint64_t kKeysPerTransaction = 10;
  constexpr uint64_t kKeyDistance = 100;
  RunTest([&] {
    LoadRows(tree, kTransactionCount * kKeysPerTransaction * kKeyDistance);
    writer = &database->RestartWriter();
    writer->Run([&](Transaction& transaction) { transaction.Put(tree, MakeKey(1), kRow); });
    LockValue(*writer->Begin(), tree, MakeKey(1));
    storage->SetReadHook([](PageId) {
      Sleep(50ms);
      return absl::OkStatus();
    });
    const auto update_rows = [&](uint64_t first_number) {
      std::vector<std::string> keys;
      keys.reserve(kKeysPerTransaction);
      for (uint64_t index = 0; index < kKeysPerTransaction; ++index) {
        keys.push_back(MakeKey((first_number + index) * kKeyDistance));
      }
      writer->Run([&](Transaction& transaction) {
        for (const std::string& key : keys) transaction.PrefetchForUpdate(tree, key);
        for (const std::string& key : keys) transaction.Put(tree, key, *LockValue(transaction, tree, key));
      });
    };
    const size_t read_count = CountPageReads([&] {
      std::list<BackgroundCall> calls;
      for (uint64_t index = 0; index < kTransactionCount; ++index) {
        calls.emplace_back([&, index] { update_rows(index * kKeysPerTransaction); });
      }
      for (BackgroundCall& call : calls) EXPECT_EQ(call.WaitForSqlState(), "00000");
    });
    EXPECT_LT(read_count, kTransactionCount * kKeysPerTransaction * 21 / 20);
    EXPECT_GT(simulator.GetProbeCount("engine.prefetch_waits"), 0);
  });
}

TEST_F(SpaceTest, LargeCommitsTakeTurnsAndSurviveARefusal) {
  constexpr uint64_t kRowCount = 30'000;
  constexpr uint64_t kKeyDistance = 50;
  options.cache_bytes = size_t{32} << 20;
  RunTest([&] {
    LoadRows(tree, kRowCount);
    const auto insert_rows = [&](const std::string& suffix) {
      writer->Run([&](Transaction& transaction) {
        for (uint64_t number = 0; number < kRowCount; number += kKeyDistance) {
          transaction.Insert(tree, MakeKey(number) + suffix, std::string(500, 'r'));
        }
      });
    };
    storage->SetWritesRefused(true);
    EXPECT_EQ(GetSqlState([&] { insert_rows("refused"); }), "57P03");
    storage->SetWritesRefused(false);

    std::list<BackgroundCall> calls;
    for (const char* suffix : {"a", "b", "c"}) calls.emplace_back([&, suffix] { insert_rows(suffix); });
    for (BackgroundCall& call : calls) EXPECT_EQ(call.WaitForSqlState(), "00000");
    // Each commit makes at least one attempt.
    EXPECT_GE(simulator.GetProbeCount("engine.large_commit"), 4);
    EXPECT_EQ(CountEntries(*writer->Begin(), tree), kRowCount + 3 * kRowCount / kKeyDistance);
    EXPECT_FALSE(writer->VerifyContents().empty());
  });
}

}  // namespace
}  // namespace hexad::engine
