#include "sql/statements/planner.h"

#include <algorithm>

#include "sql/catalog/system_views.h"
#include "sql/ddl/statements.h"
#include "sql/executor/query_plan.h"
#include "sql/limits.h"
#include "sql/statements/cursors.h"

namespace hexad::sql {
namespace {

constexpr size_t kPlanBytes = 1024;
// Of an expression, with its copy in the access path. A long literal counts as a node for each kLiteralBytesPerNode.
constexpr size_t kBytesPerNode = std::max(2 * sizeof(Expression), kLiteralBytesPerNode);

size_t GetExpressionBytes(const Expression& expression) {
  const auto* const bytes = std::get_if<std::string>(&expression.value);
  size_t byte_count = sizeof(Expression) + (bytes == nullptr ? 0 : bytes->size());
  for (const Expression& operand : expression.operands) byte_count += GetExpressionBytes(operand);
  return byte_count;
}

// An upper bound of the CHECK constraints, index expressions and defaults that a write's plan copies without its
// Binder.
size_t GetConstraintBytes(const Table& table) {
  size_t byte_count = 0;
  for (const Check& check : table.checks) byte_count += check.name.size() + GetExpressionBytes(check.condition);
  for (const Index& index : table.indexes) {
    for (const Expression& key : index.expressions) byte_count += GetExpressionBytes(key);
    if (index.predicate) byte_count += GetExpressionBytes(*index.predicate);
  }
  for (const Column& column : table.columns) {
    if (column.default_value) byte_count += GetExpressionBytes(*column.default_value);
  }
  return byte_count;
}

// There are no dead rows to remove and no statistics to gather, so only the names are checked.
std::unique_ptr<Plan> PlanVacuum(const SessionState& session, const ParsedStatement& statement,
                                 const ast::Vacuum& vacuum) {
  const bool is_vacuum = vacuum.is_vacuumcmd != 0;
  return std::make_unique<CommandPlan>(
      StatementClass::kRead, is_vacuum ? "VACUUM" : "ANALYZE", [session, &statement, &vacuum, is_vacuum] {
        if (is_vacuum) session.block.CheckOutsideBlock("VACUUM");
        for (const ast::Node* node : HEXAD_AST_LIST(vacuum, rels)) {
          Binder binder(statement, session.context, nullptr);
          const Table& table = binder.ResolveRelation(*node->vacuum_relation->relation);
          for (const std::string_view column : GetNames(HEXAD_AST_LIST(*node->vacuum_relation, va_cols))) {
            std::ignore = table.GetColumnIndex(column);
          }
        }
      });
}

bool IsWriteWithOtherSources(const ParsedStatement& statement) {
  const ast::Node& root = statement.GetRoot();
  switch (root.node_case) {
    case HEXAD_AST_KIND(INSERT_STMT):
      return statement.HasSubquery() || root.insert_stmt->with_clause != nullptr || HasQuery(*root.insert_stmt);
    case HEXAD_AST_KIND(UPDATE_STMT):
      return statement.HasSubquery() || root.update_stmt->with_clause != nullptr || root.update_stmt->n_from_clause > 0;
    case HEXAD_AST_KIND(DELETE_STMT):
      return statement.HasSubquery() || root.delete_stmt->with_clause != nullptr ||
             root.delete_stmt->n_using_clause > 0;
    default:
      return false;
  }
}

std::unique_ptr<Plan> DispatchStatement(const SessionState& session, Binder& binder) {
  const ParsedStatement& statement = binder.GetStatement();
  const ast::Node& root = statement.GetRoot();
  if (IsWriteWithOtherSources(statement)) return PlanGeneralWrite(binder, root);
  switch (root.node_case) {
    case HEXAD_AST_KIND(SELECT_STMT):
      return PlanSelect(binder, root);
    case HEXAD_AST_KIND(EXPLAIN_STMT):
      return PlanExplain(binder, *root.explain_stmt);
    case HEXAD_AST_KIND(INSERT_STMT):
      return PlanInsert(binder, *root.insert_stmt);
    case HEXAD_AST_KIND(UPDATE_STMT):
      return PlanUpdate(binder, *root.update_stmt);
    case HEXAD_AST_KIND(DELETE_STMT):
      return PlanDelete(binder, *root.delete_stmt);
    case HEXAD_AST_KIND(COPY_STMT):
      return PlanCopy(binder, *root.copy_stmt);

    case HEXAD_AST_KIND(VACUUM_STMT):
      return PlanVacuum(session, statement, *root.vacuum_stmt);

    case HEXAD_AST_KIND(TRANSACTION_STMT):
      return PlanTransactionControl(session, *root.transaction_stmt);
    case HEXAD_AST_KIND(VARIABLE_SET_STMT):
      return PlanSet(session, statement, *root.variable_set_stmt);
    case HEXAD_AST_KIND(VARIABLE_SHOW_STMT):
      return PlanShow(session, root.variable_show_stmt->name);
    case HEXAD_AST_KIND(DISCARD_STMT):
      return PlanDiscard(session, root.discard_stmt->target);
    case HEXAD_AST_KIND(DECLARE_CURSOR_STMT):
      return PlanDeclareCursor(session, binder, *root.declare_cursor_stmt);
    case HEXAD_AST_KIND(FETCH_STMT):
      return PlanFetch(session, *root.fetch_stmt);
    case HEXAD_AST_KIND(PREPARE_STMT):
      return PlanPrepare(session, binder, *root.prepare_stmt);
    case HEXAD_AST_KIND(EXECUTE_STMT):
      return PlanExecute(session, binder, *root.execute_stmt);
    case HEXAD_AST_KIND(CLOSE_PORTAL_STMT):
      return PlanClose(session, root.close_portal_stmt->portalname);
    case HEXAD_AST_KIND(UNLISTEN_STMT):
      return PlanUnlisten();
    case HEXAD_AST_KIND(DEALLOCATE_STMT):
      return PlanDeallocate(session, root.deallocate_stmt->name);
    default:
      if (std::unique_ptr<Plan> plan = PlanSchemaStatement(session, statement)) return plan;
      RejectNode(root);
  }
}

// The statement itself, or the query of a COPY.
const ast::Node& GetQueryNode(const ParsedStatement& statement) {
  const ast::Node& root = statement.GetRoot();
  return root.node_case == HEXAD_AST_KIND(COPY_STMT) && root.copy_stmt->query != nullptr ? *root.copy_stmt->query
                                                                                         : root;
}

const ast::Relation* FindRelation(const ast::Node& node) {
  switch (node.node_case) {
    case HEXAD_AST_KIND(SELECT_STMT): {
      const ast::List sources = HEXAD_AST_LIST(*node.select_stmt, from_clause);
      return sources.size() == 1 && node.select_stmt->with_clause == nullptr &&
                     sources[0]->node_case == HEXAD_AST_KIND(RANGE_VAR)
                 ? sources[0]->range_var
                 : nullptr;
    }
    case HEXAD_AST_KIND(INSERT_STMT):
      return node.insert_stmt->relation;
    case HEXAD_AST_KIND(UPDATE_STMT):
      return node.update_stmt->relation;
    case HEXAD_AST_KIND(DELETE_STMT):
      return node.delete_stmt->relation;
    case HEXAD_AST_KIND(COPY_STMT):
      return node.copy_stmt->relation;
    default:
      return nullptr;
  }
}

}  // namespace

bool IsRowWrite(const ParsedStatement& statement) {
  const ast::Node& node = GetQueryNode(statement);
  switch (node.node_case) {
    case HEXAD_AST_KIND(INSERT_STMT):
    case HEXAD_AST_KIND(UPDATE_STMT):
    case HEXAD_AST_KIND(DELETE_STMT):
      return true;
    case HEXAD_AST_KIND(COPY_STMT):
      return node.copy_stmt->is_from != 0;
    case HEXAD_AST_KIND(SELECT_STMT):
      return node.select_stmt->n_locking_clause > 0;
    default:
      return false;
  }
}

bool IsCommit(const ParsedStatement& statement) {
  const auto& root = statement.GetRoot();
  return root.node_case == HEXAD_AST_KIND(TRANSACTION_STMT) &&
         root.transaction_stmt->kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT;
}

bool IsLockWaitForbidden(const ParsedStatement& statement) {
  const ast::Node& node = GetQueryNode(statement);
  return node.node_case == HEXAD_AST_KIND(SELECT_STMT) && node.select_stmt->n_locking_clause > 0 &&
         node.select_stmt->locking_clause[0]->locking_clause->wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitError;
}

QualifiedName FindTableName(const ParsedStatement& statement) {
  const ast::Relation* const relation = FindRelation(GetQueryNode(statement));
  if (relation == nullptr || IsPresent(relation->catalogname) || IsSystemSchema(relation->schemaname)) return {};
  return GetQualifiedName(*relation);
}

bool IsDataStatement(const ParsedStatement& statement) {
  switch (statement.GetRoot().node_case) {
    case HEXAD_AST_KIND(SELECT_STMT):
    case HEXAD_AST_KIND(INSERT_STMT):
    case HEXAD_AST_KIND(UPDATE_STMT):
    case HEXAD_AST_KIND(DELETE_STMT):
    case HEXAD_AST_KIND(COPY_STMT):
    case HEXAD_AST_KIND(EXPLAIN_STMT):
    case HEXAD_AST_KIND(DECLARE_CURSOR_STMT):
    case HEXAD_AST_KIND(PREPARE_STMT):
    case HEXAD_AST_KIND(EXECUTE_STMT):
      return true;
    default:
      return false;
  }
}

std::unique_ptr<Plan> PlanStatement(const SessionState& session, const ParsedStatement& statement,
                                    std::vector<TypeId>& parameter_types,
                                    const std::shared_ptr<const Catalog>& catalog) {
  Binder binder(statement, session.context, &parameter_types);
  binder.SetCatalog(catalog);
  const auto resolve_table = [&](const ast::Relation& relation) {
    if (&relation != FindRelation(GetQueryNode(statement)))
      return session.resolve_table(statement, GetQualifiedName(relation));
    return catalog != nullptr && catalog->key == binder.GetCatalog()->key ? catalog : binder.GetCatalog();
  };
  binder.SetTableResolver(std::cref(resolve_table));
  session.context.catalog.TakeStamp();
  std::unique_ptr<Plan> plan = DispatchStatement(session, binder);
  plan->catalog_stamp = session.context.catalog.TakeStamp();
  plan->catalog = binder.GetCatalog();
  plan->sequence_catalogs = binder.TakeSequenceCatalogs();
  plan->requirements = binder.TakeRequirements();
  const size_t column_count = plan->table == nullptr ? 0 : plan->table->columns.size();
  plan->memory_bytes += kPlanBytes + kBytesPerNode * (binder.GetNodeCount() + column_count);
  if (plan->statement_class == StatementClass::kWrite && plan->table != nullptr) {
    plan->memory_bytes += GetConstraintBytes(*plan->table);
  }
  for (const TableUse& use : plan->table_uses) {
    plan->memory_bytes +=
        kBytesPerNode * use.table->columns.size() + (use.locks_rows ? GetConstraintBytes(*use.table) : 0);
  }
  for (size_t index = 0; index < parameter_types.size(); ++index) {
    if (parameter_types[index] == TypeId::kUnknown) {
      throw Error(sql_state::kIndeterminateDatatype, "could not determine data type of parameter ${}", index + 1);
    }
  }
  return plan;
}

}  // namespace hexad::sql
