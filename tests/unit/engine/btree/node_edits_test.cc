// How full a bulk insertion leaves its nodes.
#include "engine/btree/node_edits.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

const std::string kValue(100, 'v');

std::string DrawKey(std::mt19937_64& random) { return fmt::format("{:016x}", random()); }

size_t CountStoredBytes(std::span<const EditedCell> cells) {
  size_t stored_bytes = 0;
  for (const EditedCell& cell : cells) stored_bytes += cell.cell.size() + kSlotBytes;
  return stored_bytes;
}

// The cells of each node, after a bulk insertion of `cells` into an empty one.
std::vector<std::span<const EditedCell>> SplitCells(std::span<const EditedCell> cells) {
  std::vector<size_t> piece_ends;
  ChooseSplitPoints(Page{}, cells, piece_ends);
  std::vector<std::span<const EditedCell>> pieces;
  size_t begin = 0;
  for (const size_t end : piece_ends) {
    pieces.push_back(cells.subspan(begin, end - begin));
    EXPECT_TRUE(FitsInNode(pieces.back()));
    begin = end;
  }
  return pieces;
}

class BulkFillTest : public SimulatedEngineTest {
 protected:
  BulkFillTest() { options.cache_bytes = size_t{64} << 20; }

  void AddCell(std::string_view cell) { cells_.push_back({.cell = cell, .is_new = true}); }

  void PutRandomKeys(size_t key_count, const std::function<std::string()>& draw_key) {
    writer->Run([&](Transaction& transaction) {
      for (size_t index = 0; index < key_count; ++index) transaction.Put(tree, draw_key(), kValue);
    });
  }

  // Three keys share each long prefix, so most separators are as long as the keys.
  std::string DrawLongKey(size_t key_bytes) {
    if (long_key_count_++ % 3 == 0) long_key_prefix_ = DrawKey(random_);
    return long_key_prefix_ + std::string(key_bytes - 32, 'k') + DrawKey(random_);
  }

  std::mt19937_64 random_{1};
  Arena arena_;
  std::vector<EditedCell> cells_;
  std::string long_key_prefix_;
  size_t long_key_count_ = 0;
};

TEST_F(BulkFillTest, DenseKeysFillFifteenSixteenthsOfEachLeaf) {
  for (uint64_t number = 0; number < 9000; ++number) AddCell(BuildLeafCell(arena_, {MakeKey(number), kValue}, 0));
  const size_t cell_bytes = CountStoredBytes(std::span(cells_).first(1));
  auto leaves = SplitCells(cells_);
  leaves.pop_back();
  ASSERT_GT(leaves.size(), 100);
  for (const auto& leaf : leaves) EXPECT_EQ(leaf.size(), kSlottedCapacityBytes * 15 / 16 / cell_bytes);
}

TEST_F(BulkFillTest, RandomInsertionsAfterALoadOfSparseKeysSplitLeavesAtASteadyRate) {
  constexpr size_t kLoadedKeyCount = 100'000;
  constexpr size_t kKeysPerPeriod = kLoadedKeyCount / 25;
  RunTest([&] {
    PutRandomKeys(kLoadedKeyCount, [&] { return DrawKey(random_); });
    std::vector<size_t> new_page_counts;
    for (int period = 0; period < 10; ++period) {
      const size_t page_count = storage->GetStatistics().page_count;
      for (size_t count = 0; count < kKeysPerPeriod; count += 20) PutRandomKeys(20, [&] { return DrawKey(random_); });
      new_page_counts.push_back(storage->GetStatistics().page_count - page_count);
    }
    const auto [min_count, max_count] = std::ranges::minmax(new_page_counts);
    EXPECT_LT(max_count, 2 * min_count) << testing::PrintToString(new_page_counts);
  });
}

// Otherwise a level could have as many nodes as the one below it, and a tree would never reach its root.
TEST_F(BulkFillTest, EachInnerNodeHasTwoChildrenHoweverLongItsKeys) {
  for (const size_t key_bytes : {size_t{2048}, size_t{2300}, kMaxKeyBytes}) {
    cells_.clear();
    for (int number = 0; number < 200; ++number) {
      AddCell(BuildInnerCell(arena_, MakeKey(number) + std::string(key_bytes - 10, 'k'), {}));
    }
    auto nodes = SplitCells(cells_);
    nodes.pop_back();
    EXPECT_EQ(std::ranges::count(nodes, 1, &std::span<const EditedCell>::size), 0) << key_bytes;
  }
}

TEST_F(BulkFillTest, CommitsManySparseKeysOfTheMaximumSize) {
  RunTest([&] {
    constexpr size_t kKeyCount = 900;
    PutRandomKeys(kKeyCount, [&] { return DrawLongKey(kMaxKeyBytes); });
    EXPECT_EQ(CountEntries(*writer->Begin(), tree), kKeyCount);
    EXPECT_LT(storage->GetStatistics().page_count, 2 * kKeyCount);
    EXPECT_THAT(writer->VerifyContents(), testing::HasSubstr(" 0 dropped trees"));
  });
}

}  // namespace
}  // namespace hexad::engine
