#include "runtime/backoff.h"

#include <set>

#include "unit/runtime/test_support.h"

namespace hexad {
namespace {

class BackoffTest : public RuntimeTest {};

TEST_F(BackoffTest, DoublesUpToMaxDelayUntilReset) {
  Backoff backoff(CreateEnvironment(), {.initial_delay = 10ms, .max_delay = 50ms});
  for (int round = 0; round < 100; ++round, backoff.Reset()) {
    for (const Duration bound : {10ms, 20ms, 40ms, 50ms, 50ms}) {
      EXPECT_THAT(backoff.DrawNextDelay(), testing::AllOf(testing::Ge(bound / 2), testing::Le(bound)));
    }
  }
}

TEST_F(BackoffTest, SpreadsDelays) {
  Backoff backoff(CreateEnvironment(), {.initial_delay = 1s, .max_delay = 1s});
  std::set<Duration> delays;
  for (int index = 0; index < 100; ++index) delays.insert(backoff.DrawNextDelay());
  EXPECT_GT(delays.size(), 90);
}

}  // namespace
}  // namespace hexad
