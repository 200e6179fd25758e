#include "engine/locks/advisory_locks.h"

#include "engine/error.h"

namespace hexad::engine {
namespace {

TreeLockMode GetMode(const AdvisoryLock& lock) {
  return lock.is_shared ? TreeLockMode::kRead : TreeLockMode::kExclusive;
}

// Does not wake `current_owner`, which is running.
void GrantRequests(TreeLockQueue& queue, const LockOwner* current_owner) {
  while (const TreeLockQueue::Request* const request = queue.GrantNextRequest()) {
    if (&request->owner != current_owner) request->owner.wakeup.Notify();
  }
}

}  // namespace

bool AdvisoryLocks::AcquireLock(LockOwner& owner, const AdvisoryLock& lock, const LockWaitLimits* limits) {
  Shard& shard = GetShard(lock);
  const Key key(lock.space, lock.key);
  std::unique_lock shard_lock(shard.mutex);
  Entry& entry = shard.entries[key];
  ++entry.user_count;
  TreeLockQueue::Request request{owner, GetMode(lock)};
  entry.queue.AddRequest(request);
  GrantRequests(entry.queue, &owner);
  if (request.is_granted) return true;

  const auto withdraw_request = [&] {
    request.is_granted ? entry.queue.RemoveHolder(owner, request.mode) : entry.queue.RemoveRequest(request);
    RemoveUser(shard, key);
  };
  if (limits == nullptr) {
    withdraw_request();
    return false;
  }
  shard_lock.unlock();
  try {
    WaitForGrant(graph_, shard.mutex, entry.queue, request, *limits, [&owner] { owner.wakeup.Notify(); });
  } catch (...) {
    shard_lock.lock();
    withdraw_request();
    throw;
  }
  return true;
}

void AdvisoryLocks::ReleaseLock(LockOwner& owner, const AdvisoryLock& lock, Lsn observed_lsn) {
  Shard& shard = GetShard(lock);
  const Key key(lock.space, lock.key);
  const std::scoped_lock shard_lock(shard.mutex);
  shard.released_lsn = std::max(shard.released_lsn.load(), observed_lsn);
  shard.entries.at(key).queue.RemoveHolder(owner, GetMode(lock));
  RemoveUser(shard, key);
}

void AdvisoryLocks::RemoveUser(Shard& shard, const Key& key) {
  const auto entry = shard.entries.find(key);
  GrantRequests(entry->second.queue, nullptr);
  if (--entry->second.user_count == 0) shard.entries.erase(entry);
}

bool SessionAdvisoryLocks::AcquireLock(const AdvisoryLock& lock, const LockWaitLimits* limits) {
  auto holding = holdings_.find(lock);
  if (holding == holdings_.end()) {
    if (!lock.is_internal && holdings_.size() - internal_lock_count_ == kMaxAdvisoryLockCount) {
      throw Error(sql_state::kProgramLimitExceeded, "session exceeds the limit of {} advisory locks",
                  kMaxAdvisoryLockCount);
    }
    if (!locks_.AcquireLock(owner_, lock, limits)) return false;
    holding = holdings_.try_emplace(lock).first;
    if (lock.is_internal) ++internal_lock_count_;
  }
  if (lock.is_session_level) {
    ++holding->second.session_count;
  } else if (!std::exchange(holding->second.is_held_by_transaction, true)) {
    transaction_locks_.push_back(holding);
  }
  return true;
}

bool SessionAdvisoryLocks::ReleaseSessionLock(const AdvisoryLock& lock, Lsn observed_lsn) {
  const auto holding = holdings_.find(lock);
  if (holding == holdings_.end() || holding->second.session_count == 0) return false;
  --holding->second.session_count;
  ReleaseIfUnused(holding, observed_lsn);
  return true;
}

void SessionAdvisoryLocks::ReleaseSessionLocks(Lsn observed_lsn) {
  for (auto holding = holdings_.begin(); holding != holdings_.end();) {
    holding->second.session_count = 0;
    ReleaseIfUnused(holding++, observed_lsn);
  }
}

void SessionAdvisoryLocks::ReleaseLastTransactionLock(Lsn observed_lsn) {
  transaction_locks_.back()->second.is_held_by_transaction = false;
  ReleaseIfUnused(transaction_locks_.back(), observed_lsn);
  transaction_locks_.pop_back();
}

void SessionAdvisoryLocks::ReleaseIfUnused(HoldingMap::iterator holding, Lsn observed_lsn) {
  if (holding->second.session_count > 0 || holding->second.is_held_by_transaction) return;
  locks_.ReleaseLock(owner_, holding->first, observed_lsn);
  if (holding->first.is_internal) --internal_lock_count_;
  holdings_.erase(holding);
}

}  // namespace hexad::engine
