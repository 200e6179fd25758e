#include "tools/bench/ledger_tables.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <thread>

#include "runtime/check.h"
#include "tools/bench/ledger_loader.h"
#include "tools/bench/parallel_tasks.h"
#include "tools/bench/table_ownership.h"

namespace hexad::bench {
namespace {

constexpr int64_t kMaxScannedRowCount = 10'000'000;
constexpr int64_t kDensityProbeRowCount = 100'000;
// Ranges, because one page holds many accounts.
constexpr int64_t kSampleRangeCount = 128;
constexpr int64_t kSampleRangeSize = 2048;
constexpr size_t kAccountsPerLookup = 1000;
constexpr size_t kMaxLookupConnectionCount = 64;
constexpr const char* kBeginSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
constexpr Duration kRetryDelay = 200ms;

absl::Status RunWithRetries(const DataSource& source, const BenchOptions& options,
                            const std::function<absl::Status(PGconn&)>& attempt) {
  std::optional<std::chrono::steady_clock::time_point> deadline;
  std::string previous_message;
  while (true) {
    const absl::StatusOr<PostgresConnection> connection = source.OpenConnection();
    absl::Status status = connection.ok() ? attempt(**connection) : connection.status();
    const auto now = std::chrono::steady_clock::now();
    deadline = deadline.value_or(now + std::chrono::seconds(options.recovery_timeout_seconds));
    if (!absl::IsUnavailable(status) || now >= *deadline) {
      return status;
    }
    if (GetMessage(status) != previous_message) fmt::print(stderr, "starting again after: {}\n", GetMessage(status));
    previous_message = GetMessage(status);
    std::this_thread::sleep_for(kRetryDelay);
  }
}

// Uses one snapshot, because a transaction whose connection was lost may still commit.
template <typename Consumer>
absl::Status ScanTables(PGconn& connection, Consumer& consumer) {
  HEXAD_RETURN_IF_ERROR(ExecuteQuery(connection, kBeginSnapshot).status());
  HEXAD_RETURN_IF_ERROR(
      CopyRowsOut(connection, "accounts", [&](std::string_view row) { consumer.AddAccountRow(row); }));
  HEXAD_RETURN_IF_ERROR(CopyRowsOut(connection, "entries", [&](std::string_view row) {
    consumer.AddEntryRow(row);
    if constexpr (std::is_same_v<Consumer, LedgerVerifier>) consumer.AddForeignEntryRow(row);
  }));
  return ExecuteQuery(connection, "COMMIT").status();
}

// Extrapolates from the first entries, apart from those of the hot account.
absl::StatusOr<double> EstimateEntryCount(PGconn& connection, const BenchOptions& options) {
  HEXAD_ASSIGN_OR_RETURN(const PostgresResult result,
                         ExecuteQuery(connection, fmt::format("SELECT account_id FROM entries WHERE account_id > 0 "
                                                              "ORDER BY account_id LIMIT 1 OFFSET {}",
                                                              kDensityProbeRowCount)));
  if (PQntuples(result.get()) == 0) return 0.0;
  return kDensityProbeRowCount * options.account_count / std::strtod(PQgetvalue(result.get(), 0, 0), nullptr);
}

absl::StatusOr<bool> ShouldScan(PGconn& connection, const BenchOptions& options) {
  if (options.verify_mode != VerifyMode::kAuto) return options.verify_mode == VerifyMode::kScan;
  if (options.account_count > kMaxScannedRowCount) return false;
  HEXAD_ASSIGN_OR_RETURN(const double entry_count, EstimateEntryCount(connection, options));
  return options.account_count + entry_count <= kMaxScannedRowCount;
}

template <typename Consumer>
absl::Status ReadSampledAccounts(PGconn& connection, const LedgerBaseline& baseline, Consumer& consumer) {
  for (size_t index = 0; index < baseline.balances.size(); index += baseline.range_size) {
    const int64_t first_id = baseline.GetAccountId(index);
    const std::string query = fmt::format("(SELECT id, balance FROM accounts WHERE id BETWEEN {} AND {})", first_id,
                                          first_id + baseline.range_size - 1);
    HEXAD_RETURN_IF_ERROR(CopyRowsOut(connection, query, [&](std::string_view row) { consumer.AddAccountRow(row); }));
  }
  return absl::OkStatus();
}

// Reads the entries that other generators have added to the sampled accounts.
absl::Status ReadForeignEntries(PGconn& connection, const Ledger& ledger, const LedgerBaseline& baseline,
                                LedgerVerifier& verifier) {
  for (size_t index = 0; index < baseline.balances.size();) {
    std::vector<int64_t> accounts;
    while (accounts.size() < kAccountsPerLookup && index < baseline.balances.size()) {
      accounts.push_back(baseline.GetAccountId(index++));
    }
    const std::string query = fmt::format(
        "(SELECT account_id, transfer_id, leg, amount FROM entries WHERE account_id IN ({}) AND transfer_id >= {})",
        fmt::join(accounts, ","), ledger.GetFirstTransferId());
    HEXAD_RETURN_IF_ERROR(
        CopyRowsOut(connection, query, [&](std::string_view row) { verifier.AddForeignEntryRow(row); }));
  }
  return absl::OkStatus();
}

absl::StatusOr<LedgerBaseline> ReadBaseline(PGconn& connection, const BenchOptions& options) {
  HEXAD_ASSIGN_OR_RETURN(const bool should_scan, ShouldScan(connection, options));
  LedgerBaseline baseline{.is_scanned = should_scan};
  if (!should_scan) {
    const int64_t range_count = std::clamp<int64_t>(options.account_count / kSampleRangeSize, 1, kSampleRangeCount);
    baseline.range_stride = options.account_count / range_count;
    baseline.range_size = std::min(baseline.range_stride, kSampleRangeSize);
    baseline.balances.resize(range_count * baseline.range_size);
    // A run uses far fewer than one identifier per microsecond, so this exceeds those of all earlier runs.
    baseline.max_transfer_id = std::chrono::system_clock::now().time_since_epoch() / 1us;
    HEXAD_RETURN_IF_ERROR(ReadSampledAccounts(connection, baseline, baseline));
    return baseline;
  }
  baseline.balances.resize(options.account_count);
  if (!options.skip_load && options.initial_entry_count == 0) {
    baseline.account_count = options.account_count;
    return baseline;
  }
  fmt::print(stderr, "scanning {} accounts\n", options.account_count);
  HEXAD_RETURN_IF_ERROR(ScanTables(connection, baseline));
  return baseline;
}

absl::Status CheckExistingTables(PGconn& connection, const BenchOptions& options) {
  HEXAD_ASSIGN_OR_RETURN(PostgresResult result,
                         ExecuteQuery(connection, "SELECT coalesce(max(id), -1) + 1 FROM accounts"));
  if (const int64_t row_count = std::strtoll(PQgetvalue(result.get(), 0, 0), nullptr, 10);
      row_count < options.account_count) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "--accounts is {}, but the accounts table has {} rows",
                     options.account_count, row_count);
  }
  if (!options.idempotency_index) return absl::OkStatus();
  HEXAD_ASSIGN_OR_RETURN(result,
                         ExecuteQuery(connection, "SELECT 1 FROM pg_indexes WHERE indexname = 'entries_reference'"));
  if (PQntuples(result.get()) > 0) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "--idempotency-index needs the index entries_reference, which the tables lack; omit --skip-load to create it");
}

