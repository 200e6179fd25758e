// Tells the engine which keys a statement that has not run yet will read or lock.
#pragma once

#include <span>

#include "sql/statements/plan.h"

namespace hexad::sql {

// Session::Prefetch, for a plan with a table.
bool AnnounceKeys(const Plan& plan, std::span<const Value> parameters, bool is_in_transaction,
                  ExecutionContext& context);

}  // namespace hexad::sql
