#include "cli/bench_command.h"

#include <algorithm>
#include <memory>
#include <random>
#include <thread>

#include "cli/heap_options.h"
#include "runtime/check.h"
#include "runtime/heap_arena.h"
#include "runtime/system_environment.h"
#include "tools/bench/benchmark.h"

namespace hexad::cli {
namespace {

using namespace bench;

constexpr int kMaxSeconds = 7 * 24 * 3600;
// With a packet for each transaction, one thread drives about 130,000 row changes/s, and its own queue then counts in
// the latency. Surplus threads cost CPU time in wake-ups.
constexpr unsigned kMaxDefaultThreadCount = 9;

void AddLoadOptions(CLI::App& command, BenchOptions& options) {
  command.add_option("--dsn", options.dsn, "libpq connection string. The tables of an earlier run are replaced")
      ->required();
  command.add_option("--rate", options.row_changes_per_second, "Offered row changes/s. Without it, runs at capacity")
      ->check(CLI::Range(1.0, 1e8))
      ->default_str("");
  command.add_option("--duration", options.duration_seconds, "Measured seconds")->check(CLI::Range(1, kMaxSeconds));
  command.add_option("--warmup", options.warmup_seconds, "Seconds of load before the measurement")
      ->check(CLI::Range(0, kMaxSeconds));
  command.add_flag("--json", options.print_json, "Print the result as JSON, with a per-second series");
  command.add_flag("--skip-verify", options.skip_verification, "Do not compare the tables with the record of the run");
  command
      .add_option_function<std::string>(
          "--verify",
          [&options](const std::string& name) {
            if (name != "auto") options.verify_mode = name == "scan" ? VerifyMode::kScan : VerifyMode::kLookup;
          },
          "scan: read both tables before and after the run. lookup: read the run's entries by key, and the balances of "
          "up to 262,144 accounts. auto: scan up to about 10,000,000 rows")
      ->check(CLI::IsMember({"auto", "scan", "lookup"}))
      ->default_str("auto");
}

void AddClientOptions(CLI::App& command, BenchOptions& options) {
  command.add_option("--connections", options.connection_count, "Connections for online transactions")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--threads", options.thread_count, "Threads for online transactions")->check(CLI::Range(1, 1024));
  CLI::Option* depth =
      command.add_option("--pipeline-depth", options.pipeline_depth, "Transactions in flight on each connection")
          ->check(CLI::Range(1, 1024));
  command.add_flag("--interactive", options.interactive, "One round trip per statement")->excludes(depth);
  command
      .add_option("--send-interval", options.send_interval_microseconds,
                  "Microseconds for which a connection's transactions are combined into one packet. The delay counts "
                  "in their latency")
      ->check(CLI::Range(0, 100'000));
  command
      .add_option("--stall-timeout", options.stall_timeout_seconds,
                  "Reconnect after a server is silent this many seconds")
      ->check(CLI::Range(1, kMaxSeconds));
  command
      .add_option("--recovery-timeout", options.recovery_timeout_seconds,
                  "Seconds to keep retrying the load of the tables and their verification")
      ->check(CLI::Range(0, kMaxSeconds));
}

void AddWorkloadOptions(CLI::App& command, BenchOptions& options) {
  command.add_option("--accounts", options.account_count, "Number of accounts")
      ->check(CLI::Range(Ledger::kBandCount, int64_t{1'000'000'000}));
  CLI::Option* skip_load = command.add_flag("--skip-load", options.skip_load, "Keep the tables of an earlier run");
  command
      .add_option_function<std::string>(
          "--distribution",
          [&options](const std::string& name) {
            options.distribution = name == "zipf" ? Distribution::kZipf : Distribution::kUniform;
          },
          "Popularity of accounts")
      ->check(CLI::IsMember({"zipf", "uniform"}))
      ->default_str("zipf");
  command.add_option("--seed", options.seed, "Determines every row")->default_str("random");
  command.add_flag("--fixed-memo", options.fixed_memo, "Use the constant memo of ledger.py instead of random ones");
  command.add_flag("--hot-account", options.hot_account, "Every transfer has 4 to 20 rows and first updates account 0");
  command.add_flag("--idempotency-index", options.idempotency_index,
                   "Create a unique index on each entry's random key. With --skip-load, require it");
  command.add_flag("--foreign-key", options.foreign_key, "Create a foreign key from each entry to its account")
      ->excludes(skip_load);
  command.add_option("--initial-entries", options.initial_entry_count, "Entries to load before the run")
      ->check(CLI::Range(int64_t{0}, int64_t{1} << 40))
      ->excludes(skip_load);
  command.add_option("--load-connections", options.load_connection_count, "Connections that load the tables")
      ->check(CLI::Range(1, 1024));
  command
      .add_option("--live-entries", options.live_entry_count,
                  "Delete this run's oldest entries beyond this count. Deletes are row changes; 0 deletes nothing")
      ->check(CLI::Range(int64_t{0}, int64_t{1} << 50));

  CLI::Option* batch_rows =
      command
          .add_option("--batch-rows", options.batch_row_count, "Also run transactions that insert this many entries")
          ->check(CLI::Range(0, 100'000'000));
  command.add_option("--batch-rate", options.batches_per_second, "Batch transactions/s")
      ->check(CLI::Range(1e-4, 1e6))
      ->needs(batch_rows);

  CLI::Option* read_dsn =
      command.add_option("--read-dsn", options.read_dsns, "Also run point reads here. May be repeated")
          ->default_str("");
  command.add_option("--read-rate", options.reads_per_second, "Reads/s on each --read-dsn")
      ->check(CLI::Range(1.0, 1e8))
      ->needs(read_dsn);
  command.add_option("--read-connections", options.read_connection_count, "Connections to each --read-dsn")
      ->check(CLI::Range(1, 100'000))
      ->needs(read_dsn);
}

void AddGeneratorOptions(CLI::App& command, BenchOptions& options) {
  CLI::Option* first_id =
      command
          .add_option("--first-transfer-id", options.first_transfer_id,
                      "The same for all generators, and above every existing one: the Unix time in microseconds")
          ->check(CLI::Range(int64_t{1}, int64_t{1} << 60))
          ->default_str("");
  CLI::Option* count =
      command
          .add_option("--generator-count", options.generator_count,
                      "Processes that share the tables in this run. Each waits for a line on stdin before it starts")
          ->check(CLI::Range(1, 64))
          ->needs(first_id, "--skip-load")
          ->excludes("--live-entries");
  command.add_option("--generator-index", options.generator_index, "Which of them this is, from 0")->needs(count);
}

void RunBenchCommand(BenchOptions options) {
  if (options.generator_index >= options.generator_count) {
    throw CLI::ValidationError("--generator-index", "must be below --generator-count");
  }
  UseHeapArena();
  AdaptHeapToConnectionCount(options.connection_count);
  ConfigureProcess();
  options.thread_count = std::min(options.thread_count, options.connection_count);
  const absl::StatusOr<BenchResult> result = RunBenchmark(options);
  if (!result.ok()) {
    fmt::print(stderr, "hexad bench: {}\n", GetMessage(result.status()));
    throw CLI::RuntimeError(EXIT_FAILURE);
  }
  const nlohmann::ordered_json description = DescribeResult(*result);
  fmt::print("{}\n", options.print_json ? description.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)
                                        : FormatSummary(description));
  for (const std::string& message : result->verdict.violations.messages) {
    fmt::print(stderr, "hexad bench: violation: {}\n", message);
  }
  const bool has_committed = result->online.total.acknowledged_count > 0;
  if (!has_committed) {
    fmt::print(stderr, "hexad bench: no transaction was acknowledged\n");
  }
  if (result->verdict.violations.count > 0 || !has_committed) {
    throw CLI::RuntimeError(EXIT_FAILURE);
  }
}

}  // namespace

void AddBenchCommand(CLI::App& app) {
  const auto options = std::make_shared<BenchOptions>();
  options->thread_count = std::clamp(std::thread::hardware_concurrency() / 2, 1U, kMaxDefaultThreadCount);
  options->seed = std::random_device()();

  CLI::App& command = *app.add_subcommand("bench", "Run the ledger workload on Hexad or PostgreSQL, and verify it");
  command.option_defaults()->always_capture_default();
  AddLoadOptions(command, *options);
  AddClientOptions(command, *options);
  AddWorkloadOptions(command, *options);
  AddGeneratorOptions(command, *options);
  command.callback([options] { RunBenchCommand(*options); });
}

}  // namespace hexad::cli
