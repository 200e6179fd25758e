#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "runtime/environment.h"
#include "runtime/synchronization.h"

namespace hexad::storage {

// Spaces a node's connection attempts by a multiple of the time that the recent ones took. In a large cluster nearly
// every copy has other peers, so a returning site needs a TLS handshake for each copy. The number of handshakes that
// run at once then does not depend on the machines' speed, and an overload makes them rarer. It belongs to the main
// loop. See journal/bugs/site_return_starves_writer.md.
class ConnectionPacer {
 public:
  explicit ConnectionPacer(Environment& environment) : environment_(environment) {}

  // Suspends until the next attempt may start, or `is_needed` is false. Turns go in the order of the calls.
  void WaitForTurn(absl::FunctionRef<bool()> is_needed);

  // `duration` lasted until the first reply. A timeout is no sample, since the peer may be down.
  void RecordConnection(Duration duration) { connection_time_ += (duration - connection_time_) / kSampleCount; }

 private:
  static constexpr int kSampleCount = 4;

  struct Waiter {
    absl::FunctionRef<bool()> is_needed;
    Event released;
  };

  // Returns once nobody waits.
  void GrantTurns();
  // Returns false if none remains.
  bool ReleaseUnneededWaiters();

  Environment& environment_;
  std::vector<Waiter*> waiters_;
  bool is_granting_ = false;
  Duration connection_time_ = 5ms;
  TimePoint last_turn_time_ = TimePoint::min();
};

}  // namespace hexad::storage
