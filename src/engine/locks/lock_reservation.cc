#include "engine/locks/lock_reservation.h"

#include <algorithm>
#include <string_view>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// After either limit, the transaction takes its locks in statement order like any other. The time limit matters
// because an announced statement may never run, or may belong to the pipeline's next transaction.
constexpr int kMaxWaitCount = 6;
constexpr Duration kMaxWaitDuration = 200ms;

}  // namespace

void LockReservation::WaitUntilFree(std::span<const uint64_t> hashes, const LockWaitLimits& limits,
                                    WakeupHandler handle_wakeup) {
  // The statement's own lock timeout must not be exceeded by a wait that it does not count.
  if (limits.lock_timeout != Duration::zero()) return;
  const auto is_locked = [this](uint64_t hash) { return hash != reserved_hash_ && locks_.IsLocked(hash); };
  int wait_count = 0;
  for (TimePoint deadline = kNoDeadline; wait_count < kMaxWaitCount; ++wait_count) {
    const auto locked_hash = std::ranges::find_if(hashes, is_locked);
    if (locked_hash == hashes.end()) break;
    const TimePoint now = GetTime();
    deadline = std::min(deadline, now + kMaxWaitDuration);
    if (now >= deadline) break;
    Release();
    try {
      locks_.AcquireLock(owner_, *locked_hash, {limits.statement_deadline, deadline - now, /*is_speculative=*/true},
                         handle_wakeup);
    } catch (const Error& error) {
      if (std::string_view(error.sql_state) != sql_state::kLockNotAvailable) throw;
      return;
    }
    reserved_hash_ = *locked_hash;
  }
  if (!reserved_hash_) return;
  RecordProbe("engine.lock_reserved");
  // The task can run only while this fiber is suspended. It precedes a move to another loop, which waits for a later
  // task.
  EventLoop::GetCurrent()->Post([weak_self = std::weak_ptr(self_)] {
    if (const auto self = weak_self.lock()) (*self)->Release();
  });
}

RowLocks::Acquisition LockReservation::AcquireLock(uint64_t hash, const LockWaitLimits& limits,
                                                   WakeupHandler handle_wakeup) {
  if (reserved_hash_) {
    const RowLocks::Acquisition acquisition = TryAcquireLock(hash);
    if (acquisition != RowLocks::Acquisition::kHeldByOther) return acquisition;
    Release();
  }
  return locks_.AcquireLock(owner_, hash, limits, handle_wakeup);
}

void LockReservation::Release() {
  if (!reserved_hash_) return;
  RowLocks::Releaser(locks_, owner_).ReleaseLock(*std::exchange(reserved_hash_, std::nullopt));
}

}  // namespace hexad::engine
