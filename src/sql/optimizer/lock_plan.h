// What a query has to lock, and to evaluate again if a row has changed by then.
#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "sql/executor/nodes.h"

namespace hexad::sql {

struct LockPlan {
  std::vector<LockedTable> tables;
  Recheck recheck;
};

// Precedes the planning of `query`, which consumes its expressions. Sets Source::presence_slot where it is needed, to a
// result of `allocate_boolean_slot`.
LockPlan PlanLocks(Query& query, absl::FunctionRef<Slot()> allocate_boolean_slot);

}  // namespace hexad::sql
