#pragma once

#include "tools/bench/postgres_connection.h"

namespace hexad::bench {

// FailedPrecondition if `accounts` or `entries` exists and was not created by a benchmark run. Blocks.
//
// Earlier releases and bench/ledger.py leave no marker, so the tables are recognized by their contents: `entries` by
// its seven columns, and `accounts` by its columns, its generated holders, and the presence of that `entries`.
absl::Status CheckTableOwnership(PGconn& connection);

}  // namespace hexad::bench
