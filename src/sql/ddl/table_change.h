// Collects changes to one table's definition, and then does the least work on its rows that they need: none, a scan
// that validates them, index builds, or one rewrite. See journal/decisions/catalog.md.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "sql/expression/binder.h"

namespace hexad::sql {

// Its session's fiber owns it.
class TableChange {
 public:
  // The transaction has locked `table` against everything that the changes affect.
  TableChange(ExecutionContext& context, Table table)
      : context_(context), old_table_(table), table_(std::move(table)) {}

  [[nodiscard]] const Table& GetOldTable() const { return old_table_; }
  // The caller may change what no stored row or tree depends on, and may add indexes without trees.
  [[nodiscard]] Table& GetTable() { return table_; }

  // Gives the existing rows the default of the column that the caller has appended.
  void FillLastColumn();
  // Also drops the checks and indexes that use it, and its sequences.
  void DropColumn(size_t position, bool is_cascade);
  // Throws 2BP01 if a foreign key refers to one, or with `is_cascade` drops that too.
  void DropIndexesIf(absl::FunctionRef<bool(const Index&)> predicate, bool is_cascade);
  // `conversion` computes the new value from a row of the old table.
  void ConvertColumn(size_t position, Type type, Expression conversion);
  void SetNotNull(size_t position);
  // `index` has a reserved name. The table has no primary key.
  void AddPrimaryKey(Index index);
  void RequireValidation(const Check& check) { unvalidated_checks_.insert(check.name); }
  void RequireValidation(const ForeignKey& key) { unvalidated_foreign_keys_.push_back(key.oid); }
  // Once the table no longer refers to it.
  void DropSequenceLater(Oid oid, bool is_cascade) { dropped_sequences_.emplace_back(oid, is_cascade); }

  // Validates or rewrites the rows, builds the new indexes, and stores the table.
  void Finish();

 private:
  void RebindExpressions(const Table& previous_table, size_t position);
  // Throws 0A000 if a foreign key has the column on either side.
  void CheckColumnHasNoForeignKey(size_t position) const;
  void RewriteRows();
  void ValidateStoredRows();
  // Throws 23502 or 23514.
  void ValidateRow(const Row& row) const;

  ExecutionContext& context_;
  const Table old_table_;
  Table table_;
  bool needs_rewrite_ = false;
  // By column id, for a rewrite.
  std::map<uint32_t, Expression> conversions_;
  // The ids of the columns that may hold a NULL although they are now NOT NULL.
  std::set<uint32_t> unvalidated_columns_;
  std::set<std::string> unvalidated_checks_;
  std::vector<Oid> unvalidated_foreign_keys_;
  std::vector<std::pair<Oid, bool>> dropped_sequences_;
};

}  // namespace hexad::sql
