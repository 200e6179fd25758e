// Servers' reads through the node's page cache, one at a time and in batches.
#include "storage/pages/page_cache.h"

#include <gmock/gmock.h>

#include "protocol/read_batch.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

class PageCacheTest : public testing::Test, protected TestCluster {
 protected:
  PageCacheTest() {
    GetOptions().redo_memory_bytes = size_t{8} << 20;
    GetOptions().page_cache_bytes = kPageCount * kPageBytes;
  }

  uint64_t GetHitCount() { return GetSimulator().GetProbeCount("storage.cached_page_read"); }

  // Reads all pages of `model` from node 0 in one batch, and returns the number of results, each of which it checks.
  size_t ReadBatch(const LogModel& model) {
    pb::ReadBatchRequest request = CreateBatchRequest(0, model.GetTail());
    std::vector<const Page*> expected_pages;
    for (const auto& [index, page] : model.GetPages()) {
      AppendRead({0, index}, *request.mutable_reads());
      expected_pages.push_back(&page);
    }
    const pb::ReadBatchReply reply = Call<pb::ReadBatchReply>(0, request).value();
    size_t result_count = 0;
    for (std::string_view input = reply.results(); !input.empty(); ++result_count) {
      const std::optional<ReadResult> result = ConsumeReadResult(input);
      HEXAD_CHECK(result.has_value());
      Page page;
      result->BuildPage(std::nullopt, page);
      EXPECT_EQ(std::memcmp(&page, expected_pages.at(result->read_index), kPageBytes), 0) << result->read_index;
    }
    return result_count;
  }

  void StoreAllPages() {
    CommitChunks({0}, 20, 100);
    ASSERT_EQ(GetModel().GetPages().size(), kPageCount);
    WaitUntilMaterialized(0);
  }
};

TEST_F(PageCacheTest, ServesOlderSnapshotsAndReadsAfterMaterialization) {
  RunTest([&] {
    for (int round = 0; round < 3; ++round) {
      HoldReadPoint(true);
      CommitChunks({0}, 20);
      const LogModel old_version = GetModel();
      for (int step = 0; step < 2; ++step) {
        CommitChunks({0}, 20);
        EXPECT_TRUE(HasPages(0));
      }
      EXPECT_TRUE(HasPages(0, old_version));
      EXPECT_EQ(ReadBatch(old_version), old_version.GetPages().size());

      // This releases records that the cached pages lack.
      HoldReadPoint(false);
      CommitChunks({0}, 20);
      WaitUntilMaterialized(0);
      EXPECT_TRUE(HasPages(0));
    }
  });
}

TEST_F(PageCacheTest, KeepsItsPagesThroughMaterialization) {
  RunTest([&] {
    StoreAllPages();
    EXPECT_EQ(ReadBatch(GetModel()), kPageCount);
    EXPECT_EQ(GetHitCount(), 0);
    for (int round = 0; round < 2; ++round) {
      CommitChunks({0}, 3);
      WaitUntilMaterialized(0);
    }
    EXPECT_EQ(ReadBatch(GetModel()), kPageCount);
    EXPECT_EQ(GetHitCount(), kPageCount);
  });
}

TEST_F(PageCacheTest, DropsAPageThatLackedTooManyRecordsToAdvance) {
  RunTest([&] {
    StoreAllPages();
    EXPECT_TRUE(HasPages(0));
    for (const bool is_materialized : {false, true}) {
      SendChunks({0}, GetModel().CreateChunk(2000, 2));
      CommitChunks({0}, 1);
      if (is_materialized) WaitUntilMaterialized(0);
      EXPECT_EQ(ReadBatch(GetModel()), kPageCount);
    }
    EXPECT_EQ(GetHitCount(), 2 * kPageCount - 2);
  });
}

TEST_F(PageCacheTest, DropsPagesThatATransferHasReplaced) {
  GetOptions().redo_memory_bytes = size_t{64} << 10;
  RunTest([&] {
    CommitChunks(kVoters, 20, 100);
    EXPECT_TRUE(HasPages(0));
    GetMachine(0).Pause();
    CommitChunks({1, 2, 3, 4, 5}, 300, 100);
    GetMachine(0).Resume();
    CommitChunks(kVoters, 1);
    EXPECT_GT(GetSimulator().GetProbeCount("storage.incremental_transfer"), 0);
    EXPECT_TRUE(HasPages(0));
  });
}

TEST_F(PageCacheTest, EvictsPagesBeyondItsCapacity) {
  constexpr size_t kCapacity = 10;
  GetOptions().page_cache_bytes = kCapacity * kPageBytes;
  RunTest([&] {
    StoreAllPages();
    for (int round = 0; round < 5; ++round) {
      const uint64_t old_hit_count = GetHitCount();
      EXPECT_EQ(ReadBatch(GetModel()), kPageCount);
      EXPECT_EQ(GetHitCount() - old_hit_count, round == 0 ? 0 : kCapacity);
      CommitChunks({0}, 1);
    }
  });
}

TEST_F(PageCacheTest, BatchOmitsOneSlowReadAndWaitsForASlowDisk) {
  GetOptions().page_cache_bytes = 0;
  GetOptions().scrub_period = 1h;
  GetOptions().max_page_file_bytes = size_t{1} << 20;
  RunTest([&] {
    StoreAllPages();
    simulation::SimulatedDisk& disk = GetMachine(0).GetDisk();
    // Only the images in the first block of each file fail, and are read again for 0.35 s.
    disk.SetIoErrors({.read_probability = 1, .name_prefix = "pages-", .end_offset = kDiskBlockBytes});
    const TimePoint start_time = GetTime();
    const size_t result_count = ReadBatch(GetModel());
    EXPECT_LT(GetTime() - start_time, 50ms);
    EXPECT_GE(result_count, kPageCount * 3 / 4);
    EXPECT_LT(result_count, kPageCount);

    disk.SetIoErrors({});
    disk.GetOptions().access_latency = {100ms, 100ms};
    EXPECT_GE(ReadBatch(GetModel()), kPageCount * 3 / 4);
    EXPECT_EQ(GetHitCount(), 0);
  });
}

TEST(PageCacheMemoryTest, ShrinksWhileTheMachineIsLowOnMemory) {
  constexpr size_t kCapacity = 2048;
  bool is_memory_low = false;
  PageCache cache(kCapacity * kPageBytes, [&] { return is_memory_low; });
  PageIndex next_index = 0;
  const auto insert_pages = [&] {
    for (size_t count = 0; count < 2 * kCapacity; ++count) {
      cache.InsertPage({.page = std::make_unique<Page>(), .id = {0, next_index++}});
    }
    return cache.GetCachedBytes() / kPageBytes;
  };
  EXPECT_EQ(insert_pages(), kCapacity);
  is_memory_low = true;
  EXPECT_LT(insert_pages(), kCapacity / 10);
  is_memory_low = false;
  EXPECT_EQ(insert_pages(), kCapacity);
}

}  // namespace
}  // namespace hexad::storage
