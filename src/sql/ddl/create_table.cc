#include <algorithm>

#include "sql/ddl/constraints.h"
#include "sql/ddl/enum_types.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_builds.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {
namespace {

void RejectUnsupportedClauses(const ast::CreateTable& statement) {
  CheckPersistence(*statement.relation);
  RejectFeatureIf(statement.partspec != nullptr || statement.partbound != nullptr, "partitioning");
  RejectFeatureIf(statement.n_inh_relations > 0, "INHERITS");
  RejectFeatureIf(statement.of_typename != nullptr, "CREATE TABLE OF");
  RejectFeatureIf(statement.oncommit != PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP, "ON COMMIT");
  RejectFeatureIf(IsPresent(statement.tablespacename), "TABLESPACE");
  RejectFeatureIf(IsPresent(statement.access_method), "a table access method");
  CheckStorageOptions(HEXAD_AST_LIST(statement, options));
}

// Adds the indexes with their declared names, if any, and no trees.
void AddConstraints(Binder& binder, std::span<const DeclaredConstraint> constraints, Table& table) {
  std::vector<Index> unique_indexes;
  for (const DeclaredConstraint& declared : constraints) {
    CheckConstraintSyntax(*declared.constraint);
    if (declared.IsForeignKey()) continue;
    if (declared.constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) {
      AddCheckConstraint(binder, table, *declared.constraint);
    } else if (declared.constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY) {
      Index index = DescribeKeyConstraint(table, declared);
      CheckLacksPrimaryKey(table);
      for (const size_t column : index.columns) table.columns[column].is_not_null = true;
      table.primary_key = std::move(index);
    } else {
      unique_indexes.push_back(DescribeKeyConstraint(table, declared));
    }
  }
  // As in PostgreSQL, equal constraints share one index.
  for (Index& index : unique_indexes) {
    binder.GetContext().transaction.CheckForInterrupt();
    const auto is_equal = [&index](const Index& other) {
      return other.columns == index.columns && other.included_columns == index.included_columns &&
             other.are_nulls_equal == index.are_nulls_equal;
    };
    const auto earlier = std::ranges::find_if(table.indexes, is_equal);
    Index* duplicate = earlier == table.indexes.end() ? nullptr : &*earlier;
    if (is_equal(table.primary_key)) duplicate = &table.primary_key;
    if (duplicate == nullptr) {
      table.indexes.push_back(std::move(index));
    } else if (duplicate->name.empty()) {
      duplicate->name = index.name;
    }
  }
}

Table DescribeTable(Binder& binder, const ast::CreateTable& statement, std::string schema, Declarations& declarations) {
  Table table{.name = statement.relation->relname,
              .schema = std::move(schema),
              .owner = binder.GetContext().authorizer.GetCurrentPrincipal()};
  table.key = MakeRelationKey({table.schema, table.name});
  for (const ast::Node* element : HEXAD_AST_LIST(statement, table_elts)) {
    if (element->node_case == HEXAD_AST_KIND(COLUMN_DEF)) {
      AddColumn(binder, *element->column_def, table, declarations);
    } else if (element->node_case == HEXAD_AST_KIND(CONSTRAINT)) {
      declarations.constraints.push_back({element->constraint});
    } else {
      RejectNode(*element);
    }
  }
  AddConstraints(binder, declarations.constraints, table);
  return table;
}

}  // namespace

Table DescribeNewTable(Binder& binder, const ast::CreateTable& statement) {
  RejectUnsupportedClauses(statement);
  Declarations declarations;
  return DescribeTable(binder, statement,
                       FindCreationSchema(binder.GetContext(), GetQualifiedName(*statement.relation).schema),
                       declarations);
}

void ExecuteCreateTable(Binder& binder, const ast::CreateTable& statement) {
  RejectUnsupportedClauses(statement);
  ExecutionContext& context = binder.GetContext();
  const std::string schema = LockCreationSchema(context, GetQualifiedName(*statement.relation).schema);
  if (!ReserveRelationName(context, {schema, statement.relation->relname}, statement.if_not_exists != 0)) return;
  CheckLacksType(context, {schema, statement.relation->relname});

  Declarations declarations;
  Table table = DescribeTable(binder, statement, schema, declarations);
  // PostgreSQL creates these with further statements, which name the table.
  if (!declarations.sequences.empty() || !table.ListIndexes().empty() ||
      std::ranges::any_of(declarations.constraints, &DeclaredConstraint::IsForeignKey))
    context.authorizer.CheckSchemaPrivilege(schema, privilege::kUsage);
  table.oid = GenerateOid(context);
  for (const auto& [column, options] : declarations.sequences)
    CreateColumnSequence(binder, table, table.columns[column], options);
  for (Check& check : table.checks) check.oid = GenerateOid(context);
  if (table.HasPrimaryKey()) NameIndex(context, table, table.primary_key, "pkey");
  for (Index& index : table.indexes) NameIndex(context, table, index, "key");
  for (const DeclaredConstraint& declared : declarations.constraints) {
    if (declared.IsForeignKey()) AddForeignKey(context, table, declared);
  }
  CreateTrees(context.transaction, table);
  StoreTable(context, table);
}

}  // namespace hexad::sql
