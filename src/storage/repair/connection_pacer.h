#pragma once

#include <algorithm>
#include <mutex>

#include "absl/functional/function_ref.h"
#include "runtime/environment.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "runtime/synchronization.h"

namespace hexad::storage {

// Spaces a node's connection attempts by a multiple of the time that the recent ones took. In a large cluster nearly
// every copy has other peers, so a returning site needs a TLS handshake for each copy. The number of handshakes that
// run at once then does not depend on the machines' speed, and an overload makes them rarer. It belongs to the main
// loop. See journal/bugs/site_return_starves_writer.md.
class ConnectionPacer {
 public:
  explicit ConnectionPacer(Environment& environment) : environment_(environment) {}

  // Suspends until the next attempt may start, in the order of the calls. Uses no turn if `is_needed` has become false.
  void WaitForTurn(absl::FunctionRef<bool()> is_needed) {
    const std::scoped_lock lock(mutex_);
    if (!is_needed()) return;
    // The nodes of a site return together, and must not take their turns together.
    const Duration interval = std::min(kTimeShareDivisor * connection_time_, kMaxInterval);
    const Duration jitter = interval * static_cast<uint8_t>(environment_.DrawRandom()) / UINT8_MAX;
    RecordProbe("storage.connection_paced");
    SleepUntil(std::max(last_turn_time_ + interval / 2, GetTime()) + jitter);
    if (is_needed()) last_turn_time_ = GetTime();
  }

  // `duration` lasted until the first reply. A timeout is no sample, since the peer may be down.
  void RecordConnection(Duration duration) { connection_time_ += (duration - connection_time_) / kSampleCount; }

 private:
  static constexpr int kTimeShareDivisor = 32;
  static constexpr int kSampleCount = 4;
  static constexpr Duration kMaxInterval = 1s;

  Environment& environment_;
  FiberMutex mutex_;
  Duration connection_time_ = 5ms;
  TimePoint last_turn_time_ = TimePoint::min();
};

}  // namespace hexad::storage
