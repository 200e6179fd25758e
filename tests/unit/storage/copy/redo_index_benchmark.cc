// CPU time for each record on a storage node. The argument is the number of pages that the records are spread over.
#include <benchmark/benchmark.h>

#include <random>

#include "storage/copy/redo_index.h"

namespace hexad::storage {
namespace {

constexpr size_t kChunkRecordCount = 50;
constexpr size_t kChunkCount = 40'000;
constexpr std::string_view kOperations = "fifty bytes of operations, which nothing applies..";

RedoIndex BuildIndex(PageIndex page_count, RedoBlockPool& pool) {
  std::minstd_rand random(1);
  RedoIndex index;
  Lsn lsn;
  std::vector<RedoRecord> records(kChunkRecordCount, {.operations = kOperations});
  for (size_t count = 0; count < kChunkCount; ++count) {
    for (RedoRecord& record : records) {
      record.lsn = lsn = lsn + 1;
      record.page.index = random() % page_count;
    }
    index.AddRecords(records, pool);
  }
  return index;
}

void MeasureAddRecords(benchmark::State& state) {
  RedoBlockPool pool;
  // Fills the pool.
  BuildIndex(state.range(0), pool);
  while (state.KeepRunningBatch(kChunkCount * kChunkRecordCount)) {
    benchmark::DoNotOptimize(BuildIndex(state.range(0), pool));
  }
}

void MeasureGroupByPage(benchmark::State& state) {
  RedoBlockPool pool;
  const RedoIndex index = BuildIndex(state.range(0), pool);
  while (state.KeepRunningBatch(kChunkCount * kChunkRecordCount)) {
    benchmark::DoNotOptimize(index.GetSnapshot().GroupByPage(Lsn(), index.FindEnd(Lsn::GetMax())));
  }
}

// The reads of materialization.
void MeasureReadInPageOrder(benchmark::State& state) {
  constexpr size_t kPrefetchDistance = 8;
  RedoBlockPool pool;
  const RedoIndex index = BuildIndex(state.range(0), pool);
  const RedoSnapshot& redo = index.GetSnapshot();
  const std::vector<RedoAddress> records = redo.GroupByPage(Lsn(), index.FindEnd(Lsn::GetMax())).records;
  while (state.KeepRunningBatch(records.size())) {
    for (size_t offset = 0; offset + kPrefetchDistance < records.size(); ++offset) {
      redo.PrefetchRecord(records[offset + kPrefetchDistance]);
      benchmark::DoNotOptimize(redo.GetRecord(records[offset]).operations.back());
    }
  }
}

BENCHMARK(MeasureReadInPageOrder)->Arg(30'000);
BENCHMARK(MeasureAddRecords)->Arg(30'000)->Arg(1'300'000);
BENCHMARK(MeasureGroupByPage)->Arg(30'000)->Arg(1'300'000);

}  // namespace
}  // namespace hexad::storage
