#include "storage/service/batch_read.h"

#include <algorithm>
#include <mutex>

#include "absl/container/inlined_vector.h"
#include "runtime/fiber.h"
#include "runtime/huge_pages.h"
#include "runtime/probe.h"
#include "storage/pages/page_builder.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// A reply leaves without at most this fraction of its misses. Each of them is read again elsewhere, so a disk that is
// slow for all reads must not lead to that.
constexpr size_t kOmittedMissDivisor = 4;
// Bounds the misses in progress. It is several times what a disk or a loop's ring serves in parallel.
constexpr size_t kBufferCount = 4 * kMaxBatchReadCount;
// The main loop builds small batches only while the node has fewer misses in progress, because they share its ring with
// the WAL.
constexpr size_t kMaxMainLoopMissCount = 64;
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
  char* buffer = nullptr;
};

struct BatchReadExecutor::MissBatch {
  // Runs on any loop, and suspends.
  void BuildPages(const StorageOptions& options) {
    std::vector<FileRead> reads;
    std::vector<std::pair<Miss*, std::string_view>> images;
    reads.reserve(misses.size());
    images.reserve(misses.size());
    for (Miss& miss : misses) {
      if (miss.read.GetExtent().file == nullptr) {
        BuildPage(options, miss, {});
        continue;
      }
      const ExtentRead extent_read(miss.read.GetExtent(), {miss.buffer, PageRead::kBufferBytes});
      reads.push_back(extent_read.read);
      images.emplace_back(&miss, extent_read.contents);
    }
    ReadInParallel(reads, [&](size_t index, bool is_read) {
      BuildPage(options, *images[index].first, is_read ? images[index].second : std::string_view());
    });
  }

  void BuildPage(const StorageOptions& options, Miss& miss, std::string_view image) {
    Page page;
    const bool is_servable = miss.read.BuildPage(options, image, page) && IsServable(page, miss.read.GetLsn());
    const std::scoped_lock lock(mutex);
    if (is_servable) AppendReadResult(miss.read_index, page, miss.GetQuery(), results);
    ++finished_count;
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
                    &store.GetEnvironment().CreateEventLoop("reader-1")},
      buffer_memory_(MapMemory(kBufferCount * PageRead::kBufferBytes)),
      buffer_semaphore_(kBufferCount) {
  for (EventLoop* const loop : reader_loops_) store.GetEnvironment().PreferThroughput(*loop);
  for (size_t count = kBufferCount; count > 0; --count) {
    free_buffers_.push_back(buffer_memory_.get() + (count - 1) * PageRead::kBufferBytes);
  }
}

void BatchReadExecutor::ExecuteReads(std::span<const ReadableVersion> versions, std::span<const BatchedRead> reads,
                                     std::string& results) {
  size_t result_bytes = 0;
  for (const BatchedRead& read : reads) {
    result_bytes += kCellResultBytes + (read.query ? 0 : kPageBytes);
    if (const CopyPointer& copy = versions[read.version_index].copy) cache_.PrefetchPage(*copy, read.page_index);
  }
  results.reserve(result_bytes);
  std::vector<Miss> misses;
  // The indexes of the reads that need unindexed chunks, by version.
  std::vector<std::vector<size_t>> unindexed_reads;
  for (size_t index = 0; index < reads.size(); ++index) {
    const BatchedRead& read = reads[index];
    const auto& [copy, lsn] = versions[read.version_index];
    if (copy == nullptr) continue;
    if (HasUnindexedRecords(*copy, read.page_index, lsn)) {
      unindexed_reads.resize(versions.size());
      unindexed_reads[read.version_index].push_back(index);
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
    batch->results.reserve(result_bytes / reads.size() * batch->misses.size());
    Spawn([this, batch] { ExecuteMisses(*batch); });
  }
  RunConcurrently(unindexed_reads.size(), kMaxBatchReadCount, [&](size_t version_index) {
    const std::vector<size_t>& read_indexes = unindexed_reads[version_index];
    if (read_indexes.empty()) return;
    const auto& [copy, lsn] = versions[version_index];
    std::vector<PageIndex> page_indexes(read_indexes.size());
    std::ranges::transform(read_indexes, page_indexes.begin(), [&](size_t index) { return reads[index].page_index; });
    const absl::StatusOr<std::vector<Page>> pages = ReadPages(store_, *copy, page_indexes, lsn);
    for (size_t rank = 0; pages.ok() && rank < read_indexes.size(); ++rank) {
      const size_t index = read_indexes[rank];
      if (IsServable((*pages)[rank], lsn)) AppendReadResult(index, (*pages)[rank], reads[index].query, results);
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
  if (results.empty()) return results.swap(batch->results);
  results += batch->results;
}

void BatchReadExecutor::ExecuteMisses(MissBatch& batch) {
  const StorageOptions& options = store_.GetOptions();
  buffer_semaphore_.Acquire(batch.misses.size());
  for (Miss& miss : batch.misses) {
    miss.buffer = free_buffers_.back();
    free_buffers_.pop_back();
  }
  if (batch.misses.size() < options.min_detached_read_count &&
      kBufferCount - free_buffers_.size() < kMaxMainLoopMissCount) {
    batch.BuildPages(options);
  } else {
    RecordProbe("storage.detached_reads");
    RunOnLoop(*reader_loops_[next_reader_index_++ % reader_loops_.size()], [&] { batch.BuildPages(options); });
  }
  batch.finished_event.Notify();
  for (Miss& miss : batch.misses) {
    miss.read.Finish(store_, cache_);
    free_buffers_.push_back(miss.buffer);
  }
  buffer_semaphore_.Release(batch.misses.size());
}

}  // namespace hexad::storage
