// Reads whole tables, and fills new trees from them, at any size and in bounded memory.
#pragma once

#include <memory>
#include <string>

#include "sql/access/table_codec.h"

namespace hexad::sql {

// The entries of a tree. It renews its snapshot now and then, so that none expires. Its session's fiber owns it.
class RenewingCursor final : public engine::Cursor {
 public:
  RenewingCursor(ExecutionContext& context, engine::TreeId tree) : context_(context), tree_(tree) {}

  bool ReadNext(std::string_view& key, std::string_view& value) override;

 private:
  ExecutionContext& context_;
  const engine::TreeId tree_;
  std::unique_ptr<engine::Cursor> cursor_;
  size_t read_bytes_ = 0;
  TimePoint renewal_time_;
  std::string_view last_key_;
};

// The rows of a table, with `columns` decoded. Its session's fiber owns it.
class RowReader {
 public:
  RowReader(ExecutionContext& context, const Table& table, const ColumnSet& columns)
      : cursor_(context, table.primary_key.tree), codec_(table, columns), row_(table.columns.size()) {}
  RowReader(ExecutionContext& context, const Table& table)
      : RowReader(context, table, ColumnSet(table.columns.size(), true)) {}

  // Returns null after the last row.
  const Row* ReadRow();
  [[nodiscard]] std::string_view GetKey() const { return key_; }

 private:
  RenewingCursor cursor_;
  RowCodec codec_;
  Row row_;
  std::string_view key_;
};

// Creates the index's tree and fills it from the table. Each entry with the key of another goes to `handle_duplicate`.
void BuildIndex(ExecutionContext& context, const Table& table, Index& index, engine::DuplicateHandler handle_duplicate);
// For a table that nobody else writes. Throws 23505 for a duplicate.
void BuildIndex(ExecutionContext& context, const Table& table, Index& index);
// The 23505 error for the row that has `row_key`.
[[noreturn]] void ThrowDuplicateRow(ExecutionContext& context, const Table& table, const Index& index,
                                    std::string_view row_key);

// Gives `table` new trees, which hold the rows that `read_row` returns until it returns null. Does not validate them,
// except that it throws 23505 for a duplicate.
void BuildTable(ExecutionContext& context, Table& table, absl::FunctionRef<const Row*()> read_row);
// The same, but the definition changes in nothing else, so earlier plans can read the trees. No index is being built.
void BuildTreesInSameLayout(ExecutionContext& context, Table& table, absl::FunctionRef<const Row*()> read_row);
// Drops the trees of `table` in favor of those that it has built, without waiting for the table's readers.
void ReplaceTrees(engine::Transaction& transaction, const Table& table, const Table& replacement);
// Gives `table` new, empty trees.
void CreateTrees(engine::Transaction& transaction, Table& table);
void DropTrees(engine::Transaction& transaction, const Table& table);
// Of a secondary index.
void DropIndexTrees(engine::Transaction& transaction, const Table& table, const Index& index);

// Call before building trees for a table. A REPEATABLE READ transaction would later read them together with older
// rows, so this throws 40001 unless its snapshot of the table is still current.
void CheckSnapshotIsCurrent(ExecutionContext& context, const Table& table);

}  // namespace hexad::sql
