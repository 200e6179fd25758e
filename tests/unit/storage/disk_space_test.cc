// One node on a disk that fills up.
#include <gmock/gmock.h>

#include "protocol/held_redo.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;

class DiskSpaceTest : public testing::Test, protected TestCluster {
 protected:
  static constexpr uint64_t kReserveBytes = 192 << 10;

  DiskSpaceTest() { GetOptions().disk_reserve_bytes = kReserveBytes; }

  void SetAvailableBytes(uint64_t bytes) {
    simulation::SimulatedDisk& disk = GetMachine(0).GetDisk();
    disk.GetOptions().capacity_bytes = disk.GetUsedBytes() + bytes;
  }
  // Also takes the space that the node frees in response, so that the free space cannot grow during the test.
  void SetAvailableBytesAfterReclaiming(uint64_t bytes) {
    uint64_t used_bytes = 0;
    while (used_bytes != GetMachine(0).GetDisk().GetUsedBytes()) {
      used_bytes = GetMachine(0).GetDisk().GetUsedBytes();
      SetAvailableBytes(bytes);
      Sleep(10s);
    }
  }
  bool WaitForLevel(pb::SpaceLevel level) {
    return WaitUntil([&] { return GetNodeStatus(0).space_level() == level; }, 10s);
  }
};

