// The decoders of the storage protocol: frames, chunks, log batches and redo operations.

#include <gtest/gtest.h>

#include <algorithm>
#include <memory>

#include "fuzz/fuzzer.h"
#include "protocol/append_frame.h"
#include "protocol/chunk.h"
#include "protocol/distribution_batch.h"
#include "protocol/encoding.h"
#include "protocol/redo_operations.h"
#include "protocol/slotted_page.h"
#include "rpc/channel.h"

namespace hexad {
namespace {

constexpr size_t kIterationCount = 50'000;

std::vector<std::string> CreateSampleOperations() {
  const std::string large_cell(2000, 'x');
  std::string cells;
  AppendInitialize(cells);
  AppendInsertCells(cells, 0, std::vector<std::string_view>{"first", large_cell, ""});
  AppendInsertCell(cells, 1, "second");
  std::string edits;
  AppendSpliceCell(edits, 0, 1, 2, "longer");
  AppendSpliceCell(edits, 1, 0, 2, "ab");
  AppendRemoveCells(edits, 2, 1);
  std::string bytes;
  AppendWriteBytes(bytes, 0, std::string_view("\3\0\x10\0\0\0", 6));
  AppendMoveBytes(bytes, 16, kPagePayloadBytes - 8, 8);
  AppendInsertCell(bytes, 0, "on a page that other operations changed");
  return {cells, edits, bytes};
}

// On the heap, so that AddressSanitizer sees an access past the payload.
std::unique_ptr<Page> CreateSamplePage() {
  auto page = std::make_unique<Page>();
  EXPECT_TRUE(ApplyOperations(CreateSampleOperations().front(), *page));
  return page;
}

TEST(RedoFuzzTest, AppliesOperations) {
  const std::unique_ptr<Page> original = CreateSamplePage();
  fuzz::RunFuzzer(CreateSampleOperations(), kIterationCount, [&](std::string_view operations) {
    const RedoRecord record = {.lsn = Lsn(1, 1), .page_version = original->version, .operations = operations};
    const auto page = std::make_unique<Page>(*original);
    if (!ApplyRedo(record, *page).ok()) return false;
    EXPECT_EQ(page->lsn, record.lsn);
    EXPECT_EQ(page->version, GetNextPageVersion(original->version, operations));
    if (IsWellFormedSlottedPage(*page)) {
      for (size_t i = 0; i < GetCellCount(*page); ++i) EXPECT_LE(GetCell(*page, i).end(), page->payload.end());
    }
    return true;
  });
}

TEST(RedoFuzzTest, DecodesAppendFrames) {
  std::string frame;
  AppendFrameHeader(Lsn(2, 90), Lsn(2, 50), frame);
  std::vector<std::string> samples = {frame};
  const std::vector<std::string> operations = CreateSampleOperations();
  for (const bool should_compress : {true, false}) {
    ChunkBuilder builder;
    for (size_t i = should_compress ? 0 : 1; i < operations.size(); ++i) {
      builder.AddRecord({Lsn(2, 100 + 3 * i), {7, 300}, static_cast<uint16_t>(i), i == 2, operations[i]});
    }
    builder.FinishChunk(7, Lsn(1, 5), Lsn(2, 110), should_compress, frame);
    samples.push_back(frame);
  }

  const std::unique_ptr<Page> page = CreateSamplePage();
  fuzz::RunFuzzer(samples, kIterationCount, [&](std::string_view input) {
    absl::StatusOr<AppendFrame> parsed = ParseAppendFrame(input);
    if (!parsed.ok()) return false;
    EXPECT_LE(parsed->min_read_point, parsed->durable_lsn);
    while (!parsed->chunks.empty()) {
      const absl::StatusOr<Chunk> chunk = ConsumeChunk(parsed->chunks);
      std::string buffer;
      std::vector<RedoRecord> records;
      if (!chunk.ok() || !DecodeRecords(*chunk, buffer, records).ok()) return false;
      Lsn previous = chunk->previous;
      for (const RedoRecord& record : records) {
        EXPECT_GT(record.lsn, previous);
        EXPECT_LE(record.lsn, chunk->end);
        previous = record.lsn;
        // The page keeps the garbage of earlier inputs, on which operations must be safe too.
        ApplyOperations(record.operations, *page);
      }
    }
    return true;
  });
}

TEST(RedoFuzzTest, DistributesLogBatches) {
  const std::vector<std::string> operations = CreateSampleOperations();
  std::vector<std::string> samples;
  for (const bool should_compress : {true, false}) {
    LogBatchBuilder builder;
    std::string& sample = samples.emplace_back();
    builder.AddRecord({Lsn(2, 1), {7, 300}, 1, false, operations[should_compress ? 0 : 1]}, Lsn(1, 5));
    builder.AddRecord({Lsn(2, 2), {0, 1}, 2, true, operations[1]}, Lsn());
    builder.FinishBatch(Lsn(1, 9), /*is_marked=*/false, should_compress, sample);
    builder.AddRecord({Lsn(2, 3), {7, 2}, 3, true, operations[2]}, std::nullopt);
    builder.FinishBatch(Lsn(2, 2), /*is_marked=*/true, should_compress, sample);
  }

  fuzz::RunFuzzer(samples, kIterationCount, [](std::string_view input) {
    DistributionBatchBuilder builder;
    std::string buffer;
    LogBatch batch;
    std::string encoded_chunks;
    std::vector<ChunkRange> ranges;
    size_t record_count = 0;
    while (!input.empty()) {
      const absl::StatusOr<Chunk> chunk = ConsumeChunk(input);
      if (!chunk.ok() || !DecodeLogBatch(*chunk, buffer, batch).ok() || !builder.AddLogBatch(batch).ok()) return false;
      EXPECT_EQ(batch.records.back().lsn, batch.end);
      record_count += batch.records.size();
      if (batch.is_marked || input.empty()) builder.FinishBatch(encoded_chunks, ranges);
    }
    // Whatever the builder has accepted yields valid chunks, with every record.
    std::vector<RedoRecord> records;
    for (std::string_view output = encoded_chunks; !output.empty();) {
      EXPECT_EQ(DecodeRecords(ConsumeChunk(output).value(), buffer, records), absl::OkStatus());
    }
    EXPECT_EQ(records.size(), record_count);
    return true;
  });
}

// Returns its bytes a few at a time, then the end of the stream.
class ReplayStream final : public Stream {
 public:
  explicit ReplayStream(std::string_view bytes) : bytes_(bytes) {}

