#pragma once

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <sstream>
#include <vector>

namespace hexad::simulation {

// The seeds that the environment variable `variable_name` gives as "FIRST COUNT", or else 1 to `default_count`.
inline std::vector<uint64_t> ListSeeds(const char* variable_name, size_t default_count) {
  uint64_t first_seed = 1;
  size_t seed_count = default_count;
  if (const char* range = std::getenv(variable_name)) std::istringstream(range) >> first_seed >> seed_count;
  std::vector<uint64_t> seeds(seed_count);
  std::iota(seeds.begin(), seeds.end(), first_seed);
  return seeds;
}

}  // namespace hexad::simulation
