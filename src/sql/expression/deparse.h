// Turns a stored expression back into SQL, in the spelling of PostgreSQL's pg_get_expr.
#pragma once

#include <string>

#include "sql/catalog/table.h"

namespace hexad::sql {

// `table` names the columns.
std::string FormatExpression(const Expression& expression, const Table& table, const ValueContext& context);

// In single quotes, for standard_conforming_strings.
std::string QuoteLiteral(std::string_view text);

}  // namespace hexad::sql
