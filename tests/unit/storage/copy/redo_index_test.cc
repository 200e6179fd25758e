#include "storage/copy/redo_index.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <string>

#include "protocol/redo_operations.h"

namespace hexad::storage {
namespace {

struct ModelRecord {
  Lsn lsn;
  PageIndex page;
  std::string operations;
};

using History = std::map<PageIndex, std::vector<std::pair<uint64_t, std::string_view>>>;

History GetModelHistory(const std::deque<ModelRecord>& records, Lsn last) {
  History history;
  for (const ModelRecord& record : records) {
    if (record.lsn <= last) history[record.page].emplace_back(record.lsn.GetValue(), record.operations);
  }
  return history;
}

History RemoveSupersededRecords(History history) {
  for (auto& [page, records] : history) {
    const auto initialization =
        std::find_if(records.rbegin(), records.rend(), [](const auto& entry) { return InitializesPage(entry.second); });
    if (initialization != records.rend()) records.erase(records.begin(), std::prev(initialization.base()));
  }
  return history;
}

History FollowLinks(const RedoIndex& index, Lsn after, Lsn last) {
  History history;
  const RedoSnapshot& snapshot = index.GetSnapshot();
  for (PageIndex page = 0; page < index.GetPageLimit(); ++page) {
    for (RedoAddress address = index.FindLastRecord(page, last); address != 0;
         address = snapshot.GetPreviousRecord(address)) {
      const RedoRecord record = snapshot.GetRecord(address);
      if (record.lsn > after) history[page].emplace(history[page].begin(), record.lsn.GetValue(), record.operations);
    }
  }
  return history;
}

History GroupByPage(const RedoIndex& index, Lsn after, Lsn last) {
  History history;
  const PageRecords grouped = index.GetSnapshot().GroupByPage(after, index.FindEnd(last));
  for (size_t rank = 0; rank < grouped.pages.size(); ++rank) {
    for (size_t offset = grouped.offsets[rank]; offset < grouped.offsets[rank + 1]; ++offset) {
      const RedoRecord record = index.GetSnapshot().GetRecord(grouped.records[offset]);
      history[grouped.pages[rank]].emplace_back(record.lsn.GetValue(), record.operations);
    }
  }
  return history;
}

// Large records make the operations cross block boundaries often.
TEST(RedoIndexTest, AgreesWithAListOfRecords) {
  std::mt19937_64 random(1);
  RedoBlockPool pool;
  RedoIndex index;
  std::deque<ModelRecord> records;
  Lsn base;
  Lsn last_lsn;
  const auto draw_lsn = [&] { return base + random() % (last_lsn.GetValue() - base.GetValue() + 1); };
  for (int step = 0; step < 5000; ++step) {
    if (const uint64_t choice = random() % 50; choice == 0) {
      base = draw_lsn();
      index.ReleaseRecordsUpTo(base);
      std::erase_if(records, [&](const ModelRecord& record) { return record.lsn <= base; });
    } else if (choice == 1) {
      const Lsn cut = draw_lsn();
      index.RemoveRecordsAbove(cut);
      std::erase_if(records, [&](const ModelRecord& record) { return record.lsn > cut; });
    } else {
      last_lsn = last_lsn + 1;
      const size_t size = random() % (choice % 4 == 0 ? 50 : kMaxRedoOperationBytes + 1);
      std::string operations;
      if (random() % 8 == 0) AppendInitialize(operations);
      operations.resize(size, static_cast<char>(step));
      const ModelRecord& record =
          records.emplace_back(ModelRecord{last_lsn, static_cast<PageIndex>(random() % 10), std::move(operations)});
      index.AddRecords({{RedoRecord{.lsn = record.lsn, .page = {0, record.page}, .operations = record.operations}}},
                       pool);
    }
    const Lsn last = draw_lsn();
    ASSERT_TRUE(FollowLinks(index, base, last) == GetModelHistory(records, last)) << "step " << step;
    ASSERT_TRUE(GroupByPage(index, base, last) == RemoveSupersededRecords(GetModelHistory(records, last)))
        << "step " << step;
  }
}

}  // namespace
}  // namespace hexad::storage
