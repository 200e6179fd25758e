#pragma once

#include <cstdint>
#include <span>

#include "runtime/system/blocking_pool.h"

namespace hexad {

// One system call on a file.
struct DiskOperation {
  enum class Kind { kRead, kWrite, kDurableWrite, kSync };

  Kind kind;
  int descriptor;
  uint64_t offset = 0;
  std::span<char> buffer;  // A write does not modify it.
  int64_t result = 0;      // The byte count, or a negated errno.
};

// Runs `operations`, at least one, in parallel, and suspends until all have a result.
void ExecuteInPool(BlockingPool& pool, std::span<DiskOperation> operations);

// The same through the current loop's io_uring. Returns false, having done nothing, if the kernel forbids io_uring.
bool TryExecuteInRing(std::span<DiskOperation> operations);

}  // namespace hexad
