// Runs the workloads of table_workload.h on Hexad or PostgreSQL, and prints the result as JSON. See bench/README.md.
#include <CLI/CLI.hpp>
#include <random>

#include "runtime/check.h"
#include "runtime/system_environment.h"
#include "scan_measurement.h"
#include "tools/bench/benchmark.h"
#include "workload_tables.h"

namespace hexad::bench {
namespace {

using Json = nlohmann::ordered_json;

// With fewer, a slow transaction could stop every lane.
constexpr uint64_t kMinGroupsPerRunningTransaction = 8;

struct Arguments {
  std::string workload_name = "readings";
  BenchOptions options{.duration_seconds = 10, .connection_count = 256, .thread_count = 4};
  uint64_t group_count = 100'000;
  std::string read_dsn;
  bool is_snapshot_old = false;
};

absl::StatusOr<Json> RunTransactions(const DataSource& source, const TableWorkload& workload, WorkloadTables& tables,
                                     BenchOptions options) {
  HEXAD_ASSIGN_OR_RETURN(const Progress initial_progress, tables.ReadProgress());
  const bool has_writes = workload.GetRowChangeCount() > 0;
  const uint64_t min_group_count = kMinGroupsPerRunningTransaction * options.connection_count * options.pipeline_depth;
  if (has_writes && initial_progress.group_count < min_group_count) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "this many transactions at once need {} groups, not {}",
                     min_group_count, initial_progress.group_count);
  }
  if (has_writes) HEXAD_RETURN_IF_ERROR(tables.EraseProgress());

  options.thread_count = std::min(options.thread_count, options.connection_count);
  options.seed = std::random_device()();
  Progress progress = initial_progress;
  std::vector<GroupSchedule::State> states(options.thread_count);
  const auto create_schedule = [&](size_t index, double /*share*/) {
    return std::make_unique<GroupSchedule>(workload, progress, states[index], index, options.thread_count,
                                           options.seed);
  };
  HEXAD_ASSIGN_OR_RETURN(BenchResult result, RunWorkloads(options, source, create_schedule));
  result.is_verified = true;
  if (!has_writes) return DescribeResult(result);

  fmt::print(stderr, "verifying a sample of the changed groups\n");
  ViolationLog& violations = result.verdict.violations;
  for (const GroupSchedule::State& state : states) {
    if (state.unknown_count > 0) return absl::UnavailableError("a transaction has an unknown outcome; use `load`");
    for (const uint64_t number : state.refused_numbers) {
      HEXAD_RETURN_IF_ERROR(tables.RunTransaction(progress, number, violations));
    }
  }
  HEXAD_ASSIGN_OR_RETURN(result.verdict.entry_count, tables.VerifyGroups(initial_progress, progress, violations));
  HEXAD_RETURN_IF_ERROR(tables.SaveProgress(progress));
  return DescribeResult(result);
}

absl::StatusOr<Json> RunCommand(const std::string& command, const Arguments& arguments) {
  HEXAD_ASSIGN_OR_RETURN(const DataSource source, DataSource::ParseDsn(arguments.options.dsn));
  const std::unique_ptr<TableWorkload> workload = CreateTableWorkload(arguments.workload_name);
  WorkloadTables tables(source, arguments.workload_name, *workload);
  if (command == "run") return RunTransactions(source, *workload, tables, arguments.options);
  if (command == "load") {
    HEXAD_RETURN_IF_ERROR(tables.LoadTables(arguments.group_count, arguments.options.load_connection_count));
    return Json::object();
  }
  HEXAD_ASSIGN_OR_RETURN(const Progress progress, tables.ReadProgress());
  HEXAD_ASSIGN_OR_RETURN(const DataSource read_source,
                         DataSource::ParseDsn(arguments.read_dsn.empty() ? arguments.options.dsn : arguments.read_dsn));
  return MeasureScan(source, read_source, std::min(arguments.group_count, progress.group_count),
                     arguments.is_snapshot_old);
}

void AddCommands(CLI::App& program, Arguments& arguments) {
  BenchOptions& options = arguments.options;
  CLI::App& load = *program.add_subcommand("load", "Replaces the workload's tables, whose names start with bench_");
  CLI::App& run = *program.add_subcommand("run", "Runs transactions at capacity, and checks every answer");
  CLI::App& scan = *program.add_subcommand("scan", "Times a scan of the table of the workload `readings`");
  for (CLI::App* command : {&load, &run}) {
    command->add_option("workload", arguments.workload_name)->required()->check(CLI::IsMember(kTableWorkloadNames));
  }
  for (CLI::App* command : {&load, &run, &scan}) {
    command->add_option("--dsn", options.dsn, "libpq connection string")->required();
  }
  for (CLI::App* command : {&load, &scan}) {
    command->add_option("--groups", arguments.group_count, "Groups of rows")->check(CLI::Range(1, 1'000'000'000));
  }
  load.add_option("--connections", options.load_connection_count)->check(CLI::Range(1, 1024));
  run.add_option("--duration", options.duration_seconds, "Measured seconds")->check(CLI::PositiveNumber);
  run.add_option("--warmup", options.warmup_seconds, "Seconds before those")->check(CLI::NonNegativeNumber);
  run.add_option("--connections", options.connection_count)->check(CLI::Range(1, 100'000));
  run.add_option("--threads", options.thread_count)->check(CLI::Range(uint64_t{1}, kLaneCount));
  CLI::Option* depth = run.add_option("--pipeline-depth", options.pipeline_depth, "Transactions on each connection")
                           ->check(CLI::Range(1, 1024));
  run.add_flag("--interactive", options.interactive, "One round trip for each statement")->excludes(depth);
  run.add_option("--send-interval", options.send_interval_microseconds, "Microseconds for which requests are combined")
      ->check(CLI::Range(0, 100'000));
  scan.add_option("--read-dsn", arguments.read_dsn, "The server that scans, if it is a replica");
  scan.add_flag("--old-snapshot", arguments.is_snapshot_old, "Change every leaf between the snapshot and the scan");
}

int RunProgram(int argument_count, char** argument_values) {
  CLI::App program("Workloads with random keys, secondary indexes and range reads, for Hexad and PostgreSQL");
  program.require_subcommand(1);
  program.option_defaults()->always_capture_default();
  Arguments arguments;
  arguments.options.stall_timeout_seconds = 60;
  AddCommands(program, arguments);
  CLI11_PARSE(program, argument_count, argument_values);

  const absl::StatusOr<Json> result = RunCommand(program.get_subcommands().front()->get_name(), arguments);
  if (!result.ok()) {
    fmt::print(stderr, "error: {}\n", GetMessage(result.status()));
    return 1;
  }
  fmt::print("{}\n", result->dump());
  if (result->value("violations", 0) == 0) return 0;
  fmt::print(stderr, "error: wrong answers, such as {}\n", result->at("violation_examples").dump());
  return 1;
}

}  // namespace
}  // namespace hexad::bench

// NOLINTNEXTLINE(bugprone-exception-escape): an exception other than a parse error is a bug.
int main(int argument_count, char** argument_values) {
  hexad::EndProcess(hexad::bench::RunProgram(argument_count, argument_values));
}
