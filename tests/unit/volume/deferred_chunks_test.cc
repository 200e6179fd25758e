#include "volume/deferred_chunks.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

#include "protocol/redo_operations.h"
#include "volume/batch.h"

namespace hexad::volume {
namespace {

constexpr SegmentId kSegmentCount = 40;

// One distribution batch of three log batches, and the chunks that a log node would build from them.
class DeferredChunksTest : public testing::Test {
 protected:
  DeferredChunksTest() {
    std::mt19937 random(1);
    LogBatchBuilder log_builder;
    DistributionBatchBuilder builder;
    Lsn lsn(2, 1000);
    for (int batch_index = 0; batch_index < 3; ++batch_index) {
      const Lsn previous = lsn;
      for (int count = 0; count < 50; ++count) {
        std::string operations;
        AppendWriteBytes(operations, 100, std::string(random() % 200, static_cast<char>(count)));
        lsn = lsn + 1;
        const RedoRecord record{lsn, {static_cast<SegmentId>(random() % kSegmentCount), 1}, 1, true, operations};
        const Lsn previous_chunk_end(2, 1 + record.page.segment);
        const bool is_first = builder.AddRecord(record, previous_chunk_end);
        log_builder.AddRecord(record, is_first ? std::optional(previous_chunk_end) : std::nullopt);
        if (is_first) locations_.push_back({record.page.segment, static_cast<uint32_t>(locations_.size()), 0});
      }
      Batch batch{.end = lsn};
      log_builder.FinishBatch(previous, batch_index == 2, /*should_compress=*/true, batch.encoded_chunks);
      log_batches_.push_back(std::make_shared<Batch>(std::move(batch)));
    }
    builder.FinishBatch(expected_.encoded_chunks, expected_.chunks);
  }

  [[nodiscard]] std::string_view GetExpectedChunk(size_t index) const {
    return expected_.GetChunk(expected_.chunks[index]);
  }
  // A complete build releases the log batches.
  [[nodiscard]] bool HasBuiltAllChunks() const { return log_batches_.front().use_count() == 1; }

  std::vector<BatchPointer> log_batches_;
  std::vector<ChunkRange> locations_;
  Batch expected_;
};

TEST_F(DeferredChunksTest, SelectedChunksEqualThoseOfACompleteBuild) {
  for (size_t index = 0; index < locations_.size(); ++index) {
    DeferredChunks chunks(log_batches_, locations_.size());
    const size_t other_index = (index * 7 + 3) % locations_.size();
    chunks.BuildChunks(std::array{locations_[index], locations_[other_index], locations_[index]});
    EXPECT_EQ(chunks.GetChunk(locations_[index]), GetExpectedChunk(index));
    EXPECT_EQ(chunks.GetChunk(locations_[other_index]), GetExpectedChunk(other_index));
    EXPECT_FALSE(HasBuiltAllChunks());
  }
}

TEST_F(DeferredChunksTest, UnselectedChunkIsBuiltWithAllOthers) {
  DeferredChunks chunks(log_batches_, locations_.size());
  chunks.BuildChunks(std::span(locations_).first(1));
  const std::string_view selected_chunk = chunks.GetChunk(locations_[0]);
  for (size_t index = 0; index < locations_.size(); ++index) {
    EXPECT_EQ(chunks.GetChunk(locations_[index]), GetExpectedChunk(index));
  }
  EXPECT_TRUE(HasBuiltAllChunks());
  EXPECT_EQ(selected_chunk, GetExpectedChunk(0));
}

TEST_F(DeferredChunksTest, FifthSelectionBuildsAllChunks) {
  DeferredChunks chunks(log_batches_, locations_.size());
  for (size_t index = 0; index < 5; ++index) {
    EXPECT_FALSE(HasBuiltAllChunks());
    chunks.BuildChunks(std::span(locations_).subspan(index, 1));
  }
  EXPECT_TRUE(HasBuiltAllChunks());
}

}  // namespace
}  // namespace hexad::volume
