// Lets a pipelined transaction do its waiting before it takes its first row lock.
//
// A transaction that waits for one hot lock while it holds another keeps that other one idle, and these chains limit
// a skewed workload long before any single lock is saturated. With its keys announced, a transaction instead waits
// until none of them is locked, and keeps only the lock that it waited for last. See journal/decisions/commit_path.md.
//
// A reservation is taken out of statement order, so it must never be held while waiting for anything. It is given up
// before another lock is awaited, and as soon as the fiber suspends for any other reason.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "engine/locks/row_locks.h"

namespace hexad::engine {

// For one fiber.
class LockReservation {
 public:
  LockReservation(RowLocks& locks, LockOwner& owner) : locks_(locks), owner_(owner) {}
  LockReservation(const LockReservation&) = delete;
  LockReservation& operator=(const LockReservation&) = delete;
  ~LockReservation() { Release(); }

  // Suspends for a bounded time while another owner holds one of `hashes`. The caller holds no row lock. Throws as
  // LockWaiter does, except for a lock timeout.
  void WaitUntilFree(std::span<const uint64_t> hashes, const LockWaitLimits& limits, WakeupHandler handle_wakeup);

  // Like those of RowLocks, but they use the reservation. The second gives it up if that is needed.
  RowLocks::Acquisition TryAcquireLock(uint64_t hash) {
    if (reserved_hash_ != hash) return locks_.TryAcquireLock(owner_, hash);
    reserved_hash_.reset();
    return RowLocks::Acquisition::kAcquired;
  }
  RowLocks::Acquisition AcquireLock(uint64_t hash, const LockWaitLimits& limits, WakeupHandler handle_wakeup);

  void Release();

 private:
  RowLocks& locks_;
  LockOwner& owner_;
  std::optional<uint64_t> reserved_hash_;
  // Tells a posted task whether this object still exists.
  const std::shared_ptr<LockReservation*> self_ = std::make_shared<LockReservation*>(this);
};

}  // namespace hexad::engine
