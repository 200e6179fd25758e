// Seeded mutation fuzzing. CI makes a short run with seed 1, also with the asan preset. For a longer one, set
// HEXAD_FUZZ_SEED, and HEXAD_FUZZ_SCALE to multiply the iteration counts.
#pragma once

#include <cstddef>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace hexad::fuzz {

uint64_t GetSeed();

// Returns true if it accepted the input as valid.
using Target = std::function<bool(std::string_view input)>;

// Calls `target` with each of `samples`, which it must accept, and then with mutations of the inputs accepted so far.
// Each input is in a heap block of exactly its size, so that AddressSanitizer sees any read past its end. Stops at the
// first test failure and prints its input. Fails unless some mutations were accepted and some were rejected.
void RunFuzzer(std::vector<std::string> samples, size_t iteration_count, const Target& target);

}  // namespace hexad::fuzz
