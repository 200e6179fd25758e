#pragma once

#include <random>

#include "runtime/clock.h"
#include "runtime/environment.h"

namespace hexad {

// The range of the delays between the attempts of one retry loop.
struct BackoffPolicy {
  Duration initial_delay;
  Duration max_delay;
};

// Exponential backoff with jitter, for every retry of a request to another process. The upper bound of the delay starts
// at `initial_delay` and doubles up to `max_delay`. Each delay is uniform between half of the bound and the bound, so
// that processes which failed together do not retry together. The seed comes from the Environment, so the
// simulator replays them.
//
// Not thread-safe: it belongs to the loop that runs the retry loop.
class Backoff {
 public:
  Backoff(Environment& environment, const BackoffPolicy& policy) : Backoff(environment.DrawRandom(), policy) {}
  // For a class without an Environment. `seed` must differ between processes, as a reading of the clock does.
  Backoff(uint64_t seed, const BackoffPolicy& policy)
      : generator_(seed), policy_(policy), delay_bound_(policy.initial_delay) {}

  // Returns the delay before the next attempt, and doubles the bound.
  [[nodiscard]] Duration DrawNextDelay();
  // Suspends for DrawNextDelay().
  void SleepBeforeRetry();
  // Call when an attempt has made progress.
  void Reset() { delay_bound_ = policy_.initial_delay; }

 private:
  std::minstd_rand generator_;
  BackoffPolicy policy_;
  Duration delay_bound_;
};

}  // namespace hexad
