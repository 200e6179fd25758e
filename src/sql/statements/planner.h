// Dispatches a statement to its planner.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/session/statement_map.h"
#include "sql/session/transaction_block.h"
#include "sql/statements/plan.h"

namespace hexad::sql {

struct CursorSet;

// What the plans of a session act on.
struct SessionState {
  Session& session;
  ExecutionContext& context;
  TransactionBlock& block;
  PortalSet& portals;
  StatementMap& named_statements;
  CursorSet& cursors;
  // For each table of a query but the one that FindTableName gives: returns its part of the catalog.
  std::function<std::shared_ptr<const Catalog>(const ParsedStatement& statement, QualifiedName name)> resolve_table;
};

// Whether planning reads the catalog, and so needs a statement to have begun in the engine.
bool IsDataStatement(const ParsedStatement& statement);
// True for the data statements that write or lock rows.
bool IsRowWrite(const ParsedStatement& statement);
bool IsCommit(const ParsedStatement& statement);
// True for FOR UPDATE NOWAIT.
bool IsLockWaitForbidden(const ParsedStatement& statement);
// The name of the table of a data statement. Empty if it has none, or if planning would refuse its name or its FROM.
QualifiedName FindTableName(const ParsedStatement& statement);

// The plan refers to `statement`. The kUnknown entries of `parameter_types` are inferred, and missing ones appended.
// Names are resolved in `catalog`, or if that is null in the session's current one.
std::unique_ptr<Plan> PlanStatement(const SessionState& session, const ParsedStatement& statement,
                                    std::vector<TypeId>& parameter_types,
                                    const std::shared_ptr<const Catalog>& catalog = nullptr);

// In session_commands.cc.
// Throws what BEGIN, SET or RESET would for the names and values of its settings, and changes nothing.
void CheckSettingsSupported(const SessionState& session, const ParsedStatement& statement);
std::unique_ptr<Plan> PlanTransactionControl(const SessionState& session, const ast::TransactionControl& statement);
std::unique_ptr<Plan> PlanSet(const SessionState& session, const ParsedStatement& statement, const ast::Set& set);
std::unique_ptr<Plan> PlanShow(const SessionState& session, std::string_view name);
std::unique_ptr<Plan> PlanDiscard(const SessionState& session, PgQuery__DiscardMode mode);
std::unique_ptr<Plan> PlanUnlisten();
std::unique_ptr<Plan> PlanDeallocate(const SessionState& session, std::string_view name);

}  // namespace hexad::sql
