#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "tools/bench/ledger_verifier.h"
#include "tools/bench/statistics.h"

namespace hexad::bench {

// Online transactions, batch transactions or point reads.
struct LoadResult {
  Statistics measured;  // After the warm-up.
  Statistics total;
};

struct BenchResult {
  uint64_t seed = 0;
  double measured_seconds = 0;
  double generator_cpu_seconds = 0;  // During the measured time.
  LoadResult online;
  std::optional<LoadResult> batches;
  std::optional<LoadResult> reads;
  nlohmann::ordered_json series = nlohmann::ordered_json::array();

  bool is_verified = false;
  Verdict verdict;
};

// One second of the online load.
nlohmann::ordered_json DescribeInterval(int second, double elapsed_seconds, const Statistics& statistics);
std::string FormatProgress(const nlohmann::ordered_json& interval);

nlohmann::ordered_json DescribeResult(const BenchResult& result);
// Takes the output of DescribeResult.
std::string FormatSummary(const nlohmann::ordered_json& result);

}  // namespace hexad::bench
