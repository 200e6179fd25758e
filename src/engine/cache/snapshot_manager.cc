#include "engine/cache/snapshot_manager.h"

#include <algorithm>

namespace hexad::engine {

void Snapshot::Acquire(LoopIndex loop, Lsn minimum) {
  Release();
  loop_ = loop;
  auto& state = manager_.states_[loop];
  // Reading the position under the lock makes GetOldestLsn see either this snapshot or an earlier position.
  const std::scoped_lock lock(state.lock);
  lsn_ = std::max(minimum, manager_.GetVisibleLsn());
  state.snapshots.push_back(*this);
  is_held_ = true;
}

void Snapshot::AcquireSame(const Snapshot& other) {
  Release();
  loop_ = other.loop_;
  auto& state = manager_.states_[loop_];
  const std::scoped_lock lock(state.lock);
  lsn_ = other.lsn_;
  state.snapshots.push_back(*this);
  is_held_ = true;
}

bool Snapshot::TryAcquireHeld(Lsn lsn) {
  Release();
  for (loop_ = 0; loop_ < manager_.loops_.GetCount(); ++loop_) {
    auto& state = manager_.states_[loop_];
    const std::scoped_lock lock(state.lock);
    if (std::ranges::find(state.snapshots, lsn, &Snapshot::lsn_) == state.snapshots.end()) continue;
    lsn_ = lsn;
    state.snapshots.push_back(*this);
    is_held_ = true;
    break;
  }
  return is_held_;
}

void Snapshot::Release() {
  if (!is_held_) return;
  auto& state = manager_.states_[loop_];
  const std::scoped_lock lock(state.lock);
  state.snapshots.erase(state.snapshots.iterator_to(*this));
  is_held_ = false;
}

Lsn SnapshotManager::GetVisibleLsn() const {
  const Lsn replica_lsn = replica_lsn_.load();
  return IsWriter() ? std::max(replica_lsn, volume_.GetDurableLsn()) : replica_lsn;
}

Lsn SnapshotManager::GetOldestLsn() {
  Lsn oldest = GetVisibleLsn();
  for (LoopIndex loop = 0; loop < loops_.GetCount(); ++loop) {
    const std::scoped_lock lock(states_[loop].lock);
    for (const Snapshot& snapshot : states_[loop].snapshots) oldest = std::min(oldest, snapshot.GetLsn());
  }
  return oldest;
}

SnapshotList SnapshotManager::ListSnapshots() {
  SnapshotList list{.bound = GetVisibleLsn()};
  for (LoopIndex loop = 0; loop < loops_.GetCount(); ++loop) {
    const std::scoped_lock lock(states_[loop].lock);
    for (const Snapshot& snapshot : states_[loop].snapshots) {
      if (snapshot.GetLsn() <= list.bound) list.lsns.push_back(snapshot.GetLsn());
    }
  }
  // Outside the locks, which every statement takes.
  std::ranges::sort(list.lsns);
  list.lsns.erase(std::ranges::unique(list.lsns).begin(), list.lsns.end());
  return list;
}

void SnapshotManager::RaiseUnknownOutcomeLsn(Lsn lsn) {
  Lsn current_lsn = unknown_outcome_lsn_.load();
  while (current_lsn < lsn && !unknown_outcome_lsn_.compare_exchange_weak(current_lsn, lsn)) {
  }
}

Lsn SnapshotManager::GetLastCommitLsn() {
  Lsn last_commit;
  for (LoopIndex loop = 0; loop < loops_.GetCount(); ++loop) {
    last_commit = std::max(last_commit, states_[loop].last_commit.load());
  }
  return last_commit;
}

}  // namespace hexad::engine
