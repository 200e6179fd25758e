#include "protocol/chunk.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/checksum.h"
#include "protocol/cuts.h"

namespace hexad {
namespace {

TEST(ChunkTest, RoundTripsRandomRecords) {
  std::mt19937_64 random(1);
  ChunkBuilder builder;
  Lsn previous;
  Lsn lsn(3, 0);
  int compressed_count = 0;
  for (int iteration = 0; iteration < 1000; ++iteration) {
    std::vector<std::string> operations(1 + random() % 20);
    std::vector<RedoRecord> expected;
    for (std::string& bytes : operations) {
      bytes.resize(random() % 100);
      for (char& byte : bytes) byte = static_cast<char>(iteration % 2 == 0 ? random() : 'x');
      lsn = lsn + (1 + random() % 300);
      builder.AddRecord(expected.emplace_back(RedoRecord{
          lsn, {7, static_cast<PageIndex>(random())}, static_cast<uint16_t>(random()), random() % 2 == 0, bytes}));
    }
    lsn = lsn + random() % 3;
    std::string encoded;
    builder.FinishChunk(7, previous, lsn, true, encoded);

    std::string_view input = encoded;
    const absl::StatusOr<Chunk> chunk = ConsumeChunk(input);
    ASSERT_TRUE(chunk.ok()) << chunk.status();
    EXPECT_TRUE(input.empty());
    EXPECT_EQ(std::tie(chunk->previous, chunk->first, chunk->end), std::tie(previous, expected.front().lsn, lsn));
    compressed_count += chunk->decompressed_bytes != 0 ? 1 : 0;
    std::string buffer;
    std::vector<RedoRecord> actual;
    ASSERT_TRUE(DecodeRecords(*chunk, buffer, actual).ok());
    ASSERT_TRUE(std::ranges::equal(actual, expected, [](const RedoRecord& left, const RedoRecord& right) {
      return left.lsn == right.lsn && left.page == right.page && left.page_version == right.page_version &&
             left.ends_transaction == right.ends_transaction && left.operations == right.operations;
    }));
    std::string_view truncated = std::string_view(encoded).substr(0, random() % encoded.size());
    EXPECT_FALSE(ConsumeChunk(truncated).ok());
    previous = lsn;
  }
  EXPECT_GT(compressed_count, 100);
}

TEST(ChecksumTest, MatchesTheCrc32cCheckValueAndExtends) {
  EXPECT_EQ(ComputeChecksum("123456789"), 0xe3069283);
  EXPECT_EQ(ComputeChecksum("6789", ComputeChecksum("12345")), 0xe3069283);
}

TEST(CutsTest, VoidsOnlyRecordsBetweenACutAndItsEpoch) {
  pb::VolumeEpoch volume_epoch;
  for (const auto& [opened_epoch, last_lsn] : {std::pair(2, Lsn()), {4, Lsn(2, 10)}, {7, Lsn(4, 0)}}) {
    pb::Cut& cut = *volume_epoch.add_cuts();
    cut.set_opened_epoch(opened_epoch);
    cut.set_last_lsn(last_lsn.GetValue());
  }
  for (const Lsn lsn : {Lsn(), Lsn(2, 1), Lsn(2, 10), Lsn(4, 0), Lsn(7, 99)}) EXPECT_FALSE(IsVoid(volume_epoch, lsn));
  for (const Lsn lsn : {Lsn(2, 11), Lsn(4, 1)}) EXPECT_TRUE(IsVoid(volume_epoch, lsn));
  EXPECT_EQ(GetOpenedLsn(volume_epoch), Lsn(7, 0));
}

TEST(CutsTest, NodeKeepsPrunedCutsAndCannotSkipThem) {
  pb::VolumeEpoch node_epoch;
  pb::VolumeEpoch published;
  for (const Epoch opened_epoch : {2, 4, 6, 8}) {
    node_epoch = published;
    published.set_epoch(opened_epoch);
    pb::Cut& cut = *published.add_cuts();
    cut.set_opened_epoch(opened_epoch);
    cut.set_last_lsn(Lsn(opened_epoch - 2, 10).GetValue());
  }
  PruneCuts(1, published);
  EXPECT_EQ(GetOpenedLsn(published), Lsn(8, 0));
  EXPECT_TRUE(CanEnterEpoch(0, published));
  EXPECT_FALSE(CanEnterEpoch(5, published));
  ASSERT_TRUE(CanEnterEpoch(node_epoch.epoch(), published));
  const pb::VolumeEpoch merged = MergeCuts(node_epoch, published);
  EXPECT_EQ(merged.epoch(), 8);
  for (const Epoch epoch : {2, 4, 6}) {
    EXPECT_FALSE(IsVoid(merged, Lsn(epoch, 10)));
    EXPECT_TRUE(IsVoid(merged, Lsn(epoch, 11)));
  }
}

}  // namespace
}  // namespace hexad
