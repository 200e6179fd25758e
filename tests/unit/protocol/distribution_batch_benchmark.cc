// The cost of building one distribution batch from log batches, at 750,000 ledger row changes/s on 4,000 segments.
#include <benchmark/benchmark.h>

#include <random>
#include <set>

#include "protocol/distribution_batch.h"
#include "runtime/check.h"
#include "runtime/processor.h"

namespace hexad {
namespace {

constexpr SegmentId kSegmentCount = 4000;
constexpr size_t kLogBatchCount = 200;
constexpr size_t kRecordsPerLogBatch = 300;
constexpr size_t kOperationBytes = 40;

// Half of each record's operations is random.
std::vector<LogBatch> CreateLogBatches(std::string& operations) {
  std::mt19937 random(1);
  operations.resize(kLogBatchCount * kRecordsPerLogBatch * kOperationBytes);
  for (size_t index = 0; index < operations.size(); ++index) {
    operations[index] = static_cast<char>(index % kOperationBytes < kOperationBytes / 2 ? random() : 'x');
  }
  std::vector<LogBatch> batches(kLogBatchCount);
  std::set<SegmentId> segments;
  Lsn lsn(1, 1);
  size_t offset = 0;
  for (LogBatch& batch : batches) {
    batch.previous = lsn;
    for (size_t count = 0; count < kRecordsPerLogBatch; ++count, offset += kOperationBytes) {
      const PageId page{static_cast<SegmentId>(random() % kSegmentCount), static_cast<PageIndex>(random() % 1000)};
      if (segments.insert(page.segment).second) batch.previous_chunk_ends.push_back({page.segment, Lsn(1, 1)});
      lsn = lsn + 1;
      batch.records.push_back(
          {.lsn = lsn, .page = page, .operations = std::string_view(operations).substr(offset, kOperationBytes)});
    }
    batch.end = lsn;
  }
  return batches;
}

// The argument is the MiB of other memory that is written between two log batches, as by other threads on the core.
void BuildDistributionBatch(benchmark::State& state) {
  std::string operations;
  const std::vector<LogBatch> batches = CreateLogBatches(operations);
  std::vector<char> other_memory(static_cast<size_t>(state.range(0)) << 20);
  DistributionBatchBuilder builder;
  while (state.KeepRunning()) {
    for (const LogBatch& batch : batches) {
      state.PauseTiming();
      for (size_t offset = 0; offset < other_memory.size(); offset += kCacheLineBytes) ++other_memory[offset];
      // A log batch has just been decoded.
      for (const RedoRecord& record : batch.records) PrefetchBytes(record.operations);
      state.ResumeTiming();
      HEXAD_CHECK(builder.AddLogBatch(batch).ok());
    }
    std::string encoded_chunks;
    std::vector<ChunkRange> chunks;
    builder.FinishBatch(encoded_chunks, chunks);
  }
  state.SetItemsProcessed(state.iterations() * static_cast<int64_t>(kLogBatchCount * kRecordsPerLogBatch));
}
BENCHMARK(BuildDistributionBatch)->Arg(0)->Arg(8)->Iterations(20)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace hexad