// Reads the run's entries by account and range of transfer identifiers.
class EntryLookup {
 public:
  EntryLookup(const BenchOptions& options, const Ledger& ledger, std::span<const StreamRecord> records)
      : first_transfer_id_(ledger.GenerateTransfer({0, 0}).id) {
    std::vector<bool> is_used(options.account_count);
    std::vector<bool> is_undecided(options.account_count);
    for (size_t stream_index = 0; stream_index < records.size(); ++stream_index) {
      const std::vector<TransferState>& states = records[stream_index].states;
      for (uint64_t sequence = 0; sequence < states.size(); ++sequence) {
        const Transfer transfer = ledger.GenerateTransfer({stream_index, sequence});
        last_transfer_id_ = std::max(last_transfer_id_, transfer.id);
        const bool is_decided =
            states[sequence] != TransferState::kUnknown && states[sequence] != TransferState::kMaybeDeleted;
        for (uint32_t leg = 0; leg < transfer.entry_count; ++leg) {
          (is_decided ? is_used : is_undecided)[ledger.GenerateAccountId(transfer, leg)] = true;
        }
      }
    }
    for (int64_t id = 0; id < options.account_count; ++id) {
      if (is_undecided[id]) {
        undecided_accounts_.push_back(id);
      } else if (is_used[id]) {
        decided_accounts_.push_back(id);
      }
    }
  }

