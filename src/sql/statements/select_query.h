// A planned SELECT, and the stream that executes it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/access/table_scanner.h"
#include "sql/statements/plan.h"

namespace hexad::sql {

// The stages, in order: scan, aggregate or DISTINCT, sort, lock, OFFSET and LIMIT.
struct SelectQuery {
  // One scan, unless every aggregate is a min or a max that an index answers: then one for each, of which only the
  // first row is read.
  std::vector<ScanPlan> scans;
  bool has_scan_per_aggregate = false;
  // If there are any, the query has one row, on which `outputs` are evaluated.
  std::vector<Aggregate> aggregates;
  std::vector<Expression> outputs;
  bool is_distinct = false;
  // Empty if the scan provides the order.
  std::vector<SortKey> sort_keys;
  // Empty unless a query with ORDER BY or DISTINCT calls a volatile function. Then these are evaluated once for each
  // row before the sort, and `sort_keys` and `outputs` take their values as the row.
  std::vector<Expression> sort_inputs;
  bool locks_rows = false;
  bool skips_locked_rows = false;
  bool excludes_references = false;
  std::optional<Expression> offset;
  std::optional<Expression> limit;
  // The closed scanner of an earlier execution, if any, which saves the next one its allocations.
  mutable std::unique_ptr<TableScanner> spare_scanner;
};

// The values of OFFSET and LIMIT.
struct RowWindow {
  uint64_t offset = 0;
  std::optional<uint64_t> limit;
};

// Fills `sort_inputs` if the query needs them. `key_outputs` has, for each sort key, the index of the output that it
// is.
void PlanSortInputs(SelectQuery& query, std::span<const std::optional<size_t>> key_outputs);

RowWindow EvaluateRowWindow(const std::optional<Expression>& offset, const std::optional<Expression>& limit,
                            ExecutionContext& context);
// How many rows each scan yields before the query stops, or nothing if it needs them all.
std::optional<uint64_t> GetScannedRowLimit(const SelectQuery& query, const RowWindow& window);

std::unique_ptr<RowStream> OpenSelectStream(const SelectQuery& query, std::span<const ResultColumn> columns,
                                            ExecutionContext& context);

}  // namespace hexad::sql
