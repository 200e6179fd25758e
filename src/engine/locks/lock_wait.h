// What waits for row locks and for tree locks have in common: timeouts, interruption and deadlock detection.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <mutex>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "engine/cache/per_loop.h"
#include "engine/engine.h"
#include "runtime/synchronization.h"

namespace hexad::engine {

struct TreeLock {
  TreeId tree;
  TreeLockMode mode;
};

// A session, as the locks see it.
struct LockOwner : boost::intrusive::list_base_hook<> {
  explicit LockOwner(SessionId session_id) : session(session_id) {}
  LockOwner(const LockOwner&) = delete;
  LockOwner& operator=(const LockOwner&) = delete;
  ~LockOwner() {
    for (SpinWait spin_wait; deferred_wakeup_count > 0;) spin_wait.Pause();
  }

  const SessionId session;
  // May be notified spuriously.
  Event wakeup;
  std::atomic<uint32_t> deferred_wakeup_count = 0;
  std::atomic<bool> is_interrupted = false;

  // For row locks. Until `running_until`, the owner is presumed to be running on `loop` and about to commit.
  std::atomic<LoopIndex> loop = 0;
  std::atomic<TimePoint> running_until;
  // Another session has queued for a row lock that the owner's transaction holds.
  std::atomic<bool> is_blocking = false;
  // The row lock that the owner is taking or holds only to examine the row, or zero.
  std::atomic<uint64_t> provisional_hash = 0;
  // The one before it, as ON CONFLICT holds a row while it locks the row's index entry. Stored first, and loaded last.
  std::atomic<uint64_t> previous_provisional_hash = 0;

  // For tree locks. `shared_trees` is changed under `shared_trees_lock`, by the owner or while it waits for a tree
  // lock.
  SpinLock shared_trees_lock;
  absl::InlinedVector<TreeLock, 4> shared_trees;
  // Sessions in TreeLocks::WaitForWriters that wait for one of its kShared locks. Only used under `shared_trees_lock`.
  struct ReleaseWait {
    TreeId tree;
    LockOwner* waiter;
  };
  std::vector<ReleaseWait> release_waits;
};

// Wakes sessions when it is destroyed, which must be before its fiber suspends. Waking an idle loop is a system call,
// during which no lock should be held.
class DeferredWakeups {
 public:
  DeferredWakeups() = default;
  DeferredWakeups(const DeferredWakeups&) = delete;
  DeferredWakeups& operator=(const DeferredWakeups&) = delete;
  ~DeferredWakeups() {
    for (LockOwner* const owner : owners_) {
      owner->wakeup.Notify();
      --owner->deferred_wakeup_count;
    }
  }

  // The caller holds a lock that keeps `owner` alive. From then on, the owner's destructor waits.
  void AddOwner(LockOwner& owner) {
    ++owner.deferred_wakeup_count;
    owners_.push_back(&owner);
  }

 private:
  absl::InlinedVector<LockOwner*, 8> owners_;
};

struct LockWaitLimits {
  TimePoint statement_deadline = kNoDeadline;
  // Zero means none.
  Duration lock_timeout{};
  // The lock may not be needed, and `lock_timeout` is short. Such a wait is no part of a deadlock.
  bool is_speculative = false;
};

// `owner` only identifies the session, which may have ended.
struct Blocker {
  friend bool operator<(const Blocker& left, const Blocker& right) {
    return left.session != right.session ? left.session < right.session : std::less()(left.owner, right.owner);
  }

  const LockOwner* owner;
  SessionId session;
};

struct BlockerSearch {
  enum class Goal {
    // All lock holders that the wait is for, also through other waiters of the same lock, who need not be listed.
    kListAll,
    // One session that the wait is directly behind.
    kListOne,
    // Grants the lock out of turn if only earlier requests block it. Then it lists nothing, and else at least one.
    kGrantOrListOne,
  };

  Goal goal = Goal::kListAll;
  // Unless it is zero, a holder that has been listed under this id need not be listed again.
  uint64_t id = 0;
  std::vector<Blocker> blockers;
};

// Appends to the search's blockers the owners that a wait is currently waiting for.
using BlockerLister = absl::FunctionRef<void(BlockerSearch&)>;

// The waits that have lasted `deadlock_timeout`. Thread-safe.
//
// A session in the graph releases no lock, so the edges among its members cannot disappear during a search. A cycle
// forms only when a session starts to wait, so each wait is checked once, when it joins.
class WaitGraph {
 public:
  explicit WaitGraph(Duration deadlock_timeout) : deadlock_timeout_(deadlock_timeout) {}

  // One entry for each waiter.
  std::vector<LockWait> ListWaits();
  [[nodiscard]] uint64_t GetWaitCount() const { return wait_count_; }
  [[nodiscard]] uint64_t GetDeadlockCount() const { return deadlock_count_; }

 private:
  friend class LockWaiter;

  // Throws 40P01 instead if that would close a cycle that no grant out of turn can break.
  void AddWait(const LockOwner& owner, BlockerLister list_blockers);
  // The members of a cycle through `owner`, or nothing. Needs `mutex_`.
  std::vector<const LockOwner*> FindCycle(const LockOwner& owner);
  void RemoveWait(const LockOwner& owner);

  const Duration deadlock_timeout_;
  std::atomic<uint64_t> wait_count_ = 0;
  std::atomic<uint64_t> deadlock_count_ = 0;
  std::mutex mutex_;
  uint64_t search_count_ = 0;
  absl::flat_hash_map<const LockOwner*, BlockerLister> waits_;
};

// One wait for one lock. Use it with none of the locks held that `list_blockers` takes. The waiting fiber owns it.
class LockWaiter {
 public:
  LockWaiter(WaitGraph& graph, LockOwner& owner, const LockWaitLimits& limits, BlockerLister list_blockers);
  LockWaiter(const LockWaiter&) = delete;
  LockWaiter& operator=(const LockWaiter&) = delete;
  ~LockWaiter();

  // Suspends until the caller should look at the lock again. Throws 57014, 55P03 or 40P01 instead of suspending.
  void Suspend();

 private:
  WaitGraph& graph_;
  LockOwner& owner_;
  const BlockerLister list_blockers_;
  const TimePoint start_time_;
  const TimePoint detection_time_;
  const TimePoint statement_deadline_;
  const TimePoint lock_deadline_;
  bool has_suspended_ = false;
  bool is_in_graph_ = false;
};

}  // namespace hexad::engine
