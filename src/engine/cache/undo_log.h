// Before-images: for each change to a cached page, the operations that reverse it.
//
// Each loop appends to its own chunk, and each page's entries form a chain from newest to oldest. Chains are never
// unlinked. Instead the log has a horizon: entries at or below it may be gone, and only snapshots at or above it
// follow chains, which they leave before reaching such an entry.
#pragma once

#include <atomic>
#include <cstddef>
#include <deque>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "engine/cache/snapshot_manager.h"

namespace hexad::engine {

struct UndoEntry;

// Thread-safe. Nothing here suspends.
class UndoLog {
 public:
  // Beyond `max_bytes` the oldest entries are dropped even if a snapshot needs them.
  UndoLog(SnapshotManager& snapshots, LoopRegistry& loops, size_t max_bytes);
  ~UndoLog();

  // Records that `operations` take a page from `lsn` back to `previous_lsn`, where its chain was `previous`.
  // Returns the new chain, which is null if the entry is too large to keep.
  const UndoEntry* AppendEntry(LoopIndex loop, Lsn lsn, Lsn previous_lsn, const UndoEntry* previous,
                               std::string_view operations);

  // Sets `result` to `page` as of `snapshot`, given its chain. The caller holds the page's latch. Returns false if
  // the chain does not reach that far, or is so long that reading the version from the volume is cheaper.
  bool RollBackPage(LoopIndex loop, const Page& page, const UndoEntry* chain, Lsn snapshot, Page& result);

  size_t GetAllocatedBytes();

 private:
  struct Chunk;
  struct LoopState {
    std::unique_ptr<Chunk> open_chunk;
    // Held while following a chain.
    SpinLock reader_lock;
  };

  // Seals `full_chunk`, if any, trims the log, and returns an empty chunk.
  std::unique_ptr<Chunk> ExchangeChunk(std::unique_ptr<Chunk> full_chunk);

  SnapshotManager& snapshots_;
  LoopRegistry& loops_;
  const size_t max_chunk_count_;
  PerLoop<LoopState> states_;
  std::atomic<Lsn> horizon_;

  std::mutex mutex_;
  std::deque<std::unique_ptr<Chunk>> sealed_chunks_;
  std::vector<std::unique_ptr<Chunk>> free_chunks_;
};

}  // namespace hexad::engine
