#include "sql/constraints/foreign_key_enforcer.h"
#include "sql/ddl/statements.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {
namespace {

// PostgreSQL's numbers of ACCESS SHARE, ROW EXCLUSIVE, SHARE UPDATE EXCLUSIVE, EXCLUSIVE and ACCESS EXCLUSIVE.
constexpr int kAccessShare = 1;
constexpr int kRowExclusive = 3;
constexpr int kShareUpdateExclusive = 4;
constexpr int kExclusive = 7;
constexpr int kAccessExclusive = 8;

engine::TreeLockMode ConvertMode(int mode) {
  if (mode == kAccessShare) return engine::TreeLockMode::kRead;
  if (mode <= kShareUpdateExclusive) return engine::TreeLockMode::kShared;
  return mode == kAccessExclusive ? engine::TreeLockMode::kExclusive : engine::TreeLockMode::kWriteExclusive;
}

Privileges GetSufficientPrivileges(int mode) {
  if (mode == kAccessShare) return privilege::kSelect;
  return privilege::kUpdate | privilege::kDelete | privilege::kTruncate |
         (mode == kRowExclusive ? privilege::kInsert : 0);
}

void LockNamedTable(ExecutionContext& context, QualifiedName name, int mode) {
  RejectFeatureIf(context.catalog.ResolveSystemView(name) != nullptr, "LOCK of a system view");
  // During a wait the table may be dropped or get other trees.
  for (std::optional<engine::TreeId> locked_tree;;) {
    const std::shared_ptr<const Catalog> part = context.catalog.ResolveRelation(name);
    const Table* table = part->FindTable(part->key);
    if (table == nullptr) {
      if (part->HasRelation(part->key)) throw Error(sql_state::kWrongObjectType, R"("{}" is not a table)", name.name);
      return ReportMissingRelation(context, name, /*may_be_missing=*/false);
    }
    RejectFeatureIf(table->IsView(), "LOCK of a view");
    context.authorizer.CheckPrivilege(*table, GetSufficientPrivileges(mode));
    if (std::exchange(locked_tree, table->primary_key.tree) == table->primary_key.tree) {
      if (mode == kExclusive) context.foreign_keys.GetEnforcer().LockAllReferencedKeys(*table);
      return;
    }
    context.transaction.LockTree(*locked_tree, ConvertMode(mode));
    if (mode == kShareUpdateExclusive) context.catalog.LockObject(table->oid, engine::TreeLockMode::kExclusive);
    mode > kAccessShare ? context.transaction.ObserveExclusiveHolders(*locked_tree)
                        : context.transaction.ObserveHoldersExcludingReads(*locked_tree);
  }
}

}  // namespace

// It takes no snapshot, so a REPEATABLE READ transaction that starts with it sees what the earlier holders committed.
std::unique_ptr<Plan> PlanLockTable(const SessionState& session, const PgQuery__LockStmt& statement) {
  return std::make_unique<CommandPlan>(StatementClass::kSession, "LOCK TABLE", [session, &statement] {
    ExecutionContext& context = session.context;
    if (session.block.GetStatus() == TransactionStatus::kIdle && !session.block.IsInImplicitBlock()) {
      throw Error(sql_state::kNoActiveSqlTransaction, "LOCK TABLE can only be used in transaction blocks");
    }
    if (statement.mode > kRowExclusive && context.settings.IsWritingForbidden()) {
      throw Error(sql_state::kReadOnlySqlTransaction,
                  "a read-only session cannot lock a table in a mode above ROW EXCLUSIVE");
    }
    session.block.BeginEngineTransaction();
    context.transaction.BeginStatement(
        engine::Isolation::kReadCommitted, context.deadline,
        statement.nowait != 0 ? engine::kNoWaitLockTimeout : context.settings.GetValues().lock_timeout);
    for (const ast::Node* node : HEXAD_AST_LIST(statement, relations))
      LockNamedTable(context, GetQualifiedName(*node->range_var), statement.mode);
  });
}

}  // namespace hexad::sql
