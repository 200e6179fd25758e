#include <gmock/gmock.h>

#include <cstring>

#include "storage/pages/page_file.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;
using testing::IsEmpty;

class PinningCluster : public TestCluster {
 public:
  explicit PinningCluster(uint64_t seed = 1) : TestCluster(seed) {}

  simulation::SimulatedDisk& GetDisk() { return GetMachine(0).GetDisk(); }

  // Returns the pages of a snapshot, which is pinned while none of its last records is materialized.
  LogModel CommitAndPinSnapshot() {
    CommitChunks(kVoters, 10);
    LogModel snapshot = GetModel();
    GetPinnedSnapshots().push_back(snapshot.GetTail());
    return snapshot;
  }

  // Commits several times the redo memory.
  void ReplaceEveryPage() {
    CommitChunks(kVoters, 200);
    WaitUntilMaterialized(0);
  }

  // How many pages of `snapshot` node 0 refuses. Any other page must be right.
  size_t CountRefusedPages(const LogModel& snapshot) {
    pb::ReadPageRequest request;
    *request.mutable_version() = GetVersion(0, snapshot.GetTail());
    size_t refused_count = 0;
    for (const auto& [index, expected] : snapshot.GetPages()) {
      request.set_page_index(index);
      const absl::StatusOr<pb::ReadPageReply> reply = Call<pb::ReadPageReply>(0, request);
      if (reply.ok()) {
        EXPECT_EQ(std::memcmp(reply->page().data(), &expected, kPageBytes), 0) << "page " << index;
      } else {
        EXPECT_TRUE(absl::IsOutOfRange(reply.status()) || absl::IsUnavailable(reply.status())) << reply.status();
        ++refused_count;
      }
    }
    return refused_count;
  }

  std::vector<std::string> ListPinnedFiles() {
    const std::string own_name = GetPageFileName(GetCopyStatus(0).copy_id(), 0);
    std::vector<std::string> names = ListFiles(0, kPageFilePrefix);
    std::erase_if(names,
                  [&](const std::string& name) { return name.starts_with(own_name.substr(0, name.rfind('-'))); });
    return names;
  }

  void RestartAlone() {
    for (size_t node = 0; node <= kSpareNode; ++node) GetMachine(node).CutPower();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
  }
};

class PinnedPagesTest : public testing::Test, protected PinningCluster {};

TEST_F(PinnedPagesTest, SnapshotsStayReadableAfterTheirRedoHasLeftMemory) {
  RunTest([&] {
    const LogModel first = CommitAndPinSnapshot();
    const LogModel second = CommitAndPinSnapshot();
    CommitChunks(kVoters, 1);
    const LogModel unpinned = GetModel();
    ReplaceEveryPage();
    EXPECT_EQ(GetNodeStatus(0).backlog_bytes(), 0);
    EXPECT_EQ(CountRefusedPages(unpinned), unpinned.GetPages().size());
    for (int run = 0; run < 2; ++run, RestartAlone()) {
      EXPECT_TRUE(HasPages(0, first));
      EXPECT_TRUE(HasPages(0, second));
      EXPECT_TRUE(HasPages(0));
    }
  });
}

TEST_F(PinnedPagesTest, PagesThatLeaveDeltaFilesEarlyArePinnedToo) {
  StorageOptions& options = GetOptions();
  options.max_write_amplification = options.min_deferred_page_count = 0;
  options.max_redo_age = 500ms;
  options.materializes_when_idle = false;
  options.redo_memory_bytes = size_t{4} << 20;
  RunTest([&] {
    const LogModel snapshot = CommitAndPinSnapshot();
    for (int count = 0; count < 10; ++count, Sleep(300ms)) CommitChunks(kVoters, 10);
    EXPECT_GT(GetSimulator().GetProbeCount("storage.urgent_pages_stored"), 0);
    EXPECT_EQ(GetSimulator().GetProbeCount("storage.deltas_materialized"), 0);
    EXPECT_TRUE(HasPages(0, snapshot));
  });
}

TEST_F(PinnedPagesTest, EachPageIsStoredOnceAndFreedWithTheSnapshot) {
  RunTest([&] {
    CommitAndPinSnapshot();
    ReplaceEveryPage();
    const std::vector<std::string> names = ListPinnedFiles();
    ASSERT_FALSE(names.empty());
    ReplaceEveryPage();
    EXPECT_EQ(ListPinnedFiles(), names);
    GetPinnedSnapshots().clear();
    SendChunks(kVoters, "");
    EXPECT_TRUE(WaitUntil([&] { return ListPinnedFiles().empty(); }, 5s));
  });
}

