// Shared and exclusive locks on whole trees, granted in order of arrival.
//
// Nearly every statement takes a shared lock and nearly none an exclusive one. So a shared lock is only an entry in
// its owner's list. A tree has a queue only while an exclusive lock is held or requested, and a new queue searches all
// the owners once. Shared requests take the mutex only while a tree in the same partition has a queue.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "engine/locks/tree_lock_queue.h"

namespace hexad::engine {

// Thread-safe.
class TreeLocks {
 public:
  explicit TreeLocks(WaitGraph& graph) : graph_(graph) {}

  void AddOwner(LockOwner& owner);
  void RemoveOwner(LockOwner& owner);

  // Both suspend, and throw as LockWaiter does. The owner holds no lock on the tree of the same or a stronger mode.
  // The first is for kRead and kShared, and the second for the other modes.
  void AcquireShared(LockOwner& owner, TreeLock lock, const LockWaitLimits& limits);
  void AcquireExclusive(LockOwner& owner, TreeLock lock, const LockWaitLimits& limits);
  // Never suspends. Returns false if a tree in the same partition has a queue.
  bool TryAcquireShared(LockOwner& owner, TreeLock lock);

  // Waits until the kShared locks on `tree` that others hold now have been released. Delays no request.
  void WaitForWriters(LockOwner& waiter, TreeId tree, const LockWaitLimits& limits);

  // Releases the last of `owner.shared_trees`.
  void ReleaseLastShared(LockOwner& owner);
  // `observed_lsn` covers all that the owner has read or committed.
  void ReleaseExclusive(LockOwner& owner, TreeLock lock, Lsn observed_lsn, Lsn durable_lsn);
  // At least the `observed_lsn` of every exclusive lock on `tree` that has been released.
  [[nodiscard]] Lsn GetReleasedLsn(TreeId tree) const { return released_lsns_[tree % released_lsns_.size()]; }
  // The newest `observed_lsn` among the released kExclusive locks on exactly `tree`. May be zero if that is durable.
  Lsn FindUndurableExclusiveLsn(TreeId tree);

 private:
  std::atomic<uint32_t>& GetQueueCount(TreeId tree) { return queue_counts_[tree % queue_counts_.size()]; }
  void RemoveHolder(LockOwner& owner, TreeLock lock);
  // The tree has a queue. Releases `queue_lock` if it has to wait. If it throws, the owner does not have the lock.
  void WaitForGrant(std::unique_lock<std::mutex>& queue_lock, LockOwner& owner, TreeLock lock,
                    const LockWaitLimits& limits);

  // The methods below need `mutex_`.
  void CreateQueue(TreeId tree);
  // Follows each change to `queue`, and destroys it once it has no exclusive lock.
  void GrantRequests(TreeId tree, TreeLockQueue& queue);

  WaitGraph& graph_;
  alignas(kCacheLineBytes) std::array<std::atomic<uint32_t>, 256> queue_counts_{};
  // Written under `mutex_`.
  std::array<std::atomic<Lsn>, 256> released_lsns_{};
  alignas(kCacheLineBytes) std::mutex mutex_;
  boost::intrusive::list<LockOwner> owners_;
  std::map<TreeId, TreeLockQueue> queues_;
  // For FindUndurableExclusiveLsn. The second has the same entries in order of their release.
  std::map<TreeId, Lsn> undurable_lsns_;
  std::deque<std::pair<TreeId, Lsn>> undurable_releases_;
};

}  // namespace hexad::engine
