#include "engine/locks/tree_locks.h"

#include <algorithm>
#include <optional>

namespace hexad::engine {
namespace {

bool IsExclusive(TreeLock lock) { return lock.mode >= TreeLockMode::kWriteExclusive; }

bool AreConflicting(TreeLock left, TreeLock right) {
  const auto [weaker, stronger] = std::minmax(left.mode, right.mode);
  return left.tree == right.tree && (stronger == TreeLockMode::kExclusive ||
                                     (stronger == TreeLockMode::kWriteExclusive && weaker != TreeLockMode::kRead));
}

void AddSharedTree(LockOwner& owner, TreeLock lock) {
  const std::scoped_lock list_lock(owner.shared_trees_lock);
  owner.shared_trees.push_back(lock);
}

bool HoldsConflictingSharedLock(LockOwner& owner, TreeLock lock) {
  const std::scoped_lock list_lock(owner.shared_trees_lock);
  return std::ranges::any_of(owner.shared_trees, [lock](TreeLock held) { return AreConflicting(held, lock); });
}

}  // namespace

void TreeLocks::AddOwner(LockOwner& owner) {
  const std::scoped_lock lock(mutex_);
  owners_.push_back(owner);
}

void TreeLocks::RemoveOwner(LockOwner& owner) {
  const std::scoped_lock lock(mutex_);
  owners_.erase(owners_.iterator_to(owner));
}

bool TreeLocks::TryAcquireShared(LockOwner& owner, TreeLock lock) {
  // An exclusive request raises the count and then takes each owner's lock, so one of the two sees the other.
  AddSharedTree(owner, lock);
  if (GetExclusiveCount(lock.tree) == 0) [[likely]] {
    return true;
  }
  ReleaseLastShared(owner);
  return false;
}

void TreeLocks::AcquireShared(LockOwner& owner, TreeLock lock, const LockWaitLimits& limits) {
  if (TryAcquireShared(owner, lock)) return;
  std::unique_lock queue_lock(mutex_);
  const auto request = AddRequest(owner, lock);
  WaitForTurn(queue_lock, request, limits);
  AddSharedTree(owner, lock);
  queue_.erase(request);
}

void TreeLocks::AcquireExclusive(LockOwner& owner, TreeLock lock, const LockWaitLimits& limits) {
  std::unique_lock queue_lock(mutex_);
  ++GetExclusiveCount(lock.tree);
  const auto request = AddRequest(owner, lock);
  WaitForTurn(queue_lock, request, limits);
  request->is_granted = true;
}

void TreeLocks::ReleaseLastShared(LockOwner& owner) {
  const TreeId tree = owner.shared_trees.back().tree;
  {
    const std::scoped_lock lock(owner.shared_trees_lock);
    owner.shared_trees.pop_back();
  }
  if (GetExclusiveCount(tree) > 0) [[unlikely]] {
    const std::scoped_lock lock(mutex_);
    WakeWaiters(tree, false);
  }
}

void TreeLocks::ReleaseExclusive(LockOwner& owner, TreeLock lock) {
  const std::scoped_lock queue_lock(mutex_);
  RemoveRequest(std::ranges::find_if(queue_, [&](const Request& request) {
    return request.owner == &owner && request.lock.tree == lock.tree && request.lock.mode == lock.mode;
  }));
}

void TreeLocks::WaitForTurn(std::unique_lock<std::mutex>& queue_lock, Queue::iterator request,
                            const LockWaitLimits& limits) {
  const auto is_blocked = [&] {
    std::vector<Blocker> blockers;
    ListBlockers(request, 1, blockers);
    return !blockers.empty();
  };
  const auto list_blockers = [&](std::vector<Blocker>& blockers) {
    const std::scoped_lock blockers_lock(mutex_);
    ListBlockers(request, SIZE_MAX, blockers);
  };
  // The waiter leaves the graph without `mutex_`, so the request is checked once more after that.
  while (is_blocked()) {
    queue_lock.unlock();
    try {
      LockWaiter waiter(graph_, *request->owner, limits, list_blockers);
      for (bool should_wait = true; should_wait;) {
        waiter.Suspend();
        const std::scoped_lock check_lock(mutex_);
        should_wait = is_blocked();
      }
    } catch (...) {
      queue_lock.lock();
      RemoveRequest(request);
      throw;
    }
    queue_lock.lock();
  }
}

// An upgrade goes before the requests that are waiting for the lock that its owner already holds.
TreeLocks::Queue::iterator TreeLocks::AddRequest(LockOwner& owner, TreeLock lock) {
  std::optional<TreeLock> own_exclusive_lock;
  auto position = queue_.begin();
  for (; position != queue_.end(); ++position) {
    if (position->lock.tree != lock.tree) continue;
    if (position->owner == &owner) {
      own_exclusive_lock = position->lock;
    } else if ((own_exclusive_lock && AreConflicting(*own_exclusive_lock, position->lock)) ||
               (IsExclusive(position->lock) && HoldsConflictingSharedLock(owner, position->lock))) {
      break;
    }
  }
  return queue_.insert(position, {&owner, lock});
}

void TreeLocks::ListBlockers(Queue::iterator request, size_t max_count, std::vector<Blocker>& blockers) {
  const auto add_blocker = [&](const LockOwner& owner) {
    if (&owner != request->owner) blockers.push_back({&owner, owner.session});
  };
  for (auto other = queue_.begin(); other != request && blockers.size() < max_count; ++other) {
    if (AreConflicting(other->lock, request->lock)) add_blocker(*other->owner);
  }
  if (!IsExclusive(request->lock)) return;
  for (auto owner = owners_.begin(); owner != owners_.end() && blockers.size() < max_count; ++owner) {
    if (HoldsConflictingSharedLock(*owner, request->lock)) add_blocker(*owner);
  }
}

void TreeLocks::RemoveRequest(Queue::iterator request) {
  const TreeId tree = request->lock.tree;
  if (IsExclusive(request->lock)) --GetExclusiveCount(tree);
  queue_.erase(request);
  WakeWaiters(tree, true);
}

// Wakes the requests up to the first kExclusive one. The later ones are still behind that.
void TreeLocks::WakeWaiters(TreeId tree, bool wakes_shared) {
  for (const Request& request : queue_) {
    if (request.lock.tree != tree) continue;
    if (IsExclusive(request.lock) ? !request.is_granted : wakes_shared) request.owner->wakeup.Notify();
    if (request.lock.mode == TreeLockMode::kExclusive) return;
  }
}

}  // namespace hexad::engine
