#pragma once

#include <nlohmann/json.hpp>

#include "tools/bench/postgres_connection.h"

namespace hexad::bench {

// Times a scan of the first `row_count` rows of the workload `readings` on `read_source`, and checks its result. With
// `is_snapshot_old`, every leaf is first changed through `source`, after the scan's snapshot. Prints "scan started" and
// "scan finished" to stderr. Blocks.
absl::StatusOr<nlohmann::ordered_json> MeasureScan(const DataSource& source, const DataSource& read_source,
                                                   uint64_t row_count, bool is_snapshot_old);

}  // namespace hexad::bench
