// Turns the query of a CREATE VIEW into a definition that later schema changes leave valid.
#pragma once

#include "sql/expression/binder.h"

namespace hexad::sql {

// Returns a table that has only the view's name, its columns and its definition. Locks the relations that it reads.
Table DescribeView(const Binder& statement_binder, const PgQuery__ViewStmt& statement);

}  // namespace hexad::sql
