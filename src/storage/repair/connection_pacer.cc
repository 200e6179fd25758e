#include "storage/repair/connection_pacer.h"

#include <algorithm>
#include <utility>

#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

constexpr int kTimeShareDivisor = 32;
constexpr Duration kMaxInterval = 1s;

}  // namespace

void ConnectionPacer::WaitForTurn(absl::FunctionRef<bool()> is_needed) {
  if (!is_needed()) return;
  Waiter waiter{is_needed};
  waiters_.push_back(&waiter);
  if (!std::exchange(is_granting_, true)) Spawn([this] { GrantTurns(); });
  waiter.released.Wait();
}

void ConnectionPacer::GrantTurns() {
  while (ReleaseUnneededWaiters()) {
    RecordProbe("storage.connection_paced");
    // The nodes of a site return together, and must not take their turns together.
    const Duration interval = std::min(kTimeShareDivisor * connection_time_, kMaxInterval);
    const Duration jitter = interval * static_cast<uint8_t>(environment_.DrawRandom()) / UINT8_MAX;
    SleepUntil(std::max(last_turn_time_ + interval / 2, GetTime()) + jitter);
    if (!ReleaseUnneededWaiters()) break;
    last_turn_time_ = GetTime();
    waiters_.front()->released.Notify();
    waiters_.erase(waiters_.begin());
  }
  is_granting_ = false;
}

bool ConnectionPacer::ReleaseUnneededWaiters() {
  std::erase_if(waiters_, [](Waiter* waiter) {
    if (waiter->is_needed()) return false;
    waiter->released.Notify();
    return true;
  });
  return !waiters_.empty();
}

}  // namespace hexad::storage
