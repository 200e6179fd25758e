#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <set>

#include "engine/locks/lock_wait.h"

namespace hexad::engine {

// The holders of one tree's locks, and the requests that wait for them. Granting, releasing and waiting take
// logarithmic time, as thousands of sessions may wait. Its TreeLocks's mutex protects it.
class TreeLockQueue {
 public:
  struct Request {
    LockOwner& owner;
    const TreeLockMode mode;
    // A request waits for the conflicting ones with a lower position.
    uint64_t position = 0;
    bool is_granted = false;
  };

  void AddHolder(const LockOwner& owner, TreeLockMode mode) { GetHolders(mode).insert({&owner, owner.session}); }
  // Does nothing unless it is a holder.
  void RemoveHolder(const LockOwner& owner, TreeLockMode mode) { GetHolders(mode).erase({&owner, owner.session}); }

  // An upgrade goes before the requests that are waiting for a lock that its owner already holds.
  void AddRequest(Request& request);
  void RemoveRequest(Request& request) { GetRequests(request.mode).erase(&request); }
  // Turns a request that nothing blocks into a holder, and returns it. Returns null if there is none.
  Request* GrantNextRequest();
  // Grants `request` ahead of the earlier ones, unless a holder blocks it.
  bool TryGrantOutOfTurn(Request& request);

  // Whether an exclusive mode is held or requested.
  [[nodiscard]] bool HasExclusiveLock() const;
  void ListBlockers(const Request& request, BlockerSearch& search);

 private:
  struct PositionOrder {
    bool operator()(const Request* left, const Request* right) const { return left->position < right->position; }
  };
  struct ModeState {
    std::set<Blocker> holders;
    std::set<Request*, PositionOrder> requests;
    // The last deadlock search that has listed `holders`.
    uint64_t search_id = 0;
  };

  [[nodiscard]] const ModeState& GetState(TreeLockMode mode) const { return modes_[static_cast<size_t>(mode)]; }
  ModeState& GetState(TreeLockMode mode) { return modes_[static_cast<size_t>(mode)]; }
  std::set<Blocker>& GetHolders(TreeLockMode mode) { return GetState(mode).holders; }
  std::set<Request*, PositionOrder>& GetRequests(TreeLockMode mode) { return GetState(mode).requests; }

  [[nodiscard]] bool IsHolder(const LockOwner& owner, TreeLockMode mode) const {
    return GetState(mode).holders.contains({&owner, owner.session});
  }
  // Lists the owners of the earlier requests that wait for a lock of `request.owner`.
  void ListCircularBlockers(const Request& request, BlockerSearch& search) const;
  void Grant(Request& request);
  // The first waiting request that conflicts with `mode`, or null.
  [[nodiscard]] const Request* FindConflictingRequest(TreeLockMode mode) const;
  [[nodiscard]] std::optional<Blocker> FindConflictingHolder(const Request& request) const;
  // A conflicting holder, or else an earlier conflicting request's owner.
  [[nodiscard]] std::optional<Blocker> FindBlocker(const Request& request) const;
  // The strongest mode among the request and those that it waits for.
  [[nodiscard]] TreeLockMode GetAwaitedMode(const Request& request) const;

  std::array<ModeState, 4> modes_;
  uint64_t next_position_ = 0;
};

// Suspends until `request`, which is in `queue`, is granted, and throws as LockWaiter does. `mutex` protects the queue,
// and is not held. `complete_grant` runs under it if the request is granted out of turn.
void WaitForGrant(WaitGraph& graph, std::mutex& mutex, TreeLockQueue& queue, TreeLockQueue::Request& request,
                  const LockWaitLimits& limits, absl::FunctionRef<void()> complete_grant);

}  // namespace hexad::engine
