#pragma once

#include <memory>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "tools/bench/bench_options.h"
#include "tools/bench/postgres_connection.h"
#include "tools/bench/report.h"
#include "tools/bench/workloads.h"

namespace hexad::bench {

// Loads the tables, runs the load and verifies the tables, with progress on stderr. Blocks. During the load, SIGINT or
// SIGTERM ends it early, and the result covers what ran.
absl::StatusOr<BenchResult> RunBenchmark(const BenchOptions& options);

// Takes a load thread's index, and its share of the connections.
using WorkloadFactory = absl::FunctionRef<std::unique_ptr<Workload>(size_t, double)>;

// Runs only the load, with other transactions than the ledger's. Otherwise as above.
absl::StatusOr<BenchResult> RunWorkloads(const BenchOptions& options, const DataSource& source,
                                         WorkloadFactory create_workload);

}  // namespace hexad::bench
