#include "engine/cache/page_allocator.h"

#include <algorithm>

#include "engine/transaction/components.h"
#include "protocol/redo_operations.h"
#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

constexpr Duration kReadLatency = 5ms;

// A volume of four stripes whose bitmaps the test writes: two are full, one is half full, and one is unused.
class PageAllocatorTest : public testing::Test {
 protected:
  void RunTest(uint32_t group_count, uint32_t stripe_width, const std::function<void()>& body) {
    simulator_.RunFiber([&](Environment& environment) {
      const EngineOptions options{.cache_bytes = size_t{256} << 20, .extent_page_count = 4096};
      database_.emplace(environment, options, volume::VolumeGeometry{group_count * kPagesPerGroup, stripe_width});
      volume::MemoryVolume& volume = database_->StartServer().volume;
      Sleep(1s);
      volume.RequestSegments(4 * stripe_width);
      database_->GetStorage().SetMaxSegmentCount(4 * stripe_width);
      for (SegmentId segment = 0; segment < 3 * stripe_width; ++segment) {
        const uint32_t used_count = segment < 2 * stripe_width ? group_count : group_count / 2 + 1;
        for (uint32_t number = 0; number < used_count; ++number) FillGroup(volume, {segment, number});
      }
      database_->GetStorage().SetReadHook([](PageId) {
        Sleep(kReadLatency);
        return absl::OkStatus();
      });
      engine_.emplace(environment, volume, options, [] {});
      engine_->snapshots.BecomeWriter();
      context_.loop = engine_->loops.GetCurrentIndex();
      engine_->allocator.Open(context_.loop);
      body();
    });
  }

  // Leaves the group's page 100 free.
  static void FillGroup(volume::MemoryVolume& volume, PageGroup group) {
    std::string bits(kRawDataBytes, '\xff');
    bits[GetBitmapByteIndex(100)] = static_cast<char>(~GetBitmapMask(100));
    std::string operations;
    AppendInitialize(operations);
    AppendWriteBytes(operations, kRawDataOffset, bits);
    RedoTransaction redo;
    redo.AddRecord(group.GetBitmapPage(), 0, operations);
    volume.Append(redo);
  }

  // Declared first, so that they outlive the simulator's fibers.
  std::optional<TestDatabase> database_;
  std::optional<Components> engine_;
  simulation::Simulator simulator_;
  CallContext context_;
};

TEST_F(PageAllocatorTest, FirstUnusedPagesAmongFullSegmentsTakeTwoRoundsOfReads) {
  RunTest(21, 100, [&] {
    const TimePoint start_time = GetTime();
    std::vector<PageId> pages;
    while (pages.size() < 4096) ASSERT_TRUE(engine_->allocator.ReserveExtent(pages, context_));
    EXPECT_LT((GetTime() - start_time) / kReadLatency, 3);
  });
}

TEST_F(PageAllocatorTest, ExtentsOfNewSegmentsShareRoundsOfReads) {
  RunTest(21, 100, [&] {
    // The allocator finds the fourth stripe only once the others are exhausted.
    std::vector<PageId> pages;
    while (pages.empty() || pages.back().segment < 300) {
      pages.clear();
      ASSERT_TRUE(engine_->allocator.ReserveExtent(pages, context_));
    }
    const TimePoint start_time = GetTime();
    const size_t initial_read_count = database_->GetStorage().GetStatistics().page_read_count;
    std::set<SegmentId> segments;
    for (int count = 0; count < 100; ++count) {
      ASSERT_TRUE(engine_->allocator.ReserveExtent(pages, context_));
      segments.insert(pages.back().segment);
    }
    EXPECT_GT(std::ranges::count_if(segments, [](SegmentId segment) { return segment >= 300; }), 50);
    EXPECT_LE((GetTime() - start_time) / kReadLatency, 5);
    EXPECT_LE(database_->GetStorage().GetStatistics().page_read_count - initial_read_count, 200);
  });
}

TEST_F(PageAllocatorTest, EveryFreePageIsReservedOnceWhereverDiscoveryIs) {
  RunTest(4, 2, [&] {
    PageAllocator& allocator = engine_->allocator;
    std::vector<PageId> pages;
    // Discovery begins in a segment that is then searched.
    ASSERT_TRUE(allocator.DiscoverFreePages(context_));
    BackgroundCall discovery([&] {
      while (allocator.DiscoverFreePages(context_)) Sleep(kReadLatency);
    });
    while (allocator.ReserveExtent(pages, context_)) {
    }
    ASSERT_EQ(discovery.WaitForSqlState(), "00000");
    while (allocator.ReserveExtent(pages, context_)) {
    }
    std::ranges::sort(pages);
    EXPECT_EQ(std::ranges::adjacent_find(pages), pages.end());
    const size_t used_group_count = 4 * 4 + 2 * 3;
    EXPECT_EQ(pages.size(), used_group_count + (8 * 4 - used_group_count) * (kPagesPerGroup - 1));
  });
}

TEST_F(PageAllocatorTest, PageFreedInASkippedGroupIsLeftToDiscovery) {
  RunTest(4, 2, [&] {
    PageAllocator& allocator = engine_->allocator;
    std::vector<PageId> pages;
    while (allocator.ReserveExtent(pages, context_)) {
    }
    const PageId page{1, kPagesPerGroup + 100};
    ASSERT_EQ(std::ranges::count(pages, page), 0);
    allocator.ReturnPages({&page, 1});
    while (allocator.DiscoverFreePages(context_)) {
    }
    while (allocator.ReserveExtent(pages, context_)) {
    }
    EXPECT_EQ(std::ranges::count(pages, page), 1);
  });
}

}  // namespace
}  // namespace hexad::engine
