#include "engine/cache/undo_log.h"

#include <algorithm>
#include <array>
#include <new>

#include "protocol/partial_page.h"
#include "protocol/redo_operations.h"
#include "runtime/probe.h"

namespace hexad::engine {

// Followed by its operations.
struct UndoEntry {
  const UndoEntry* previous;
  Lsn previous_lsn;
  size_t operation_bytes;
};

namespace {

constexpr size_t kChunkBytes = size_t{32} << 10;
constexpr size_t kPrefetchDistanceBytes = 8 * kCacheLineBytes;
constexpr size_t kMaxFreeChunkCount = 64;
// Bounds how long a reader keeps a page's latch.
constexpr size_t kMaxRollbackEntryCount = 4096;

}  // namespace

struct UndoLog::Chunk {
  Lsn max_lsn;
  size_t used_bytes = 0;
  alignas(UndoEntry) std::array<char, kChunkBytes> bytes;
};

UndoLog::UndoLog(SnapshotManager& snapshots, LoopRegistry& loops, size_t max_bytes)
    : snapshots_(snapshots), loops_(loops), max_chunk_count_(max_bytes / kChunkBytes) {}

UndoLog::~UndoLog() = default;

const UndoEntry* UndoLog::AppendEntry(LoopIndex loop, Lsn lsn, Lsn previous_lsn, const UndoEntry* previous,
                                      std::string_view operations) {
  const size_t size = (sizeof(UndoEntry) + operations.size() + alignof(UndoEntry) - 1) & ~(alignof(UndoEntry) - 1);
  if (size > kChunkBytes) return nullptr;
  std::unique_ptr<Chunk>& chunk = states_[loop].open_chunk;
  if (chunk == nullptr || chunk->used_bytes + size > kChunkBytes) chunk = ExchangeChunk(std::move(chunk));
  char* const address = chunk->bytes.data() + chunk->used_bytes;
  PrefetchLineToWrite(address + kPrefetchDistanceBytes);
  chunk->used_bytes += size;
  chunk->max_lsn = std::max(chunk->max_lsn, lsn);
  std::copy(operations.begin(), operations.end(), address + sizeof(UndoEntry));
  return new (address) UndoEntry{previous, previous_lsn, operations.size()};
}

bool UndoLog::RollBackPage(LoopIndex loop, const Page& page, const UndoEntry* chain, Lsn snapshot, Page& result) {
  const std::scoped_lock lock(states_[loop].reader_lock);
  if (chain == nullptr || snapshot < horizon_.load()) return false;
  CopyPage(page, result);
  for (size_t entry_count = 0; result.lsn > snapshot; ++entry_count, chain = chain->previous) {
    if (chain == nullptr || entry_count == kMaxRollbackEntryCount) return false;
    const bool is_applied = ApplyOperations({reinterpret_cast<const char*>(chain + 1), chain->operation_bytes}, result);
    HEXAD_CHECK(is_applied, "the undo entry for LSN {} does not fit its page", result.lsn);
    result.lsn = chain->previous_lsn;
  }
  return true;
}

size_t UndoLog::GetAllocatedBytes() {
  const std::scoped_lock lock(mutex_);
  return (sealed_chunks_.size() + free_chunks_.size()) * sizeof(Chunk);
}

std::unique_ptr<UndoLog::Chunk> UndoLog::ExchangeChunk(std::unique_ptr<Chunk> full_chunk) {
  const Lsn oldest_snapshot = snapshots_.GetOldestLsn();
  const std::scoped_lock lock(mutex_);
  if (full_chunk != nullptr) sealed_chunks_.push_back(std::move(full_chunk));

  bool has_dropped_needed_entries = false;
  for (; !sealed_chunks_.empty(); sealed_chunks_.pop_front()) {
    const Lsn max_lsn = sealed_chunks_.front()->max_lsn;
    if (max_lsn > oldest_snapshot) {
      if (sealed_chunks_.size() <= max_chunk_count_) break;
      has_dropped_needed_entries = true;
    }
    horizon_ = std::max(horizon_.load(), max_lsn);
    free_chunks_.push_back(std::move(sealed_chunks_.front()));
  }
  if (has_dropped_needed_entries) {
    RecordProbe("engine.undo_dropped_under_pressure");
    // Waits for the readers that may have seen the previous horizon.
    for (LoopIndex loop = 0; loop < loops_.GetCount(); ++loop) {
      const std::scoped_lock reader_lock(states_[loop].reader_lock);
    }
  }

  if (free_chunks_.empty()) return std::make_unique_for_overwrite<Chunk>();
  std::unique_ptr<Chunk> chunk = std::move(free_chunks_.back());
  free_chunks_.resize(std::min(free_chunks_.size() - 1, kMaxFreeChunkCount));
  chunk->max_lsn = {};
  chunk->used_bytes = 0;
  return chunk;
}

}  // namespace hexad::engine