  // A transaction of unknown outcome may still commit, so the accounts that it touches must be read in the same
  // snapshot as the balances.
  absl::Status ReadUndecidedEntries(PGconn& connection, LedgerVerifier& verifier) {
    for (size_t offset = 0; offset < undecided_accounts_.size(); offset += kAccountsPerLookup) {
      HEXAD_RETURN_IF_ERROR(ReadEntries(connection, std::span(undecided_accounts_).subspan(offset), verifier));
    }
    return absl::OkStatus();
  }

  // These no longer change, so many connections can overlap their cache misses.
  absl::Status ReadDecidedEntries(const DataSource& source, size_t max_connection_count, LedgerVerifier& verifier) {
    std::atomic<size_t> next_offset = 0;
    const size_t thread_count = std::min(max_connection_count, decided_accounts_.size() / kAccountsPerLookup + 1);
    return RunOnThreads(thread_count, [&](size_t, const std::atomic<bool>& has_failed) {
      HEXAD_ASSIGN_OR_RETURN(const PostgresConnection connection, source.OpenConnection());
      while (!has_failed) {
        const size_t offset = next_offset.fetch_add(kAccountsPerLookup);
        if (offset >= decided_accounts_.size()) break;
        HEXAD_RETURN_IF_ERROR(ReadEntries(*connection, std::span(decided_accounts_).subspan(offset), verifier));
      }
      return absl::OkStatus();
    });
  }

 private:
  // Reads those of the first kAccountsPerLookup accounts.
  absl::Status ReadEntries(PGconn& connection, std::span<const int64_t> accounts, LedgerVerifier& verifier) {
    const std::string query =
        fmt::format("(SELECT * FROM entries WHERE account_id IN ({}) AND transfer_id BETWEEN {} AND {})",
                    fmt::join(accounts.first(std::min(accounts.size(), kAccountsPerLookup)), ","), first_transfer_id_,
                    last_transfer_id_);
    return CopyRowsOut(connection, query, [&](std::string_view row) {
      const std::scoped_lock lock(verifier_mutex_);
      verifier.AddEntryRow(row);
    });
  }

  const int64_t first_transfer_id_;
  int64_t last_transfer_id_ = 0;
  std::vector<int64_t> decided_accounts_;
  std::vector<int64_t> undecided_accounts_;
  std::mutex verifier_mutex_;
};

}  // namespace

absl::StatusOr<LedgerBaseline> PrepareTables(const DataSource& source, const BenchOptions& options) {
  HEXAD_RETURN_IF_ERROR(source.OpenConnection().status());
  HEXAD_RETURN_IF_ERROR(RunWithRetries(source, options, [&](PGconn& connection) {
    HEXAD_RETURN_IF_ERROR(CheckTableOwnership(connection));
    return options.skip_load ? CheckExistingTables(connection, options) : LoadTables(source, connection, options);
  }));
  LedgerBaseline baseline;
  HEXAD_RETURN_IF_ERROR(RunWithRetries(source, options, [&](PGconn& connection) {
    HEXAD_ASSIGN_OR_RETURN(baseline, ReadBaseline(connection, options));
    return absl::OkStatus();
  }));
  if (baseline.account_count < baseline.balances.size()) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "--accounts is {}, but only {} of the {} accounts that were read exist", options.account_count,
                     baseline.account_count, baseline.balances.size());
  }
  if (options.first_transfer_id != 0 && baseline.is_scanned && options.first_transfer_id <= baseline.max_transfer_id) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "--first-transfer-id is {}, but transfer {} exists",
                     options.first_transfer_id, baseline.max_transfer_id);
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
    if (baseline.is_scanned) {
      HEXAD_RETURN_IF_ERROR(ScanTables(connection, verifier));
    } else {
      EntryLookup lookup(options, ledger, records);
      HEXAD_RETURN_IF_ERROR(ExecuteQuery(connection, kBeginSnapshot).status());
      HEXAD_RETURN_IF_ERROR(ReadSampledAccounts(connection, baseline, verifier));
      if (options.generator_count > 1)
        HEXAD_RETURN_IF_ERROR(ReadForeignEntries(connection, ledger, baseline, verifier));
      HEXAD_RETURN_IF_ERROR(lookup.ReadUndecidedEntries(connection, verifier));
      HEXAD_RETURN_IF_ERROR(ExecuteQuery(connection, "COMMIT").status());
      HEXAD_RETURN_IF_ERROR(
          lookup.ReadDecidedEntries(source, std::min(options.connection_count, kMaxLookupConnectionCount), verifier));
    }
    verdict = verifier.ComputeVerdict();
    return absl::OkStatus();
  }));
  return verdict;
}

}  // namespace hexad::bench
