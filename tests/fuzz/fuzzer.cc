#include "fuzz/fuzzer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "absl/strings/escaping.h"
#include "absl/strings/str_split.h"

// libFuzzer's entry point for a program with its own main(). Null if libFuzzer is not linked.
extern "C" [[gnu::weak]] int LLVMFuzzerRunDriver(int* argument_count, char*** arguments,
                                                 int (*callback)(const uint8_t* data, size_t size));

namespace hexad::fuzz {
namespace {

// libFuzzer's callback has no context parameter.
struct {
  const Target* target = nullptr;
  std::filesystem::path sample_directory;
  size_t sample_count = 0;
  size_t accepted_count = 0;
  size_t rejected_count = 0;
} fuzzer_state;

int RunInput(const uint8_t* data, size_t size) {
  const bool is_accepted = (*fuzzer_state.target)({reinterpret_cast<const char*>(data), size});
  ++(is_accepted ? fuzzer_state.accepted_count : fuzzer_state.rejected_count);
  if (!testing::Test::HasFailure()) return 0;
  std::fflush(stdout);
  std::abort();
}

// Runs when libFuzzer calls exit(). It skips the destructors, because the test's frames are still on the stack.
void FinishRun() {
  std::filesystem::remove_all(fuzzer_state.sample_directory);
  fmt::print(stderr, "accepted {} inputs and rejected {}\n", fuzzer_state.accepted_count, fuzzer_state.rejected_count);
  const bool has_both_outcomes =
      fuzzer_state.accepted_count > fuzzer_state.sample_count && fuzzer_state.rejected_count > 0;
  std::_Exit(has_both_outcomes ? EXIT_SUCCESS : EXIT_FAILURE);
}

std::filesystem::path WriteSamples(const std::vector<std::string>& samples) {
  std::filesystem::path directory = std::filesystem::temp_directory_path() / fmt::format("hexad-fuzz-{}", getpid());
  std::filesystem::create_directory(directory);
  for (size_t index = 0; index < samples.size(); ++index) {
    std::ofstream(directory / std::to_string(index), std::ios::binary) << samples[index];
  }
  return directory;
}

}  // namespace

uint64_t GetSeed() {
  const char* text = std::getenv("HEXAD_FUZZ_SEED");
  return text == nullptr ? 1 : std::stoull(text);
}

void RunFuzzer(const std::vector<std::string>& samples, size_t run_count, const Target& target) {
  for (const std::string& sample : samples) ASSERT_TRUE(target(sample)) << absl::CHexEscape(sample);
  if (LLVMFuzzerRunDriver == nullptr || testing::Test::HasFailure()) return;
  fuzzer_state = {.target = &target, .sample_directory = WriteSamples(samples), .sample_count = samples.size()};

  // A target may keep state between inputs, which libFuzzer's leak check would report.
  std::vector<std::string> arguments = {"fuzz_test",       fmt::format("-seed={}", GetSeed()),
                                        "-max_len=4096",   fmt::format("-runs={}", run_count),
                                        "-detect_leaks=0", "-reload=0",
                                        "-print_funcs=0"};
  if (const char* text = std::getenv("HEXAD_FUZZ_ARGUMENTS")) {
    for (const absl::string_view word : absl::StrSplit(text, ' ', absl::SkipEmpty())) arguments.emplace_back(word);
  }
  // Last, since libFuzzer saves new inputs in the first directory.
  arguments.push_back(fuzzer_state.sample_directory);

  std::vector<char*> pointers;
  pointers.reserve(arguments.size());
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  int argument_count = static_cast<int>(pointers.size());
  char** argument_array = pointers.data();
  std::atexit(FinishRun);
  FAIL() << "libFuzzer returned " << LLVMFuzzerRunDriver(&argument_count, &argument_array, RunInput);
}

}  // namespace hexad::fuzz
