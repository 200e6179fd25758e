#include "sql/access/table_writer.h"
#include "sql/statements/schema_change.h"

namespace hexad::sql {
namespace {

template <typename Function>
void VisitRows(ExecutionContext& context, const Table& table, Function visit) {
  const RowCodec codec(table);
  Row row(table.columns.size());
  const auto cursor = context.transaction.Scan(table.primary_key.tree, {}, /*is_reverse=*/false);
  for (std::string_view key, stored_value; cursor->ReadNext(key, stored_value);) {
    codec.DecodeRow(key, stored_value, row);
    visit(row);
  }
}

// Rows are stored in key order and index entries refer to their keys, so everything is written to new trees.
void AddPrimaryKey(ExecutionContext& context, Table& table, const ast::Constraint& constraint) {
  const Table old_table = table;
  SetPrimaryKey(table, DescribeKeyConstraint(table, constraint, std::nullopt));
  table.primary_key.name = ReserveIndexName(context, table, table.primary_key, constraint.conname, "pkey");
  table.primary_key.tree = context.transaction.CreateTree();
  for (Index& index : table.indexes) index.tree = context.transaction.CreateTree();

  TableWriter writer(table, context);
  VisitRows(context, old_table, [&writer](const Row& row) {
    writer.ValidateRow(row);
    writer.InsertRow(row);
  });
  DropTrees(context.transaction, old_table);
}

void AddUniqueConstraint(ExecutionContext& context, Table& table, const ast::Constraint& constraint) {
  Index index = DescribeKeyConstraint(table, constraint, std::nullopt);
  index.name = ReserveIndexName(context, table, index, constraint.conname, "key");
  BuildIndex(context, table, index);
  table.indexes.push_back(std::move(index));
}

void AddValidatedCheck(Binder& binder, Table& table, const ast::Constraint& constraint) {
  const Check& check = AddCheckConstraint(binder, table, constraint);
  VisitRows(binder.GetContext(), table, [&](const Row& row) {
    if (!IsFalse(EvaluateExpression(check.condition, row, binder.GetContext()))) return;
    Error error(sql_state::kCheckViolation, R"(check constraint "{}" of relation "{}" is violated by some row)",
                check.name, table.name);
    error.schema_name = kUserSchema;
    error.table_name = table.name;
    error.constraint_name = check.name;
    throw std::move(error);
  });
}

std::vector<const ast::Constraint*> ListAddedConstraints(const ast::AlterTable& statement) {
  if (statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) {
    RejectFeature("ALTER " + FormatEnumerator(pg_query__object_type__descriptor, statement.objtype, "OBJECT_"));
  }
  std::vector<const ast::Constraint*> constraints;
  for (const ast::Node* node : HEXAD_AST_LIST(statement, cmds)) {
    const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
    if (command.subtype != PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint) {
      RejectFeature("ALTER TABLE " + FormatEnumerator(pg_query__alter_table_type__descriptor, command.subtype, "AT_"));
    }
    CheckConstraintSupported(*constraints.emplace_back(command.def->constraint));
  }
  return constraints;
}

}  // namespace

void CheckAlterTableSupported(const Binder& binder, const ast::AlterTable& statement, const Table* table) {
  const std::vector<const ast::Constraint*> constraints = ListAddedConstraints(statement);
  GetUserRelationName(*statement.relation, sql_state::kInvalidSchemaName);
  if (table == nullptr) return;
  for (const ast::Constraint* constraint : constraints) {
    if (constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) BindCheckCondition(binder, *table, *constraint);
  }
}

void ExecuteAlterTable(Binder& binder, const ast::AlterTable& statement) {
  const std::vector<const ast::Constraint*> constraints = ListAddedConstraints(statement);
  ExecutionContext& context = binder.GetContext();
  const std::string_view name = GetUserRelationName(*statement.relation, sql_state::kInvalidSchemaName);
  if (statement.missing_ok != 0 && !LockTable(context, name)) {
    return context.SendNotice(sql_state::kSuccessfulCompletion,
                              fmt::format(R"(relation "{}" does not exist, skipping)", name));
  }
  Table table = LockExistingTable(context, *statement.relation);
  CheckSnapshotIsCurrent(context, table);
  for (const ast::Constraint* constraint : constraints) {
    if (constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY) {
      AddPrimaryKey(context, table, *constraint);
    } else if (constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE) {
      AddUniqueConstraint(context, table, *constraint);
    } else {
      AddValidatedCheck(binder, table, *constraint);
    }
  }
  context.catalog.StoreTable(table);
}

}  // namespace hexad::sql
