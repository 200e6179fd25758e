#include "volume/record_table.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace hexad::volume {
namespace {

TEST(RecordTableTest, FindsExactlyThePagesRecordsWhileItGrowsAndShrinks) {
  std::mt19937 random(1);
  const auto draw_page = [&] {
    const bool is_hot = random() % 4 == 0;
    return is_hot ? PageId{1, 1} : PageId{static_cast<SegmentId>(random() % 30), static_cast<PageIndex>(random() % 30)};
  };
  RecordTable table;
  std::deque<RedoRecord> model;
  uint64_t counter = 0;
  for (int step = 0; step < 2000; ++step) {
    std::vector<RedoRecord> records(random() % (step % 500 < 50 ? 1000 : 10));
    for (RedoRecord& record : records) record = model.emplace_back(Lsn(2, ++counter), draw_page());
    table.AddRecords(records);
    if (random() % 4 == 0) {
      const Lsn last_lsn(2, counter - random() % (model.size() + 1));
      table.DropRecords(last_lsn);
      while (!model.empty() && model.front().lsn <= last_lsn) model.pop_front();
    }
    for (const PageId page_id : {draw_page(), draw_page(), draw_page()}) {
      std::vector<Lsn> expected_lsns;
      for (auto record = model.rbegin(); record != model.rend(); ++record) {
        if (record->page == page_id) expected_lsns.push_back(record->lsn);
      }
      std::vector<Lsn> lsns;
      table.PrefetchRecords({&page_id, 1});
      table.VisitRecords(page_id, [&](const RedoRecord& record) {
        lsns.push_back(record.lsn);
        return true;
      });
      ASSERT_EQ(lsns, expected_lsns) << "step " << step;
    }
  }
}

}  // namespace
}  // namespace hexad::volume
