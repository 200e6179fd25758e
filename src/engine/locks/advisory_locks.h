// Locks on keys that applications choose, with the queues and the deadlock detection of tree locks.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "engine/locks/tree_lock_queue.h"

namespace hexad::engine {

// Of the distinct locks that one session holds, without the internal ones.
inline constexpr size_t kMaxAdvisoryLockCount = 10'000;

// Thread-safe.
class AdvisoryLocks {
 public:
  explicit AdvisoryLocks(WaitGraph& graph) : graph_(graph) {}

  // The owner does not hold the key in this mode. Returns false instead of waiting if `limits` is null. Otherwise it
  // suspends, and throws as LockWaiter does.
  bool AcquireLock(LockOwner& owner, const AdvisoryLock& lock, const LockWaitLimits* limits);
  // `observed_lsn` covers all that the owner has read or committed.
  void ReleaseLock(LockOwner& owner, const AdvisoryLock& lock, Lsn observed_lsn);
  // At least the `observed_lsn` of every release of the key.
  [[nodiscard]] Lsn GetReleasedLsn(const AdvisoryLock& lock) { return GetShard(lock).released_lsn; }

 private:
  using Key = std::pair<uint8_t, int64_t>;

  struct Entry {
    TreeLockQueue queue;
    // Holders and waiting requests.
    size_t user_count = 0;
  };

  struct alignas(kCacheLineBytes) Shard {
    std::mutex mutex;
    std::map<Key, Entry> entries;
    // Written under `mutex`.
    std::atomic<Lsn> released_lsn;
  };

  Shard& GetShard(const AdvisoryLock& lock) { return shards_[static_cast<uint64_t>(lock.key) % shards_.size()]; }
  // Follows the removal of a holder or a request, under the shard's mutex.
  static void RemoveUser(Shard& shard, const Key& key);

  WaitGraph& graph_;
  // A prime number of them, because keys are often multiples of a round number.
  std::array<Shard, 251> shards_;
};

// Counts the acquisitions of one session. Its fiber owns it.
class SessionAdvisoryLocks {
 public:
  SessionAdvisoryLocks(AdvisoryLocks& locks, LockOwner& owner) : locks_(locks), owner_(owner) {}

  // As AdvisoryLocks::AcquireLock. Throws 54000 beyond kMaxAdvisoryLockCount.
  bool AcquireLock(const AdvisoryLock& lock, const LockWaitLimits* limits);
  bool ReleaseSessionLock(const AdvisoryLock& lock, Lsn observed_lsn);
  void ReleaseSessionLocks(Lsn observed_lsn);

  [[nodiscard]] size_t GetTransactionLockCount() const { return transaction_locks_.size(); }
  void ReleaseLastTransactionLock(Lsn observed_lsn);

 private:
  struct LockOrder {
    bool operator()(const AdvisoryLock& left, const AdvisoryLock& right) const {
      return std::tie(left.space, left.key, left.is_shared) < std::tie(right.space, right.key, right.is_shared);
    }
  };
  struct Holding {
    uint64_t session_count = 0;
    bool is_held_by_transaction = false;
  };
  using HoldingMap = std::map<AdvisoryLock, Holding, LockOrder>;

  void ReleaseIfUnused(HoldingMap::iterator holding, Lsn observed_lsn);

  AdvisoryLocks& locks_;
  LockOwner& owner_;
  HoldingMap holdings_;
  size_t internal_lock_count_ = 0;
  // In order of acquisition.
  std::vector<HoldingMap::iterator> transaction_locks_;
};

}  // namespace hexad::engine
