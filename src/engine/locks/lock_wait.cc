#include "engine/locks/lock_wait.h"

#include <algorithm>

#include "engine/error.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {

std::vector<LockWait> WaitGraph::ListWaits() {
  std::vector<LockWait> waits;
  BlockerSearch search{.goal = BlockerSearch::Goal::kListOne};
  const std::scoped_lock lock(mutex_);
  for (const auto& [owner, list_blockers] : waits_) {
    search.blockers.clear();
    list_blockers(search);
    if (!search.blockers.empty()) waits.push_back({owner->session, search.blockers.front().session});
  }
  std::ranges::sort(waits, {}, &LockWait::waiter);
  return waits;
}

void WaitGraph::AddWait(const LockOwner& owner, BlockerLister list_blockers) {
  const std::scoped_lock lock(mutex_);
  waits_.emplace(&owner, list_blockers);
  const auto try_end_wait = [this](const LockOwner* member) {
    BlockerSearch search{.goal = BlockerSearch::Goal::kGrantOrListOne};
    waits_.at(member)(search);
    return search.blockers.empty();
  };
  while (true) {
    const std::vector<const LockOwner*> cycle = FindCycle(owner);
    if (cycle.empty()) return;
    if (std::ranges::none_of(cycle, try_end_wait)) break;
  }
  waits_.erase(&owner);
  RecordProbe("engine.deadlock");
  ++deadlock_count_;
  throw Error(sql_state::kDeadlockDetected, "deadlock detected");
}

std::vector<const LockOwner*> WaitGraph::FindCycle(const LockOwner& owner) {
  // For each waiter that has been reached, the one that waits for it.
  absl::flat_hash_map<const LockOwner*, const LockOwner*> predecessors;
  BlockerSearch search;
  for (std::vector<const LockOwner*> unvisited = {&owner}; !unvisited.empty();) {
    const LockOwner* const waiter = unvisited.back();
    unvisited.pop_back();
    search.blockers.clear();
    waits_.at(waiter)(search);
    // Not for the first wait: the owner is no blocker of its own, but may be one of later waits for the same lock.
    if (search.id == 0) search.id = ++search_count_;
    for (const Blocker& blocker : search.blockers) {
      if (blocker.owner == &owner) {
        std::vector<const LockOwner*> cycle = {waiter};
        while (cycle.back() != &owner) cycle.push_back(predecessors.at(cycle.back()));
        return cycle;
      }
      if (waits_.contains(blocker.owner) && predecessors.emplace(blocker.owner, waiter).second) {
        unvisited.push_back(blocker.owner);
      }
    }
  }
  return {};
}

void WaitGraph::RemoveWait(const LockOwner& owner) {
  const std::scoped_lock lock(mutex_);
  waits_.erase(&owner);
}

LockWaiter::LockWaiter(WaitGraph& graph, LockOwner& owner, const LockWaitLimits& limits, BlockerLister list_blockers)
    : graph_(graph),
      owner_(owner),
      list_blockers_(list_blockers),
      start_time_(GetTime()),
      detection_time_(limits.is_speculative ? kNoDeadline : start_time_ + graph.deadlock_timeout_),
      statement_deadline_(limits.statement_deadline),
      lock_deadline_(limits.lock_timeout > Duration::zero() ? start_time_ + limits.lock_timeout : kNoDeadline) {}

LockWaiter::~LockWaiter() {
  if (is_in_graph_) graph_.RemoveWait(owner_);
}

void LockWaiter::Suspend() {
  const TimePoint now = GetTime();
  if (owner_.is_interrupted) ThrowInterruption();
  if (now >= statement_deadline_) ThrowStatementTimeout();
  if (now >= lock_deadline_) throw Error(sql_state::kLockNotAvailable, "canceling statement due to lock timeout");
  if (!is_in_graph_ && now >= detection_time_) {
    graph_.AddWait(owner_, list_blockers_);
    is_in_graph_ = true;
  }
  if (!std::exchange(has_suspended_, true)) ++graph_.wait_count_;
  owner_.running_until.store(TimePoint(), std::memory_order_relaxed);
  owner_.wakeup.Wait(std::min({statement_deadline_, lock_deadline_, is_in_graph_ ? kNoDeadline : detection_time_}));
}

}  // namespace hexad::engine