TEST_F(PinnedPagesTest, SnapshotsShareImagesAndMayEndInAnyOrder) {
  GetOptions().redo_memory_bytes = size_t{256} << 10;
  RunTest([&] {
    CommitChunks(kVoters, 50);
    std::vector<LogModel> snapshots;
    for (size_t count = 0; count < kMaxPinnedSnapshotCount; ++count) {
      CommitChunks(kVoters, 1, /*record_count=*/2);
      snapshots.push_back(GetModel());
      GetPinnedSnapshots().push_back(GetModel().GetTail());
    }
    ReplaceEveryPage();
    const auto expect_shared_images = [&] {
      uint64_t pinned_bytes = 0;
      for (const std::string& name : ListPinnedFiles()) pinned_bytes += GetFileBytes(0, name);
      // Each snapshot has a file of at least two blocks.
      EXPECT_LT(pinned_bytes,
                3 * (GetFileBytes(0, kPageFilePrefix) - pinned_bytes) + snapshots.size() * 4 * kDiskBlockBytes);
      for (const LogModel& snapshot : snapshots) EXPECT_TRUE(HasPages(0, snapshot));
    };
    expect_shared_images();
    // The newest snapshot has most of the images.
    for (const ptrdiff_t index : {15, 14, 7, 0, 11, 10, 9, 3, 3, 6, 5, 4, 0, 2, 1}) {
      const size_t merged_count = GetSimulator().GetProbeCount("storage.pinned_pages_merged");
      const bool is_newest = index + 1 == std::ssize(snapshots);
      snapshots.erase(snapshots.begin() + index);
      GetPinnedSnapshots().erase(GetPinnedSnapshots().begin() + index);
      CommitChunks(kVoters, 3);
      expect_shared_images();
      Sleep(3s);
      EXPECT_GE(GetSimulator().GetProbeCount("storage.pinned_pages_merged"), merged_count + (is_newest ? 1 : 0));
    }
    RestartAlone();
    expect_shared_images();
  });
}

TEST_F(PinnedPagesTest, ConcurrentReadsOfUnindexedRedoShareTheirPassesOverTheWal) {
  RunTest([&] {
    HoldReadPoint(true);
    CommitChunks(kVoters, 150);
    const LogModel older = GetModel();
    CommitChunks(kVoters, 50);
    const auto count_wal_reads = [&](size_t reader_count) {
      const uint64_t initial_count = GetSimulator().GetProbeCount("storage.read_from_wal");
      const std::array versions = {GetVersion(0, GetModel().GetTail()), GetVersion(0, older.GetTail())};
      RunConcurrently(reader_count, reader_count, [&](size_t index) {
        const auto& pages = (index % 2 == 0 ? GetModel() : older).GetPages();
        const auto& [page_index, expected] =
            *std::next(pages.begin(), static_cast<ptrdiff_t>((kPageCount + index) / 2 % pages.size()));
        pb::ReadPageRequest request;
        *request.mutable_version() = versions.at(index % 2);
        request.set_page_index(page_index);
        const absl::StatusOr<pb::ReadPageReply> reply = Call<pb::ReadPageReply>(0, request);
        ASSERT_EQ(reply.status(), absl::OkStatus());
        EXPECT_EQ(std::memcmp(reply->page().data(), &expected, kPageBytes), 0) << "page " << page_index;
      });
      return GetSimulator().GetProbeCount("storage.read_from_wal") - initial_count;
    };
    const uint64_t reads_per_pass = count_wal_reads(1);
    ASSERT_GT(reads_per_pass, 1);
    EXPECT_LE(count_wal_reads(200), 4 * reads_per_pass);
  });
}

TEST_F(PinnedPagesTest, NodeThatHearsOnlyFromPeersPinsToo) {
  RunTest([&] {
    const LogModel snapshot = CommitAndPinSnapshot();
    CommitChunks({1, 2, 3, 4, 5}, 10);
    ASSERT_TRUE(WaitUntilLevel(0, 30s));
    WaitUntilMaterialized(0);
    EXPECT_TRUE(HasPages(0, snapshot));
  });
}

