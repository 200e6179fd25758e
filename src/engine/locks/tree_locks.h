// Shared and exclusive locks on whole trees, granted in order of arrival.
//
// Nearly every statement takes a shared lock and nearly none an exclusive one. So a shared lock is only an entry in
// its owner's list, and an exclusive request searches all the owners. Shared requests use the queue only while it
// holds an exclusive request for a tree in the same partition.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <mutex>

#include "engine/locks/lock_wait.h"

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
  // Never suspends. Returns false if an exclusive request is queued in the tree's partition.
  bool TryAcquireShared(LockOwner& owner, TreeLock lock);

  // Releases the last of `owner.shared_trees`.
  void ReleaseLastShared(LockOwner& owner);
  void ReleaseExclusive(LockOwner& owner, TreeLock lock);

 private:
  // An exclusive request stays in the queue while it is held.
  struct Request {
    LockOwner* owner;
    TreeLock lock;
    bool is_granted = false;
  };
  using Queue = std::list<Request>;

  std::atomic<uint32_t>& GetExclusiveCount(TreeId tree) { return exclusive_counts_[tree % exclusive_counts_.size()]; }
  // Returns with `queue_lock` held and nothing blocking `request`. If it throws, the request has been removed.
  void WaitForTurn(std::unique_lock<std::mutex>& queue_lock, Queue::iterator request, const LockWaitLimits& limits);

  // The methods below need `mutex_`.
  Queue::iterator AddRequest(LockOwner& owner, TreeLock lock);
  void ListBlockers(Queue::iterator request, size_t max_count, std::vector<Blocker>& blockers);
  void RemoveRequest(Queue::iterator request);
  void WakeWaiters(TreeId tree, bool wakes_shared);

  WaitGraph& graph_;
  alignas(kCacheLineBytes) std::array<std::atomic<uint32_t>, 256> exclusive_counts_{};
  std::mutex mutex_;
  boost::intrusive::list<LockOwner> owners_;
  Queue queue_;
};

}  // namespace hexad::engine
