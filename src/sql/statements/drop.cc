// DROP TABLE, DROP INDEX and TRUNCATE. CASCADE changes nothing, because no object can depend on another table.
#include <algorithm>

#include "sql/access/table_codec.h"
#include "sql/statements/schema_change.h"

namespace hexad::sql {
namespace {

void ReportMissingObject(ExecutionContext& context, const ast::Drop& statement, const char* sql_state,
                         std::string_view kind, std::string_view name) {
  if (statement.missing_ok == 0) throw Error(sql_state, R"({} "{}" does not exist)", kind, name);
  context.SendNotice(sql_state::kSuccessfulCompletion, fmt::format(R"({} "{}" does not exist, skipping)", kind, name));
}

}  // namespace

std::set<std::string_view> GetDroppedNames(const ast::Drop& statement) {
  RejectFeatureIf(statement.concurrent != 0, "DROP INDEX CONCURRENTLY");
  std::set<std::string_view> names;
  for (const ast::Node* object : HEXAD_AST_LIST(statement, objects)) {
    const std::vector<std::string_view> parts = GetNames(HEXAD_AST_LIST(*object->list, items));
    RejectFeatureIf(parts.size() > 2, "a name qualified by a database");
    if (parts.size() == 2 && parts[0] != kUserSchema) {
      if (statement.missing_ok != 0) continue;
      throw Error(sql_state::kInvalidSchemaName, R"(all tables and indexes are in schema "{}", not in "{}")",
                  kUserSchema, parts[0]);
    }
    names.insert(parts.back());
  }
  return names;
}

void ExecuteDropTable(ExecutionContext& context, const ast::Drop& statement) {
  for (const std::string_view name : GetDroppedNames(statement)) {
    const std::optional<Table> table = LockTable(context, name);
    if (!table) {
      ReportMissingObject(context, statement, sql_state::kUndefinedTable, "table", name);
      continue;
    }
    DropTrees(context.transaction, *table);
    for (const Index* index : table->ListIndexes()) context.catalog.ReleaseName(index->name);
    context.catalog.ReleaseName(name);
  }
}

void ExecuteDropIndex(ExecutionContext& context, const ast::Drop& statement) {
  for (const std::string_view name : GetDroppedNames(statement)) {
    std::optional<Table> table = LockTableOfIndex(context, name);
    if (!table) {
      ReportMissingObject(context, statement, sql_state::kUndefinedObject, "index", name);
      continue;
    }
    const auto index = std::ranges::find(table->indexes, name, &Index::name);
    if (index == table->indexes.end() || index->is_constraint) {
      throw Error(sql_state::kDependentObjectsStillExist,
                  "cannot drop index {0} because constraint {0} on table {1} requires it", name, table->name);
    }
    context.transaction.LockTree(index->tree, engine::TreeLockMode::kExclusive);
    context.transaction.DropBoundedTree(index->tree, GetMaxEntryBytes(*table, *index));
    table->indexes.erase(index);
    context.catalog.ReleaseName(name);
    context.catalog.StoreTable(*table);
  }
}

void ExecuteTruncate(ExecutionContext& context, const ast::Truncate& statement) {
  for (const ast::Node* node : HEXAD_AST_LIST(statement, relations)) {
    Table table = LockExistingTable(context, *node->range_var);
    DropTrees(context.transaction, table);
    table.primary_key.tree = context.transaction.CreateTree();
    for (Index& index : table.indexes) index.tree = context.transaction.CreateTree();
    context.catalog.StoreTable(table);
  }
}

}  // namespace hexad::sql
