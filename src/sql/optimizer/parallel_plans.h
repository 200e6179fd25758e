// Which queries the worker threads can run, and the copies that they plan.
#pragma once

#include <memory>

#include "sql/binder/query.h"

namespace hexad::sql {

// Whether another thread may evaluate `expression`, while the session's fiber waits.
bool IsParallelSafe(const Expression& expression);

// Copies the sources, the filter, the group keys and the aggregates. Returns null unless the sources are joins of
// stored tables, and all of that is parallel safe.
std::unique_ptr<Query> CopyParallelClauses(const Query& query);

}  // namespace hexad::sql
