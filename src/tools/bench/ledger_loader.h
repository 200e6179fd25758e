#pragma once

#include "tools/bench/bench_options.h"
#include "tools/bench/postgres_connection.h"

namespace hexad::bench {

// Replaces the ledger's tables, and fills them with COPY on up to options.load_connection_count further connections.
// The last account is committed last, so a replica that has it has every row. Prints progress on stderr. Blocks.
absl::Status LoadTables(const DataSource& source, PGconn& connection, const BenchOptions& options);

}  // namespace hexad::bench
