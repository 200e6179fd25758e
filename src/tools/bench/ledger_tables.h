// Loading and scanning the ledger's tables. Every function blocks, and retries a transient failure on a new connection
// for up to options.recovery_timeout_seconds.
#pragma once

#include <span>

#include "tools/bench/bench_options.h"
#include "tools/bench/ledger_verifier.h"
#include "tools/bench/postgres_connection.h"

namespace hexad::bench {

// Replaces the tables, or with options.skip_load scans the existing ones. Fails at once if it cannot connect, or if
// a table with one of their names is not the benchmark's.
absl::StatusOr<LedgerBaseline> PrepareTables(const DataSource& source, const BenchOptions& options);

// Waits until a replica has received the last account.
absl::Status WaitForAccounts(const DataSource& source, const BenchOptions& options);

absl::StatusOr<Verdict> VerifyTables(const DataSource& source, const BenchOptions& options, const Ledger& ledger,
                                     const LedgerBaseline& baseline, std::span<const StreamRecord> records);

}  // namespace hexad::bench
