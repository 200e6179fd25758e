// Volume::ReadOutlines on both commit paths.
#include <gtest/gtest.h>

#include <map>

#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

constexpr SegmentId kSegmentCount = 2;
// Several requests for each segment.
constexpr PageIndex kPageCount = 3 * kMaxOutlineCount;
// Its keys are out of order.
constexpr PageId kUnorderedPage{1, 7};

std::string FormatKey(PageId page_id, char generation) {
  return fmt::format("{}-{}-{}", generation, page_id.segment, page_id.index);
}

class PageOutlineTest : public testing::TestWithParam<size_t> {
 protected:
  static ClusterConfiguration CreateConfiguration() {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.log_nodes_per_site = GetParam();
    configuration.server_count = 0;
    configuration.controller.initial_segment_count = kSegmentCount;
    configuration.controller.pages_per_segment = 1024;
    return configuration;
  }

  void WritePages(char generation) {
    page_ids_.clear();
    RedoTransaction transaction;
    for (PageIndex index = 1; index <= kPageCount; ++index) {
      for (SegmentId segment = 0; segment < kSegmentCount; ++segment) {
        const PageId page_id = page_ids_.emplace_back(segment, index);
        const std::string key = FormatKey(page_id, generation);
        const std::string cell = static_cast<char>(key.size() << 1) + key + "value";
        std::string operations;
        AppendInitialize(operations);
        AppendInsertCell(operations, 0, cell);
        AppendInsertCell(operations, page_id == kUnorderedPage ? 0 : 1, "\3zref");
        transaction.AddRecord(page_id, 0, operations);
      }
    }
    ASSERT_EQ(writer_->Commit(transaction, 10s), absl::OkStatus());
  }

  void ExpectOutlines(char generation) {
    std::map<PageId, size_t> visit_counts;
    writer_->UseVolume([&](volume::Volume& volume) {
      volume.ReadOutlines(page_ids_, volume.GetDurableLsn(), [&](size_t index, PageOutline outline) {
        EXPECT_EQ(++visit_counts[page_ids_[index]], 1);
        EXPECT_EQ(outline.cell_count, 2);
        EXPECT_EQ(outline.min_value_bytes, 3);
        EXPECT_EQ(outline.first_key, FormatKey(page_ids_[index], generation));
        EXPECT_EQ(outline.last_key, "z");
        EXPECT_EQ(ConsumeFlaggedCell(outline.flagged_cells), "\3zref");
        EXPECT_EQ(outline.flagged_cells, "");
      });
    });
    EXPECT_EQ(visit_counts.size(), page_ids_.size() - 1);
    EXPECT_FALSE(visit_counts.contains(kUnorderedPage));
  }

  std::optional<PageEngine> writer_;
  std::vector<PageId> page_ids_;
  Scenario scenario_{1, CreateConfiguration()};
};

INSTANTIATE_TEST_SUITE_P(LogNodesPerSite, PageOutlineTest, testing::Values(0, 3));

TEST_P(PageOutlineTest, OutlinesShowTheLatestCommitAlthoughACopyIsPausedOrBehind) {
  scenario_.GetSimulator().RunFiber([&](Environment&) {
    writer_.emplace(scenario_, "writer", "a");
    ASSERT_TRUE(WaitUntil([&] { return writer_->IsPromoted(); }, 20s));
    scenario_.GetOperator().RequireRedundancy();
    WritePages('a');
    ExpectOutlines('a');
    Machine& node = *scenario_.ListVoterNodes("a").front();
    node.Kill();
    WritePages('b');
    node.Restart();
    ExpectOutlines('b');
    scenario_.ListVoterNodes("b").front()->Pause();
    ExpectOutlines('b');
  });
}

}  // namespace
}  // namespace hexad::simulation
