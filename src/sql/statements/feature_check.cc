#include "sql/statements/feature_check.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "sql/ddl/statements.h"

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
  const QualifiedName table_name = FindTableName(statement);
  std::vector<TypeId> parameter_types;
  SessionState session = session_;
  session.resolve_table = [this](const ParsedStatement&, QualifiedName name) { return FindCatalog(name); };
  PlanStatement(session, statement, parameter_types, table_name.name.empty() ? nullptr : FindCatalog(table_name));
  RecordSchemaChanges(statement);

  // These statements are analyzed only when they execute.
  const ast::Node& root = statement.GetRoot();
  Binder binder(statement, session_.context, nullptr);
  const auto check_table = [this](const ast::Relation& relation, absl::FunctionRef<void(const Table&)> check) {
    const std::shared_ptr<const Catalog> catalog = FindCatalog(GetQualifiedName(relation));
    if (const Table* table = catalog->FindTable(catalog->key)) check(*table);
  };
  switch (root.node_case) {
    case HEXAD_AST_KIND(ALTER_TABLE_STMT):
      return check_table(*root.alter_table_stmt->relation,
                         [&](const Table& table) { CheckAlterTableSupported(binder, *root.alter_table_stmt, table); });
    case HEXAD_AST_KIND(INDEX_STMT):
      return check_table(*root.index_stmt->relation,
                         [&](const Table& table) { DescribeIndex(binder, *root.index_stmt, table); });
    case HEXAD_AST_KIND(TRUNCATE_STMT):
      for (const ast::Node* node : HEXAD_AST_LIST(*root.truncate_stmt, relations)) GetQualifiedName(*node->range_var);
      return;
    case HEXAD_AST_KIND(VACUUM_STMT):
      for (const ast::Node* node : HEXAD_AST_LIST(*root.vacuum_stmt, rels)) {
        binder.SetCatalog(FindCatalog(GetQualifiedName(*node->vacuum_relation->relation)));
        binder.ResolveRelation(*node->vacuum_relation->relation);
      }
      return;
    default:
      return CheckSettingsSupported(session_, statement);
  }
}

void FeatureChecker::CheckDrop(const ast::Drop& statement) {
  const bool drops_relations = statement.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE ||
                               statement.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW;
  if (!drops_relations && statement.remove_type != PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) return;
  for (const QualifiedName name : GetDroppedNames(statement)) {
    if (drops_relations) AddChange(Catalog{.key = FindCatalog(name)->key});
  }
}

void FeatureChecker::CheckCreateTable(Binder& binder, const ast::CreateTable& statement) {
  const QualifiedName name = GetQualifiedName(*statement.relation);
  const std::string schema = FindCreationSchema(session_.context, name.schema);
  const std::shared_ptr<const Catalog> existing = FindCatalog({schema, name.name});
  if (existing->FindTable(existing->key) != nullptr) return;
  Catalog catalog{.key = existing->key};
  catalog.tables.emplace(catalog.key, DescribeNewTable(binder, statement));
  AddChange(std::move(catalog));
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

std::shared_ptr<const Catalog> FeatureChecker::FindCatalog(QualifiedName table_name) {
  const std::shared_ptr<const Catalog>& part = session_.context.catalog.ResolveRelation(table_name);
  const auto entry = versions_.find(part->key);
  return entry == versions_.end() || entry->second.empty() ? part : entry->second.back();
}

void FeatureChecker::AddChange(Catalog catalog) {
  const std::string& key = uncommitted_changes_.emplace_back(catalog.key);
  versions_[key].push_back(std::make_shared<const Catalog>(std::move(catalog)));
}

void FeatureChecker::UndoChanges(size_t retained_count) {
  for (; uncommitted_changes_.size() > retained_count; uncommitted_changes_.pop_back()) {
    versions_[uncommitted_changes_.back()].pop_back();
  }
}

void RejectUnsupportedCommandsAfterCommit(const SessionState& session,
                                          std::span<const std::shared_ptr<const ParsedStatement>> statements,
                                          absl::FunctionRef<void()> reset_statement_limits) {
  ExecutionContext& context = session.context;
  const auto is_commit = [](const auto& statement) { return IsCommit(*statement); };
  if (std::ranges::none_of(statements.first(statements.size() - 1), is_commit)) return;
  // A transaction of its own leaves the modes of the client's transaction open.
  const bool is_in_transaction = session.block.HasEngineTransaction();
  if (!is_in_transaction) context.transaction.Begin();
  const absl::Cleanup end_transaction = [&context, is_in_transaction] {
    if (!is_in_transaction) context.transaction.Rollback();
  };
  const engine::Isolation isolation = is_in_transaction ? context.isolation : engine::Isolation::kReadCommitted;

  FeatureChecker checker(session);
  bool is_after_commit = false;
  for (const std::shared_ptr<const ParsedStatement>& statement : statements) {
    reset_statement_limits();
    context.transaction.BeginStatement(isolation, context.deadline, {});
    try {
      context.transaction.CheckForInterrupt();
      is_after_commit ? checker.CheckStatement(*statement) : checker.RecordSchemaChanges(*statement);
    } catch (const Error& error) {
      // Other errors are left to the execution, which reports them after the earlier statements' results.
      const std::string_view code = error.sql_state;
      if (code == sql_state::kQueryCanceled || (is_after_commit && code == sql_state::kFeatureNotSupported)) throw;
    }
    is_after_commit |= IsCommit(*statement);
  }
}

}  // namespace hexad::sql
