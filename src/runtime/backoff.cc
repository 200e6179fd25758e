#include "runtime/backoff.h"

#include <algorithm>

#include "runtime/fiber.h"

namespace hexad {

Duration Backoff::DrawNextDelay() {
  const Duration bound = std::min(delay_bound_, policy_.max_delay);
  delay_bound_ = 2 * bound;
  return bound - Duration(std::uniform_int_distribution<Duration::rep>(0, bound.count() / 2)(generator_));
}

void Backoff::SleepBeforeRetry() { Sleep(DrawNextDelay()); }

}  // namespace hexad
