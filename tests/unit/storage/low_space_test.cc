// A node that is low on space, or exhausted, frees what it no longer needs.
#include <gmock/gmock.h>

#include "storage/disk_space_monitor.h"
#include "storage/retired_files.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;

class LowSpaceTest : public testing::Test, protected TestCluster {
 protected:
  static constexpr uint64_t kReserveBytes = 2 << 20;
  static constexpr PageIndex kStoredPageCount = 2500;

  LowSpaceTest() {
    GetOptions().disk_reserve_bytes = kReserveBytes;
    GetOptions().max_page_file_bytes = kReserveBytes / 32;
    GetOptions().redo_memory_bytes = size_t{32} << 20;
    GetOptions().batch_page_count = 2;
  }

  simulation::SimulatedDisk& GetDisk() { return GetMachine(0).GetDisk(); }
  pb::SpaceLevel GetLevel() { return GetNodeStatus(0).space_level(); }

  void SetAvailableBytes(uint64_t bytes) { GetDisk().GetOptions().capacity_bytes = GetDisk().GetUsedBytes() + bytes; }

  void CommitEncodedChunks(const NodeList& nodes, std::string_view chunks) {
    SendChunks(nodes, chunks);
    CommitChunks(nodes, 1, /*record_count=*/1);
  }

  // Stores about 12 MiB.
  void LoadPages(const NodeList& nodes) {
    GetModel().SetMaxWriteBytes(8000);
    for (int count = 0; count < 50; ++count) CommitEncodedChunks(nodes, GetModel().CreateChunk(100, kStoredPageCount));
    GetModel().SetMaxWriteBytes(16);
    for (const size_t node : nodes) WaitUntilMaterialized(node);
  }

  void ExpectRepeatedTransferToEnd(uint64_t available_bytes) {
    GetOptions().max_redo_age = 100ms;
    GetOptions().max_replay_bytes = 8 * kReserveBytes;
    GetOptions().loaded_transfer_bytes_per_second = 400'000;
    RunTest([&] {
      const auto commit_chunk = [&] {
        SendChunks(kVoters, LogModel(GetModel()).CreateChunk(10, kPageCount));
        CommitChunks({1, 2, 3, 4, 5}, 1, /*record_count=*/10);
        Sleep(100ms);
      };
      LoadPages(kVoters);
      // A transfer and the chunks that arrive during it take about 9/8 reserves.
      ReduceSpace(available_bytes, pb::SPACE_SUFFICIENT);
      GetMachine(0).Kill();
      GetModel().SetMaxWriteBytes(8000);
      for (int count = 0; count < 50; ++count) commit_chunk();
      ASSERT_EQ(RestartNode(0), absl::OkStatus());
      commit_chunk();
      // The first transfer has begun, and ends below these chunks, which the peers will have released by then.
      CommitChunks({1, 2, 3, 4, 5}, 1, /*record_count=*/10);
      for (int count = 0; count < 150; ++count) commit_chunk();
      ASSERT_EQ(GetCopyStatus(0).scl(), GetModel().GetTail().GetValue()) << "the copy has not caught up";
      EXPECT_TRUE(HasPages(0));
    });
  }

  // Lets node 0 reclaim what it can first, so that its free space cannot grow by itself.
  void ReduceSpace(uint64_t available_bytes, pb::SpaceLevel expected_level) {
    for (int count = 0; count < 3; ++count) {
      SetAvailableBytes(kReserveBytes / 2 + kReserveBytes / 8);
      Sleep(20s);
    }
    SetAvailableBytes(available_bytes);
    ASSERT_TRUE(WaitUntil([&] { return GetLevel() == expected_level; }, 10s));
  }

  std::string CreateInitializations(PageIndex stride) {
    std::string chunks;
    for (PageIndex page = 0; page < kStoredPageCount; page += stride) {
      chunks += GetModel().CreateInitialization(page);
    }
    return chunks;
  }

