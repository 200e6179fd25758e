// The plans of the statements that the single-table plans do not cover.
#pragma once

#include <memory>

#include "sql/binder/query.h"

namespace hexad::sql {

// `statement` has been bound with `binder`.
std::unique_ptr<Plan> PlanQuery(Binder& binder, BoundStatement& statement);
// For an INSERT, UPDATE or DELETE.
std::unique_ptr<Plan> PlanGeneralWrite(Binder& binder, const ast::Node& statement);
std::unique_ptr<Plan> PlanExplain(Binder& binder, const PgQuery__ExplainStmt& statement);

}  // namespace hexad::sql
