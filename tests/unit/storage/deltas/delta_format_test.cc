#include "storage/deltas/delta_format.h"

#include <gtest/gtest.h>

#include <random>
#include <tuple>

#include "protocol/redo_operations.h"
#include "simulation/simulator.h"

namespace hexad::storage {
namespace {

constexpr SegmentId kSegment = 7;

using RecordFields = std::tuple<Lsn, PageIndex, uint16_t, bool, std::string>;

RecordFields GetFields(const RedoRecord& record) {
  return {record.lsn, record.page.index, record.page_version, record.ends_transaction, std::string(record.operations)};
}

class DeltaFormatTest : public testing::Test {
 protected:
  // The records take several blocks of the index, and span three epochs.
  DeltaFormatTest() {
    for (const Epoch epoch : {2, 3, 9}) {
      for (uint64_t counter = 1; counter < 6000; counter += 1 + random_() % 3) {
        std::string operations;
        AppendWriteBytes(operations, 0, std::string(1 + random_() % 300, static_cast<char>(random_())));
        const RedoRecord record{Lsn(epoch, counter),
                                {kSegment, static_cast<PageIndex>(random_() % 500)},
                                static_cast<uint16_t>(random_()),
                                random_() % 2 == 0,
                                operations};
        index_.AddRecords({&record, 1}, pool_);
        records_.push_back(GetFields(record));
      }
    }
  }

  Lsn GetLsn(size_t record_index) const { return std::get<Lsn>(records_[record_index]); }
  // Of the records after records_[first_index], up to records_[last_index].
  Delta EncodeRange(size_t first_index, size_t last_index) const {
    return DeltaSource(kSegment, index_, GetLsn(first_index), {GetLsn(last_index), 0}).EncodeDelta();
  }

  simulation::Simulator simulator_{1};
  std::mt19937_64 random_{1};
  RedoBlockPool pool_;
  RedoIndex index_;
  std::vector<RecordFields> records_;
};

TEST_F(DeltaFormatTest, AnyRangeDecodesToItsRecords) {
  simulator_.RunFiber([&](Environment&) {
    for (int count = 0; count < 20; ++count) {
      const size_t first_index = random_() % (records_.size() - 1);
      const size_t last_index = first_index + 1 + random_() % (records_.size() - first_index - 1);
      const Delta delta = EncodeRange(first_index, last_index);
      std::vector<RecordFields> decoded;
      ASSERT_EQ(DecodeDelta(kSegment, delta.begin, delta.end.lsn, delta.contents,
                            [&](std::span<const RedoRecord> records) {
                              std::ranges::transform(records, std::back_inserter(decoded), GetFields);
                            }),
                absl::OkStatus());
      EXPECT_TRUE(std::ranges::equal(decoded, std::span(records_).subspan(first_index + 1, last_index - first_index)));
      const Delta parsed = ParseDelta(kSegment, delta.begin, delta.end, delta.contents).value();
      EXPECT_EQ(parsed.record_count, decoded.size());
      EXPECT_EQ(parsed.redo_bytes, delta.redo_bytes);
    }
  });
}

TEST_F(DeltaFormatTest, RejectsContentsOfAnotherSegmentOrRange) {
  simulator_.RunFiber([&](Environment&) {
    const Delta delta = EncodeRange(10, 5000);
    EXPECT_TRUE(absl::IsDataLoss(ParseDelta(kSegment + 1, delta.begin, delta.end, delta.contents).status()));
    EXPECT_TRUE(absl::IsDataLoss(ParseDelta(kSegment, GetLsn(9), delta.end, delta.contents).status()));
    EXPECT_TRUE(absl::IsDataLoss(ParseDelta(kSegment, delta.begin, {GetLsn(4999), 0}, delta.contents).status()));
    EXPECT_TRUE(absl::IsDataLoss(ParseDelta(kSegment, delta.begin, delta.end, "").status()));
    const std::string truncated = delta.contents.substr(0, delta.contents.size() - 1);
    EXPECT_TRUE(absl::IsDataLoss(ParseDelta(kSegment, delta.begin, delta.end, truncated).status()));
  });
}

TEST_F(DeltaFormatTest, IndexCountsChangedPagesAcrossReleasesAndCuts) {
  for (size_t first_index = 0, end_index = records_.size(); first_index + 400 < end_index;) {
    index_.ReleaseRecordsUpTo(GetLsn((first_index += 1 + random_() % 200) - 1));
    index_.RemoveRecordsAbove(GetLsn((end_index -= random_() % 200) - 1));
    std::set<PageIndex> pages;
    for (size_t index = first_index; index < end_index; ++index) pages.insert(std::get<PageIndex>(records_[index]));
    ASSERT_EQ(index_.GetChangedPageCount(), pages.size());
  }
}

TEST(RedoIndexCheckpointTest, FindsEveryVersionOfAHotPageAcrossReleasesAndCuts) {
  RedoBlockPool pool;
  RedoIndex index;
  std::string operations;
  AppendWriteBytes(operations, 0, std::string(200, 'x'));
  // The page has the even counters.
  const auto add_records = [&](Epoch epoch, uint64_t first_counter, uint64_t last_counter) {
    for (uint64_t counter = first_counter; counter <= last_counter; counter += 2) {
      const RedoRecord record{Lsn(epoch, counter), {kSegment, 3}, static_cast<uint16_t>(counter / 2), true, operations};
      index.AddRecords({&record, 1}, pool);
    }
  };
  add_records(1, 2, 30'000);
  index.ReleaseRecordsUpTo(Lsn(1, 10'000));
  index.RemoveRecordsAbove(Lsn(1, 20'000));
  add_records(2, 2, 3000);
  for (uint64_t counter = 10'002; counter <= 25'000; ++counter) {
    const RedoAddress address = index.FindLastRecord(3, Lsn(1, counter));
    ASSERT_EQ(index.GetSnapshot().GetRecord(address).lsn, Lsn(1, std::min<uint64_t>(counter / 2 * 2, 20'000)));
  }
}

}  // namespace
}  // namespace hexad::storage
