// Exclusive row locks, identified by a 64-bit hash of tree and key. A collision costs a wait, never a wrong result.
//
// Handing a lock to the first waiter is fair, but leaves it idle until that fiber's loop gets to it, which under load
// takes many times longer than a pipelined transaction holds it; the queue then never drains. So the policy depends
// on the holder. After a long hold, the first waiter gets the lock. After a short one, the lock is freed and the
// first few waiters are woken to compete with running transactions, until the first has lost several times.
// See journal/commit_path.md.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "engine/lock_wait.h"

namespace hexad::engine {

// Thread-safe.
class RowLocks {
 public:
  RowLocks(Environment& environment, WaitGraph& graph, size_t cache_bytes);
  ~RowLocks();

  // Call when the owner's transaction begins.
  static void MarkRunning(LockOwner& owner, LoopIndex loop, TimePoint now);

  void PrefetchLock(uint64_t hash) const;
  // Suspends, and throws as LockWaiter does. Returns false if the owner already holds the lock.
  bool AcquireLock(LockOwner& owner, uint64_t hash, const LockWaitLimits& limits);
  void ReleaseLock(LockOwner& owner, uint64_t hash);

 private:
  struct Shard;
  struct QueueEntry;

  [[nodiscard]] Shard& GetShard(uint64_t hash) const;
  void WaitForLock(LockOwner& owner, uint64_t hash, const LockWaitLimits& limits);
  // The methods below need the shard's lock.
  void PassOnLock(Shard& shard, LockOwner& owner, uint64_t hash);
  [[nodiscard]] bool ShouldSpin(const LockOwner& owner, const LockOwner& holder, TimePoint now) const;

  const Clock& clock_;
  WaitGraph& graph_;
  const bool can_spin_;
  const size_t shard_mask_;
  std::unique_ptr<Shard[]> shards_;
};

}  // namespace hexad::engine
