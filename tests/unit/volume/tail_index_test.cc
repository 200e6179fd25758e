#include "volume/tail_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "protocol/log_batch.h"
#include "protocol/redo_operations.h"

namespace hexad::volume {
namespace {

constexpr Lsn kStart(2, 0);
constexpr PageIndex kPageCount = 5;

// Compares each read with a page that all records were applied to. A copy has exactly what the positions require.
TEST(TailIndexTest, IndexAndPositionsTogetherCoverEverySnapshot) {
  std::mt19937 random(1);
  SegmentPositions positions;
  TailIndex index(positions);
  // Every version of each page. Page N is in segment N % 2.
  std::vector<std::map<Lsn, Page>> versions(kPageCount, {{Lsn(), Page()}});
  const auto get_version = [&](PageIndex page, Lsn lsn) { return std::prev(versions[page].upper_bound(lsn))->second; };
  std::vector<Lsn> ends = {kStart};
  LogBatchBuilder builder;
  size_t tail_count = 0;
  for (int step = 0; step < 400; ++step) {
    TailIndex::Range range;
    Lsn lsn = ends.back();
    for (size_t record_count = 1 + random() % 4; record_count > 0; --record_count) {
      const PageIndex page_index = random() % kPageCount;
      Page page = get_version(page_index, lsn);
      lsn = lsn + 1;
      std::string operations;
      if (page.version == 0 || random() % 8 == 0) AppendInitialize(operations);
      AppendWriteBytes(operations, 100 + random() % 100, std::string(random() % 200, static_cast<char>(step)));
      const RedoRecord record{lsn, {page_index % 2, page_index}, page.version, record_count == 1, operations};
      ASSERT_EQ(ApplyRedo(record, page), absl::OkStatus());
      versions[page_index][lsn] = page;
      builder.AddRecord(record, std::nullopt);
      range.positions.push_back({record.page.segment, lsn});
    }
    Batch batch{.end = lsn};
    builder.FinishBatch(ends.back(), /*is_marked=*/false, /*should_compress=*/true, batch.encoded_chunks);
    range.batches = {std::make_shared<Batch>(std::move(batch))};
    index.AddRange(std::move(range));
    ends.push_back(lsn);

    const auto draw_recent_end = [&] { return ends[ends.size() - 1 - random() % std::min<size_t>(ends.size(), 8)]; };
    if (random() % 4 == 0) index.RaiseReadableLsn(draw_recent_end());
    if (random() % 2 == 0) continue;
    const Lsn snapshot = draw_recent_end();
    const PageIndex page_index = random() % kPageCount;
    const std::shared_ptr<const PageTail> tail = index.FindPageTail({page_index % 2, page_index}, snapshot);
    // A copy may also be ahead.
    const Lsn scl = std::max(positions.GetPosition(page_index % 2), random() % 2 == 0 ? draw_recent_end() : Lsn());
    Page page = get_version(page_index, std::min(scl, snapshot));
    if (tail != nullptr) {
      ++tail_count;
      if (tail->InitializesPageAfter(positions.GetPosition(page_index % 2))) page = Page();
      ASSERT_EQ(tail->ApplyRecords(page), absl::OkStatus());
    }
    const Page expected_page = get_version(page_index, snapshot);
    ASSERT_EQ(page.lsn, expected_page.lsn) << "step " << step;
    ASSERT_EQ(page.payload, expected_page.payload) << "step " << step;
  }
  EXPECT_GT(tail_count, 50);
  index.RaiseReadableLsn(ends.back());
  EXPECT_TRUE(index.ListBatches(Lsn::GetMax()).empty());
}

// A successor's readable LSN may be below a replica's, whose index has dropped the records between them.
TEST(SegmentPositionsTest, OnlyAVoidPositionFalls) {
  SegmentPositions positions;
  positions.MergePositions({}, std::vector{kStart + 8, kStart + 12, kStart + 1});
  pb::VolumeEpoch volume_epoch;
  volume_epoch.set_epoch(3);
  OpenNextEpoch(kStart + 10, {}, volume_epoch);
  positions.MergePositions(volume_epoch, std::vector{kStart + 5, kStart + 5, kStart + 5});
  EXPECT_EQ(positions.ListPositions(), (std::vector{kStart + 8, kStart + 5, kStart + 5}));
}

}  // namespace
}  // namespace hexad::volume