TEST_F(PinnedPagesTest, SnapshotExpiresBeyondTheQuotaBeforeTheNodeIsLow) {
  GetOptions().disk_reserve_bytes = uint64_t{8} << 20;
  RunTest([&] {
    const LogModel snapshot = CommitAndPinSnapshot();
    ReplaceEveryPage();
    const auto set_surplus = [&](uint64_t bytes) {
      simulation::DiskOptions& disk = GetDisk().GetOptions();
      disk.foreign_bytes = 0;
      disk.foreign_bytes = disk.capacity_bytes - GetDisk().GetUsedBytes() - 2 * GetOptions().disk_reserve_bytes - bytes;
      Sleep(5s);
    };
    set_surplus(kPageCount * kPageBytes);
    EXPECT_TRUE(HasPages(0, snapshot));
    set_surplus(kDiskBlockBytes);
    EXPECT_THAT(ListPinnedFiles(), IsEmpty());
    EXPECT_EQ(CountRefusedPages(snapshot), snapshot.GetPages().size());
    ReplaceEveryPage();
    EXPECT_THAT(ListPinnedFiles(), IsEmpty());
    EXPECT_EQ(GetSimulator().GetProbeCount("storage.space_low"), 0);
    EXPECT_TRUE(HasPages(1, snapshot));
  });
}

TEST_F(PinnedPagesTest, NodeRequestsAPinOnlyWithSpaceForEveryPage) {
  GetOptions().disk_reserve_bytes = uint64_t{8} << 20;
  RunTest([&] {
    HoldReadPoint(true);
    const auto is_pin_requested = [&](size_t chunk_count) {
      CommitChunks(kVoters, chunk_count);
      Sleep(500ms);
      CommitChunks(kVoters, 1);
      return GetLastReply(0).requests_pin();
    };
    EXPECT_FALSE(is_pin_requested(5));
    EXPECT_TRUE(is_pin_requested(25));
    simulation::DiskOptions& disk = GetDisk().GetOptions();
    disk.foreign_bytes = disk.capacity_bytes - GetDisk().GetUsedBytes() - 2 * GetOptions().disk_reserve_bytes;
    EXPECT_FALSE(is_pin_requested(1));
  });
}

TEST(PinnedPagesFaultTest, DamagedFileCostsOnlyItsOwnPages) {
  enum Damage { kWrongByte, kLostWrite, kMisdirectedWrite, kRemoval };
  for (const Damage damage : {kWrongByte, kLostWrite, kMisdirectedWrite, kRemoval}) {
    SCOPED_TRACE(damage);
    PinningCluster cluster;
    cluster.RunTest([&] {
      const LogModel snapshot = cluster.CommitAndPinSnapshot();
      cluster.ReplaceEveryPage();
      simulation::SimulatedDisk& disk = cluster.GetDisk();
      const std::vector<std::string> names = cluster.ListPinnedFiles();
      ASSERT_GT(names.size(), 1);
      if (damage == kWrongByte) disk.CorruptByte(names.front(), kPageFileFormatTag.size() + 20);
      if (damage == kLostWrite) disk.ReplaceContents(names.front(), {});
      if (damage == kMisdirectedWrite) disk.ReplaceContents(names.front(), disk.TakeSnapshot().at(names.back()));
      if (damage == kRemoval) disk.LoseFile(names.front());
      EXPECT_LT(cluster.CountRefusedPages(snapshot), snapshot.GetPages().size());
      cluster.RestartAlone();
      EXPECT_THAT(cluster.CountRefusedPages(snapshot),
                  testing::AllOf(testing::Ge(damage == kWrongByte ? 0 : 1), testing::Lt(snapshot.GetPages().size())));
      EXPECT_TRUE(cluster.HasPages(0));
    });
  }
}

TEST(PinnedPagesFaultTest, PowerLossAtAnyStepKeepsTheSnapshot) {
  for (uint64_t operation_count = 1; operation_count < 60; ++operation_count) {
    SCOPED_TRACE(operation_count);
    PinningCluster cluster(operation_count);
    cluster.RunTest([&] {
      const LogModel snapshot = cluster.CommitAndPinSnapshot();
      cluster.CommitChunks(TestCluster::kVoters, 10);
      simulation::SimulatedDisk& disk = cluster.GetDisk();
      ASSERT_TRUE(
          WaitUntil([&] { return cluster.GetSimulator().GetProbeCount("storage.pages_pinned") > 0; }, 5s, 100us));
      const uint64_t last_count = disk.GetOperationCount() + operation_count;
      WaitUntil([&] { return disk.GetOperationCount() >= last_count; }, 1s, 50us);
      cluster.GetMachine(0).CutPower();
      ASSERT_EQ(cluster.RestartNode(0), absl::OkStatus());
      cluster.CommitChunks(TestCluster::kVoters, 10);
      cluster.WaitUntilMaterialized(0);
      EXPECT_TRUE(cluster.HasPages(0, snapshot));
    });
  }
}

}  // namespace
}  // namespace hexad::storage
