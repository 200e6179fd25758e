#include "storage/pages/match_reuse.h"

#include <gtest/gtest.h>
#include <lz4.h>

#include <random>
#include <string>

namespace hexad::storage {
namespace {

std::string CompressBlock(std::string_view data) {
  std::string block(LZ4_compressBound(static_cast<int>(data.size())), '\0');
  block.resize(
      LZ4_compress_default(data.data(), block.data(), static_cast<int>(data.size()), static_cast<int>(block.size())));
  return block;
}

// Empty if the block does not fit in `max_size`.
std::string RecompressBlock(std::string_view data, std::string_view old_block, size_t max_size) {
  std::string block(max_size, '\0');
  block.resize(CompressWithOldMatches(data, old_block, block));
  EXPECT_LE(block.size(), max_size);
  return block;
}

testing::AssertionResult DecodesTo(std::string_view block, std::string_view data) {
  std::string decoded(data.size(), '\0');
  const int size =
      LZ4_decompress_safe(block.data(), decoded.data(), static_cast<int>(block.size()), static_cast<int>(data.size()));
  if (std::cmp_equal(size, data.size()) && decoded == data) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "decoding returned " << size << " for " << data.size() << " bytes";
}

// Random bytes, runs, and repetitions of earlier parts, of lengths on both sides of the format's limits.
std::string CreateData(size_t size, std::mt19937_64& random) {
  std::string data;
  while (data.size() < size) {
    const size_t length = 1 + random() % (random() % 8 == 0 ? 600 : 24);
    const size_t kind = data.empty() ? 0 : random() % 3;
    const size_t offset = kind == 2 ? 1 + random() % data.size() : 1;
    for (size_t count = 0; count < length; ++count) {
      data.push_back(kind == 0 ? static_cast<char>(random()) : data[data.size() - offset]);
    }
  }
  data.resize(size);
  return data;
}

TEST(MatchReuseTest, EveryVersionInASeriesOfChangesDecodes) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::string data = CreateData(round % 2 == 0 ? 8192 : 1 + random() % 100, random);
    std::string block = CompressBlock(data);
    for (int step = 0; step < 16; ++step) {
      // Half of the changes are near the end, where the format restricts matches.
      const size_t offset = data.size() - 1 - random() % (step % 2 == 0 ? data.size() : std::min(data.size(), 24UL));
      const std::string change = CreateData(1 + random() % std::min(data.size() - offset, 40UL), random);
      data.replace(offset, change.size(), change);
      block = RecompressBlock(data, block, 2 * data.size() + 16);
      ASSERT_TRUE(DecodesTo(block, data)) << "round " << round << ", step " << step;
    }
  }
}

TEST(MatchReuseTest, ResultDecodesWhateverTheOldBlockAndTheSpaceAre) {
  std::mt19937_64 random(2);
  size_t fitting_count = 0;
  for (int round = 0; round < 20000; ++round) {
    const std::string data = CreateData(1 + random() % 2000, random);
    std::string old_block = CompressBlock(data);
    for (size_t count = random() % 4; count > 0; --count) {
      old_block[random() % old_block.size()] = static_cast<char>(random());
    }
    old_block.resize(old_block.size() - (round % 4 == 0 ? random() % old_block.size() : 0));
    const std::string block = RecompressBlock(data, old_block, random() % (data.size() + 32));
    if (block.empty()) continue;
    ++fitting_count;
    ASSERT_TRUE(DecodesTo(block, data)) << "round " << round;
  }
  EXPECT_GT(fitting_count, 2000);
}

TEST(MatchReuseTest, KeepsTheRestOfALongMatchThatAChangeSplits) {
  std::string data(8192, '\0');
  const std::string old_block = CompressBlock(data);
  data.replace(4000, 5, "abcde");
  const std::string block = RecompressBlock(data, old_block, data.size());
  EXPECT_TRUE(DecodesTo(block, data));
  EXPECT_LT(block.size(), old_block.size() + 16);
}

}  // namespace
}  // namespace hexad::storage
