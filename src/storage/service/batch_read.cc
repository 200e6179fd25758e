#include "storage/service/batch_read.h"

#include <mutex>

#include "absl/container/inlined_vector.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/page_builder.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// A reply leaves without at most this fraction of its misses. Each of them is read again elsewhere, so a disk that is
// slow for all reads must not lead to that.
constexpr size_t kOmittedMissDivisor = 4;
// The size of a typical result for a cell.
constexpr size_t kCellResultBytes = 128;

bool IsServable(const Page& page, Lsn snapshot_lsn) { return page.lsn <= snapshot_lsn && !IsPageInvalid(page); }

}  // namespace

// It may outlive its request, so it has its own key.
struct BatchReadExecutor::Miss {
  [[nodiscard]] std::optional<CellQuery> GetQuery() const {
    return has_query ? std::optional(CellQuery{{key.data(), key.size()}, may_insert}) : std::nullopt;
  }

  size_t read_index = 0;
  PageRead read;
  bool has_query = false;
  bool may_insert = false;
  absl::InlinedVector<char, 48> key;
};

struct BatchReadExecutor::MissBatch {
  // Runs on any loop, and suspends.
  void BuildPages(const StorageOptions& options) {
    RunConcurrently(misses.size(), kMaxBatchReadCount, [&](size_t index) {
      Miss& miss = misses[index];
      Page page;
      const bool is_servable = miss.read.BuildPage(options, page) && IsServable(page, miss.read.GetLsn());
      const std::scoped_lock lock(mutex);
      if (is_servable) AppendReadResult(miss.read_index, page, miss.GetQuery(), results);
      ++finished_count;
    });
  }

  std::vector<Miss> misses;
  Event finished_event;
  // Guards the members below.
  std::mutex mutex;
  std::string results;
  size_t finished_count = 0;
};

BatchReadExecutor::BatchReadExecutor(CopyStore& store, PageCache& cache)
    : store_(store),
      cache_(cache),
      reader_loops_{&store.GetEnvironment().CreateEventLoop("reader-0"),
                    &store.GetEnvironment().CreateEventLoop("reader-1")} {}

void BatchReadExecutor::ExecuteReads(std::span<const ReadableVersion> versions, std::span<const BatchedRead> reads,
                                     std::string& results) {
  results.reserve(reads.size() * kCellResultBytes);
  std::vector<Miss> misses;
  std::vector<size_t> unindexed_reads;
  for (size_t index = 0; index < reads.size(); ++index) {
    const BatchedRead& read = reads[index];
    const auto& [copy, lsn] = versions[read.version_index];
    if (copy == nullptr) continue;
    if (HasUnindexedRecords(*copy, read.page_index, lsn)) {
      unindexed_reads.push_back(index);
      continue;
    }
    const PageCache::Lookup lookup = cache_.FindPage(*copy, read.page_index, lsn);
    if (lookup.is_current) {
      AppendReadResult(index, *lookup.page, read.query, results);
      continue;
    }
    if (misses.empty()) misses.reserve(reads.size() - index);
    const CellQuery query = read.query.value_or(CellQuery());
    misses.push_back({index,
                      PageRead(copy, read.page_index, lsn, cache_, lookup.page),
                      read.query.has_value(),
                      query.may_insert,
                      {query.key.begin(), query.key.end()}});
  }

  std::shared_ptr<MissBatch> batch;
  if (!misses.empty()) {
    batch = std::make_shared<MissBatch>();
    batch->misses = std::move(misses);
    Spawn([this, batch] { ExecuteMisses(*batch); });
  }
  RunConcurrently(unindexed_reads.size(), kMaxBatchReadCount, [&](size_t rank) {
    const BatchedRead& read = reads[unindexed_reads[rank]];
    const auto& [copy, lsn] = versions[read.version_index];
    if (!copy->IsUsable()) return;
    const absl::StatusOr<std::vector<Page>> pages = ReadPages(store_, *copy, {&read.page_index, 1}, lsn);
    if (pages.ok() && IsServable(pages->front(), lsn)) {
      AppendReadResult(unindexed_reads[rank], pages->front(), read.query, results);
    }
  });
  if (batch == nullptr) return;

  const size_t required_count = batch->misses.size() - batch->misses.size() / kOmittedMissDivisor;
  // The slowest reads get at least one whole period after the required ones have finished.
  for (bool has_required = false; !batch->finished_event.Wait(GetTime() + store_.GetOptions().slow_read_timeout);) {
    if (has_required) {
      RecordProbe("storage.slow_reads_omitted");
      break;
    }
    const std::scoped_lock lock(batch->mutex);
    has_required = batch->finished_count >= required_count;
  }
  const std::scoped_lock lock(batch->mutex);
  results += batch->results;
}

void BatchReadExecutor::ExecuteMisses(MissBatch& batch) {
  const StorageOptions& options = store_.GetOptions();
  if (batch.misses.size() < options.min_detached_read_count) {
    batch.BuildPages(options);
  } else {
    RecordProbe("storage.detached_reads");
    RunOnLoop(*reader_loops_[next_reader_index_++ % reader_loops_.size()], [&] { batch.BuildPages(options); });
  }
  batch.finished_event.Notify();
  for (Miss& miss : batch.misses) miss.read.Finish(store_, cache_);
}

}  // namespace hexad::storage
