#include "sql/statements/schema_change.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "runtime/check.h"
#include "sql/access/table_codec.h"
#include "sql/access/table_writer.h"
#include "sql/limits.h"
#include "sql/session/portal.h"

namespace hexad::sql {
namespace {

using TableFinder = const Table* (Catalog::*)(std::string_view) const;

std::optional<Table> LockTableByName(ExecutionContext& context, std::string_view name, TableFinder find_table,
                                     std::string_view relation_kind, engine::TreeLockMode mode) {
  // While the lock is awaited, the table may be dropped or get other trees.
  for (std::optional<engine::TreeId> locked_tree;;) {
    std::shared_ptr<const Catalog> catalog = context.catalog.GetPart(name);
    // An index's entry does not name its table.
    if (find_table == &Catalog::FindTableOfIndex && catalog->index_tables.contains(name))
      catalog = context.catalog.GetWhole();
    const Table* table = (*catalog.*find_table)(name);
    if (table == nullptr) {
      if (!catalog->HasRelation(name)) return std::nullopt;
      throw Error(sql_state::kWrongObjectType, R"("{}" is not {})", name, relation_kind);
    }
    if (table->primary_key.tree == locked_tree) return *table;
    if (context.portals.HasLockingPortal(table->name)) {
      throw Error(sql_state::kObjectInUse,
                  R"(cannot change table "{}" while a FOR UPDATE portal of this session uses it)", table->name);
    }
    locked_tree = table->primary_key.tree;
    context.transaction.LockTree(*locked_tree, mode);
    BeginLatestSnapshot(context);
  }
}

// As in PostgreSQL, a name that has already occurred gets a number.
std::string JoinDistinctColumnNames(const Table& table, const Index& index) {
  std::vector<std::string> names;
  for (const size_t column : index.columns) {
    std::string name = table.columns[column].name;
    for (int number = 1; std::ranges::find(names, name) != names.end(); ++number) {
      name = table.columns[column].name + std::to_string(number);
    }
    names.push_back(std::move(name));
  }
  return fmt::to_string(fmt::join(names, "_"));
}

// Joins the parts as PostgreSQL does, shortening the longer one, and numbers the label until `try_name` accepts it.
template <typename Predicate>
std::string GenerateName(ExecutionContext& context, std::string_view table_name, std::string_view column_names,
                         std::string_view label, Predicate try_name) {
  for (size_t attempt = 0;; ++attempt) {
    context.transaction.CheckForInterrupt();
    const std::string suffix = attempt == 0 ? fmt::format("_{}", label) : fmt::format("_{}{}", label, attempt);
    const std::string_view separator = column_names.empty() ? "" : "_";
    size_t table_size = table_name.size();
    size_t columns_size = column_names.size();
    while (table_size + separator.size() + columns_size + suffix.size() > kMaxNameBytes) {
      --(table_size > columns_size ? table_size : columns_size);
    }
    std::string name = fmt::format("{}{}{}{}", TruncateText(table_name, table_size), separator,
                                   TruncateText(column_names, columns_size), suffix);
    if (try_name(name)) return name;
  }
}

bool HasCheck(const Table& table, std::string_view name) {
  return std::ranges::find(table.checks, name, &Check::name) != table.checks.end();
}

bool HasConstraint(const Table& table, std::string_view name) {
  return HasCheck(table, name) || std::ranges::any_of(table.ListIndexes(), [name](const Index* index) {
           return index->is_constraint && index->name == name;
         });
}

Error MakeDuplicateConstraintError(const Table& table, std::string_view name) {
  return {sql_state::kDuplicateObject, R"(constraint "{}" for relation "{}" already exists)", name, table.name};
}

// The entries that a table's rows have in an index, in the order of the rows.
class IndexEntryCursor final : public engine::Cursor {
 public:
  IndexEntryCursor(engine::Transaction& transaction, const Table& table, const Index& index)
      : table_(table),
        index_(index),
        rows_(transaction.Scan(table.primary_key.tree, {}, /*is_reverse=*/false)),
        row_(table.columns.size()) {
    ColumnSet columns(table.columns.size());
    for (const size_t column : index.columns) columns[column] = true;
    codec_ = RowCodec(table, columns);
  }

  bool ReadNext(std::string_view& key, std::string_view& value) override {
    if (!rows_->ReadNext(key, value)) return false;
    codec_.DecodeRow(key, value, row_);
    entry_.Encode(table_, index_, row_, key);
    key = entry_.key;
    value = entry_.value;
    return true;
  }

