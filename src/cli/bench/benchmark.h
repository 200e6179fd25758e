#pragma once

#include "absl/status/statusor.h"
#include "cli/bench/bench_options.h"
#include "cli/bench/report.h"

namespace hexad::cli {

// Loads the tables, runs the load and verifies the tables, with progress on stderr. Blocks. During the load, SIGINT or
// SIGTERM ends it early, and the result covers what ran.
absl::StatusOr<BenchResult> RunBenchmark(const BenchOptions& options);

}  // namespace hexad::cli
