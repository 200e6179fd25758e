#include "tools/bench/ledger_loader.h"

#include <fmt/compile.h>

#include <algorithm>
#include <iterator>
#include <mutex>

#include "absl/numeric/int128.h"
#include "runtime/check.h"
#include "runtime/system/system_clock.h"
#include "tools/bench/ledger.h"
#include "tools/bench/parallel_tasks.h"

namespace hexad::bench {
namespace {

// The rows of one transaction: about 400 kB to 7 MB of text. The count halves whenever a server with a small cache
// refuses it.
constexpr int64_t kMinRowsPerCopy = 5'000;
constexpr int64_t kMaxRowsPerCopy = 50'000;
constexpr int64_t kCopiesPerTable = 200;
constexpr std::string_view kProgramLimitSuffix = "(54000)";
constexpr int64_t kMinRowsPerConnection = 100'000;
constexpr Duration kProgressPeriod = 2s;

// Appends row number `index` in COPY's text format. Every key of a table must ascend with `index`.
using RowFormatter = std::function<void(int64_t index, std::string& rows)>;

// Thread-safe.
class ProgressPrinter {
 public:
  ProgressPrinter(std::string_view table, int64_t total_count) : table_(table), total_count_(total_count) {}

  void AddRows(int64_t row_count) {
    const std::scoped_lock lock(mutex_);
    loaded_count_ += row_count;
    const TimePoint now = clock_.GetTime();
    if (now < next_print_time_ && loaded_count_ < total_count_) return;
    next_print_time_ = now + kProgressPeriod;
    fmt::print(stderr, "{}: loaded {} of {} rows, {:.0f} rows/s\n", table_, loaded_count_, total_count_,
               loaded_count_ / ((now - start_time_) / 1.0s));
  }

 private:
  const std::string_view table_;
  const int64_t total_count_;
  const SystemClock clock_;
  const TimePoint start_time_ = clock_.GetTime();
  std::mutex mutex_;
  TimePoint next_print_time_ = start_time_ + kProgressPeriod;
  int64_t loaded_count_ = 0;
};

// Each connection fills a range of its own in key order, so no page is written twice or read back.
absl::Status LoadTable(const DataSource& source, const BenchOptions& options, const std::string& table,
                       int64_t row_count, const RowFormatter& format_row) {
  const int64_t connection_count =
      std::clamp<int64_t>(row_count / kMinRowsPerConnection, 1, options.load_connection_count);
  ProgressPrinter progress(table, row_count);
  return RunOnThreads(connection_count, [&](int64_t thread_index, const std::atomic<bool>& has_failed) {
    HEXAD_ASSIGN_OR_RETURN(const PostgresConnection connection, source.OpenConnection());
    int64_t rows_per_copy = std::clamp(row_count / kCopiesPerTable, kMinRowsPerCopy, kMaxRowsPerCopy);
    const int64_t range_end = row_count * (thread_index + 1) / connection_count;
    std::string rows;
    for (int64_t begin = row_count * thread_index / connection_count; begin < range_end && !has_failed;) {
      const int64_t end = std::min(begin + rows_per_copy, range_end);
      rows.clear();
      for (int64_t index = begin; index < end; ++index) format_row(index, rows);
      const absl::Status status = CopyRowsIn(*connection, table, rows);
      if (rows_per_copy > 1 && GetMessage(status).ends_with(kProgramLimitSuffix)) {
        rows_per_copy /= 2;
        continue;
      }
      HEXAD_RETURN_IF_ERROR(status);
      progress.AddRows(end - std::exchange(begin, end));
    }
    return absl::OkStatus();
  });
}

void FormatAccount(const BenchOptions& options, int64_t id, std::string& rows) {
  SplitMix random(SplitMix(~options.seed + id)());
  fmt::format_to(std::back_inserter(rows), FMT_COMPILE("{}\t0\t{:016x}{:016x}{:016x}{:016x}\n"), id, random(), random(),
                 random(), random());
}

// The entries are spread evenly over the accounts. Each has a random idempotency key within an interval of its own, so
// the keys cover the range that a run draws from, and yet arrive in index order.
void FormatEntry(const BenchOptions& options, const Ledger& ledger, int64_t index, std::string& rows) {
  const Transfer transfer{.id = index + 1, .entry_count = 1};
  const Entry entry = ledger.GenerateEntry(transfer, 0);
  const auto account_id =
      static_cast<int64_t>(absl::int128(index) * options.account_count / options.initial_entry_count);
  const int64_t interval_size = Ledger::kReferenceLimit / options.initial_entry_count;
  fmt::format_to(std::back_inserter(rows), FMT_COMPILE("{}\t{}\t0\t0\t{}\t{}\t{}\n"), account_id, transfer.id,
                 index * interval_size + entry.reference_high % interval_size, entry.reference_low,
                 std::string_view(entry.memo.data(), entry.memo.size()));
}

absl::Status CreateTables(PGconn& connection, const BenchOptions& options) {
  // In this order an interrupted load leaves tables that CheckTableOwnership accepts.
  std::vector<std::string> queries = {
      "DROP TABLE IF EXISTS accounts CASCADE",
      "DROP TABLE IF EXISTS entries",
      "CREATE TABLE entries (account_id bigint NOT NULL, transfer_id bigint NOT NULL, leg int NOT NULL, "
      "amount bigint NOT NULL, reference_high bigint NOT NULL, reference_low bigint NOT NULL, memo text NOT NULL, "
      "PRIMARY KEY (account_id, transfer_id, leg))",
      "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, holder text NOT NULL)",
  };
  if (options.idempotency_index) {
    queries.emplace_back("CREATE UNIQUE INDEX entries_reference ON entries (reference_high, reference_low)");
  }
  for (const std::string& query : queries) {
    HEXAD_RETURN_IF_ERROR(ExecuteQuery(connection, query).status());
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status LoadTables(const DataSource& source, PGconn& connection, const BenchOptions& options) {
  fmt::print(stderr, "loading {} accounts\n", options.account_count);
  HEXAD_RETURN_IF_ERROR(CreateTables(connection, options));
  if (options.initial_entry_count > 0) {
    const Ledger ledger(
        {.seed = options.seed, .distribution = Distribution::kUniform, .fixed_memo = options.fixed_memo}, 1);
    HEXAD_RETURN_IF_ERROR(LoadTable(source, options, "entries", options.initial_entry_count,
                                    std::bind_front(FormatEntry, std::cref(options), std::cref(ledger))));
    HEXAD_RETURN_IF_ERROR(ExecuteQuery(connection, "VACUUM ANALYZE entries").status());
  }
  const int64_t last_id = options.account_count - 1;
  HEXAD_RETURN_IF_ERROR(
      LoadTable(source, options, "accounts", last_id, std::bind_front(FormatAccount, std::cref(options))));
  std::string last_row;
  FormatAccount(options, last_id, last_row);
  HEXAD_RETURN_IF_ERROR(CopyRowsIn(connection, "accounts", last_row));
  if (options.foreign_key) {
    HEXAD_RETURN_IF_ERROR(
        ExecuteQuery(connection, "ALTER TABLE entries ADD FOREIGN KEY (account_id) REFERENCES accounts NOT VALID")
            .status());
  }
  return ExecuteQuery(connection, "VACUUM ANALYZE accounts").status();
}

}  // namespace hexad::bench
