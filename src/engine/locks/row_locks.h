// Exclusive row locks, identified by a 64-bit hash of tree and key. A collision costs a wait, never a wrong result.
//
// Handing a lock to the first waiter leaves it idle until that fiber runs, which under load takes many times longer
// than a pipelined transaction holds it; the queue then never drains. So a release frees the lock and wakes the
// first waiters, which compete with running transactions. Only a waiter that keeps losing is handed the lock.
// A waiter that others are waiting for goes to the front of the queue, or its lock would be held for as long as
// this queue takes to drain. For the same reason, new transactions on a loop let its woken waiters run first.
// See journal/decisions/commit_path.md.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "engine/locks/lock_wait.h"
#include "protocol/lsn.h"

namespace hexad::engine {

// Runs when a waiter has been woken and before it competes for the lock, so that its cache misses do not lengthen the
// hold. It may suspend briefly or throw, and takes no row lock.
using WakeupHandler = absl::FunctionRef<void()>;

// Thread-safe.
class RowLocks {
 public:
  enum class Acquisition { kAlreadyHeld, kAcquired, kHeldByOther };

  static constexpr size_t kBatchHashCount = 32;
  using HashBatch = absl::InlinedVector<uint64_t, kBatchHashCount>;

  // Frees locks at once, and wakes their waiters when it is destroyed, which must be before its fiber suspends. A
  // waiter that is spinning thus need not wait for the queue to be updated.
  class Releaser {
   public:
    // `commit_lsn` covers the changes that were made under the locks.
    Releaser(RowLocks& locks, LockOwner& owner, Lsn commit_lsn = {})
        : locks_(locks), owner_(owner), commit_lsn_(commit_lsn) {}
    Releaser(const Releaser&) = delete;
    Releaser& operator=(const Releaser&) = delete;
    ~Releaser();

    void ReleaseLock(uint64_t hash);

   private:
    RowLocks& locks_;
    LockOwner& owner_;
    const Lsn commit_lsn_;
    // Of freed locks whose shards have waiters.
    absl::InlinedVector<uint64_t, 8> hashes_;
    DeferredWakeups wakeups_;
  };

  RowLocks(Environment& environment, WaitGraph& graph, size_t cache_bytes);
  ~RowLocks();

  // Call when the owner's transaction begins. May yield. Returns the time.
  TimePoint BeginTransaction(LockOwner& owner, LoopIndex loop);

  void PrefetchLock(uint64_t hash) const;
  // Also prefetches the slots that the locks take when their shards hold many. The misses of a batch overlap.
  void PrefetchHolders(const HashBatch& hashes) const;
  // Suspends, and throws as LockWaiter does.
  Acquisition AcquireLock(LockOwner& owner, uint64_t hash, const LockWaitLimits& limits, WakeupHandler handle_wakeup);
  // Only this one returns kHeldByOther, where AcquireLock would wait.
  Acquisition TryAcquireLock(LockOwner& owner, uint64_t hash);
  [[nodiscard]] bool IsLocked(uint64_t hash) const;

  // A lock's next holder must see the previous holder's commit, which may not be durable yet. It finds that commit in
  // the row's leaf, unless the row was locked and not changed. Then the holder records it here, before the release.
  void RecordCommit(uint64_t hash, Lsn commit_lsn);
  // At least the last LSN that was recorded for `hash`.
  [[nodiscard]] Lsn GetRecordedCommit(uint64_t hash) const {
    return recorded_commits_[hash % recorded_commits_.size()].load(std::memory_order_relaxed);
  }

  // For the lock's holder, having read the row's leaf: at least the last commit that changed the row, other than under
  // an exclusive lock on `tree` or while creating it. Far fewer commits raise it than change a busy leaf.
  [[nodiscard]] Lsn GetLastChangeBound(TreeId tree, uint64_t hash) const;
  // Precedes a commit that changes an entry of `tree` without any of those locks. The tree has no bound from then on.
  void RecordUnlockedWrite(TreeId tree);

 private:
  struct Shard;
  struct QueueEntry;

  [[nodiscard]] Shard& GetShard(uint64_t hash) const;
  // Polls for a bounded time while the lock's holders are provisional. Returns true if `owner` has acquired it.
  bool TryAcquireAfterProvisionalHolders(LockOwner& owner, uint64_t hash, TimePoint statement_deadline);
  void WaitForLock(LockOwner& owner, uint64_t hash, const LockWaitLimits& limits, WakeupHandler handle_wakeup);
  // The methods below need the shard's lock.
  bool TryHandOver(Shard& shard, uint64_t hash, DeferredWakeups& wakeups);
  void WakeWaiter(Shard& shard, QueueEntry& entry, DeferredWakeups& wakeups);
  [[nodiscard]] bool ShouldSpin(const LockOwner& owner, const LockOwner& holder, TimePoint now) const;

  const Clock& clock_;
  WaitGraph& graph_;
  const bool can_spin_;
  const size_t shard_mask_;
  std::unique_ptr<Shard[]> shards_;
  // The waiters that have been woken and have not run yet.
  PerLoop<std::atomic<uint32_t>> woken_counts_;
  // Locks share these. That costs a reply at most the wait for an unrelated commit.
  alignas(kCacheLineBytes) std::array<std::atomic<Lsn>, 1024> recorded_commits_{};
  // Trees share these.
  std::array<std::atomic<bool>, 4096> unlocked_write_flags_{};
};

}  // namespace hexad::engine
