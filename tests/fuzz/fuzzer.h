// Runs a test's fuzz target under libFuzzer, which only the `fuzz` preset links. Other builds run just the samples.
//
// By default a run is short and has seed 1. HEXAD_FUZZ_SEED sets another seed, and HEXAD_FUZZ_ARGUMENTS adds
// libFuzzer's arguments, such as "-runs=-1 -max_total_time=600 CORPUS_DIRECTORY".
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace hexad::fuzz {

uint64_t GetSeed();

// Returns true if it accepted the input as valid.
using Target = std::function<bool(std::string_view input)>;

// Calls `target` with each of `samples`, which it must accept, and then with `run_count` inputs from libFuzzer. A test
// failure aborts, so that libFuzzer saves the input. Fails unless some inputs were accepted and some were rejected.
//
// libFuzzer ends the process, so call this once in a test, and run each test in its own process, as CTest does.
void RunFuzzer(const std::vector<std::string>& samples, size_t run_count, const Target& target);

}  // namespace hexad::fuzz