  // Leaves node 0 with retired files, which it keeps while it has space.
  void RetireDirectory() {
    CommitChunks(kVoters, 20);
    WaitUntilMaterialized(0);
    GetMachine(0).Kill();
    GetDisk().CorruptByte("manifest", 12);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    Sleep(10s);
    ASSERT_FALSE(ListFiles(0, "retired-1.pages-").empty());
  }
};

TEST_F(LowSpaceTest, SmallRecordsForManyPagesNeverExhaustALowNode) {
  RunTest([&] {
    LoadPages({0});
    ReduceSpace(kReserveBytes * 15 / 16, pb::SPACE_LOW);
    const uint64_t old_count = GetSimulator().GetProbeCount("storage.space_exhausted");
    CommitEncodedChunks({0}, GetModel().CreateChunk(kStoredPageCount / 2, kStoredPageCount));
    WaitUntilMaterialized(0);
    EXPECT_EQ(GetSimulator().GetProbeCount("storage.space_exhausted"), old_count);
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(LowSpaceTest, FreeingASmallShareOfThePagesEndsTheLowLevel) {
  // As on a large node, this ratio alone would tolerate more dead images than the reserve has space.
  GetOptions().max_garbage_ratio = 4;
  RunTest([&] {
    LoadPages({0});
    ReduceSpace(kReserveBytes * 63 / 64, pb::SPACE_LOW);
    CommitEncodedChunks({0}, CreateInitializations(/*stride=*/25));
    EXPECT_TRUE(WaitUntil([&] { return GetLevel() == pb::SPACE_SUFFICIENT; }, 30s));
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(LowSpaceTest, CleaningEndsOnADiskThatIsFullOfLivePages) {
  RunTest([&] {
    LoadPages({0});
    ReduceSpace(kReserveBytes * 3 / 4, pb::SPACE_LOW);
    const uint64_t old_count = GetSimulator().GetProbeCount("storage.pages_cleaned");
    Sleep(60s);
    EXPECT_EQ(GetSimulator().GetProbeCount("storage.pages_cleaned"), old_count);
  });
}

TEST_F(LowSpaceTest, ExhaustedNodeFreesThePagesThatItsPeersHaveFreed) {
  RunTest([&] {
    LoadPages(kVoters);
    ReduceSpace(kReserveBytes / 4, pb::SPACE_EXHAUSTED);
    const NodeList peers = {1, 2, 3, 4, 5};
    CommitEncodedChunks(peers, GetModel().CreateChunk(500, kStoredPageCount));
    CommitEncodedChunks(peers, CreateInitializations(/*stride=*/2));
    ASSERT_TRUE(WaitUntilLevel(0, 60s));
    EXPECT_TRUE(WaitUntil([&] { return GetLevel() == pb::SPACE_SUFFICIENT; }, 30s));
    // Also those that were not freed, with their changes while the node was exhausted.
    EXPECT_TRUE(HasPages(0));
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(LowSpaceTest, ExhaustedNodeRepairsADamagedPageAndIndex) {
  RunTest([&] {
    LoadPages(kVoters);
    ReduceSpace(kReserveBytes * 7 / 32, pb::SPACE_EXHAUSTED);
    const std::string name = ListFiles(0, "pages-").back();
    GetDisk().CorruptByte(name, 20);
    GetDisk().CorruptByte(name, GetFileBytes(0, name) - kDiskBlockBytes);
    EXPECT_FALSE(HasPages(0));
    EXPECT_TRUE(WaitUntil([&] { return ListFiles(0, name).empty(); }, 30s));
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(LowSpaceTest, ExhaustedNodeFreesPagesAlthoughMoreAreDamagedThanItCanRepair) {
  RunTest([&] {
    LoadPages(kVoters);
    ReduceSpace(kReserveBytes * 7 / 32, pb::SPACE_EXHAUSTED);
    for (const std::string& name : ListFiles(0, "pages-")) GetDisk().CorruptByte(name, 20);
    Sleep(700s);
    ASSERT_GT(GetSimulator().GetProbeCount("storage.page_damaged"), 50);
    CommitEncodedChunks({1, 2, 3, 4, 5}, CreateInitializations(/*stride=*/1));
    ASSERT_TRUE(WaitUntilLevel(0, 120s));
    EXPECT_TRUE(WaitUntil([&] { return static_cast<bool>(HasPages(0)); }, 30s));
  });
}

TEST_F(LowSpaceTest, FetchedRedoThatFillsTheDiskIsMaterializedAfterTheSnapshot) {
  RunTest([&] {
    const NodeList peers = {1, 2, 3, 4, 5};
    CommitChunks(kVoters, 1);
    GetMachine(0).Kill();
    SetAvailableBytes(9 * kReserveBytes);
    HoldReadPoint(true);
    // 20 MB of redo for 12 MiB of pages.
    GetModel().SetMaxWriteBytes(8000);
    for (int count = 0; count < 500; ++count) CommitEncodedChunks(peers, GetModel().CreateChunk(10, kStoredPageCount));
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    Sleep(20s);
    ASSERT_EQ(GetLevel(), pb::SPACE_EXHAUSTED);
    HoldReadPoint(false);
    CommitChunks(peers, 1, /*record_count=*/1);
    ASSERT_TRUE(WaitUntilLevel(0, 60s));
    EXPECT_TRUE(WaitUntil([&] { return GetLevel() == pb::SPACE_SUFFICIENT; }, 30s));
    GetMachine(0).CutPower();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(LowSpaceTest, RepeatedTransferEndsUnderLoadAlthoughItMakesTheNodeLow) {
  ExpectRepeatedTransferToEnd(kReserveBytes * 15 / 8);
}

TEST_F(LowSpaceTest, DISABLED_RepeatedTransferEndsUnderLoadAlthoughItExhaustsTheNode) {
  ExpectRepeatedTransferToEnd(kReserveBytes * 5 / 4);
}

TEST_F(LowSpaceTest, FilesOfAnEarlierSizeLimitAreSplitWhileThereIsSpace) {
  const size_t max_file_bytes = std::exchange(GetOptions().max_page_file_bytes, 2 * kReserveBytes);
  RunTest([&] {
    const auto has_only_small_files = [&] {
      return std::ranges::all_of(ListFiles(0, "pages-"),
                                 [&](const std::string& name) { return GetFileBytes(0, name) < 3 * max_file_bytes; });
    };
    LoadPages({0});
    ASSERT_FALSE(has_only_small_files());
    GetOptions().max_page_file_bytes = max_file_bytes;
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_TRUE(WaitUntil(has_only_small_files, 60s));
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(LowSpaceTest, RetiredFilesAreDeletedForSpaceOnlyWhileThePeersHaveEveryCommit) {
  RunTest([&] {
    RetireDirectory();
    for (const size_t node : {1, 2, 3}) GetMachine(node).Kill();
    SetAvailableBytes(GetDisk().GetUsedBytes() / 4);
    ASSERT_TRUE(WaitUntil([&] { return GetLevel() == pb::SPACE_LOW; }, 10s));
    Sleep(10s);
    EXPECT_FALSE(ListFiles(0, "retired-1.pages-").empty());
    for (const size_t node : {1, 2, 3}) ASSERT_EQ(RestartNode(node), absl::OkStatus());
    EXPECT_TRUE(WaitUntil([&] { return ListFiles(0, kRetiredFilePrefix).empty(); }, 10s));
  });
}

TEST(PageFileSizeTest, FollowsASmallReserve) {
  constexpr uint64_t kMebibyte = 1 << 20;
  StorageOptions options;
  EXPECT_EQ(ComputeMaxPageFileBytes(options, 100'000 * kMebibyte), options.max_page_file_bytes);
  EXPECT_EQ(ComputeMaxPageFileBytes(options, 1024 * kMebibyte), 8 * kMebibyte);
  options.disk_reserve_bytes = 64 * kMebibyte;
  EXPECT_EQ(ComputeMaxPageFileBytes(options, 1024 * kMebibyte), 2 * kMebibyte);
  EXPECT_EQ(ComputeMaxPageFileBytes(options, 2'000'000 * kMebibyte), options.max_page_file_bytes);
}

}  // namespace
}  // namespace hexad::storage
