#include "tools/bench/benchmark.h"

#include <algorithm>
#include <csignal>
#include <ctime>
#include <iostream>
#include <list>
#include <thread>

#include "runtime/check.h"
#include "tools/bench/ledger_tables.h"
#include "tools/bench/load_worker.h"

namespace hexad::bench {
namespace {

// Enough to keep starting a probe every 100 ms while earlier ones wait for a connect_timeout of 3 s.
constexpr size_t kWriteConnectorThreadCount = 32;
constexpr size_t kReadConnectorThreadCount = 4;
constexpr size_t kBatchConnectionCount = 4;
// Bounds libpq's buffers during a batch transaction, and exceeds the size of any other.
constexpr uint32_t kMaxStatementsPerSync = 1000;
constexpr Duration kStatusPollPeriod = 20ms;

std::atomic<bool> is_interrupted;

// While it exists, the first SIGINT or SIGTERM only sets is_interrupted.
class InterruptHandler {
 public:
  InterruptHandler() {
    is_interrupted = false;
    SetHandler([](int) {
      is_interrupted = true;
      SetHandler(SIG_DFL);
    });
  }
  ~InterruptHandler() { SetHandler(SIG_DFL); }

 private:
  static void SetHandler(void (*handler)(int)) {
    std::signal(SIGINT, handler);
    std::signal(SIGTERM, handler);
  }
};

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// No generator may write before all have read their baselines.
absl::Status WaitForOtherGenerators() {
  fmt::print(stderr, "ready; send a line to stdin once every generator is ready\n");
  std::string line;
  return std::getline(std::cin, line) ? absl::OkStatus() : absl::CancelledError("stdin ended before the start");
}

// The workers of one kind of load.
struct LoadGroup {
  // Returns what happened since the previous call.
  Statistics CollectStatistics(bool is_measured) {
    Statistics statistics;
    for (LoadWorker& worker : workers) {
      worker.CollectStatistics(statistics);
    }
    result.total.MergeStatistics(statistics);
    if (is_measured) {
      result.measured.MergeStatistics(statistics);
    }
    return statistics;
  }

  PauseDetector pause_detector;
  std::list<LoadWorker> workers;
  LoadResult result;
};

class LoadRun {
 public:
  LoadRun(const BenchOptions& options, const DataSource& source, WorkloadFactory create_workload) : options_(options) {
    Connector& connector = connectors_.emplace_back(source, kWriteConnectorThreadCount);
    for (size_t index = 0; index < options.thread_count; ++index) {
      const size_t connection_count = (options.connection_count + index) / options.thread_count;
      const double share = static_cast<double>(connection_count) / options.connection_count;
      AddWorker(online_, connector, create_workload(index, share),
                {.connection_count = connection_count,
                 .pipeline_depth = options.pipeline_depth,
                 .statements_per_sync = options.interactive ? 1 : kMaxStatementsPerSync,
                 .rows_per_second = options.row_changes_per_second * share,
                 .send_interval = std::chrono::microseconds(options.send_interval_microseconds)});
    }
  }

  void AddBatches(std::unique_ptr<Workload> workload) {
    AddWorker(batches_, connectors_.front(), std::move(workload),
              {.connection_count = kBatchConnectionCount,
               .statements_per_sync = kMaxStatementsPerSync,
               .rows_per_second = options_.batches_per_second * options_.batch_row_count,
               .has_fixed_intervals = true});
  }

  void AddReads(const Ledger& ledger, const DataSource& read_source) {
    AddWorker(reads_, connectors_.emplace_back(read_source, kReadConnectorThreadCount),
              std::make_unique<ReadWorkload>(ledger, random_()),
              {.connection_count = options_.read_connection_count, .rows_per_second = options_.reads_per_second});
  }

  ~LoadRun() { std::ranges::for_each(connectors_, &Connector::StopConnecting); }

