#include "sql/session/statement_preparer.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "runtime/probe.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {
namespace {

engine::TreeLockMode GetTableLockMode(const Plan& plan) {
  return plan.statement_class == StatementClass::kRead ? engine::TreeLockMode::kRead : engine::TreeLockMode::kShared;
}

// An unnamed statement without parameters has its values in its text, so it seldom recurs.
bool IsLikelyToRecur(const SessionStatement& statement) {
  return !statement.name.empty() || statement.syntax->GetQueryText().find("$1") != std::string_view::npos;
}

constexpr std::string_view kRevalidationRoutine = "RevalidateCachedQuery";

// What a plan must not use at a REPEATABLE READ snapshot.
struct PlanRestrictions {
  // For ExecutionContext::max_usable_index_count. Any value below SIZE_MAX also keeps the plan from being shared.
  size_t index_count = SIZE_MAX;
  std::vector<std::pair<Oid, uint32_t>> nullable_columns;

  bool operator==(const PlanRestrictions&) const = default;
};

PlanRestrictions ListRestrictions(const Plan& plan, SessionCatalog& catalog) {
  PlanRestrictions restrictions;
  const auto add_table = [&](const Table& table, bool locks_rows) {
    if (table.IsView()) return;
    const SnapshotCoverage coverage = catalog.GetSnapshotCoverage(table, locks_rows);
    if (coverage.index_count == table.indexes.size() && coverage.nullable_column_ids.empty()) return;
    const bool has_all_indexes = coverage.index_count == table.indexes.size();
    restrictions.index_count =
        std::min(restrictions.index_count, has_all_indexes ? SIZE_MAX - 1 : coverage.index_count);
    for (const uint32_t id : coverage.nullable_column_ids) restrictions.nullable_columns.emplace_back(table.oid, id);
  };
  if (plan.table != nullptr) add_table(*plan.table, plan.statement_class != StatementClass::kRead);
  for (const TableUse& use : plan.table_uses) add_table(*use.table, use.locks_rows);
  return restrictions;
}

void ObserveEarlierHolders(const Table& table, bool locks_rows, ExecutionContext& context) {
  locks_rows ? context.transaction.ObserveExclusiveHolders(table.primary_key.tree)
             : context.transaction.ObserveHoldersExcludingReads(table.primary_key.tree);
}

// PostgreSQL plans a statement again, and so reads its literals again, only if this is false.
bool AreTablesAndPathUnchanged(const SessionStatement& statement, SessionCatalog& catalog) {
  const Plan& plan = *statement.plan;
  const auto is_current = [&catalog](const Catalog& part) { return part.IsEquivalentTo(*catalog.GetPart(part.key)); };
  return (plan.table == nullptr || is_current(*plan.catalog)) &&
         std::ranges::all_of(plan.table_uses, [&](const TableUse& use) { return is_current(*use.catalog); }) &&
         catalog.IsCurrent({.path_version = statement.catalog_stamp.path_version});
}

void AssignPlan(SessionStatement& statement, StatementPlanner::Result result) {
  statement.plan = std::move(result.plan);
  statement.group = std::move(result.group);
  statement.catalog_stamp = result.catalog_stamp;
  statement.checked_generation = statement.authorized_version = 0;
}

}  // namespace

void StatementPreparer::PlanNewStatement(SessionStatement& statement, std::span<const TypeId> declared_types) {
  if (statement.syntax->GetRoot().node_case != HEXAD_AST_KIND(TRANSACTION_STMT)) block_.CheckNotFailed();
  ReleasePlanningSnapshot();
  std::shared_ptr<const Catalog> catalog;
  if (IsDataStatement(*statement.syntax)) {
    catalog = BeginPlanning(*statement.syntax);
    // What planning finds in an undurable catalog is held (I11), and a refusal must not wait behind it.
    if (IsRowWrite(*statement.syntax) && !IsCatalogDurable()) context_.transaction.CheckWriteAvailability();
  }
  StatementPlanner::Result result =
      planner_.FindOrCreatePlan(statement.syntax, declared_types, catalog, IsLikelyToRecur(statement));
  if (result.group != nullptr) statement.syntax = result.group->statement->syntax;
  statement.SetSignature(std::move(result.signature));
  AssignPlan(statement, std::move(result));
  block_.CheckAccepts(statement.plan.get());
  statement.time_zone = context_.GetTimeZone();
  statement.has_catalog_parameters = std::ranges::any_of(statement.parameter_types, NeedsResolver);
  statement.returns_rows = statement.plan->returns_rows;
  statement.catalog_lsn = context_.transaction.GetObservedCatalogLsn();
  if (statement.returns_rows && statement.plan->UsesTables() && context_.transaction.RetainSnapshot())
    last_planned_statement_ = &statement;
}