 private:
  const Table& table_;
  const Index& index_;
  const std::unique_ptr<engine::Cursor> rows_;
  RowCodec codec_;
  Row row_;
  IndexEntry entry_;
};

}  // namespace

void BeginLatestSnapshot(ExecutionContext& context) {
  context.transaction.BeginStatement(engine::Isolation::kReadCommitted, context.deadline,
                                     context.settings.GetValues().lock_timeout);
}

std::optional<Table> LockTable(ExecutionContext& context, std::string_view name, engine::TreeLockMode mode) {
  return LockTableByName(context, name, &Catalog::FindTable, "a table", mode);
}

std::optional<Table> LockTableOfIndex(ExecutionContext& context, std::string_view index_name) {
  return LockTableByName(context, index_name, &Catalog::FindTableOfIndex, "an index", engine::TreeLockMode::kExclusive);
}

Table LockExistingTable(ExecutionContext& context, const ast::Relation& relation, engine::TreeLockMode mode) {
  std::optional<Table> table = LockTable(context, GetUserRelationName(relation, sql_state::kInvalidSchemaName), mode);
  if (!table) throw Error(sql_state::kUndefinedTable, R"(relation "{}" does not exist)", relation.relname);
  return std::move(*table);
}

bool ReserveRelationName(ExecutionContext& context, std::string_view name, bool if_not_exists) {
  if (context.catalog.ReserveName(name)) return true;
  if (!if_not_exists) throw Error(sql_state::kDuplicateTable, R"(relation "{}" already exists)", name);
  context.SendNotice(sql_state::kDuplicateTable, fmt::format(R"(relation "{}" already exists, skipping)", name));
  return false;
}

std::string ReserveIndexName(ExecutionContext& context, const Table& table, const Index& index, std::string_view name,
                             std::string_view label) {
  const auto conflicts_with_check = [&](std::string_view candidate) {
    return index.is_constraint && HasCheck(table, candidate);
  };
  if (name.empty()) {
    return GenerateName(context, table.name, label == "pkey" ? "" : JoinDistinctColumnNames(table, index), label,
                        [&](std::string_view candidate) {
                          return !conflicts_with_check(candidate) && context.catalog.ReserveName(candidate);
                        });
  }
  ReserveRelationName(context, name);
  if (conflicts_with_check(name)) throw MakeDuplicateConstraintError(table, name);
  return std::string(name);
}

void CheckStorageOptions(ast::List options) {
  for (const ast::Node* node : options) {
    const std::string_view name = node->def_elem->defname;
    if (name != "fillfactor") RejectFeature(fmt::format("storage parameter {}", name));
  }
}

void CheckIndexColumnCount(size_t column_count) {
  if (column_count > kMaxIndexColumns) {
    throw Error(sql_state::kTooManyColumns, "cannot use more than {} columns in an index", kMaxIndexColumns);
  }
}

void CheckConstraintSupported(const ast::Constraint& constraint) {
  switch (constraint.contype) {
    case PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY:
    case PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE:
    case PG_QUERY__CONSTR_TYPE__CONSTR_CHECK:
      break;
    case PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN:
      RejectFeature("FOREIGN KEY");
    default:
      RejectFeature("constraint " + FormatEnumerator(pg_query__constr_type__descriptor, constraint.contype, "CONSTR_"));
  }
  RejectFeatureIf(constraint.deferrable != 0 || constraint.initdeferred != 0, "a DEFERRABLE constraint");
  RejectFeatureIf(constraint.skip_validation != 0, "NOT VALID");
  RejectFeatureIf(constraint.nulls_not_distinct != 0, "NULLS NOT DISTINCT");
  RejectFeatureIf(constraint.n_including > 0, "INCLUDE");
  RejectFeatureIf(IsPresent(constraint.indexname), "USING INDEX");
  RejectFeatureIf(IsPresent(constraint.indexspace), "TABLESPACE");
  CheckStorageOptions(HEXAD_AST_LIST(constraint, options));
}

Index DescribeKeyConstraint(const Table& table, const ast::Constraint& constraint, std::optional<size_t> column) {
  Index index{.name = constraint.conname, .is_unique = true, .is_constraint = true};
  if (column) index.columns.push_back(*column);
  CheckIndexColumnCount(constraint.n_keys);
  for (const std::string_view name : GetNames(HEXAD_AST_LIST(constraint, keys))) {
    const size_t key_column = table.GetColumnIndex(name);
    if (std::ranges::find(index.columns, key_column) != index.columns.end()) {
      throw Error(sql_state::kDuplicateColumn, R"(column "{}" appears twice in a key constraint)", name);
    }
    index.columns.push_back(key_column);
  }
  return index;
}

void SetPrimaryKey(Table& table, Index index) {
  if (table.HasPrimaryKey()) {
    throw Error(sql_state::kInvalidTableDefinition, R"(multiple primary keys for table "{}" are not allowed)",
                table.name);
  }
  for (const size_t column : index.columns) table.columns[column].is_not_null = true;
  table.primary_key = std::move(index);
}

Expression BindCheckCondition(const Binder& statement_binder, const Table& table, const ast::Constraint& constraint) {
  Binder binder(statement_binder.GetStatement(), statement_binder.GetContext(), nullptr);
  binder.AddToScope(table, table.name);
  return *binder.BindCondition(constraint.raw_expr, "CHECK");
}

const Check& AddCheckConstraint(const Binder& statement_binder, Table& table, const ast::Constraint& constraint) {
  Check check{constraint.conname, BindCheckCondition(statement_binder, table, constraint)};
  if (check.name.empty()) {
    ColumnSet columns(table.columns.size());
    CollectColumns(check.condition, columns);
    std::string_view column_name;
    if (std::ranges::count(columns, true) == 1) {
      column_name = table.columns[std::ranges::find(columns, true) - columns.begin()].name;
    }
    check.name = GenerateName(statement_binder.GetContext(), table.name, column_name, "check",
                              [&table](std::string_view candidate) { return !HasConstraint(table, candidate); });
  } else if (HasConstraint(table, check.name)) {
    throw MakeDuplicateConstraintError(table, check.name);
  }
  const auto position = std::ranges::upper_bound(table.checks, check.name, {}, &Check::name);
  return *table.checks.insert(position, std::move(check));
}

void BuildIndex(ExecutionContext& context, const Table& table, Index& index) {
  engine::Transaction& transaction = context.transaction;
  index.tree = transaction.CreateTree();
  IndexEntryCursor entries(transaction, table, index);
  // The value of a unique entry is its row's key.
  const std::optional<std::string> duplicate_row_key = transaction.LoadTree(index.tree, entries);
  if (!duplicate_row_key) return;
  std::string stored_value;
  HEXAD_CHECK(transaction.Get(table.primary_key.tree, *duplicate_row_key, stored_value));
  Row row(table.columns.size());
  RowCodec(table).DecodeRow(*duplicate_row_key, stored_value, row);
  throw MakeUniqueViolation(table, index, row, context.GetTimeZone());
}

void CheckSnapshotIsCurrent(ExecutionContext& context, const Table& table) {
  if (context.isolation != engine::Isolation::kRepeatableRead) return;
  engine::Transaction& transaction = context.transaction;
  transaction.BeginStatement(context.isolation, context.deadline, context.settings.GetValues().lock_timeout);
  context.catalog.CheckSnapshotCoversTable(table);
  const std::unique_ptr<engine::Cursor> old_rows = transaction.Scan(table.primary_key.tree, {}, /*is_reverse=*/false);
  BeginLatestSnapshot(context);
  const std::unique_ptr<engine::Cursor> new_rows = transaction.Scan(table.primary_key.tree, {}, /*is_reverse=*/false);
  for (bool has_row = true; has_row;) {
    std::pair<std::string_view, std::string_view> old_row;
    std::pair<std::string_view, std::string_view> new_row;
    has_row = old_rows->ReadNext(old_row.first, old_row.second);
    if (has_row != new_rows->ReadNext(new_row.first, new_row.second) || (has_row && old_row != new_row)) {
      throw Error(sql_state::kSerializationFailure,
                  R"(could not serialize access: table "{}" was written after the transaction's snapshot)", table.name);
    }
  }
}

void DropTrees(engine::Transaction& transaction, const Table& table) {
  transaction.DropBoundedTree(table.primary_key.tree, GetMaxEntryBytes(table, table.primary_key));
  for (const Index& index : table.indexes) {
    transaction.LockTree(index.tree, engine::TreeLockMode::kExclusive);
    transaction.DropBoundedTree(index.tree, GetMaxEntryBytes(table, index));
  }
}

}  // namespace hexad::sql