  absl::Status RunLoad(BenchResult& result) {
    HEXAD_RETURN_IF_ERROR(WaitForConnections());
    if (options_.generator_count > 1) HEXAD_RETURN_IF_ERROR(WaitForOtherGenerators());
    const InterruptHandler interrupt_handler;
    const TimePoint start_time = clock_.GetTime();
    TimePoint interval_start = start_time;
    for (LoadGroup* group : groups_) {
      group->pause_detector.RecordProgress(start_time);
    }
    for (LoadWorker* worker : workers_) {
      worker->StartLoad(start_time);
    }

    double initial_cpu_seconds = GetCpuSeconds();
    // The seconds up to 0 are the warm-up. After an interrupt, one measured second still runs.
    for (int second = 1 - options_.warmup_seconds; second <= options_.duration_seconds; ++second) {
      std::this_thread::sleep_for(start_time + (second + options_.warmup_seconds) * 1s - clock_.GetTime());
      HEXAD_RETURN_IF_ERROR(GetStatus().permanent_error);
      const TimePoint now = clock_.GetTime();
      const double elapsed_seconds = (now - std::exchange(interval_start, now)) / 1.0s;
      const bool is_measured = second > 0;
      const auto interval = DescribeInterval(second, elapsed_seconds, online_.CollectStatistics(is_measured));
      batches_.CollectStatistics(is_measured);
      reads_.CollectStatistics(is_measured);
      fmt::print(stderr, "{}\n", FormatProgress(interval));
      if (!is_measured) {
        initial_cpu_seconds = GetCpuSeconds();
        continue;
      }
      result.measured_seconds += elapsed_seconds;
      result.series.push_back(interval);
      if (is_interrupted) {
        break;
      }
    }
    result.generator_cpu_seconds = GetCpuSeconds() - initial_cpu_seconds;
    FinishLoad(result);
    return GetStatus().permanent_error;
  }

 private:
  void AddWorker(LoadGroup& group, Connector& connector, std::unique_ptr<Workload> workload,
                 LoadWorkerOptions worker_options) {
    worker_options.stall_timeout = std::chrono::seconds(options_.stall_timeout_seconds);
    worker_options.seed = random_();
    connection_count_ += worker_options.connection_count;
    workers_.push_back(
        &group.workers.emplace_back(worker_options, std::move(workload), connector, group.pause_detector));
  }

  WorkerStatus GetStatus() {
    WorkerStatus total{};
    for (LoadWorker* worker : workers_) {
      const WorkerStatus status = worker->GetStatus();
      total.ready_connection_count += status.ready_connection_count;
      total.running_operation_count += status.running_operation_count;
      total.permanent_error.Update(status.permanent_error);
    }
    return total;
  }

  absl::Status WaitForConnections() {
    size_t ready_count = 0;
    for (TimePoint progress_time = clock_.GetTime(); ready_count < connection_count_;) {
      std::this_thread::sleep_for(kStatusPollPeriod);
      const WorkerStatus status = GetStatus();
      HEXAD_RETURN_IF_ERROR(status.permanent_error);
      if (status.ready_connection_count > ready_count) {
        ready_count = status.ready_connection_count;
        progress_time = clock_.GetTime();
      } else if (clock_.GetTime() - progress_time > 2 * options_.stall_timeout_seconds * 1s) {
        absl::Status error;
        for (Connector& connector : connectors_) {
          error.Update(connector.GetLastError());
        }
        return MakeError(absl::StatusCode::kUnavailable, "opened only {} of {} connections (see --connections): {}",
                         ready_count, connection_count_, error.ok() ? "timed out" : GetMessage(error));
      }
    }
    return absl::OkStatus();
  }