void StatementPreparer::BeginCatalogRead() {
  block_.EnsureStarted();
  ResetStatementLimits();
  block_.BeginEngineStatement(StatementClass::kRead, {}, context_.settings.GetValues().lock_timeout);
}

std::shared_ptr<const Catalog> StatementPreparer::BeginPlanning(const ParsedStatement& syntax) {
  BeginCatalogRead();
  const QualifiedName table_name = FindTableName(syntax);
  // Its execution fails with 25006, which must not wait for a lock.
  if (table_name.name.empty() || (IsRowWrite(syntax) && context_.settings.GetTransactionModes().is_read_only))
    return nullptr;
  return LockNamedTable(syntax, table_name);
}

std::shared_ptr<const Catalog> StatementPreparer::LockNamedTable(const ParsedStatement& syntax,
                                                                 QualifiedName table_name) {
  // NOWAIT waits for a schema change, as in PostgreSQL, but not for an index build, which blocks only row locks.
  const bool is_write = IsRowWrite(syntax) && !IsLockWaitForbidden(syntax);
  return LockNamedTable(syntax, table_name, is_write ? engine::TreeLockMode::kShared : engine::TreeLockMode::kRead);
}

std::shared_ptr<const Catalog> StatementPreparer::LockNamedTable(const ParsedStatement& syntax,
                                                                 QualifiedName table_name, engine::TreeLockMode mode) {
  for (std::optional<engine::TreeId> locked_tree;;) {
    const std::shared_ptr<const Catalog>& catalog = context_.catalog.ResolveRelation(table_name);
    const Table* const table = catalog->FindTable(catalog->key);
    if (table == nullptr || table->primary_key.tree == locked_tree) return catalog;
    locked_tree = table->primary_key.tree;
    if (!context_.transaction.TryLockTree(*locked_tree, mode)) WaitForTableLock(syntax, *locked_tree, mode);
  }
}

void StatementPreparer::WaitForTableLock(const ParsedStatement& syntax, engine::TreeId tree,
                                         engine::TreeLockMode mode) {
  if (IsRowWrite(syntax)) context_.transaction.CheckWriteAvailability();
  report_wait_(syntax);
  const TimePoint start_time = context_.environment.GetClock().GetTime();
  context_.transaction.LockTree(tree, mode);
  preparation_duration_ += context_.environment.GetClock().GetTime() - start_time;
}

bool StatementPreparer::IsCatalogDurable() {
  // A deposed writer cannot confirm what it has read.
  if (context_.engine.GetRole() == engine::Role::kDeposed) return false;
  return context_.engine.IsSatisfied({.lsn = Lsn::FromValue(context_.transaction.GetCatalogVersion())});
}

void StatementPreparer::PlanStatementAgain(SessionStatement& statement, const std::shared_ptr<const Catalog>& catalog) {
  if (statement.time_zone != context_.GetTimeZone() && AreTablesAndPathUnchanged(statement, context_.catalog))
    return ReplacePlan(statement, planner_.RebuildOwnPlan(statement, catalog));
  ReplacePlan(statement, planner_.FindOrCreatePlan(statement.syntax, statement.parameter_types, catalog,
                                                   IsLikelyToRecur(statement)));
  statement.time_zone = context_.GetTimeZone();
}

void StatementPreparer::ReplacePlan(SessionStatement& statement, StatementPlanner::Result result) {
  RecordProbe("sql.replan");
  const Plan* const plan = result.plan.get();
  const auto is_same = [](const ResultColumn& left, const ResultColumn& right) {
    return left.name == right.name && left.type == right.type;
  };
  if (!std::ranges::equal(plan->result_columns, statement.result_columns, is_same)) {
    Error error(sql_state::kFeatureNotSupported, "cached plan must not change result type");
    error.routine_name = kRevalidationRoutine;
    throw std::move(error);
  }
  if (const size_t byte_count = statement.memory_share.GetBytes(); byte_count > 0) {
    state_.portals.ChargeReplacedPlan(statement, retained_memory_);
    statement.memory_share.SetBytes(byte_count - statement.charged_plan_bytes + plan->memory_bytes);
    statement.charged_plan_bytes = plan->memory_bytes;
  }
  AssignPlan(statement, std::move(result));
}

PlanLease StatementPreparer::LeaseNewPlan(SessionStatement& statement) {
  while (true) {
    if (PlanLease lease = planner_.TryAddPlan(statement); lease.GetPlan() != nullptr) return lease;
    context_.transaction.CheckForInterruptAfterWait();
    BeginDataStatement(statement);
    if (PlanLease lease = planner_.TryLeasePlan(statement); lease.GetPlan() != nullptr) return lease;
  }
}

