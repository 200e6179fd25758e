#include "fuzz/fuzzer.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "absl/strings/escaping.h"
#include "simulation/random.h"

namespace hexad::fuzz {
namespace {

constexpr size_t kMaxCorpusSize = 256;
constexpr size_t kMaxInputBytes = 4096;

uint64_t ReadEnvironmentInteger(const char* name) {
  const char* text = std::getenv(name);
  return text == nullptr ? 1 : std::stoull(text);
}

void Mutate(std::string& input, const std::vector<std::string>& corpus, simulation::Random& random) {
  const size_t offset = random.DrawIndex(input.size() + 1);
  const size_t size = 1 + random.DrawIndex(random.DrawBoolean(0.8) ? 4 : 64);
  const char byte = random.DrawBoolean() ? static_cast<char>(random.DrawBits())
                                         : random.DrawChoice({'\0', '\1', '\x7f', '\x80', '\xff', '0', '9', '-', '\\'});
  const std::string& donor = random.DrawElement(corpus);
  switch (random.DrawIndex(8)) {
    case 0:
      input.erase(offset, size);
      break;
    case 1:
      input.insert(offset, size, byte);
      break;
    case 2:
      input.insert(offset, donor, random.DrawIndex(donor.size() + 1), size);
      break;
    case 3:
      input.resize(offset);
      break;
    case 4:
      input.replace(offset, size, size, byte);
      break;
    case 5:
      if (offset < input.size()) input[offset] = static_cast<char>(input[offset] + random.DrawInteger(-4, 4));
      break;
    default:
      input.replace(offset, 1, 1, byte);
  }
}

bool CallTarget(const Target& target, const std::string& input) {
  const std::vector<char> block(input.begin(), input.end());
  const bool is_accepted = target({block.data(), block.size()});
  EXPECT_FALSE(testing::Test::HasFailure()) << "seed " << GetSeed() << ", input \"" << absl::CHexEscape(input) << '"';
  return is_accepted;
}

}  // namespace

uint64_t GetSeed() { return ReadEnvironmentInteger("HEXAD_FUZZ_SEED"); }

void RunFuzzer(std::vector<std::string> samples, size_t iteration_count, const Target& target) {
  for (const std::string& sample : samples) ASSERT_TRUE(CallTarget(target, sample)) << absl::CHexEscape(sample);
  const size_t sample_count = samples.size();
  std::vector<std::string> corpus = std::move(samples);
  simulation::Random random(GetSeed());
  iteration_count *= ReadEnvironmentInteger("HEXAD_FUZZ_SCALE");
  size_t accepted_count = 0;
  for (size_t iteration = 0; iteration < iteration_count; ++iteration) {
    std::string input = corpus[random.DrawIndex(random.DrawBoolean() ? sample_count : corpus.size())];
    do {
      Mutate(input, corpus, random);
    } while (random.DrawBoolean(0.4));
    const bool is_accepted = CallTarget(target, input);
    if (testing::Test::HasFailure()) return;
    if (!is_accepted) continue;
    ++accepted_count;
    if (input.size() > kMaxInputBytes) continue;
    if (corpus.size() < kMaxCorpusSize) {
      corpus.push_back(std::move(input));
    } else {
      corpus[sample_count + random.DrawIndex(kMaxCorpusSize - sample_count)] = std::move(input);
    }
  }
  EXPECT_GT(accepted_count, 0);
  EXPECT_LT(accepted_count, iteration_count);
}

}  // namespace hexad::fuzz
