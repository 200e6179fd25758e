#include "engine/locks/tree_locks.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"

namespace hexad::engine {
namespace {

bool IsExclusive(TreeLockMode mode) { return mode >= TreeLockMode::kWriteExclusive; }

void AddSharedTree(LockOwner& owner, TreeLock lock) {
  const std::scoped_lock list_lock(owner.shared_trees_lock);
  owner.shared_trees.push_back(lock);
}

void CompleteGrant(TreeId tree, const TreeLockQueue::Request& request) {
  if (!IsExclusive(request.mode)) AddSharedTree(request.owner, {tree, request.mode});
  request.owner.wakeup.Notify();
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
  // A new queue raises the count and then takes each owner's lock, so one of the two sees the other.
  AddSharedTree(owner, lock);
  if (GetQueueCount(lock.tree) == 0) [[likely]] {
    return true;
  }
  ReleaseLastShared(owner);
  return false;
}

void TreeLocks::AcquireShared(LockOwner& owner, TreeLock lock, const LockWaitLimits& limits) {
  if (TryAcquireShared(owner, lock)) return;
  std::unique_lock queue_lock(mutex_);
  if (!queues_.contains(lock.tree)) return AddSharedTree(owner, lock);
  WaitForGrant(queue_lock, owner, lock, limits);
}

void TreeLocks::AcquireExclusive(LockOwner& owner, TreeLock lock, const LockWaitLimits& limits) {
  std::unique_lock queue_lock(mutex_);
  if (!queues_.contains(lock.tree)) CreateQueue(lock.tree);
  WaitForGrant(queue_lock, owner, lock, limits);
}

void TreeLocks::WaitForWriters(LockOwner& waiter, TreeId tree, const LockWaitLimits& limits) {
  const auto visit_owners = [this](const auto& visit) {
    const std::scoped_lock queue_lock(mutex_);
    for (LockOwner& owner : owners_) {
      const std::scoped_lock list_lock(owner.shared_trees_lock);
      visit(owner);
    }
  };
  const auto is_writer = [tree](TreeLock lock) { return lock.tree == tree && lock.mode == TreeLockMode::kShared; };
  const auto is_own_wait = [&waiter](const LockOwner::ReleaseWait& wait) { return wait.waiter == &waiter; };
  visit_owners([&](LockOwner& owner) {
    if (&owner != &waiter && std::ranges::any_of(owner.shared_trees, is_writer))
      owner.release_waits.push_back({tree, &waiter});
  });
  const absl::Cleanup remove_waits = [&] {
    visit_owners([&](LockOwner& owner) { std::erase_if(owner.release_waits, is_own_wait); });
  };
  const auto list_blockers = [&](BlockerSearch& search) {
    visit_owners([&](const LockOwner& owner) {
      if (std::ranges::any_of(owner.release_waits, is_own_wait)) search.blockers.push_back({&owner, owner.session});
    });
  };
  for (LockWaiter lock_waiter(graph_, waiter, limits, list_blockers);; lock_waiter.Suspend()) {
    BlockerSearch search;
    list_blockers(search);
    if (search.blockers.empty()) return;
  }
}

void TreeLocks::ReleaseLastShared(LockOwner& owner) {
  const TreeLock lock = owner.shared_trees.back();
  {
    DeferredWakeups wakeups;
    const std::scoped_lock list_lock(owner.shared_trees_lock);
    owner.shared_trees.pop_back();
    if (!owner.release_waits.empty() && lock.mode == TreeLockMode::kShared) [[unlikely]] {
      std::erase_if(owner.release_waits, [&](const LockOwner::ReleaseWait& wait) {
        if (wait.tree == lock.tree) wakeups.AddOwner(*wait.waiter);
        return wait.tree == lock.tree;
      });
    }
  }
  if (GetQueueCount(lock.tree) > 0) [[unlikely]] {
    RemoveHolder(owner, lock);
  }
}

void TreeLocks::ReleaseExclusive(LockOwner& owner, TreeLock lock, Lsn observed_lsn, Lsn durable_lsn) {
  {
    const std::scoped_lock queue_lock(mutex_);
    released_lsns_[lock.tree % released_lsns_.size()] = std::max(GetReleasedLsn(lock.tree), observed_lsn);
    while (!undurable_releases_.empty() && undurable_releases_.front().second <= durable_lsn) {
      const auto entry = undurable_lsns_.find(undurable_releases_.front().first);
      if (entry != undurable_lsns_.end() && entry->second <= durable_lsn) undurable_lsns_.erase(entry);
      undurable_releases_.pop_front();
    }
    if (lock.mode == TreeLockMode::kExclusive && observed_lsn > durable_lsn) {
      undurable_lsns_[lock.tree] = std::max(undurable_lsns_[lock.tree], observed_lsn);
      undurable_releases_.emplace_back(lock.tree, observed_lsn);
    }
  }
  RemoveHolder(owner, lock);
}

Lsn TreeLocks::FindUndurableExclusiveLsn(TreeId tree) {
  const std::scoped_lock queue_lock(mutex_);
  const auto entry = undurable_lsns_.find(tree);
  return entry == undurable_lsns_.end() ? Lsn() : entry->second;
}

void TreeLocks::RemoveHolder(LockOwner& owner, TreeLock lock) {
  const std::scoped_lock queue_lock(mutex_);
  const auto queue = queues_.find(lock.tree);
  if (queue == queues_.end()) return;
  queue->second.RemoveHolder(owner, lock.mode);
  GrantRequests(lock.tree, queue->second);
}

void TreeLocks::WaitForGrant(std::unique_lock<std::mutex>& queue_lock, LockOwner& owner, TreeLock lock,
                             const LockWaitLimits& limits) {
  // The queue exists for as long as the request waits.
  TreeLockQueue& queue = queues_.at(lock.tree);
  TreeLockQueue::Request request{owner, lock.mode};
  queue.AddRequest(request);
  GrantRequests(lock.tree, queue);
  if (request.is_granted) return;
  queue_lock.unlock();

  try {
    engine::WaitForGrant(graph_, mutex_, queue, request, limits, [&] { CompleteGrant(lock.tree, request); });
  } catch (...) {
    queue_lock.lock();
    if (request.is_granted) {
      queue_lock.unlock();
      IsExclusive(lock.mode) ? RemoveHolder(owner, lock) : ReleaseLastShared(owner);
    } else {
      queue.RemoveRequest(request);
      GrantRequests(lock.tree, queue);
    }
    throw;
  }
}

void TreeLocks::CreateQueue(TreeId tree) {
  TreeLockQueue& queue = queues_[tree];
  ++GetQueueCount(tree);
  for (LockOwner& owner : owners_) {
    const std::scoped_lock list_lock(owner.shared_trees_lock);
    for (const TreeLock lock : owner.shared_trees) {
      if (lock.tree == tree) queue.AddHolder(owner, lock.mode);
    }
  }
}

void TreeLocks::GrantRequests(TreeId tree, TreeLockQueue& queue) {
  while (const TreeLockQueue::Request* const request = queue.GrantNextRequest()) CompleteGrant(tree, *request);
  if (queue.HasExclusiveLock()) return;
  queues_.erase(tree);
  --GetQueueCount(tree);
}

}  // namespace hexad::engine