void StatementPreparer::RunPreparationStep(absl::FunctionRef<void()> step) {
  if (context_.settings.GetValues().statement_timeout == Duration::zero()) return step();
  const TimePoint start_time = context_.environment.GetClock().GetTime() - preparation_duration_;
  step();
  preparation_duration_ = context_.environment.GetClock().GetTime() - start_time;
}

void StatementPreparer::ResetStatementLimits() {
  context_.expression_bytes = context_.freed_expression_bytes = 0;
  const Duration timeout = context_.settings.GetValues().statement_timeout;
  context_.deadline = timeout == Duration::zero()
                          ? kNoDeadline
                          : context_.environment.GetClock().GetTime() + timeout - preparation_duration_;
}

Duration StatementPreparer::GetLockTimeout(const Plan& plan) const {
  return plan.is_lock_wait_forbidden ? engine::kNoWaitLockTimeout : context_.settings.GetValues().lock_timeout;
}

void StatementPreparer::BeginEngineStatement(const Plan& plan) {
  block_.BeginEngineStatement(plan.statement_class, plan.tag, GetLockTimeout(plan));
}

// Returns false if the lock may need a wait, or if the plan is outdated. The catalog is checked after the lock is
// taken, because until then the table can change.
bool StatementPreparer::TryLockPlannedTable(SessionStatement& statement) {
  const Plan& plan = *statement.plan;
  if (!context_.transaction.TryLockTree(plan.table->primary_key.tree, GetTableLockMode(plan))) return false;
  if (const uint64_t generation = context_.catalog.GetGeneration(); generation != statement.checked_generation) {
    const Catalog& part = *context_.catalog.GetPart(plan.table->key);
    if (!plan.catalog->IsEquivalentTo(part)) return false;
    statement.checked_generation = generation;
    statement.checked_change_lsn = part.change_lsn;
  } else if (statement.checked_change_lsn != Lsn()) {
    context_.transaction.ObserveCatalogChange(statement.checked_change_lsn);
  }
  return !plan.is_temporary && context_.catalog.IsCurrent(statement.catalog_stamp);
}

// On a replica no lock keeps a table's columns between planning and the first execution. The client has been sent the
// old ones, so the statement then runs at the snapshot of its planning.
void StatementPreparer::BeginAfterPlanningOnReplica(SessionStatement& statement) {
  if (&statement != last_planned_statement_) ReleasePlanningSnapshot();
  try {
    return BeginUncheckedStatement(statement);
  } catch (const Error& error) {
    if (error.routine_name != kRevalidationRoutine || !context_.transaction.ReturnToRetainedSnapshot()) throw;
  }
  RecordProbe("sql.planning_snapshot_used");
  BeginUncheckedStatement(statement);
}

void StatementPreparer::BeginDataStatement(SessionStatement& statement) {
  last_planned_statement_ == nullptr ? BeginUncheckedStatement(statement) : BeginAfterPlanningOnReplica(statement);
  context_.catalog.SetStatementUsesTables(statement.plan->UsesTables());
  if (!context_.authorizer.IsRestricted()) return;
  if (const uint64_t version = context_.authorizer.GetVersion(); version != statement.authorized_version) {
    context_.authorizer.CheckRequirements(statement.plan->requirements);
    statement.authorized_version = version;
  }
}

void StatementPreparer::BeginUncheckedStatement(SessionStatement& statement) {
  if (statement.plan->is_discarded) [[unlikely]] {
    ReplacePlan(statement, planner_.RebuildOwnPlan(statement, BeginPlanning(*statement.syntax)));
  }
  statement.ChargeIfUnnamed();
  BeginEngineStatement(*statement.plan);
  context_.has_restored_view = false;
  if (statement.plan->table == nullptr) {
    LockUsedTablesAndUpdatePlan(statement);
    if (statement.plan->table == nullptr) return;
  }
  if (!TryLockPlannedTable(statement)) [[unlikely]] {
    LockTableAndUpdatePlan(statement);
    // A view has taken the table's name.
    if (statement.plan->table == nullptr) return BeginUncheckedStatement(statement);
  }
  if (context_.isolation == engine::Isolation::kRepeatableRead) AvoidDefinitionsNewerThanSnapshot(statement);
  // Not at Parse, whose reply would then wait for a commit that may never become durable.
  ObserveEarlierHolders(*statement.plan->table, statement.plan->statement_class != StatementClass::kRead, context_);
  context_.transaction.HideLaterWrites();
}

