#include "tools/bench/ledger_tables.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <thread>

#include "runtime/check.h"
#include "tools/bench/table_ownership.h"

namespace hexad::bench {
namespace {

// About 400 kB a transaction, which fits the transaction size limit of a server with a small cache.
constexpr int64_t kAccountsPerCopy = 5'000;
constexpr Duration kRetryDelay = 200ms;

absl::Status RunWithRetries(const DataSource& source, const BenchOptions& options,
                            const std::function<absl::Status(PGconn&)>& attempt) {
  std::optional<std::chrono::steady_clock::time_point> deadline;
  while (true) {
    const absl::StatusOr<PostgresConnection> connection = source.OpenConnection();
    absl::Status status = connection.ok() ? attempt(**connection) : connection.status();
    const auto now = std::chrono::steady_clock::now();
    deadline = deadline.value_or(now + std::chrono::seconds(options.recovery_timeout_seconds));
    if (!absl::IsUnavailable(status) || now >= *deadline) {
      return status;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

absl::Status LoadTables(PGconn& connection, const BenchOptions& options) {
  // In this order an interrupted load leaves tables that CheckTableOwnership accepts.
  std::vector<std::string> queries = {
      "DROP TABLE IF EXISTS accounts",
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

  SplitMix random(options.seed);
  for (int64_t id = 0; id < options.account_count;) {
    std::string rows;
    for (const int64_t end = std::min(id + kAccountsPerCopy, options.account_count); id < end; ++id) {
      fmt::format_to(std::back_inserter(rows), "{}\t0\t{:016x}{:016x}{:016x}{:016x}\n", id, random(), random(),
                     random(), random());
    }
    HEXAD_RETURN_IF_ERROR(CopyRowsIn(connection, "accounts", rows));
  }
  return ExecuteQuery(connection, "VACUUM ANALYZE accounts").status();
}

// Uses one snapshot, because a transaction whose connection was lost may still commit.
template <typename Consumer>
absl::Status ScanTables(PGconn& connection, Consumer& consumer) {
  HEXAD_RETURN_IF_ERROR(ExecuteQuery(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").status());
  HEXAD_RETURN_IF_ERROR(
      CopyRowsOut(connection, "accounts", [&](std::string_view row) { consumer.AddAccountRow(row); }));
  HEXAD_RETURN_IF_ERROR(CopyRowsOut(connection, "entries", [&](std::string_view row) { consumer.AddEntryRow(row); }));
  return ExecuteQuery(connection, "COMMIT").status();
}

}  // namespace

absl::StatusOr<LedgerBaseline> PrepareTables(const DataSource& source, const BenchOptions& options) {
  HEXAD_RETURN_IF_ERROR(source.OpenConnection().status());
  LedgerBaseline baseline;
  HEXAD_RETURN_IF_ERROR(RunWithRetries(source, options, [&](PGconn& connection) {
    baseline = {.balances = std::vector<int64_t>(options.account_count)};
    HEXAD_RETURN_IF_ERROR(CheckTableOwnership(connection));
    if (options.skip_load) {
      return ScanTables(connection, baseline);
    }
    baseline.account_count = options.account_count;
    return LoadTables(connection, options);
  }));
  if (baseline.account_count < baseline.balances.size()) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "--accounts is {}, but the accounts table has {} rows",
                     options.account_count, baseline.account_count);
  }
  return baseline;
}

absl::Status WaitForAccounts(const DataSource& source, const BenchOptions& options) {
  HEXAD_RETURN_IF_ERROR(source.OpenConnection().status());
  return RunWithRetries(source, options, [&](PGconn& connection) {
    const std::string query = fmt::format("SELECT balance FROM accounts WHERE id = {}", options.account_count - 1);
    const absl::StatusOr<PostgresResult> result = ExecuteQuery(connection, query);
    if (result.ok() && PQntuples(result->get()) == 1) {
      return absl::OkStatus();
    }
    return MakeError(absl::StatusCode::kUnavailable, "a --read-dsn server has not received the accounts: {}",
                     result.ok() ? "the last row is missing" : GetMessage(result.status()));
  });
}

absl::StatusOr<Verdict> VerifyTables(const DataSource& source, const BenchOptions& options, const Ledger& ledger,
                                     const LedgerBaseline& baseline, std::span<const StreamRecord> records) {
  Verdict verdict;
  HEXAD_RETURN_IF_ERROR(RunWithRetries(source, options, [&](PGconn& connection) {
    LedgerVerifier verifier(ledger, baseline, records);
    HEXAD_RETURN_IF_ERROR(ScanTables(connection, verifier));
    verdict = verifier.ComputeVerdict();
    return absl::OkStatus();
  }));
  return verdict;
}

}  // namespace hexad::bench
