// Turns a stored expression back into SQL, in the spelling of PostgreSQL's pg_get_expr.
#pragma once

#include <string>

#include "sql/catalog/table.h"

namespace hexad::sql {

struct DeparseOptions {
  ValueContext context;
  // Only the parentheses that PostgreSQL considers necessary are kept.
  bool is_pretty = false;
};

// `table` names the columns.
std::string FormatExpression(const Expression& expression, const Table& table, const DeparseOptions& options);
// Whether the text starts with a name and ends with its arguments, so that an index definition adds no parentheses.
bool IsSpelledAsCall(const Expression& expression);
// The name of `type` in a cast. `resolver` may be null for a built-in type.
std::string FormatCastTarget(Type type, ObjectResolver* resolver);

// In single quotes, for standard_conforming_strings.
std::string QuoteLiteral(std::string_view text);

}  // namespace hexad::sql