  absl::StatusOr<size_t> Read(std::span<char> buffer, TimePoint /*deadline*/) override {
    if (bytes_.empty()) return absl::UnavailableError("end of stream");
    const size_t size = bytes_.copy(buffer.data(), std::min(buffer.size(), 1 + bytes_.size() % 23));
    bytes_.remove_prefix(size);
    return size;
  }
  absl::Status Write(std::string_view /*data*/, TimePoint /*deadline*/) override { return absl::OkStatus(); }
  void Close() override { bytes_ = {}; }
  absl::StatusOr<std::string> AcceptTls(TimePoint /*deadline*/) override { return absl::UnimplementedError("no TLS"); }
  [[nodiscard]] bool IsClosedByPeer() const override { return true; }
  [[nodiscard]] std::string GetPeerAddress() const override { return "replay"; }

 private:
  std::string_view bytes_;
};

std::string EncodeFrame(std::string_view payload) {
  std::string frame;
  AppendFixed<uint32_t>(payload.size(), frame);
  return frame.append(payload);
}

TEST(RedoFuzzTest, SplitsFrames) {
  const std::string sample = EncodeFrame("first") + EncodeFrame("") + EncodeFrame(std::string(100, 'x'));
  fuzz::RunFuzzer({sample}, kIterationCount / 25, [](std::string_view input) {
    Channel channel(std::make_unique<ReplayStream>(input));
    std::string received;
    for (auto payload = channel.ReceiveFrame(kNoDeadline); payload.ok(); payload = channel.ReceiveFrame(kNoDeadline)) {
      received += EncodeFrame(*payload);
    }
    EXPECT_TRUE(input.starts_with(received));
    return received == input;
  });
}

}  // namespace
}  // namespace hexad
