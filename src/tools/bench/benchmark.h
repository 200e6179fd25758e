#pragma once

#include "absl/status/statusor.h"
#include "tools/bench/bench_options.h"
#include "tools/bench/report.h"

namespace hexad::bench {

// Loads the tables, runs the load and verifies the tables, with progress on stderr. Blocks. During the load, SIGINT or
// SIGTERM ends it early, and the result covers what ran.
absl::StatusOr<BenchResult> RunBenchmark(const BenchOptions& options);

}  // namespace hexad::bench
