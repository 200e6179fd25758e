// Makes a statement ready to run: locks its tables, plans it, and plans it again when the schema has changed.
#pragma once

#include <functional>
#include <memory>

#include "absl/functional/function_ref.h"
#include "sql/session/statement_planner.h"

namespace hexad::sql {

// Its session's fiber owns it.
class StatementPreparer {
 public:
  // `report_wait` precedes each wait for a table lock.
  StatementPreparer(const SessionState& state, StatementPlanner& planner, RetainedMemory& memory,
                    std::function<void(const ParsedStatement&)> report_wait)
      : state_(state),
        context_(state.context),
        block_(state.block),
        planner_(planner),
        retained_memory_(memory),
        report_wait_(std::move(report_wait)) {}

  // Sets the plan and the description of `statement` from its syntax.
  void PlanNewStatement(SessionStatement& statement, std::span<const TypeId> declared_types);
  // Begins a statement in the engine, so that the catalog can be read.
  void BeginCatalogRead();
  // Begins a data statement that is not executed yet, and locks its table. Returns as LockNamedTable does, or null.
  std::shared_ptr<const Catalog> BeginPlanning(const ParsedStatement& syntax);
  // Begins a data statement that is about to be executed, locks its tables, brings its plan up to date, and checks its
  // privileges.
  void BeginDataStatement(SessionStatement& statement);
  // Returns a plan to execute. For a data statement it follows BeginDataStatement, which it may repeat.
  PlanLease LeasePlan(SessionStatement& statement) {
    PlanLease lease = planner_.TryLeasePlan(statement);
    if (lease.GetPlan() == nullptr) [[unlikely]] {
      lease = LeaseNewPlan(statement);
    }
    ReleasePlanningSnapshot();
    return lease;
  }
  // The statement that was planned last can then no longer run at the snapshot of its planning.
  void ReleasePlanningSnapshot() {
    if (last_planned_statement_ == nullptr) [[likely]] {
      return;
    }
    last_planned_statement_ = nullptr;
    context_.transaction.ReleaseRetainedSnapshot();
  }
  // Begins a statement in the engine with the class and the lock timeout of `plan`.
  void BeginEngineStatement(const Plan& plan);
  [[nodiscard]] Duration GetLockTimeout(const Plan& plan) const;
  // Returns a catalog in which the table is locked or absent. During a wait it may be dropped or replaced.
  std::shared_ptr<const Catalog> LockNamedTable(const ParsedStatement& syntax, QualifiedName table_name,
                                                engine::TreeLockMode mode);

  // The time of parsing, planning and table locks counts towards the statement timeout, until it is reset.
  void RunPreparationStep(absl::FunctionRef<void()> step);
  [[nodiscard]] Duration GetPreparationDuration() const { return preparation_duration_; }
  void ResetPreparationDuration() { preparation_duration_ = {}; }
  // Sets the deadline, and resets the count of expression memory.
  void ResetStatementLimits();

 private:
  // Chooses the mode by `syntax`.
  std::shared_ptr<const Catalog> LockNamedTable(const ParsedStatement& syntax, QualifiedName table_name);
  void WaitForTableLock(const ParsedStatement& syntax, engine::TreeId tree, engine::TreeLockMode mode);
  bool IsCatalogDurable();
  void PlanStatementAgain(SessionStatement& statement, const std::shared_ptr<const Catalog>& catalog);
  void ReplacePlan(SessionStatement& statement, StatementPlanner::Result result);
  PlanLease LeaseNewPlan(SessionStatement& statement);
  // BeginDataStatement without the check of privileges.
  void BeginUncheckedStatement(SessionStatement& statement);
  void BeginAfterPlanningOnReplica(SessionStatement& statement);
  bool TryLockPlannedTable(SessionStatement& statement);
  void LockUsedTablesAndUpdatePlan(SessionStatement& statement);
  void LockUsedTable(const SessionStatement& statement, const TableUse& use);
  void LockTableAndUpdatePlan(SessionStatement& statement);
  void AvoidDefinitionsNewerThanSnapshot(SessionStatement& statement);

  const SessionState& state_;
  ExecutionContext& context_;
  TransactionBlock& block_;
  StatementPlanner& planner_;
  RetainedMemory& retained_memory_;
  const std::function<void(const ParsedStatement&)> report_wait_;
  Duration preparation_duration_{};
  // The statement for which the transaction may have retained a snapshot. It may have been destroyed.
  const SessionStatement* last_planned_statement_ = nullptr;
};

}  // namespace hexad::sql
