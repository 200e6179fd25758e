#pragma once

#include <span>
#include <vector>

#include "storage/copy/copy_store.h"

namespace hexad::storage {

// Indexes the chunks that are only in the WAL, as memory allows: those that arrived beyond a hole, or while memory was
// full. The copies' chunks are interleaved there, so it reads one range of the WAL at a time for all of them, oldest
// first. Use it on the main loop.
class ChunkIndexer {
 public:
  ChunkIndexer(CopyStore& store, const StorageOptions& options);

  void Start();

 private:
  void IndexChunks();
  // The copy's chunks may be indexed up to here. Lsn() if none may.
  [[nodiscard]] Lsn GetIndexLimit(const SegmentCopy& copy, uint64_t indexed_bytes) const;
  [[nodiscard]] std::vector<CopyChunks> SelectChunks() const;
  // Returns false if none of them could be read.
  bool ReadAndIndex(std::span<const CopyChunks> selection);

  CopyStore& store_;
  const StorageOptions& options_;
};

}  // namespace hexad::storage
