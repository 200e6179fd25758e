// The definition of a table, and its stored form.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "engine/transaction.h"
#include "sql/expression/expression.h"
#include "sql/privileges/access_list.h"

namespace hexad::sql {

namespace stored {
class Table;
}  // namespace stored

struct View;

// The enumerators of these two types are stored.
enum class Identity : uint8_t { kNone, kByDefault, kAlways };
enum class IndexState : uint8_t {
  kReady,
  // The others are the steps of CREATE INDEX CONCURRENTLY (sql/ddl/concurrent_index_build.h). No statement reads the
  // index, and its `tree` is the change log. In this one, writers log their changes.
  kBuilding,
  // Writers change the entries, and log those whose unique key is taken.
  kMaintained,
  // Such a key is a violation.
  kEnforced,
  // The build has failed, and writers ignore the index.
  kAbandoned,
};

struct Column {
  std::string name;
  Type type;
  bool is_not_null = false;
  // That of an identity column calls nextval.
  std::optional<Expression> default_value;
  // PostgreSQL's attnum: from 1, ascending in Table::columns, and never reused. Rows are stored in this order.
  uint32_t id = 0;
  // The value in rows that were written before the column was added.
  Value missing_value;
  Identity identity = Identity::kNone;
  // Dropped with the column. The first is that of an identity or serial column.
  std::vector<Oid> owned_sequences;
  std::string comment;
};

// Stored rows keep a field for it until the table is rewritten.
struct DroppedColumn {
  uint32_t id = 0;
  Type type;
};

// Only for the definition's text: every index is stored ascending, and read in either direction.
struct KeyOptions {
  bool is_descending = false;
  bool are_nulls_first = false;
  std::string operator_class;
};

struct Index {
  // In `columns`, stands for the next of `expressions`.
  static constexpr size_t kExpression = UINT32_MAX;

  std::string name;
  engine::TreeId tree = 0;
  // Positions in Table::columns.
  std::vector<size_t> columns;
  bool is_unique = false;
  // It implements a PRIMARY KEY or UNIQUE constraint of the same name and OID.
  bool is_constraint = false;
  Oid oid = 0;
  std::vector<Expression> expressions;
  // Only the rows that satisfy it have entries.
  std::optional<Expression> predicate;
  // Of INCLUDE. The entries do not hold them.
  std::vector<size_t> included_columns;
  // Empty, or one for each of `columns`.
  std::vector<KeyOptions> options;
  // NULLS NOT DISTINCT.
  bool are_nulls_equal = false;
  IndexState state = IndexState::kReady;
  // While it is being built: the tree that will hold its entries, and the first log.
  // Afterwards: an empty tree, which a snapshot has only if it has the finished index.
  std::vector<engine::TreeId> auxiliary_trees;
  std::string comment;
  std::string constraint_comment;
  // A foreign key refers to it, or once did.
  bool is_referenced = false;

  // Whether every row has an entry, whose key consists of columns.
  [[nodiscard]] bool IsPlain() const { return expressions.empty() && !predicate; }
  // `columns[position]` is kExpression.
  [[nodiscard]] const Expression& GetExpression(size_t position) const;
  // Adds those that the entries depend on.
  void CollectColumns(ColumnSet& column_set) const;
};

struct Check {
  std::string name;
  Expression condition;
  Oid oid = 0;
  // False after NOT VALID: older rows may violate it.
  bool is_validated = true;
  std::string comment;
};

// As in pg_constraint.
enum class ReferentialAction : char {
  kNoAction = 'a',
  kRestrict = 'r',
  kCascade = 'c',
  kSetNull = 'n',
  kSetDefault = 'd'
};

struct ForeignKey {
  std::string name;
  Oid oid = 0;
  // Positions in Table::columns.
  std::vector<size_t> columns;
  Oid referenced_table = 0;
  Oid referenced_index = 0;
  // One for each of `columns`.
  std::vector<uint32_t> referenced_column_ids;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  ReferentialAction on_update = ReferentialAction::kNoAction;
  bool is_match_full = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_validated = true;
  std::string comment;
};

using RowVisitor = absl::FunctionRef<void(const Row&)>;

struct Table {
  std::string name;
  // Without the dropped ones.
  std::vector<Column> columns;
  // Its tree holds the rows. In a keyless table it has no name and no columns, and the key is a generated number.
  Index primary_key;
  // In order of creation.
  std::vector<Index> indexes;
  // In order of name.
  std::vector<Check> checks;
  // Set for a system view, which has no trees.
  std::function<void(ExecutionContext& context, RowVisitor visit_row)> generate_rows;
  // Kept when the table is renamed, truncated or rewritten.
  Oid oid = 0;
  std::string schema;
  // MakeRelationKey(schema, name), for a stored table.
  std::string key;
  // Empty for a table of format version 1 or 2.
  std::string owner;
  std::string comment;
  // In order of id.
  std::vector<DroppedColumn> dropped_columns;
  uint32_t last_column_id = 0;
  // A stored row may end before any column with a greater id.
  uint32_t last_required_column_id = UINT32_MAX;
  // In order of creation.
  std::vector<ForeignKey> foreign_keys;
  AccessList access;
  // Set for a view of CREATE VIEW. Its only tree is empty, and serves as its lock.
  std::shared_ptr<const View> view;

  [[nodiscard]] bool IsView() const { return view != nullptr; }
  [[nodiscard]] std::string_view GetKindName() const { return IsView() ? "view" : "table"; }
  [[nodiscard]] bool HasPrimaryKey() const { return !primary_key.columns.empty(); }
  [[nodiscard]] std::optional<size_t> FindColumn(std::string_view column_name) const;
  // Throws 42703.
  [[nodiscard]] size_t GetColumnIndex(std::string_view column_name) const;
  // The primary key, if there is one, and then the other indexes.
  [[nodiscard]] std::vector<const Index*> ListIndexes() const;
  // Returns null if there is none. Finds the primary key too.
  [[nodiscard]] Index* FindIndex(std::string_view index_name);
  // Throws XX001 if there is none.
  [[nodiscard]] const Index& GetIndexByOid(Oid index_oid) const;
  [[nodiscard]] Type GetKeyType(const Index& index, size_t position) const {
    const size_t column = index.columns[position];
    return column == Index::kExpression ? index.GetExpression(position).type : columns[column].type;
  }
  // The column or the expression at a position of the index.
  [[nodiscard]] Expression MakeKeyExpression(const Index& index, size_t position) const;
  // Visits the root of each default, check, index expression and index predicate.
  void VisitExpressions(absl::FunctionRef<void(Expression&)> visit);
};

// The OID of a new object, from engine::Transaction::GenerateUniqueId. It is even, and the next one is also unused.
Oid MakeOid(uint64_t unique_id);

void EncodeTable(const Table& table, stored::Table& message);
// Throws if `message` is malformed.
Table DecodeTable(std::string_view key, const stored::Table& message);

}  // namespace hexad::sql
