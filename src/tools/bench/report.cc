#include "tools/bench/report.h"

#include <cmath>

namespace hexad::bench {
namespace {

using Json = nlohmann::ordered_json;

double RoundToThousandths(double value) { return std::round(value * 1000) / 1000; }

double ConvertToMilliseconds(Duration duration) { return RoundToThousandths(duration / 1.0ms); }

// Rates and latencies come from `measured`, and the counts of outcomes from `total`.
Json DescribeLoad(const Statistics& measured, const Statistics& total, double seconds,
                  const char* row_rate_name = "row_changes_per_s") {
  return {
      {row_rate_name, std::llround(measured.row_count / seconds)},
      {"transactions_per_s", RoundToThousandths(measured.acknowledged_count / seconds)},
      {"p50_ms", ConvertToMilliseconds(measured.latencies.GetQuantile(0.5))},
      {"p99_ms", ConvertToMilliseconds(measured.latencies.GetQuantile(0.99))},
      {"p999_ms", ConvertToMilliseconds(measured.latencies.GetQuantile(0.999))},
      {"max_ms", ConvertToMilliseconds(measured.latencies.GetQuantile(1))},
      {"longest_pause_ms", ConvertToMilliseconds(measured.longest_pause)},
      {"blocked_ms", ConvertToMilliseconds(measured.blocked_time)},
      {"acknowledged", total.acknowledged_count},
      {"refused", total.refused_count},
      {"unknown", total.unknown_count},
      {"unsent", total.unsent_count},
      {"lost_connections", total.lost_connection_count},
      {"errors", total.error_counts},
  };
}

std::string FormatFields(const Json& object, std::initializer_list<const char*> names) {
  std::string text;
  for (const char* name : names) {
    if (object.contains(name)) {
      text += fmt::format("{}{}={}", text.empty() ? "" : " ", name, object[name].dump());
    }
  }
  return text;
}

}  // namespace

Json DescribeInterval(int second, double elapsed_seconds, const Statistics& statistics) {
  Json interval = {{"second", second}};
  interval.update(DescribeLoad(statistics, statistics, elapsed_seconds));
  return interval;
}

std::string FormatProgress(const Json& interval) {
  const int second = interval["second"];
  const Json& errors = interval["errors"];
  return fmt::format("{:>7} {:>9} row changes/s  p99 {:>8.2f} ms  refused {}  unknown {}  lost connections {}{}",
                     second > 0 ? fmt::format("{} s", second) : "warm-up", interval["row_changes_per_s"].get<int64_t>(),
                     interval["p99_ms"].get<double>(), interval["refused"].dump(), interval["unknown"].dump(),
                     interval["lost_connections"].dump(), errors.empty() ? "" : "  " + errors.dump());
}

Json DescribeResult(const BenchResult& result) {
  const double seconds = result.measured_seconds;
  Json output = DescribeLoad(result.online.measured, result.online.total, seconds);
  output["row_changes"] = result.online.total.row_count;
  if (result.batches.has_value()) {
    output["batches"] = DescribeLoad(result.batches->measured, result.batches->total, seconds);
  }
  if (result.reads.has_value()) {
    output["reads"] = DescribeLoad(result.reads->measured, result.reads->total, seconds, "reads_per_s");
  }
  output["duration_s"] = RoundToThousandths(seconds);
  output["generator_cpu_cores"] = RoundToThousandths(result.generator_cpu_seconds / seconds);
  output["seed"] = result.seed;
  output["verified"] = result.is_verified && result.verdict.violations.count == 0;
  output["verified_entries"] = result.verdict.entry_count;
  output["unknown_committed"] = result.verdict.committed_unknown_count;
  output["violations"] = result.verdict.violations.count;
  output["violation_examples"] = result.verdict.violations.messages;
  output["series"] = result.series;
  return output;
}

std::string FormatSummary(const Json& result) {
  const auto format_load = [](const Json& load, std::string_view prefix) {
    return fmt::format("{0}{1}\n{0}{2}\n", prefix,
                       FormatFields(load, {"row_changes_per_s", "reads_per_s", "transactions_per_s", "p50_ms", "p99_ms",
                                           "p999_ms", "max_ms", "longest_pause_ms"}),
                       FormatFields(load, {"acknowledged", "refused", "unknown", "unsent", "lost_connections"}));
  };
  std::string text = format_load(result, "");
  for (const std::string name : {"batches", "reads"}) {
    if (result.contains(name)) {
      text += format_load(result[name], name + ": ");
    }
  }
  return text + FormatFields(result, {"verified", "verified_entries", "violations", "generator_cpu_cores", "seed"});
}

}  // namespace hexad::bench
