#include "engine/tree_locks.h"

#include <algorithm>

namespace hexad::engine {
namespace {

void AddSharedTree(LockOwner& owner, TreeId tree) {
  const std::scoped_lock lock(owner.shared_trees_lock);
  owner.shared_trees.push_back(tree);
}

bool HoldsSharedLock(LockOwner& owner, TreeId tree) {
  const std::scoped_lock lock(owner.shared_trees_lock);
  return std::ranges::find(owner.shared_trees, tree) != owner.shared_trees.end();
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

void TreeLocks::AcquireShared(LockOwner& owner, TreeId tree, const LockWaitLimits& limits) {
  // An exclusive request raises the count and then takes each owner's lock, so one of the two sees the other.
  AddSharedTree(owner, tree);
  if (GetExclusiveCount(tree) == 0) [[likely]] {
    return;
  }
  ReleaseLastShared(owner);
  std::unique_lock lock(mutex_);
  const auto request = queue_.insert(queue_.end(), {&owner, tree, TreeLockMode::kShared});
  WaitForTurn(lock, request, limits);
  AddSharedTree(owner, tree);
  queue_.erase(request);
}

void TreeLocks::AcquireExclusive(LockOwner& owner, TreeId tree, const LockWaitLimits& limits) {
  std::unique_lock lock(mutex_);
  ++GetExclusiveCount(tree);
  // An upgrade goes first, because the exclusive requests in the queue are waiting for its shared lock.
  const auto position = HoldsSharedLock(owner, tree) ? queue_.begin() : queue_.end();
  const auto request = queue_.insert(position, {&owner, tree, TreeLockMode::kExclusive});
  WaitForTurn(lock, request, limits);
  request->is_granted = true;
}

void TreeLocks::ReleaseLastShared(LockOwner& owner) {
  const TreeId tree = owner.shared_trees.back();
  {
    const std::scoped_lock lock(owner.shared_trees_lock);
    owner.shared_trees.pop_back();
  }
  if (GetExclusiveCount(tree) > 0) [[unlikely]] {
    const std::scoped_lock lock(mutex_);
    WakeWaiters(tree, false);
  }
}

void TreeLocks::ReleaseExclusive(LockOwner& owner, TreeId tree) {
  const std::scoped_lock lock(mutex_);
  RemoveRequest(std::ranges::find_if(
      queue_, [&](const Request& request) { return request.owner == &owner && request.tree == tree; }));
}

void TreeLocks::WaitForTurn(std::unique_lock<std::mutex>& lock, Queue::iterator request, const LockWaitLimits& limits) {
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
    lock.unlock();
    try {
      LockWaiter waiter(graph_, *request->owner, limits, list_blockers);
      for (bool should_wait = true; should_wait;) {
        waiter.Suspend();
        const std::scoped_lock check_lock(mutex_);
        should_wait = is_blocked();
      }
    } catch (...) {
      lock.lock();
      RemoveRequest(request);
      throw;
    }
    lock.lock();
  }
}

void TreeLocks::ListBlockers(Queue::iterator request, size_t max_count, std::vector<Blocker>& blockers) {
  const bool is_exclusive = request->mode == TreeLockMode::kExclusive;
  const auto add_blocker = [&](const LockOwner& owner) { blockers.push_back({&owner, owner.session}); };
  for (auto other = queue_.begin(); other != request && blockers.size() < max_count; ++other) {
    if (other->tree == request->tree && (is_exclusive || other->mode == TreeLockMode::kExclusive)) {
      add_blocker(*other->owner);
    }
  }
  for (auto owner = owners_.begin(); is_exclusive && owner != owners_.end() && blockers.size() < max_count; ++owner) {
    if (&*owner != request->owner && HoldsSharedLock(*owner, request->tree)) add_blocker(*owner);
  }
}

void TreeLocks::RemoveRequest(Queue::iterator request) {
  const TreeId tree = request->tree;
  if (request->mode == TreeLockMode::kExclusive) --GetExclusiveCount(tree);
  queue_.erase(request);
  WakeWaiters(tree, true);
}

// Wakes the requests up to the first exclusive one. The later ones are still behind that.
void TreeLocks::WakeWaiters(TreeId tree, bool wakes_shared) {
  for (const Request& request : queue_) {
    if (request.tree != tree) continue;
    const bool is_exclusive = request.mode == TreeLockMode::kExclusive;
    if (is_exclusive ? !request.is_granted : wakes_shared) request.owner->wakeup.Notify();
    if (is_exclusive) return;
  }
}

}  // namespace hexad::engine