  void FinishLoad(BenchResult& result) {
    // A pause that has not ended counts too.
    for (LoadGroup* group : groups_) {
      group->result.measured.RecordPause(group->pause_detector.RecordProgress(clock_.GetTime()));
    }
    std::ranges::for_each(workers_, &LoadWorker::StopLoad);
    std::ranges::for_each(connectors_, &Connector::StopConnecting);
    const TimePoint deadline = clock_.GetTime() + options_.recovery_timeout_seconds * 1s;
    while (GetStatus().running_operation_count > 0 && clock_.GetTime() < deadline) {
      std::this_thread::sleep_for(kStatusPollPeriod);
    }
    for (LoadWorker* worker : workers_) {
      result.verdict.violations.MergeLog(worker->CloseConnections());
    }
    // What finished after the end adds its latency, which would otherwise hide the slowest, but no throughput.
    for (LoadGroup* group : groups_) {
      group->result.measured.latencies.MergeHistogram(group->CollectStatistics(false).latencies);
    }
    result.online = online_.result;
    if (!batches_.workers.empty()) {
      result.batches = batches_.result;
    }
    if (!reads_.workers.empty()) {
      result.reads = reads_.result;
    }
  }

  const BenchOptions& options_;
  const SystemClock clock_;
  SplitMix random_{~options_.seed};
  std::list<Connector> connectors_;
  LoadGroup online_;
  LoadGroup batches_;
  LoadGroup reads_;
  const std::array<LoadGroup*, 3> groups_ = {&online_, &batches_, &reads_};
  std::vector<LoadWorker*> workers_;
  size_t connection_count_ = 0;
};

absl::Status RunLedger(const BenchOptions& options, const Ledger& ledger, const DataSource& source,
                       std::span<const DataSource> read_sources, std::span<StreamRecord> records, BenchResult& result) {
  const auto create_workload = [&](size_t index, uint64_t max_entry_count) {
    return std::make_unique<WriteWorkload>(
        ledger, index, options.live_entry_count > 0 ? max_entry_count : kUnlimitedEntryCount, records[index]);
  };
  LoadRun run(options, source, [&](size_t index, double share) {
    return create_workload(index, static_cast<uint64_t>(options.live_entry_count * share));
  });
  if (options.batch_row_count > 0) run.AddBatches(create_workload(options.thread_count, options.batch_row_count));
  for (const DataSource& read_source : read_sources) run.AddReads(ledger, read_source);
  return run.RunLoad(result);
}

}  // namespace

absl::StatusOr<BenchResult> RunWorkloads(const BenchOptions& options, const DataSource& source,
                                         WorkloadFactory create_workload) {
  BenchResult result{.seed = options.seed};
  HEXAD_RETURN_IF_ERROR(LoadRun(options, source, create_workload).RunLoad(result));
  return result;
}

absl::StatusOr<BenchResult> RunBenchmark(const BenchOptions& options) {
  HEXAD_ASSIGN_OR_RETURN(const DataSource source, DataSource::ParseDsn(options.dsn));
  std::vector<DataSource> read_sources;
  for (const std::string& dsn : options.read_dsns) {
    HEXAD_ASSIGN_OR_RETURN(read_sources.emplace_back(), DataSource::ParseDsn(dsn));
  }

  HEXAD_ASSIGN_OR_RETURN(const LedgerBaseline baseline, PrepareTables(source, options));
  for (const DataSource& read_source : read_sources) {
    HEXAD_RETURN_IF_ERROR(WaitForAccounts(read_source, options));
  }

  const Ledger ledger(options,
                      options.first_transfer_id != 0 ? options.first_transfer_id : baseline.max_transfer_id + 1);
  std::vector<StreamRecord> records(ledger.GetStreamCount());
  BenchResult result{.seed = options.seed};
  HEXAD_RETURN_IF_ERROR(RunLedger(options, ledger, source, read_sources, records, result));
  if (options.skip_verification) {
    return result;
  }

  fmt::print(stderr, "verifying {}\n",
             baseline.is_scanned ? "every entry and balance" : "every entry of the run, and a sample of the balances");
  HEXAD_ASSIGN_OR_RETURN(Verdict verdict, VerifyTables(source, options, ledger, baseline, records));
  verdict.violations.MergeLog(result.verdict.violations);
  result.verdict = std::move(verdict);
  result.is_verified = true;
  return result;
}

}  // namespace hexad::bench
