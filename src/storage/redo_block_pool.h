#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "runtime/event_loop.h"

namespace hexad::storage {

// The memory of a node's redo indexes. The first touch of fresh memory costs several times as much as indexing the
// records that fill it, and in a virtual machine stalls the WAL's loop for milliseconds. So blocks are reused, and new
// ones are touched ahead of need on another loop. Use it on one loop, on which every block must also be released.
class RedoBlockPool {
 public:
  static constexpr size_t kBlockBytes = size_t{512} << 10;

  // With `prefers_huge_page`, new memory is taken a huge page at a time: materialization reads records in random
  // order, and would otherwise miss the TLB for each.
  std::shared_ptr<char[]> AllocateBlock(bool prefers_huge_page);

  // Call periodically, on a pool that lives as long as the process. Keeps a few periods' worth of blocks ready, so an
  // idle node returns its memory. Does not suspend.
  void AdjustReserve(EventLoop& background_loop);

 private:
  void AddBlocks(const std::shared_ptr<char[]>& huge_page);

  std::vector<std::shared_ptr<char[]>> free_blocks_;
  // Since the last AdjustReserve.
  size_t allocated_count_ = 0;
  size_t reserve_count_ = 0;
  bool is_filling_reserve_ = false;
};

}  // namespace hexad::storage
