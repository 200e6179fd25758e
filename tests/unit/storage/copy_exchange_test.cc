#include "storage/service/copy_exchange.h"

#include <gmock/gmock.h>

#include <cstring>

#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

class CopyExchangeTest : public testing::Test, public TestCluster {
 protected:
  // Returns the indexes of the pages that node 0 reads for a snapshot, each of which must equal the model's.
  std::vector<PageIndex> ExportPages(Lsn changed_after) {
    const pb::SegmentVersion version = GetVersion(0, GetModel().GetTail());
    std::vector<PageIndex> indexes;
    for (std::optional<PageIndex> next_page = 0; next_page;) {
      const ExportedPages batch = GetCopyExchange(0).ExportPages(version, changed_after, *next_page).value();
      for (size_t rank = 0; rank < batch.indexes.size(); ++rank) {
        indexes.push_back(batch.indexes[rank]);
        EXPECT_EQ(batch.pages[rank].payload, GetModel().GetPages().at(indexes.back()).payload);
      }
      next_page = batch.next_page;
    }
    return indexes;
  }

  std::vector<PageIndex> ListChangedPages(Lsn changed_after) {
    std::vector<PageIndex> indexes;
    for (const auto& [index, page] : GetModel().GetPages()) {
      if (page.lsn > changed_after) indexes.push_back(index);
    }
    return indexes;
  }
};

TEST_F(CopyExchangeTest, IncrementalExportReadsOnlyTheChangedPages) {
  RunTest([&] {
    CommitChunks(kVoters, 30);
    WaitUntilMaterialized(0);
    EXPECT_EQ(ExportPages(Lsn()), ListChangedPages(Lsn()));
    const Lsn first_lsn = GetModel().GetTail();
    EXPECT_THAT(ExportPages(first_lsn), testing::IsEmpty());

    // These records are scattered over the segment, first in memory and then in a page file.
    HoldReadPoint(true);
    CommitChunks(kVoters, 1, 15);
    Sleep(100ms);
    EXPECT_EQ(ExportPages(first_lsn), ListChangedPages(first_lsn));
    EXPECT_THAT(ExportPages(GetModel().GetTail()), testing::IsEmpty());
    HoldReadPoint(false);
    CommitChunks(kVoters, 1, 1);
    WaitUntilMaterialized(0);
    EXPECT_EQ(ExportPages(first_lsn), ListChangedPages(first_lsn));
  });
}

}  // namespace
}  // namespace hexad::storage