// For a plan without Plan::table.
void StatementPreparer::LockUsedTablesAndUpdatePlan(SessionStatement& statement) {
  const auto is_current = [this](const TableUse& use) {
    return use.catalog->IsEquivalentTo(*context_.catalog.GetPart(use.table->key));
  };
  // An outdated plan may name a dropped tree, whose holder can be waiting for this transaction's lock on the new one.
  const auto lock_table = [&](const TableUse& use) {
    using enum engine::TreeLockMode;
    if (context_.transaction.TryLockTree(use.table->primary_key.tree, use.locks_rows ? kShared : kRead)) return true;
    if (!is_current(use)) return false;
    LockUsedTable(statement, use);
    return true;
  };
  for (bool is_new_plan = false;; is_new_plan = true) {
    const Plan& plan = *statement.plan;
    if (plan.table != nullptr) return;
    if (std::ranges::all_of(plan.table_uses, lock_table) && std::ranges::all_of(plan.table_uses, is_current) &&
        (is_new_plan || (context_.catalog.IsCurrent(statement.catalog_stamp) && !plan.is_temporary)))
      break;
    context_.transaction.CheckForInterruptAfterWait();
    PlanStatementAgain(statement, nullptr);
  }
  if (statement.plan->table_uses.empty()) return;
  if (context_.isolation == engine::Isolation::kRepeatableRead) AvoidDefinitionsNewerThanSnapshot(statement);
  for (const TableUse& use : statement.plan->table_uses) ObserveEarlierHolders(*use.table, use.locks_rows, context_);
  context_.transaction.HideLaterWrites();
}

// NOWAIT waits for a schema change, as in LockNamedTable.
void StatementPreparer::LockUsedTable(const SessionStatement& statement, const TableUse& use) {
  using enum engine::TreeLockMode;
  const engine::TreeId tree = use.table->primary_key.tree;
  block_.BeginEngineStatement(StatementClass::kRead, {}, context_.settings.GetValues().lock_timeout);
  WaitForTableLock(*statement.syntax, tree,
                   use.locks_rows && !statement.plan->is_lock_wait_forbidden ? kShared : kRead);
  BeginEngineStatement(*statement.plan);
  if (use.locks_rows) context_.transaction.LockTree(tree, kShared);
}

void StatementPreparer::LockTableAndUpdatePlan(SessionStatement& statement) {
  block_.BeginEngineStatement(StatementClass::kRead, {}, context_.settings.GetValues().lock_timeout);
  const QualifiedName table_name = FindTableName(*statement.syntax);
  LockNamedTable(*statement.syntax, table_name);
  BeginEngineStatement(*statement.plan);
  // Each pass but the last finds a change that preceded the strongest lock, such as an index build before NOWAIT's.
  while (true) {
    const std::shared_ptr<const Catalog> catalog = context_.catalog.ResolveRelation(table_name);
    if (!statement.plan->catalog->IsEquivalentTo(*catalog) || statement.plan->is_temporary ||
        !context_.catalog.IsCurrent(statement.catalog_stamp)) {
      PlanStatementAgain(statement, catalog);
    }
    if (statement.plan->table == nullptr) return;
    context_.transaction.LockTree(statement.plan->table->primary_key.tree, GetTableLockMode(*statement.plan));
    if (statement.plan->catalog->IsEquivalentTo(*context_.catalog.ResolveRelation(table_name))) return;
    context_.transaction.CheckForInterruptAfterWait();
  }
}

// Plans again without the indexes and the NOT NULL constraints that are newer than the snapshot. A write still
// maintains them: a row that it may change is the same as at the snapshot, and so are its entries.
void StatementPreparer::AvoidDefinitionsNewerThanSnapshot(SessionStatement& statement) {
  // A join resolves its tables again, so the next pass checks what that has found.
  for (PlanRestrictions applied_restrictions;;) {
    PlanRestrictions restrictions = ListRestrictions(*statement.plan, context_.catalog);
    if (restrictions.index_count == SIZE_MAX || restrictions == applied_restrictions) return;
    context_.transaction.CheckForInterruptAfterWait();
    context_.max_usable_index_count = restrictions.index_count;
    context_.catalog.SetNullableColumns(restrictions.nullable_columns);
    const absl::Cleanup remove_restrictions = [this] {
      context_.max_usable_index_count = SIZE_MAX;
      context_.catalog.SetNullableColumns({});
    };
    PlanStatementAgain(statement, std::shared_ptr(statement.plan->catalog));
    statement.plan->is_temporary = true;
    applied_restrictions = std::move(restrictions);
  }
}

}  // namespace hexad::sql
