// Preparing and verifying the ledger's tables. A small ledger is scanned before and after the run. In a large one, the
// run's entries are looked up by key, and a fixed sample of the balances is read before and after, so that the cost
// does not depend on the ledger's size.
//
// Every function blocks, and retries a transient failure on a new connection
// for up to options.recovery_timeout_seconds.
#pragma once

#include <span>

#include "tools/bench/bench_options.h"
#include "tools/bench/ledger_verifier.h"
#include "tools/bench/postgres_connection.h"

namespace hexad::bench {

// Replaces the tables unless options.skip_load, and reads what the verification needs of them. Fails at once if it
// cannot connect, or if a table with one of their names is not the benchmark's.
absl::StatusOr<LedgerBaseline> PrepareTables(const DataSource& source, const BenchOptions& options);

// Waits until a replica has received the last account.
absl::Status WaitForAccounts(const DataSource& source, const BenchOptions& options);

absl::StatusOr<Verdict> VerifyTables(const DataSource& source, const BenchOptions& options, const Ledger& ledger,
                                     const LedgerBaseline& baseline, std::span<const StreamRecord> records);

}  // namespace hexad::bench
