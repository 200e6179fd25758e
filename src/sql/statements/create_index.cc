#include "sql/statements/schema_change.h"

namespace hexad::sql {

void CheckCreateIndexSupported(const ast::CreateIndex& statement) {
  RejectFeatureIf(statement.concurrent != 0, "CREATE INDEX CONCURRENTLY");
  RejectFeatureIf(statement.access_method != std::string_view("btree"), "an index method other than btree");
  RejectFeatureIf(statement.where_clause != nullptr, "a partial index");
  RejectFeatureIf(statement.n_index_including_params > 0, "INCLUDE");
  RejectFeatureIf(statement.nulls_not_distinct != 0, "NULLS NOT DISTINCT");
  RejectFeatureIf(IsPresent(statement.table_space), "TABLESPACE");
  CheckStorageOptions(HEXAD_AST_LIST(statement, options));
  CheckIndexColumnCount(statement.n_index_params);
  GetUserRelationName(*statement.relation, sql_state::kInvalidSchemaName);
  for (const ast::Node* node : HEXAD_AST_LIST(statement, index_params)) {
    const ast::IndexElement& element = *node->index_elem;
    RejectFeatureIf(element.expr != nullptr, "an index on an expression");
    RejectFeatureIf(element.n_collation > 0, "COLLATE");
    RejectFeatureIf(element.n_opclass > 0, "an operator class");
  }
}

void ExecuteCreateIndex(Binder& binder, const ast::CreateIndex& statement) {
  CheckCreateIndexSupported(statement);
  ExecutionContext& context = binder.GetContext();
  Table table = LockExistingTable(context, *statement.relation, engine::TreeLockMode::kWriteExclusive);
  Index index{.name = statement.idxname, .is_unique = statement.unique != 0};
  // ASC, DESC and NULLS FIRST change no result: every index is stored ascending and read in either direction.
  for (const ast::Node* node : HEXAD_AST_LIST(statement, index_params)) {
    index.columns.push_back(table.GetColumnIndex(node->index_elem->name));
  }
  if (index.name.empty()) {
    index.name = ReserveIndexName(context, table, index, "", "idx");
  } else if (!ReserveRelationName(context, index.name, statement.if_not_exists != 0)) {
    return;
  }

  CheckSnapshotIsCurrent(context, table);
  BuildIndex(context, table, index);
  table.indexes.push_back(std::move(index));
  context.catalog.StoreTable(table);
}

}  // namespace hexad::sql
