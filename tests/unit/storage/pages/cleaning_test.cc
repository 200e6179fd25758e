// Disk use and backlog under a steady load, while the pace and not the disk limits materialization and cleaning.
#include <gmock/gmock.h>

#include "storage/pages/page_image.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

class CleaningTest : public testing::Test, protected TestCluster {
 protected:
  static constexpr PageIndex kStoredPageCount = 1500;

  CleaningTest() {
    GetOptions().redo_memory_bytes = size_t{64} << 20;
    GetOptions().max_redo_age = 1s;
    GetOptions().max_replay_bytes = size_t{64} << 20;
    GetOptions().max_page_file_bytes = size_t{128} << 10;
    GetOptions().truncation_step_bytes = size_t{1} << 20;
    GetOptions().min_pages_per_second = 1;
  }

  void CommitChunk(size_t record_count, PageIndex page_count) {
    SendChunks({0}, GetModel().CreateChunk(record_count, page_count));
    CommitChunks({0}, 1, 1);
  }

  uint64_t MeasureLiveBytes() {
    uint64_t total_bytes = 0;
    std::string image;
    for (const auto& [index, page] : GetModel().GetPages()) {
      EncodePageImage({0, index}, page, image);
      total_bytes += image.size();
    }
    return total_bytes;
  }

  void LoadPages() {
    GetModel().SetMaxWriteBytes(8000);
    for (int count = 0; count < 60; ++count) CommitChunk(100, kStoredPageCount);
    WaitUntilMaterialized(0);
    // Lets the measured redo rate decay.
    Sleep(30s);
    GetModel().SetMaxWriteBytes(16);
  }

  // Every other chunk changes only the pages below `hot_page_count`.
  void ExpectLevelDiskUseAndBacklog(PageIndex hot_page_count, size_t records_per_chunk) {
    constexpr int kChunkCount = 1500;
    std::array<uint64_t, 2> max_backlog_bytes{};
    double max_disk_ratio = 0;
    for (int count = 0; count < kChunkCount; ++count) {
      CommitChunk(records_per_chunk, count % 2 == 0 ? hot_page_count : kStoredPageCount);
      Sleep(40ms);
      uint64_t& backlog_bytes = max_backlog_bytes[2 * count / kChunkCount];
      backlog_bytes = std::max(backlog_bytes, GetNodeStatus(0).backlog_bytes());
      if (count % 37 != 0) continue;
      max_disk_ratio = std::max(
          max_disk_ratio, static_cast<double>(GetFileBytes(0, "pages-")) / static_cast<double>(MeasureLiveBytes()));
    }
    // 1.5 for the dead images, and the rest for the indexes and padding of these small files, and for one job.
    EXPECT_LT(max_disk_ratio, 1.7);
    EXPECT_LT(max_backlog_bytes[1], max_backlog_bytes[0] * 5 / 4);
    EXPECT_TRUE(HasPages(0));
  }
};

TEST_F(CleaningTest, KeepsUpWhenAPageWriteCarriesOneRecord) {
  RunTest([&] {
    LoadPages();
    ExpectLevelDiskUseAndBacklog(kStoredPageCount, 2);
  });
}

TEST_F(CleaningTest, KeepsUpWithSkewedUpdates) {
  RunTest([&] {
    LoadPages();
    ExpectLevelDiskUseAndBacklog(30, 4);
  });
}

TEST_F(CleaningTest, FreesFilesDuringAJobThatRewritesEveryPage) {
  GetOptions().max_redo_age = 20s;
  RunTest([&] {
    HoldReadPoint(true);
    GetModel().SetMaxWriteBytes(8000);
    for (int round = 0; round < 2; ++round) {
      for (int count = 0; count < 100; ++count) CommitChunk(100, kStoredPageCount);
      HoldReadPoint(false);
      CommitChunks({0}, 1, 1);
      HoldReadPoint(true);
      uint64_t max_file_bytes = 0;
      ASSERT_TRUE(simulation::WaitUntil(
          [&] {
            max_file_bytes = std::max(max_file_bytes, GetFileBytes(0, "pages-"));
            return GetNodeStatus(0).backlog_bytes() == 0;
          },
          60s, 2ms));
      EXPECT_LT(max_file_bytes, MeasureLiveBytes() * 13 / 10);
    }
    EXPECT_TRUE(HasPages(0));
  });
}

}  // namespace
}  // namespace hexad::storage
