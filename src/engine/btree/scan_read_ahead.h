#pragma once

#include <span>

#include "engine/btree/snapshot_reader.h"

namespace hexad::engine {

// Reads a scan's leaves, with a window of reads in progress ahead of it.
//
// The window doubles with each round of reads. Beyond BufferPool::GetReadAheadCount it grows only while the scan waits
// for storage, and it shrinks when leaves are evicted before their use, so a slow client holds few frames. Once a leaf
// is too new for the snapshot and has no before-image, the rest are read at the snapshot. For one fiber.
class ScanReadAhead {
 public:
  ScanReadAhead(SnapshotReader& reader, Lsn snapshot) : reader_(reader), snapshot_(snapshot) {}

  // How many leaves after the current one ReadLeaf should be given.
  [[nodiscard]] size_t GetWindow() const { return window_; }
  // For a scan that will not stop early.
  void OpenWindow() { window_ = reader_.GetPool().GetReadAheadCount(); }

  // Copies the first of `leaves`. Each call's list starts with the second of the previous one. Suspends and throws.
  void ReadLeaf(std::span<const PageId> leaves, Access access, Page& result);
  // Never suspends.
  void PrefetchPage(PageId page_id, Access access);

 private:
  void AdjustWindow(PageId page_id);

  SnapshotReader& reader_;
  const Lsn snapshot_;
  bool is_snapshot_old_ = false;
  size_t window_ = 0;
  // How many of the next leaves have been prefetched.
  size_t prefetched_count_ = 0;
  // For how many more leaves the last wait lets the window grow, and the last eviction keeps it from shrinking again.
  size_t growing_leaf_count_ = 0;
  size_t shrunk_leaf_count_ = 0;
};

}  // namespace hexad::engine
