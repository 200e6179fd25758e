#include "sql/statements/feature_check.h"

#include <algorithm>

#include "sql/statements/schema_change.h"

namespace hexad::sql {

void FeatureChecker::RecordSchemaChanges(const ParsedStatement& statement) {
  const ast::Node& root = statement.GetRoot();
  if (root.node_case == HEXAD_AST_KIND(CREATE_STMT)) {
    Binder binder(statement, session_.context, nullptr);
    CheckCreateTable(binder, *root.create_stmt);
  } else if (root.node_case == HEXAD_AST_KIND(DROP_STMT)) {
    CheckDrop(*root.drop_stmt);
  } else if (root.node_case == HEXAD_AST_KIND(TRANSACTION_STMT)) {
    RecordTransactionControl(*root.transaction_stmt);
  }
}

void FeatureChecker::CheckStatement(const ParsedStatement& statement) {
  const std::string_view table_name = FindTableName(statement);
  std::vector<TypeId> parameter_types;
  PlanStatement(session_, statement, parameter_types, table_name.empty() ? nullptr : FindCatalog(table_name));
  RecordSchemaChanges(statement);

  // These statements are analyzed only when they execute.
  const ast::Node& root = statement.GetRoot();
  Binder binder(statement, session_.context, nullptr);
  switch (root.node_case) {
    case HEXAD_AST_KIND(ALTER_TABLE_STMT): {
      const std::string_view name = root.alter_table_stmt->relation->relname;
      const std::shared_ptr<const Catalog> catalog = FindCatalog(name);
      return CheckAlterTableSupported(binder, *root.alter_table_stmt, catalog->FindTable(name));
    }
    case HEXAD_AST_KIND(INDEX_STMT):
      return CheckCreateIndexSupported(*root.index_stmt);
    case HEXAD_AST_KIND(TRUNCATE_STMT):
      for (const ast::Node* node : HEXAD_AST_LIST(*root.truncate_stmt, relations)) {
        GetUserRelationName(*node->range_var, sql_state::kInvalidSchemaName);
      }
      return;
    case HEXAD_AST_KIND(VACUUM_STMT):
      for (const ast::Node* node : HEXAD_AST_LIST(*root.vacuum_stmt, rels)) {
        binder.SetCatalog(FindCatalog(node->vacuum_relation->relation->relname));
        binder.ResolveRelation(*node->vacuum_relation->relation);
      }
      return;
    default:
      return CheckSettingsSupported(session_, statement);
  }
}

void FeatureChecker::CheckDrop(const ast::Drop& statement) {
  if (statement.remove_type != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE &&
      statement.remove_type != PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) {
    return;
  }
  for (const std::string_view name : GetDroppedNames(statement)) {
    if (statement.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) AddChange(name, std::make_shared<Catalog>());
  }
}

void FeatureChecker::CheckCreateTable(Binder& binder, const ast::CreateTable& statement) {
  std::optional<Table> table = DescribeNewTable(
      binder, statement, [this](std::string_view name) { return FindCatalog(name)->FindTable(name) == nullptr; });
  if (!table) return;
  auto catalog = std::make_shared<Catalog>();
  catalog->tables.emplace(statement.relation->relname, std::move(*table));
  AddChange(statement.relation->relname, std::move(catalog));
}

void FeatureChecker::RecordTransactionControl(const ast::TransactionControl& statement) {
  const std::string_view name = statement.savepoint_name;
  const auto find_savepoint = [&] {
    return std::ranges::find(savepoints_.rbegin(), savepoints_.rend(), name, &Savepoint::name);
  };
  switch (statement.kind) {
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK:
      UndoChanges(0);
      [[fallthrough]];
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT:
      uncommitted_changes_.clear();
      return savepoints_.clear();
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT:
      return savepoints_.push_back({name, uncommitted_changes_.size()});
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE:
      // A savepoint that is not found precedes the query string.
      savepoints_.erase(find_savepoint().base(), savepoints_.end());
      if (!savepoints_.empty()) savepoints_.pop_back();
      return;
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO:
      savepoints_.erase(find_savepoint().base(), savepoints_.end());
      return UndoChanges(savepoints_.empty() ? 0 : savepoints_.back().change_count);
    default:
      return;
  }
}

std::shared_ptr<const Catalog> FeatureChecker::FindCatalog(std::string_view table_name) {
  const auto entry = versions_.find(table_name);
  return entry == versions_.end() || entry->second.empty() ? session_.context.catalog.GetPart(table_name)
                                                           : entry->second.back();
}

void FeatureChecker::AddChange(std::string_view table_name, std::shared_ptr<const Catalog> catalog) {
  versions_[table_name].push_back(std::move(catalog));
  uncommitted_changes_.push_back(table_name);
}

void FeatureChecker::UndoChanges(size_t retained_count) {
  for (; uncommitted_changes_.size() > retained_count; uncommitted_changes_.pop_back()) {
    versions_[uncommitted_changes_.back()].pop_back();
  }
}

}  // namespace hexad::sql
