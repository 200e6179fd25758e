#include "engine/locks/tree_lock_queue.h"

#include <algorithm>
#include <ranges>

namespace hexad::engine {
namespace {

using enum TreeLockMode;

constexpr std::array kModes = {kRead, kShared, kWriteExclusive, kExclusive};

bool AreConflicting(TreeLockMode left, TreeLockMode right) {
  const auto [weaker, stronger] = std::minmax(left, right);
  return stronger == kExclusive || (stronger == kWriteExclusive && weaker != kRead);
}

}  // namespace

void TreeLockQueue::AddRequest(Request& request) {
  request.position = next_position_++;
  for (const TreeLockMode mode : kModes) {
    if (!IsHolder(request.owner, mode)) continue;
    if (const Request* const other = FindConflictingRequest(mode)) {
      request.position = std::min(request.position, other->position);
    }
  }
  // This keeps the order of each set.
  for (ModeState& state : modes_) {
    for (Request* const other : std::views::reverse(state.requests)) {
      if (other->position < request.position) break;
      ++other->position;
    }
  }
  GetRequests(request.mode).insert(&request);
}

TreeLockQueue::Request* TreeLockQueue::GrantNextRequest() {
  // Whatever blocks the first request of a mode also blocks the others.
  for (ModeState& state : modes_) {
    if (state.requests.empty() || FindBlocker(**state.requests.begin())) continue;
    Request* const request = *state.requests.begin();
    Grant(*request);
    return request;
  }
  return nullptr;
}

bool TreeLockQueue::TryGrantOutOfTurn(Request& request) {
  if (FindConflictingHolder(request)) return false;
  Grant(request);
  return true;
}

void TreeLockQueue::Grant(Request& request) {
  RemoveRequest(request);
  AddHolder(request.owner, request.mode);
  request.is_granted = true;
}

bool TreeLockQueue::HasExclusiveLock() const {
  return std::ranges::any_of(std::array{kWriteExclusive, kExclusive}, [this](TreeLockMode mode) {
    return !GetState(mode).holders.empty() || !GetState(mode).requests.empty();
  });
}

// A waiting request waits for nothing but this queue, so every path through it ends at a holder.
void TreeLockQueue::ListBlockers(const Request& request, BlockerSearch& search) {
  if (search.goal != BlockerSearch::Goal::kListAll) {
    if (const std::optional<Blocker> blocker = FindBlocker(request)) search.blockers.push_back(*blocker);
    return;
  }
  ListCircularBlockers(request, search);
  const TreeLockMode awaited_mode = GetAwaitedMode(request);
  for (const TreeLockMode mode : kModes) {
    if (!AreConflicting(mode, awaited_mode)) continue;
    ModeState& state = GetState(mode);
    if (search.id != 0 && std::exchange(state.search_id, search.id) == search.id) continue;
    for (const Blocker& holder : state.holders) {
      if (holder.owner != &request.owner) search.blockers.push_back(holder);
    }
  }
}

// Only later upgrades can have gone before `request` although they wait for its owner.
void TreeLockQueue::ListCircularBlockers(const Request& request, BlockerSearch& search) const {
  for (const TreeLockMode mode : {kWriteExclusive, kExclusive}) {
    const auto is_held_and_conflicting = [&](TreeLockMode held_mode) {
      return AreConflicting(held_mode, mode) && IsHolder(request.owner, held_mode);
    };
    if (std::ranges::none_of(kModes, is_held_and_conflicting)) continue;
    for (const Request* const other : GetState(mode).requests) {
      if (other->position >= request.position) break;
      search.blockers.push_back({&other->owner, other->owner.session});
    }
  }
}

const TreeLockQueue::Request* TreeLockQueue::FindConflictingRequest(TreeLockMode mode) const {
  const Request* first = nullptr;
  for (const TreeLockMode other_mode : kModes) {
    const auto& requests = GetState(other_mode).requests;
    if (requests.empty() || !AreConflicting(mode, other_mode)) continue;
    if (first == nullptr || (*requests.begin())->position < first->position) first = *requests.begin();
  }
  return first;
}

std::optional<Blocker> TreeLockQueue::FindConflictingHolder(const Request& request) const {
  for (const TreeLockMode mode : kModes) {
    if (!AreConflicting(mode, request.mode)) continue;
    for (const Blocker& holder : GetState(mode).holders) {
      if (holder.owner != &request.owner) return holder;
    }
  }
  return std::nullopt;
}

std::optional<Blocker> TreeLockQueue::FindBlocker(const Request& request) const {
  if (const std::optional<Blocker> holder = FindConflictingHolder(request)) return holder;
  const Request* const other = FindConflictingRequest(request.mode);
  if (other == nullptr || other->position >= request.position) return std::nullopt;
  return Blocker{&other->owner, other->owner.session};
}

TreeLockMode TreeLockQueue::GetAwaitedMode(const Request& request) const {
  for (const TreeLockMode mode : {kExclusive, kWriteExclusive}) {
    const auto& requests = GetState(mode).requests;
    const bool is_earlier = !requests.empty() && (*requests.begin())->position < request.position;
    if (is_earlier && AreConflicting(mode, request.mode)) return std::max(mode, request.mode);
  }
  return request.mode;
}

void WaitForGrant(WaitGraph& graph, std::mutex& mutex, TreeLockQueue& queue, TreeLockQueue::Request& request,
                  const LockWaitLimits& limits, absl::FunctionRef<void()> complete_grant) {
  const auto is_granted = [&] {
    const std::scoped_lock lock(mutex);
    return request.is_granted;
  };
  const auto list_blockers = [&](BlockerSearch& search) {
    const std::scoped_lock lock(mutex);
    if (request.is_granted) return;
    if (search.goal == BlockerSearch::Goal::kGrantOrListOne && queue.TryGrantOutOfTurn(request))
      return complete_grant();
    queue.ListBlockers(request, search);
  };
  LockWaiter waiter(graph, request.owner, limits, list_blockers);
  while (!is_granted()) waiter.Suspend();
}

}  // namespace hexad::engine