TEST_F(DiskSpaceTest, FullDiskKeepsServingAndCatchesUpOnceThereIsSpace) {
  RunTest([&] {
    CommitChunks(kVoters, 10);
    const LogModel stored_version = GetModel();
    SetAvailableBytes(0);
    ASSERT_TRUE(WaitForLevel(pb::SPACE_EXHAUSTED));
    for (int count = 0; count < 2; ++count) {
      Sleep(10s);
      ASSERT_TRUE(GetMachine(0).IsRunning()) << GetMachine(0).GetExitReason();
      EXPECT_TRUE(HasPages(0));
      ASSERT_EQ(RestartNode(0), absl::OkStatus());
    }
    ASSERT_TRUE(WaitForLevel(pb::SPACE_EXHAUSTED));
    const std::string chunk = GetModel().CreateChunk(20, kPageCount);
    SendChunks(kVoters, chunk);
    Sleep(5s);
    EXPECT_EQ(GetLastReply(0).space_level(), pb::SPACE_EXHAUSTED);
    EXPECT_EQ(GetCopyStatus(0).scl(), stored_version.GetTail().GetValue());

    SetAvailableBytes(100 * kReserveBytes);
    CommitChunks(kVoters, 10);
    WaitUntilMaterialized(0);
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(DiskSpaceTest, NodeStopsCleanlyWhileItsWalWaitsForSpace) {
  RunTest([&] {
    CommitChunks(kVoters, 3);
    GetMachine(0).GetDisk().GetOptions().is_copy_on_write = true;
    GetMachine(0).GetDisk().GetOptions().capacity_bytes = 0;
    CommitChunks({1, 2, 3, 4}, 1);
    ASSERT_TRUE(WaitUntil([&] { return GetSimulator().GetProbeCount("storage.wal_write_refused") > 0; }, 30s));
    ShutDownNode(0);
    EXPECT_THAT(GetMachine(0).GetExitReason(), testing::Not(testing::HasSubstr("the disk is full")));
    SetAvailableBytes(100 * kReserveBytes);
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    ASSERT_TRUE(WaitUntilLevel(0));
    EXPECT_TRUE(HasPages(0));
  });
}

// The node has no warning: the disk fills between two of its measurements, at each step in turn.
void FillDiskAtEachStep(bool is_copy_on_write) {
  std::map<std::string, uint64_t> probe_counts = {{"storage.wal_file_refused", 0},
                                                  {"storage.wal_write_refused", 0},
                                                  {"storage.page_write_refused", 0},
                                                  {"storage.manifest_write_refused", 0}};
  for (uint64_t operation_count = 1; operation_count < 400 && !testing::Test::HasFailure(); operation_count += 7) {
    TestCluster cluster(operation_count);
    cluster.GetOptions().max_redo_age = 100ms;
    cluster.RunTest([&] {
      simulation::SimulatedDisk& disk = cluster.GetMachine(0).GetDisk();
      disk.GetOptions().is_copy_on_write = is_copy_on_write;
      const uint64_t full_count = disk.GetOperationCount() + operation_count;
      disk.SetOperationObserver([&] {
        if (disk.GetOperationCount() == full_count) disk.GetOptions().capacity_bytes = 1;
      });
      for (int count = 0; count < 100; ++count) {
        cluster.SendChunks({0}, LogModel(cluster.GetModel()).CreateChunk(20, TestCluster::kPageCount));
        cluster.CommitChunks({1, 2, 3, 4}, 1);
        cluster.SendChunks({0}, "");
        Sleep(5ms);
      }
      Sleep(3s);
      ASSERT_TRUE(cluster.GetMachine(0).IsRunning()) << cluster.GetMachine(0).GetExitReason();
      disk.SetOperationObserver({});
      disk.GetOptions().capacity_bytes = simulation::DiskOptions().capacity_bytes;
      ASSERT_TRUE(cluster.WaitUntilLevel(0));
      cluster.GetMachine(0).CutPower();
      ASSERT_EQ(cluster.RestartNode(0), absl::OkStatus());
      EXPECT_TRUE(cluster.HasPages(0));
    });
    for (auto& [name, count] : probe_counts) count += cluster.GetSimulator().GetProbeCount(name);
  }
  for (const auto& [name, count] : probe_counts) EXPECT_GT(count, 0) << name;
}

TEST(DiskSpaceCrashTest, NoWriteThatFindsTheDiskFullEndsTheProcess) { FillDiskAtEachStep(false); }
TEST(DiskSpaceCrashTest, NoOperationOnAFullCopyOnWriteDiskEndsTheProcess) { FillDiskAtEachStep(true); }

// The disk fills at each step of a start: on the node's own directory, an empty one, and one without its WAL.
TEST(DiskSpaceCrashTest, StartWaitsForSpaceAndThenContinues) {
  enum class Directory { kIntact, kEmpty, kDamaged };
  for (const Directory directory : {Directory::kIntact, Directory::kEmpty, Directory::kDamaged}) {
    for (uint64_t operation_count = 1; operation_count < 50 && !testing::Test::HasFailure(); ++operation_count) {
      SCOPED_TRACE(testing::Message() << "directory " << static_cast<int>(directory) << ", step " << operation_count);
      TestCluster cluster(operation_count);
      cluster.RunTest([&] {
        cluster.CommitChunks(TestCluster::kVoters, 3);
        simulation::SimulatedDisk& disk = cluster.GetMachine(0).GetDisk();
        cluster.GetMachine(0).CutPower();
        if (directory == Directory::kEmpty) disk.Wipe();
        if (directory == Directory::kDamaged) disk.LoseFile(cluster.ListFiles(0, "wal-").front());
        disk.GetOptions().is_copy_on_write = true;
        const uint64_t full_count = disk.GetOperationCount() + operation_count;
        disk.SetOperationObserver([&disk, full_count] {
          if (disk.GetOperationCount() == full_count) disk.GetOptions().capacity_bytes = 0;
        });
        Spawn([&disk] {
          Sleep(1s);
          disk.SetOperationObserver({});
          disk.GetOptions().capacity_bytes = simulation::DiskOptions().capacity_bytes;
        });
        ASSERT_EQ(cluster.RestartNode(0), absl::OkStatus());
        Sleep(2s);
        ASSERT_TRUE(cluster.GetMachine(0).IsRunning()) << cluster.GetMachine(0).GetExitReason();
        EXPECT_TRUE(directory != Directory::kIntact || cluster.HasPages(0));
      });
    }
  }
}

TEST_F(DiskSpaceTest, RewritesMorePagesThanTheFreeSpaceHolds) {
  GetOptions().redo_memory_bytes = size_t{8} << 20;
  RunTest([&] {
    GetModel().SetMaxWriteBytes(2000);
    CommitChunks({0}, 150);
    GetModel().SetMaxWriteBytes(16);
    WaitUntilMaterialized(0);
    // Reclaiming first, so that the free space cannot grow during the test.
    SetAvailableBytes(kReserveBytes);
    Sleep(10s);
    // The WAL leaves the large files that predate the shortage only as it grows.
    CommitChunks({0}, 80, 1);
    Sleep(10s);
    ASSERT_GT(GetFileBytes(0, "pages-"), 2 * kReserveBytes);
    SetAvailableBytesAfterReclaiming(kReserveBytes * 5 / 8);
    ASSERT_TRUE(WaitForLevel(pb::SPACE_LOW));
    CommitChunks({0}, 1, 500);
    WaitUntilMaterialized(0);
    EXPECT_GT(GetSimulator().GetProbeCount("storage.pages_written_in_part"), 0);
    EXPECT_EQ(GetSimulator().GetProbeCount("storage.page_write_refused"), 0);
    EXPECT_TRUE(HasPages(0));
    GetMachine(0).CutPower();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(DiskSpaceTest, NodeThatIsLowWithoutItsHeldRedoKeepsSnapshots) {
  GetOptions().redo_memory_bytes = size_t{64} << 20;
  RunTest([&] {
    // The reserve is at most a quarter of the disk.
    GetModel().SetMaxWriteBytes(2000);
    CommitChunks({0}, 150);
    GetModel().SetMaxWriteBytes(16);
    WaitUntilMaterialized(0);
    HoldReadPoint(true);
    CommitChunks({0}, 3);
    SetAvailableBytesAfterReclaiming(kReserveBytes * 3 / 4);
    ASSERT_TRUE(WaitForLevel(pb::SPACE_LOW));
    SendChunks({0}, "");
    Sleep(1s);
    EXPECT_EQ(GetLastReply(0).space_level(), pb::SPACE_LOW);
    // It has no quota for a long snapshot, but ends no short one.
    EXPECT_EQ(GetLastReply(0).held_percent(), kMaxHeldPercent);
    EXPECT_FALSE(GetLastReply(0).requests_pin());
    EXPECT_FALSE(GetLastReply(0).has_held_space_levels());
  });
}

TEST_F(DiskSpaceTest, InitializingPagesReturnsTheirSpace) {
  RunTest([&] {
    GetModel().SetMaxWriteBytes(2000);
    CommitChunks({0}, 150);
    GetModel().SetMaxWriteBytes(16);
    WaitUntilMaterialized(0);
    SetAvailableBytesAfterReclaiming(kReserveBytes * 7 / 8);
    ASSERT_TRUE(WaitForLevel(pb::SPACE_LOW));
    std::string operations;
    AppendInitialize(operations);
    std::string chunks;
    for (PageIndex page = 0; page < kPageCount; ++page) chunks += GetModel().CreateUncheckedChunk(page, 0, operations);
    SendChunks({0}, chunks);
    CommitChunks({0}, 1, 1);
    EXPECT_TRUE(WaitForLevel(pb::SPACE_SUFFICIENT));
    WaitUntilMaterialized(0);
    EXPECT_LT(GetFileBytes(0, "pages-"), 4 * kPageBytes);
  });
}

}  // namespace
}  // namespace hexad::storage
