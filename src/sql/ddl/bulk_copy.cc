#include "sql/ddl/bulk_copy.h"

#include <algorithm>

#include "runtime/probe.h"
#include "sql/ddl/schema_change.h"
#include "sql/ddl/table_builds.h"

namespace hexad::sql {
namespace {

// Other writers queue behind the request, and may themselves be such statements.
constexpr Duration kLockTimeout = 5ms;

// The statement does not see its own rows.
bool HadMoreRows(engine::Transaction& transaction, const Table& table, uint64_t row_count) {
  const std::unique_ptr<engine::Cursor> cursor = transaction.Scan(table.primary_key.tree, {}, /*is_reverse=*/false);
  for (std::string_view key, value; cursor->ReadNext(key, value); --row_count) {
    if (row_count == 0) return true;
  }
  return false;
}

std::optional<Table> TryExcludeWriters(ExecutionContext& context, const Table& table) {
  context.transaction.BeginStatement(context.isolation, context.deadline, kLockTimeout);
  try {
    return LockTable(context, {table.schema, table.name}, engine::TreeLockMode::kWriteExclusive, privilege::kInsert);
  } catch (const Error& error) {
    const std::string_view code = error.sql_state;
    if (code != sql_state::kLockNotAvailable && code != sql_state::kDeadlockDetected && code != sql_state::kObjectInUse)
      throw;
  }
  context.transaction.BeginStatement(context.isolation, context.deadline, context.settings.GetValues().lock_timeout);
  return std::nullopt;
}

}  // namespace

bool TryRebuildWithRows(ExecutionContext& context, const Table& table, uint64_t inserted_row_count,
                        absl::FunctionRef<const Row*()> read_row) {
  if (HadMoreRows(context.transaction, table, inserted_row_count)) return false;
  const std::optional<Table> old_table = TryExcludeWriters(context, table);
  if (!old_table) return false;
  RecordProbe("sql.copy_rebuilt_table");
  CheckSnapshotIsCurrent(context, *old_table);
  Table new_table = *old_table;
  std::optional<RowReader> old_rows(std::in_place, context, *old_table);
  const auto read_old_or_new_row = [&] {
    if (old_rows) {
      if (const Row* row = old_rows->ReadRow()) return row;
      // The rest may take long, and needs no snapshot.
      old_rows.reset();
      BeginLatestSnapshot(context);
    }
    return read_row();
  };
  if (std::ranges::any_of(new_table.indexes, [](const Index& index) { return index.state != IndexState::kReady; })) {
    // This finishes the index, and so must wait until its build has released the table.
    BuildTable(context, new_table, read_old_or_new_row);
    DropTrees(context.transaction, *old_table);
  } else {
    BuildTreesInSameLayout(context, new_table, read_old_or_new_row);
    ReplaceTrees(context.transaction, *old_table, new_table);
  }
  context.catalog.StoreTable(new_table);
  return true;
}

}  // namespace hexad::sql
