#pragma once

#include <cerrno>
#include <cstdint>
#include <span>

#include "absl/functional/any_invocable.h"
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

// The result of an operation that io_uring has not begun, because it could not start a worker at the limit on the
// number of tasks. The ring then counts as unavailable for a while.
inline constexpr int64_t kNoKernelWorker = -ECANCELED;

// Runs `operations`, at least one, in parallel, and suspends until all have a result.
void ExecuteInPool(BlockingPool& pool, std::span<DiskOperation> operations);

// The same through the current loop's io_uring. Returns false, having done nothing, if that is unavailable.
bool TryExecuteInRing(std::span<DiskOperation> operations);

// False if the kernel forbids io_uring, or has recently lacked a worker.
bool IsRingAvailable();

// Queues `operation` on the current loop's io_uring, which is available, and submits it after the loop's ready tasks.
// Never suspends. While the ring is full, it yields to the operations of fibers. `callback` runs on this loop.
void StartInRing(const DiskOperation& operation, absl::AnyInvocable<void(int64_t result)> callback);

// From now on, the current loop's thread waits for several of those operations at a time, and meanwhile runs nothing
// else, for at most 0.25 ms.
void EnableCompletionBatching();

}  // namespace hexad
