#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>

#include "runtime/event_loop.h"

namespace hexad::storage {

// The memory of a node's redo indexes. The first touch of fresh memory costs several times as much as indexing the
// records that fill it, and in a virtual machine stalls the WAL's loop for milliseconds. So blocks are reused, and new
// ones are touched ahead of need on another loop. Use it on one loop, on which every block must also be released.
//
// Blocks are cut from huge pages, because materialization reads records in random order. The pool grows only when no
// block is free, and returns only whole pages, so it never exceeds the peak use plus the reserve.
class RedoBlockPool {
 public:
  static constexpr size_t kBlockBytes = size_t{512} << 10;

  // An index's first block may never hold more than a few records, so an idle pool gives it small pages of its own.
  std::shared_ptr<char[]> AllocateBlock(bool is_first_block);

  // Call periodically, on a pool that lives as long as the process. Keeps a few periods' worth of blocks ready, up to
  // `max_reserve_bytes`, and returns the pages that have long been unused to the kernel. Does not suspend.
  void AdjustReserve(EventLoop& background_loop, size_t max_reserve_bytes);

  // In huge pages, used or not.
  [[nodiscard]] size_t GetPooledBytes() const { return block_count_ * kBlockBytes; }

 private:
  void AddBlocks(const std::shared_ptr<char[]>& huge_page);
  void MeasureSurplus(bool has_allocated);
  // Returns false if every page has a block in use.
  bool ReleaseHugePage();

  // By number; those of one page are consecutive. Allocation takes the lowest, so that the last pages drain.
  std::map<uint64_t, std::shared_ptr<char[]>> free_blocks_;
  uint64_t next_block_number_ = 0;
  size_t block_count_ = 0;

  // Since the last AdjustReserve.
  size_t allocated_count_ = 0;
  size_t reserve_count_ = 0;
  bool is_filling_reserve_ = false;

  size_t idle_period_count_ = 0;
  // The fewest free blocks beyond the reserve during the current window of periods.
  size_t min_spare_count_ = 0;
  size_t window_period_count_ = 0;
  // Free blocks that are still to be released.
  size_t surplus_count_ = 0;
};

}  // namespace hexad::storage
