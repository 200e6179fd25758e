#include <algorithm>

#include "sql/limits.h"
#include "sql/statements/schema_change.h"

namespace hexad::sql {
namespace {

struct DeclaredConstraint {
  const ast::Constraint* constraint;
  // Absent for a table constraint.
  std::optional<size_t> column;
};

void RejectUnsupportedClauses(const ast::CreateTable& statement) {
  RejectFeatureIf(statement.relation->relpersistence != std::string_view("p"), "a TEMPORARY or UNLOGGED table");
  RejectFeatureIf(statement.partspec != nullptr || statement.partbound != nullptr, "partitioning");
  RejectFeatureIf(statement.n_inh_relations > 0, "INHERITS");
  RejectFeatureIf(statement.of_typename != nullptr, "CREATE TABLE OF");
  RejectFeatureIf(statement.oncommit != PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP, "ON COMMIT");
  RejectFeatureIf(IsPresent(statement.tablespacename), "TABLESPACE");
  RejectFeatureIf(IsPresent(statement.access_method), "a table access method");
  CheckStorageOptions(HEXAD_AST_LIST(statement, options));
}

// Applies NULL, NOT NULL and DEFAULT, and appends the column's other constraints to `constraints`.
void AddColumn(Binder& binder, const ast::ColumnDefinition& definition, Table& table,
               std::vector<DeclaredConstraint>& constraints) {
  RejectFeatureIf(definition.coll_clause != nullptr, "COLLATE");
  RejectFeatureIf(IsPresent(definition.compression), "COMPRESSION");
  RejectFeatureIf(definition.n_fdwoptions > 0, "OPTIONS on a column");
  if (table.FindColumn(definition.colname)) {
    throw Error(sql_state::kDuplicateColumn, R"(column "{}" specified more than once)", definition.colname);
  }
  if (table.columns.size() == kMaxTableColumns) {
    throw Error(sql_state::kTooManyColumns, "tables can have at most {} columns", kMaxTableColumns);
  }
  Column column{.name = definition.colname, .type = binder.BindType(*definition.type_name)};
  bool is_declared_null = false;
  for (const ast::Node* node : HEXAD_AST_LIST(definition, constraints)) {
    const ast::Constraint& constraint = *node->constraint;
    switch (constraint.contype) {
      case PG_QUERY__CONSTR_TYPE__CONSTR_NULL:
        is_declared_null = true;
        break;
      case PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL:
        column.is_not_null = true;
        break;
      case PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT:
        if (column.default_value) {
          throw Error(sql_state::kSyntaxError, R"(multiple default values specified for column "{}")", column.name);
        }
        column.default_value = binder.BindColumnValue(*constraint.raw_expr, column);
        break;
      case PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_NOT_DEFERRABLE:
      case PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_IMMEDIATE:
        break;
      default:
        constraints.push_back({&constraint, table.columns.size()});
    }
  }
  if (is_declared_null && column.is_not_null) {
    throw Error(sql_state::kSyntaxError, R"(conflicting NULL/NOT NULL declarations for column "{}")", column.name);
  }
  table.columns.push_back(std::move(column));
}

// Adds the indexes with their declared names, if any, and no trees.
void AddConstraints(Binder& binder, std::span<const DeclaredConstraint> constraints, Table& table) {
  std::vector<Index> unique_indexes;
  for (const auto& [constraint, column] : constraints) {
    CheckConstraintSupported(*constraint);
    if (constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) {
      AddCheckConstraint(binder, table, *constraint);
    } else if (constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY) {
      SetPrimaryKey(table, DescribeKeyConstraint(table, *constraint, column));
    } else {
      unique_indexes.push_back(DescribeKeyConstraint(table, *constraint, column));
    }
  }
  // As in PostgreSQL, constraints on the same columns share one index.
  for (Index& index : unique_indexes) {
    binder.GetContext().transaction.CheckForInterrupt();
    const auto earlier = std::ranges::find(table.indexes, index.columns, &Index::columns);
    Index* duplicate = earlier == table.indexes.end() ? nullptr : &*earlier;
    if (index.columns == table.primary_key.columns) duplicate = &table.primary_key;
    if (duplicate == nullptr) {
      table.indexes.push_back(std::move(index));
    } else if (duplicate->name.empty()) {
      duplicate->name = index.name;
    }
  }
}

}  // namespace

std::optional<Table> DescribeNewTable(Binder& binder, const ast::CreateTable& statement,
                                      absl::FunctionRef<bool(std::string_view)> reserve_name) {
  RejectUnsupportedClauses(statement);
  Table table{.name = std::string(GetUserRelationName(*statement.relation, sql_state::kInvalidSchemaName))};
  if (!reserve_name(table.name)) return std::nullopt;

  std::vector<DeclaredConstraint> constraints;
  for (const ast::Node* element : HEXAD_AST_LIST(statement, table_elts)) {
    if (element->node_case == HEXAD_AST_KIND(COLUMN_DEF)) {
      AddColumn(binder, *element->column_def, table, constraints);
    } else if (element->node_case == HEXAD_AST_KIND(CONSTRAINT)) {
      constraints.push_back({element->constraint});
    } else {
      RejectNode(*element);
    }
  }
  AddConstraints(binder, constraints, table);
  return table;
}

void ExecuteCreateTable(Binder& binder, const ast::CreateTable& statement) {
  ExecutionContext& context = binder.GetContext();
  std::optional<Table> new_table = DescribeNewTable(binder, statement, [&](std::string_view name) {
    return ReserveRelationName(context, name, statement.if_not_exists != 0);
  });
  if (!new_table) return;

  Table& table = *new_table;
  Index& primary_key = table.primary_key;
  primary_key.tree = context.transaction.CreateTree();
  if (table.HasPrimaryKey()) primary_key.name = ReserveIndexName(context, table, primary_key, primary_key.name, "pkey");
  for (Index& index : table.indexes) {
    index.name = ReserveIndexName(context, table, index, index.name, "key");
    index.tree = context.transaction.CreateTree();
  }
  context.catalog.StoreTable(table);
}

}  // namespace hexad::sql
