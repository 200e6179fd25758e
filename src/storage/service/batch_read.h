#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "protocol/read_batch.h"
#include "runtime/synchronization.h"
#include "storage/copy/copy_store.h"
#include "storage/pages/page_cache.h"

namespace hexad::storage {

// A version of a segment that the node can serve, or one that it refuses if `copy` is null.
struct ReadableVersion {
  CopyPointer copy;
  Lsn snapshot_lsn;
};

// Answers batches of reads. Hits in the page cache are answered at once. All misses of a batch then go to the disk in
// one submission, on a reader loop if they are many. It belongs to the main loop. See journal/decisions/node_reads.md.
class BatchReadExecutor {
 public:
  BatchReadExecutor(CopyStore& store, PageCache& cache);

  // Appends to `results` those of `reads` that succeed. It omits a few that take far longer than the rest, which the
  // server then asks another copy for. There are at most kMaxBatchReadCount, and each `version_index` is within
  // `versions`. Suspends.
  void ExecuteReads(std::span<const ReadableVersion> versions, std::span<const BatchedRead> reads,
                    std::string& results);

 private:
  struct Miss;
  struct MissBatch;

  void ExecuteMisses(MissBatch& batch);

  CopyStore& store_;
  PageCache& cache_;
  // Build the pages of large batches, which would otherwise delay each other and the acknowledgements of commits.
  const std::array<EventLoop*, 2> reader_loops_;
  size_t next_reader_index_ = 0;
  // Each miss in progress has a buffer. The last one released is used first, so few of them are ever touched.
  const std::shared_ptr<char[]> buffer_memory_;
  std::vector<char*> free_buffers_;
  Semaphore buffer_semaphore_;
};

}  // namespace hexad::storage
