// See journal/bugs/large_page_files_block_writes_on_low_disks.md.
#include "simulation/known_issue.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;

// A `disk_reserve` of 64 MiB, divided by 32. The page files of 0.2.0 are as large as that reserve.
constexpr uint64_t kReserveBytes = 2 << 20;
constexpr uint64_t kCurrentPageFileBytes = kReserveBytes / 32;
constexpr PageIndex kStoredPageCount = 2500;

TEST(KnownIssueTest, DISABLED_LowNodeCannotCleanLargePageFiles) {
  simulation::ExpectRequirement([](uint64_t seed, bool has_large_files) {
    TestCluster cluster(seed);
    StorageOptions& options = cluster.GetOptions();
    options.disk_reserve_bytes = kReserveBytes;
    options.max_page_file_bytes = has_large_files ? kReserveBytes : kCurrentPageFileBytes;
    options.redo_memory_bytes = size_t{32} << 20;
    options.max_replay_bytes = size_t{32} << 20;
    options.retained_wal_bytes = 0;
    options.batch_page_count = 2;
    bool has_freed_space = false;
    cluster.RunTest([&] {
      const auto commit_chunks = [&](std::string_view chunks) {
        cluster.SendChunks({0}, chunks);
        cluster.CommitChunks({0}, 1, /*record_count=*/1);
      };
      const auto get_space_level = [&] {
        return cluster.Call<pb::NodeStatus>(0, pb::NodeStatusRequest()).value().space_level();
      };
      LogModel& model = cluster.GetModel();
      model.SetMaxWriteBytes(8000);
      for (int count = 0; count < 50; ++count) commit_chunks(model.CreateChunk(100, kStoredPageCount));
      model.SetMaxWriteBytes(16);
      cluster.WaitUntilMaterialized(0);

      // The node first reclaims what it can, so that its free space cannot grow by itself.
      simulation::SimulatedDisk& disk = cluster.GetMachine(0).GetDisk();
      for (int count = 0; count < 3; ++count) {
        disk.GetOptions().capacity_bytes = disk.GetUsedBytes() + kReserveBytes * 3 / 4;
        Sleep(20s);
      }
      options.max_page_file_bytes = kCurrentPageFileBytes;
      ASSERT_EQ(cluster.RestartNode(0), absl::OkStatus());
      ASSERT_TRUE(WaitUntil([&] { return get_space_level() == pb::SPACE_LOW; }, 10s));

      // Frees a tenth of about 12 MiB, which is over twice what the node lacks.
      std::string chunks;
      for (PageIndex page = 0; page < kStoredPageCount; page += 10) chunks += model.CreateInitialization(page);
      commit_chunks(chunks);
      has_freed_space = WaitUntil([&] { return get_space_level() == pb::SPACE_SUFFICIENT; }, 120s, 1s);
      EXPECT_TRUE(cluster.HasPages(0));
    });
    return has_freed_space;
  });
}

// See journal/bugs/filled_node_cannot_materialize_backlog.md.
TEST(KnownIssueTest, DISABLED_FilledNodeCannotMaterializeBacklog) {
  simulation::ExpectRequirement([](uint64_t seed, bool is_filled) {
    TestCluster cluster(seed);
    StorageOptions& options = cluster.GetOptions();
    options.disk_reserve_bytes = kReserveBytes;
    options.max_page_file_bytes = kCurrentPageFileBytes;
    options.redo_memory_bytes = size_t{32} << 20;
    options.retained_wal_bytes = 0;
    options.batch_page_count = 2;
    bool has_freed_space = false;
    cluster.RunTest([&] {
      const auto get_space_level = [&] {
        return cluster.Call<pb::NodeStatus>(0, pb::NodeStatusRequest()).value().space_level();
      };
      // 20 MB of redo for 12 MiB of pages, so the node has over two reserves once it is materialized.
      cluster.HoldReadPoint(true);
      cluster.GetModel().SetMaxWriteBytes(8000);
      for (int count = 0; count < 500; ++count) {
        cluster.SendChunks({0}, cluster.GetModel().CreateChunk(10, kStoredPageCount));
        cluster.CommitChunks({0}, 1, /*record_count=*/1);
      }
      // Page writes stop at 1/8 reserve. The node itself stops fetching such a backlog at one reserve.
      simulation::SimulatedDisk& disk = cluster.GetMachine(0).GetDisk();
      const uint64_t available_bytes = is_filled ? kReserveBytes / 8 : kReserveBytes * 7 / 8;
      for (int count = 0; count < 3; ++count) {
        disk.GetOptions().capacity_bytes = disk.GetUsedBytes() + available_bytes;
        Sleep(10s);
      }
      ASSERT_EQ(cluster.RestartNode(0), absl::OkStatus());
      ASSERT_TRUE(WaitUntil([&] { return get_space_level() == pb::SPACE_EXHAUSTED; }, 10s));

      cluster.HoldReadPoint(false);
      cluster.CommitChunks({}, 1, /*record_count=*/1);
      cluster.SendChunks({0}, "");
      has_freed_space = WaitUntil([&] { return get_space_level() == pb::SPACE_SUFFICIENT; }, 120s, 1s);
    });
    return has_freed_space;
  });
}

}  // namespace
}  // namespace hexad::storage
