// The one path on which a statement is validated, executed and finished, whether it is a portal's or a deferred one.
// Only a SELECT that writes nothing may instead be validated at Bind and executed later: see SessionPortal::Open.
#pragma once

#include <span>

#include "sql/constraints/foreign_key_queue.h"
#include "sql/session/statement_preparer.h"

namespace hexad::sql {

struct StatementResult {
  // `outcome.rows` refers to it.
  PlanLease plan;
  Outcome outcome;
};

// For a data statement, calls `on_validated()` once `statement.plan` is current and its tables are locked.
StatementResult RunStatement(SessionStatement& statement, std::span<const Value> parameters,
                             StatementPreparer& preparer, ExecutionContext& context, const auto& on_validated) {
  const StatementClass statement_class = statement.plan->statement_class;
  if (statement_class != StatementClass::kSession && statement_class != StatementClass::kTransactionExit) {
    preparer.BeginDataStatement(statement);
    on_validated();
  }
  StatementResult result{preparer.LeasePlan(statement)};
  context.parameters = parameters;
  result.outcome = result.plan->Execute();
  context.foreign_keys.FinishStatement();
  return result;
}

}  // namespace hexad::sql
