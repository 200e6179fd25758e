// Lets one COPY exceed the limit on a transaction's writes, by building the table anew, as an index is built.
#pragma once

#include "sql/catalog/table.h"

namespace hexad::sql {

// For a statement that has inserted `inserted_row_count` rows into `table`. Gives the table new trees, which also hold
// the validated rows that `read_row` returns until it returns null. Returns false, without calling that, if the table
// had more rows than the statement has inserted, or if another transaction is writing it.
bool TryRebuildWithRows(ExecutionContext& context, const Table& table, uint64_t inserted_row_count,
                        absl::FunctionRef<const Row*()> read_row);

}  // namespace hexad::sql
