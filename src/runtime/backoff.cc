#include "runtime/backoff.h"

#include <algorithm>

#include "runtime/fiber.h"

namespace hexad {

Duration Backoff::DrawNextDelay() {
  const Duration bound = std::min(delay_bound_, policy_.max_delay);
  delay_bound_ = 2 * bound;
  const uint64_t jitter = environment_->DrawRandom() % static_cast<uint64_t>(bound.count() / 2 + 1);
  return bound - Duration(static_cast<Duration::rep>(jitter));
}

void Backoff::SleepBeforeRetry() { Sleep(DrawNextDelay()); }

}  // namespace hexad
