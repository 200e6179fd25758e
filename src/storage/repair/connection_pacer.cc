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

void ConnectionPacer::WaitForTurn(absl::FunctionRef<bool()> is_needed, absl::FunctionRef<bool()> is_urgent) {
  if (!is_needed()) return;
  Waiter waiter{is_needed, is_urgent};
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
    // The first of the urgent ones, or of all.
    const auto next = std::ranges::max_element(waiters_, {}, [](const Waiter* waiter) { return waiter->is_urgent(); });
    (*next)->released.Notify();
    waiters_.erase(next);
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
