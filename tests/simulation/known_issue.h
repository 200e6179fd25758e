// Expected failures for docs/known_issues.md. See hexad_add_known_issues in cmake/targets.cmake.
#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <cstdlib>
#include <functional>
#include <string>

namespace hexad::simulation {

// Asserts a requirement that a known issue violates. `count_violations` runs seeds 1 to `seed_count`, and returns how
// many of them violated it. Without `has_trigger` it omits the cause, and must return 0.
//
// CTest requires the text "violated with every seed", which is printed last, and only if no other assertion has failed.
inline void ExpectNoViolations(const std::function<uint64_t(uint64_t seed_count, bool has_trigger)>& count_violations) {
  const char* seed_count_text = std::getenv("HEXAD_KNOWN_ISSUE_SEEDS");
  const uint64_t seed_count = seed_count_text == nullptr ? 4 : std::stoull(seed_count_text);
  ASSERT_EQ(count_violations(seed_count, /*has_trigger=*/false), 0) << "violated without the trigger";
  const uint64_t violation_count = count_violations(seed_count, /*has_trigger=*/true);
  ASSERT_FALSE(testing::Test::HasFailure()) << "the set-up failed";
  EXPECT_EQ(violation_count, 0) << "violated with " << (violation_count == seed_count ? "every seed" : "some seeds");
}

// ExpectNoViolations for a function that runs one seed, and returns whether the requirement held.
inline void ExpectRequirement(const std::function<bool(uint64_t seed, bool has_trigger)>& check_requirement) {
  ExpectNoViolations([&](uint64_t seed_count, bool has_trigger) {
    uint64_t violation_count = 0;
    for (uint64_t seed = 1; seed <= seed_count; ++seed) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", has_trigger " << has_trigger);
      violation_count += !check_requirement(seed, has_trigger);
    }
    return violation_count;
  });
}

}  // namespace hexad::simulation
